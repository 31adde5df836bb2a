package coordinator

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestRoundTakesOnlyMembersWithItsSeedsAndThreeCommonHolders(t *testing.T) {
	draft, keys := newRoundDraft(1, 1), logformat.SigningKeys{Seeds: logformat.MaskSeeds{Epoch: 1, SeedBatch: 2}, KeyBatch: 3}
	expectAdded := func(keys logformat.SigningKeys, holders cluster.OperatorSet, expected bool) {
		t.Helper()
		if draft.tryAddMember(peerproto.RoundMember{}, nil, keys, holders) != expected {
			t.Fatalf("a round of %d members, for keys %v of operators %05b: expected %t", len(draft.request.Members), keys, holders, expected)
		}
	}
	expectAdded(keys, 0b01111, true)
	expectAdded(logformat.SigningKeys{}, cluster.AllOperators, false)
	expectAdded(keys, 0b11100, false)
	for range peerproto.MaxBlockSize - 1 {
		expectAdded(keys, 0b11110, true)
	}
	if expectAdded(keys, cluster.AllOperators, false); draft.holders != 0b01110 || draft.request.GetKeys(1) != keys {
		t.Errorf("the round has holders %05b and keys %v, expected 01110 and %v", draft.holders, draft.request.GetKeys(1), keys)
	}
}
