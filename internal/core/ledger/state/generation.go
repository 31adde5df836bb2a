package state

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// A Generation holds the keys that a ledger writes between two flushes. A read of the disk that starts in one
// generation sees all earlier ones, so its result is current unless that generation or a later one has its key.
//
// Generations are linked from older to newer, so each lives only as long as a read that needs it. Other goroutines
// than the ledger's use only the pointer.
type Generation struct {
	number uint64
	// writes loses its values at the flush. Before then, a nil value deletes the key.
	writes map[string][]byte
	// finalKeys holds the request and payload keys of the payments that became final.
	finalKeys hashtable.Table[finalKey]
	next      *Generation
}

// A finalKey leads to the event that holds a final payment.
type finalKey struct {
	key      IndexKey
	sequence uint64
}

// FindFinalSequence returns the sequence that key has in g or a later generation, or zero.
func (g *Generation) FindFinalSequence(key IndexKey) uint64 {
	for hash := key.Hash(); g != nil; g = g.next {
		if final := g.finalKeys.Find(hash, func(final finalKey) bool { return final.key == key }); final != nil {
			return final.sequence
		}
	}
	return 0
}

func (g *Generation) hasWritten(key string) bool {
	for ; g != nil; g = g.next {
		if _, isWritten := g.writes[key]; isWritten {
			return true
		}
	}
	return false
}

// A readSet is a disk.Reader that records the keys of its calls of Get.
type readSet struct {
	disk.Reader
	generation *Generation
	keys       []string
}

func (r *readSet) addKey(key []byte) { r.keys = append(r.keys, string(key)) }

func (r *readSet) Get(key []byte) ([]byte, bool, error) {
	r.addKey(key)
	return r.Reader.Get(key)
}

// isCurrent reports whether Store.Set and Store.Delete have changed none of the keys.
func (r *readSet) isCurrent() bool {
	//guard:require I9 ledger.TestStalePreparationGivesTheSameHeads
	return !slices.ContainsFunc(r.keys, r.generation.hasWritten)
}
