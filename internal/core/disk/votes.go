package disk

import (
	"cmp"
	"slices"
)

// A VoteRecord holds votes of direct rounds, which package vote encodes. A log keeps it until a write deletes it, whatever
// happens to the entries. Data is immutable, so a log may retain it.
type VoteRecord struct {
	Key  uint64
	Data []byte
}

// mergeVotes returns LogState.Votes after LogWrite.Votes. It does not modify stored, which copies of a LogState share.
func mergeVotes(stored, changes []VoteRecord) []VoteRecord {
	if len(changes) == 0 {
		return stored
	}
	merged := append(make([]VoteRecord, 0, len(stored)+len(changes)), stored...)
	for _, change := range changes {
		i, isFound := slices.BinarySearchFunc(merged, change.Key, func(record VoteRecord, key uint64) int { return cmp.Compare(record.Key, key) })
		if isFound {
			merged[i] = change
		} else {
			merged = slices.Insert(merged, i, change)
		}
	}
	return slices.DeleteFunc(merged, func(record VoteRecord) bool { return len(record.Data) == 0 })
}
