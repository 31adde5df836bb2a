package shard

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestPeersLogNeedsAnOwnHeadThatCoversIt(t *testing.T) {
	head := record.Head{Index: 7, Hash: [32]byte{1}}
	for baseIndex, expected := range map[uint64]record.Head{6: head, 7: head, 8: {}} {
		if actual := findHeadAfterBase(head, nil, baseIndex); actual != expected {
			t.Errorf("with base index %d, the head is %+v, expected %+v", baseIndex, actual, expected)
		}
	}
}
