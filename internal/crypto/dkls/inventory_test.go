package dkls

import (
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

func TestPeerWithoutAnInventoryCausesNoFurtherOT(t *testing.T) {
	t.Parallel()
	const maxBatchCount = 3
	n, batchCount := newNetwork(t, party.NewOperatorSet(1, 2)), 0
	n.interceptSupply = func(from, _ party.Operator, _ packet) bool { return from != 2 }
	n.intercept = func(from, _ party.Operator, p packet) bool {
		if from == 2 && p.getKind() == kindMultiply {
			if batchCount++; batchCount > maxBatchCount*batchSize {
				t.Fatalf("operator 2 has sent %d messages of OT correlations, which operator 1 cannot use", batchCount)
			}
		}
		return true
	}
	n.runTicks(20)
	if batchCount == 0 {
		t.Error("the channel has not delivered its first batch")
	}
}
