package inspect

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// ReadAppliedIndex returns the log index that a flushed state reflects.
func ReadAppliedIndex(reader disk.Reader) (uint64, error) {
	index, _, err := ReadLastApplied(reader)
	return index, err
}

// ReadLastApplied returns a flushed state's index and the last timestamp that it has applied. Before
// logformat.EntryVersion3, timestamp is the log time, which may be later.
func ReadLastApplied(reader disk.Reader) (index uint64, entryTimestamp int64, err error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	head, lag := s.LoadMetadata().Head, s.LoadNumber(s.MakeKey(state.PrefixTimestampLag))
	return head.Index, head.Time - int64(lag), s.Err
}

// ReadRecoveryHash is ledger.Ledger.GetRecoveryHash for a flushed state.
func ReadRecoveryHash(reader disk.Reader) (api.Hash, error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	meta := s.LoadMetadata()
	return meta.GetRecoveryHash(), s.Err
}

// ReadEntriesSinceTimestamp returns how many entries a flushed state has applied since the last timestamped one.
// Before logformat.EntryVersion3, it returns 0.
func ReadEntriesSinceTimestamp(reader disk.Reader) (uint64, error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	count := s.LoadNumber(s.MakeKey(state.PrefixEntriesSinceTimestamp))
	return count, s.Err
}

// TracksTimestamps reports whether a flushed state has rule.TimestampTracking.
func TracksTimestamps(reader disk.Reader) (bool, error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	version := s.LoadMetadata().Version
	return version.Has(rule.TimestampTracking), s.Err
}
