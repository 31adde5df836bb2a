package ledger

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
)

// ErrDefect reports a runtime error in Apply. Unlike a failure of the disk, it recurs on every replica at each start.
var ErrDefect = errors.New("ledger: runtime error")

// recoverDefect, when deferred, stops the ledger after a runtime error, so that no partly applied entry is flushed.
func (l *Ledger) recoverDefect(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		if l.store.Err == nil { // Otherwise a failed read may be the cause.
			l.store.Err = fmt.Errorf("%w at index %d: %w\n%s", ErrDefect, l.meta.Head.Index, cause, debug.Stack())
		}
		*err = l.store.Err
	default:
		panic(cause)
	}
}

// ignoreDefect, when deferred, ends a preparation after a runtime error. The ledger repeats the work, and so reports it.
func ignoreDefect() {
	switch cause := recover().(type) {
	case nil, runtime.Error:
	default:
		panic(cause)
	}
}
