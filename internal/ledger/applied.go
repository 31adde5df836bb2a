package ledger

import "github.com/cuvane/cuvane/internal/disk"

// ReadAppliedIndex returns the log index that a flushed state reflects.
func ReadAppliedIndex(state disk.Reader) (uint64, error) {
	l := &Ledger{store: newStore(state, environment{}, 1)}
	l.decode(l.makeKey(prefixMetadata), l.readMetadata)
	return l.head.Index, l.err
}
