package coordinator

import (
	"log/slog"
	"testing"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// zeroScheme accepts only the signature share 0. With the mask 0, every honest value is then 0.
type zeroScheme struct{ protocol }

func (zeroScheme) isShareInvalid(_ *openingMember, _ int, share group.Scalar) bool {
	return share != group.Scalar{}
}

// diagnoseBadSeal diagnoses a seal of operators 1 to 3 with all five mask shares, after edit.
func diagnoseBadSeal(edit func(*openingMember)) (member *openingMember, banned cluster.OperatorSet) {
	bans := peers.NewBans(nil, func([]peers.Ban) {})
	service := NewService(ServiceConfig{Bans: bans, Alarms: alarm.NewList(slog.New(slog.DiscardHandler))})
	service.protocols[scheme.FROST] = zeroScheme{}
	member = &openingMember{
		sealed: roundPosition{round: new(round)}, holders: cluster.AllOperators, shares: new([cluster.OperatorCount]group.Scalar),
		seal: &logformat.Seal{Signers: cluster.NewOperatorSet(1, 2, 3), R: []byte{1}}, diagnosis: &diagnosis{signedHolders: cluster.AllOperators},
	}
	for rank := range cluster.Threshold {
		member.sealed.round.signers[rank] = cluster.NewNodeID(cluster.Operator(rank+1), 1)
		member.sealed.round.replies[rank] = &peerproto.SignReply{Members: []peerproto.MemberReply{{R: member.seal.R}}}
	}
	edit(member)
	service.diagnose(&opening{coordinator: new(Coordinator)}, member)
	return member, bans.Get()
}

func TestDiagnosisBansOnlyWithProof(t *testing.T) {
	for name, test := range map[string]struct {
		edit             func(*openingMember)
		banned, suspects cluster.OperatorSet
	}{
		"wrong share": {
			edit:   func(member *openingMember) { member.sealed.round.replies[2].Members[0].Masked[0] = 1 },
			banned: cluster.NewOperatorSet(3),
		},
		"wrong share and wrong mask share": {
			edit: func(member *openingMember) {
				member.sealed.round.replies[2].Members[0].Masked[0], member.shares[2][0] = 1, 7
			},
			suspects: cluster.NewOperatorSet(3),
		},
		"the share of operator 3 seems wrong by a mask share that it has not signed": {
			edit: func(member *openingMember) {
				member.sealed.round.replies[2].Members[0].Masked[0], member.diagnosis.signedHolders = 1, cluster.AllOperators.Without(3)
			},
			suspects: cluster.NewOperatorSet(3),
		},
		"operators 2 and 4 agree with 1 and 5 on a wrong mask to accuse 3": {
			edit: func(member *openingMember) {
				for _, x := range []int{2, 4} {
					member.shares[x-1] = group.Ed25519.ConvertInteger((x - 1) * (x - 5)).Encode()
				}
			},
			banned: cluster.NewOperatorSet(2), suspects: cluster.NewOperatorSet(3),
		},
		"operator 1 passes off another round as the sealed one": {
			edit: func(member *openingMember) {
				member.sealed.round.replies[1] = &peerproto.SignReply{Members: []peerproto.MemberReply{{R: []byte{2}, Masked: group.Scalar{1}}}}
			},
		},
	} {
		if member, banned := diagnoseBadSeal(test.edit); !member.diagnosis.isSealBad || banned != test.banned || member.diagnosis.suspects != test.suspects {
			t.Errorf("%s: isSealBad %t, banned %05b, suspects %05b; expected true, %05b, %05b",
				name, member.diagnosis.isSealBad, banned, member.diagnosis.suspects, test.banned, test.suspects)
		}
	}
}
