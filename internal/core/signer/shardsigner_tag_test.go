package signer

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// An agent can give two of its payments one tag. A share for the wrong one would have another digest, which
// the coordinator records as a disagreement with this operator.
func TestEarlyRoundSelectsOnlyAnUnambiguousPayment(t *testing.T) {
	const roundIndex = 7
	for name, test := range map[string]struct {
		evaluationIndexes []uint64 // of the payments 1, 2 and so on, which all have the round's tag
		expected          logformat.PaymentID
	}{
		"one in the entry":   {[]uint64{roundIndex}, 1},
		"two in the entry":   {[]uint64{roundIndex, roundIndex}, 0},
		"three in the entry": {[]uint64{roundIndex, roundIndex, roundIndex}, 0},
		"one in each entry":  {[]uint64{roundIndex - 1, roundIndex, roundIndex + 1}, 2},
	} {
		signer, _ := newStalledSigner()
		shardSigner, request := signer.NewShardSigner(0, nil), &logformat.Request{Signature: [64]byte{1}}
		shardSigner.HandleSignRequest(0, testLink, &peerproto.SignRequest{Tag: peerproto.GetRequestTag(request), Index: roundIndex, Signers: cluster.NewOperatorSet(1, 2, 3)})
		for i, index := range test.evaluationIndexes {
			shardSigner.HandlePayment(&ledger.Payment{
				ID: logformat.PaymentID(i + 1), Phase: record.PhaseSigning, Evaluation: &ledger.Evaluation{Index: index, Request: request},
			})
		}
		if actual := shardSigner.waiting[0].round.payment; actual != test.expected {
			t.Errorf("%s: the round has payment %d, expected %d", name, actual, test.expected)
		}
	}
}
