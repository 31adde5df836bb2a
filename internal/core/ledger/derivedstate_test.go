package ledger

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// VerifyImport is audit.VerifyState without the check of payments' signatures.
var VerifyImport func(state.Environment, disk.Reader) error

// checkDerivedState returns an error if a recovery would refuse l's flushed state.
func checkDerivedState(l *Ledger) error { return VerifyImport(l.store.Environment, l.state) }

// sampleDerivedState checks the flushed mirror at most of the first indexes, and ever more rarely after them.
func (f *fixture) sampleDerivedState() {
	f.t.Helper()
	if head := f.mirror.GetHead(); binary.BigEndian.Uint64(head.Hash[:])%(1+head.Index/16) == 0 {
		if err := checkDerivedState(f.mirror); err != nil {
			f.t.Fatalf("a recovery would refuse the state at index %d: %v", head.Index, err)
		}
	}
}
