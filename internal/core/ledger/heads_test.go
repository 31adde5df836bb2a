package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestEveryHeadFromVersion2OnStaysComparable(t *testing.T) {
	for _, oldEntryCount := range []int{0, 5, hashesPerBlock - 2, hashesPerBlock - 1, hashesPerBlock} {
		f := newEmptyFixture(t, 1)
		var heads []record.Head
		for i := range oldEntryCount + 3*hashesPerBlock {
			entry := logformat.EncodeEntry(f.now, nil)
			// Later entries of version 1 do not end the recording.
			if i != oldEntryCount {
				entry[0] = byte(logformat.EntryVersion1)
			}
			f.applyEntry(entry)
			heads = append(heads, f.GetHead())
			index, _ := f.GetComparableHead()
			expectEqual(t, "the head is comparable", index != 0, i >= oldEntryCount)
		}
		for _, l := range []*Ledger{f.Ledger, f.mirror} {
			for i, head := range heads {
				expectEqual(t, "HasHead", l.HasHead(head.Index, head.Hash), i >= oldEntryCount)
				expectEqual(t, "HasHead of the next index", l.HasHead(head.Index+1, head.Hash), false)
				expectEqual(t, "HasHead of the next block", l.HasHead(head.Index+hashesPerBlock, head.Hash), false)
				expectEqual(t, "HasHead of zeros", l.HasHead(head.Index, [32]byte{}), false)
			}
		}
	}
}

func TestForkWithTheSameEventsIsNoExtension(t *testing.T) {
	own, other := newEmptyFixture(t, 1), newEmptyFixture(t, 1)
	own.apply(nil)
	other.apply(nil)
	other.apply(nil)
	expectExtension(t, other.Ledger, own.Ledger, true)
	own.now++
	own.apply(nil)
	other.apply(nil)
	expectExtension(t, other.Ledger, own.Ledger, false)
}
