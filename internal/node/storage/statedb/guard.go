package statedb

import (
	"sync"
)

// A closeGuard counts the operations that use a resource, so that it is released only after they end.
type closeGuard struct{ mutex sync.RWMutex }

// enter returns false once close has been called. Otherwise the caller must call leave.
func (g *closeGuard) enter() bool { return g.mutex.TryRLock() }

func (g *closeGuard) leave() { g.mutex.RUnlock() }

// close waits for the running operations. It must be called at most once.
func (g *closeGuard) close() { g.mutex.Lock() }
