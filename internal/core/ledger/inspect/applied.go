package inspect

import (
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// ReadAppliedIndex returns the log index that a flushed state reflects.
func ReadAppliedIndex(reader disk.Reader) (uint64, error) {
	index, _, err := ReadLastApplied(reader)
	return index, err
}

// ReadLastApplied returns a flushed state's index and the last stamp that it has applied. Before
// logformat.EntryVersion3, stamp is the log time, which may be later.
func ReadLastApplied(reader disk.Reader) (index uint64, stamp int64, err error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	head, lag := s.LoadMetadata().Head, s.LoadNumber(s.MakeKey(state.PrefixStampLag))
	return head.Index, head.Time - int64(lag), s.Err
}

// ReadUnstampedCount returns how many entries a flushed state has applied since the last stamped one.
// Before logformat.EntryVersion3, it returns 0.
func ReadUnstampedCount(reader disk.Reader) (uint64, error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	count := s.LoadNumber(s.MakeKey(state.PrefixUnstampedCount))
	return count, s.Err
}
