package coordinator

import (
	"log/slog"
	"testing"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// zeroScheme accepts only the signature share 0. With the mask 0, every honest value is then 0.
type zeroScheme struct{ protocol }

func (zeroScheme) isShareInvalid(_ *round, _ int, share group.Scalar, _ *ledger.KeyBatch) bool {
	return share != group.Scalar{}
}

// diagnoseBadSeal diagnoses a seal of operators 1 to 3 with all five mask shares, after edit.
func diagnoseBadSeal(edit func(*opening)) (job *opening, banned cluster.OperatorSet) {
	bans := peers.NewBans(0, func(cluster.OperatorSet) {})
	service := NewService(ServiceConfig{Bans: bans, Alarms: alarm.NewList(slog.New(slog.DiscardHandler))})
	service.protocols[scheme.FROST] = zeroScheme{}
	job = &opening{
		coordinator: new(Coordinator), sealedRound: new(round), holders: cluster.AllOperators, signedHolders: cluster.AllOperators,
		seal:      &logformat.Seal{Signers: cluster.NewOperatorSet(1, 2, 3), R: []byte{1}},
		candidate: ledger.OpenedSeal{Evaluation: new(ledger.Evaluation)},
		keys:      &ledger.KeyBatch{Batch: dkg.Batch{Group: group.Ed25519}},
	}
	for rank := range cluster.Threshold {
		job.sealedRound.signers[rank] = cluster.NewNodeID(cluster.Operator(rank+1), 1)
		job.sealedRound.replies[rank] = &peerproto.SignReply{R: job.seal.R}
	}
	edit(job)
	service.diagnose(job)
	return job, bans.Get()
}

func TestDiagnosisBansOnlyWithProof(t *testing.T) {
	for name, test := range map[string]struct {
		edit             func(*opening)
		banned, suspects cluster.OperatorSet
	}{
		"wrong share": {
			edit:   func(job *opening) { job.sealedRound.replies[2].Masked[0] = 1 },
			banned: cluster.NewOperatorSet(3),
		},
		"wrong share and wrong mask share": {
			edit:     func(job *opening) { job.sealedRound.replies[2].Masked[0], job.shares[2][0] = 1, 7 },
			suspects: cluster.NewOperatorSet(3),
		},
		"the share of operator 3 seems wrong by a mask share that it has not signed": {
			edit: func(job *opening) {
				job.sealedRound.replies[2].Masked[0], job.signedHolders = 1, cluster.AllOperators.Without(3)
			},
			suspects: cluster.NewOperatorSet(3),
		},
		"operators 2 and 4 agree with 1 and 5 on a wrong mask to accuse 3": {
			edit: func(job *opening) {
				for _, x := range []int{2, 4} {
					job.shares[x-1] = group.Ed25519.ConvertInteger((x - 1) * (x - 5)).Encode()
				}
			},
			banned: cluster.NewOperatorSet(2), suspects: cluster.NewOperatorSet(3),
		},
		"operator 1 passes off another round as the sealed one": {
			edit: func(job *opening) {
				job.sealedRound.replies[1] = &peerproto.SignReply{R: []byte{2}, Masked: group.Scalar{1}}
			},
		},
	} {
		if job, banned := diagnoseBadSeal(test.edit); !job.isSealBad || banned != test.banned || job.suspects != test.suspects {
			t.Errorf("%s: isSealBad %t, banned %05b, suspects %05b; expected true, %05b, %05b",
				name, job.isSealBad, banned, job.suspects, test.banned, test.suspects)
		}
	}
}
