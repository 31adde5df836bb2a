package node

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestFindLastOldIndex(t *testing.T) {
	// A timestamp of 0 stands for an entry without one.
	timestamps := []int64{0, 10, 20, 0, 0, 30, 30, 0, 40, 0, 0}
	var write disk.LogWrite
	for i, timestamp := range timestamps {
		entry := disk.Entry{Index: uint64(i + 1), Term: 1}
		if timestamp != 0 {
			entry.Data = logformat.EncodeEntry(timestamp, nil)
		}
		write.Entries = append(write.Entries, entry)
	}
	memory := memorydisk.New()
	memory.Log().Append(write, func(error) {})
	memory.Sync()
	for lastIndex, expected := range map[uint64]int64{0: 0, 1: 0, 2: 10, 11: 10} {
		if timestamp, err := readFirstTimestamp(memory.Log(), lastIndex); timestamp != expected || err != nil {
			t.Errorf("lastIndex %d: first timestamp = %d, error = %v, expected %d", lastIndex, timestamp, err, expected)
		}
	}
	for cutoff, lastOldIndex := range map[int64]uint64{10: 1, 11: 2, 20: 2, 21: 5, 31: 8, 41: 11} {
		for maxIndex := range uint64(len(timestamps) + 2) {
			expected := min(lastOldIndex, maxIndex)
			if index, err := findLastOldIndex(memory.Log(), maxIndex, cutoff); index != expected || err != nil {
				t.Errorf("cutoff %d, maxIndex %d: index = %d, error = %v, expected %d", cutoff, maxIndex, index, err, expected)
			}
		}
	}
}

// The logs have one byte for each millisecond, in shared segments.
func TestBacklogAboveTheFreeSpaceIsArchivedInParts(t *testing.T) {
	const cutoff, segmentSize = 10_000, 100
	for _, test := range []struct {
		freeBytes, maxPartCount int64
		expectedErr             error
	}{{cutoff, 1, nil}, {cutoff - 1, 2, nil}, {1000, 20, nil}, {segmentSize, 700, nil}, {segmentSize - 1, 7, syscall.ENOSPC}, {-1, 0, syscall.ENOSPC}} {
		var archivedTime, partCount int64
		hasSpace := func(end int64) (bool, error) { return end <= test.freeBytes+archivedTime/segmentSize*segmentSize, nil }
		var archiveErr error
		err := archiveInParts(0, cutoff, hasSpace, func(end int64) {
			if fits, _ := hasSpace(end); !fits {
				archiveErr = syscall.ENOSPC
			} else if archiveErr == nil {
				archivedTime, partCount = end, partCount+1
			}
		})
		err = errors.Join(err, archiveErr)
		if !errors.Is(err, test.expectedErr) || (archivedTime == cutoff) != (err == nil) || partCount > test.maxPartCount {
			t.Errorf("%+v: archived up to %d in %d parts, error = %v", test, archivedTime, partCount, err)
		}
	}
}
