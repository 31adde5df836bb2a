package disk

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrOutOfRange reports a read or a write at an index that the log does not hold.
var ErrOutOfRange = errors.New("log index out of range")

// ErrNoSpace reports that a copy of a state or a log would fill the disk. The disk stays usable.
var ErrNoSpace = errors.New("too little free space")

// CheckRange returns ErrOutOfRange unless [low, high) is not empty and the log holds all of it.
func (s *LogState) CheckRange(low, high uint64) error {
	if low <= s.BaseIndex || low >= high || high > s.LastIndex+1 {
		return fmt.Errorf("%w: read of [%d, %d) from a log that holds (%d, %d]",
			ErrOutOfRange, low, high, s.BaseIndex, s.LastIndex)
	}
	return nil
}

// Apply updates s to describe the log after write. If the entries of write would leave a gap or
// replace the base, it returns ErrOutOfRange and leaves s unchanged.
func (s *LogState) Apply(write LogWrite) error {
	if len(write.Entries) > 0 {
		firstIndex := write.Entries[0].Index
		if firstIndex <= s.BaseIndex || firstIndex > s.LastIndex+1 {
			return fmt.Errorf("%w: write at %d to a log that holds (%d, %d]",
				ErrOutOfRange, firstIndex, s.BaseIndex, s.LastIndex)
		}
		for i := range write.Entries {
			if index, expected := write.Entries[i].Index, firstIndex+uint64(i); index != expected {
				return fmt.Errorf("%w: entry has index %d, expected %d", ErrOutOfRange, index, expected)
			}
		}
		s.LastIndex, s.IsIncomplete = firstIndex+uint64(len(write.Entries))-1, false
	}
	if write.HardState != (HardState{}) {
		s.HardState = write.HardState
	}
	if write.Metadata != nil {
		s.Metadata = bytes.Clone(write.Metadata)
	}
	s.Votes = mergeVotes(s.Votes, write.Votes)
	return nil
}
