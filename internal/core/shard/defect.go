package shard

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/cuvane/cuvane/internal/core/ledger"
)

// recoverDefect, when deferred, turns a runtime error on a replica's event loop into ledger.ErrDefect. Like one in the ledger,
// it may recur at every operator and each start.
func (s *Shard) recoverDefect(err *error) {
	cause := recover()
	if defect, isDefect := cause.(runtime.Error); isDefect && s.member != nil {
		// A failed read may be the cause.
		*err = cmp.Or(s.member.ledger.GetError(), fmt.Errorf("%w on its event loop: %w\n%s", ledger.ErrDefect, defect, debug.Stack()))
	} else if cause != nil {
		panic(cause)
	}
}

// runCalls runs the calls that have not started. A pass that ends in a runtime error leaves some.
func (i *inbox) runCalls() {
	for index, call := range i.calls {
		if i.calls[index] = nil; call != nil {
			call()
		}
	}
}
