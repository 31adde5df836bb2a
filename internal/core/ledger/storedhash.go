package ledger

import (
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// ReadStoredHash returns a prefix of the hash after the entry at index, or nil if the flushed state in reader has none. It opens
// no ledger, so the state may be another cluster's.
func ReadStoredHash(reader disk.Reader, index uint64) ([]byte, error) {
	s := state.NewStore(reader, state.Environment{}, nil)
	if head := s.LoadMetadata().Head; s.Err != nil || head.Index == index {
		return head.Hash[:], s.Err
	}
	block, _, err := reader.Get(makeHashBlockKey(index))
	return findStoredHash(block, index), err
}
