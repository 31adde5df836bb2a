package disk

import "errors"

// ErrNotLoaded reports a record that exists in a history segment, and is not in memory. Unlike every other error of a
// Reader, it says nothing against the state, and the same read can succeed later.
var ErrNotLoaded = errors.New("the record is not loaded")

// A PendingRead is the error that carries ErrNotLoaded. The load of the record has started.
type PendingRead interface {
	error
	// Notify calls done once, from any goroutine: with nil when the read should be repeated, or with an ErrNotLoaded if the
	// load has failed. done must not block.
	Notify(done func(error))
}

// A LoadCounter is a Snapshot that can read history segments.
type LoadCounter interface {
	// GetLoadCount returns how often the snapshot has waited for an object store or a peer.
	GetLoadCount() int
}
