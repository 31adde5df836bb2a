package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// A lost and a recovered log share a prefix, and each is archived in random files. In each second run, one file of the latter is missing.
func TestLatestEntriesAreThoseOfTheRecoveredLog(t *testing.T) {
	for seed := range uint64(500) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		shared := slices.Repeat([]uint64{1}, 1+random.IntN(5))
		lost := slices.Concat(shared, slices.Repeat([]uint64{1 + random.Uint64N(2)}, 1+random.IntN(12)))
		recovered := slices.Concat(shared, slices.Repeat([]uint64{9}, 1+random.IntN(4)), slices.Repeat([]uint64{10}, random.IntN(4)))
		hasGap, gapIndex := seed%2 == 1, random.IntN(len(recovered))
		for i, terms := range [][]uint64{lost, recovered} {
			for start, end := 0, 0; start < len(terms); start = end {
				if end = min(start+1+random.IntN(4), len(terms)); i == 0 || !hasGap || gapIndex < start || gapIndex >= end {
					archivedRange{uint64(start), terms[:end]}.write(t, fileSystem)
				}
			}
		}
		var actual []uint64
		for entry, err := range ReadEntriesOfLog(fileSystem, testClusterID, 0, disk.LogState{}, 1, testArchiveDirectory) {
			if err == nil {
				actual = append(actual, entry.Term)
			}
		}
		isPrefixOf := func(terms []uint64) bool {
			return len(actual) <= len(terms) && slices.Equal(actual, terms[:len(actual)])
		}
		if !slices.Equal(actual, recovered) && (!hasGap || !isPrefixOf(recovered) && !isPrefixOf(lost)) {
			t.Errorf("seed %d: the terms are %v, expected %v or, with a gap, the start of one log", seed, actual, recovered)
		}
	}
}

// A second recovery has returned to the first log, so the log in between has the higher terms where the two differ.
func TestEntriesOfALogAreThoseBeforeItsBase(t *testing.T) {
	for seed := range uint64(500) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem()
		extend := func(terms []uint64, term uint64) []uint64 {
			return slices.Concat(terms, slices.Repeat([]uint64{term}, 1+random.IntN(6)))
		}
		shared := extend(nil, 1)
		kept := extend(shared, 1+random.Uint64N(2))
		own := extend(kept, 20)
		own = own[:1+random.IntN(len(own))]
		for _, terms := range [][]uint64{extend(extend(shared, 9), 10), extend(kept, 3), own} {
			for start, end := 0, 0; start < len(terms); start = end {
				end = min(start+1+random.IntN(4), len(terms))
				archivedRange{uint64(start), terms[:end]}.write(t, fileSystem)
			}
		}
		log, skippedCount := disk.LogState{BaseIndex: uint64(len(own)), BaseTerm: own[len(own)-1]}, random.IntN(len(own))
		var actual []uint64
		for entry, err := range ReadEntriesOfLog(fileSystem, testClusterID, 0, log, uint64(skippedCount+1), testArchiveDirectory) {
			if err == nil {
				actual = append(actual, entry.Term)
			}
		}
		if !slices.Equal(actual, own[skippedCount:]) {
			t.Errorf("seed %d: the terms are %v, expected %v", seed, actual, own[skippedCount:])
		}
	}
}
