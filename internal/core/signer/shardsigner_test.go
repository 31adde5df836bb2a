package signer

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// One entry can seal a payment and end it, so the shard's list of sealed payments does not imply the phase.
func TestMaskShareNeedsTheSealedPhase(t *testing.T) {
	signer, _ := newStalledSigner()
	for _, phase := range []record.Phase{record.PhaseApproved, record.PhaseSigning, record.PhaseFinal, record.PhaseHeld} {
		if share := signer.NewShardSigner(0, nil, nil).PrepareFastShares(0, []*ledger.Payment{{Phase: phase}}, [32]byte{}); share != nil {
			t.Errorf("a payment in phase %v has a fast share", phase)
		}
	}
}
