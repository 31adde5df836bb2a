package server

import "sync"

// A gate counts the operations that must end before the node stops. Its zero value is open.
type gate struct {
	// Each operation holds a read lock of mutex. The write lock is never released.
	mutex     sync.RWMutex
	closeOnce sync.Once
	emptied   chan struct{}
}

// tryEnter reports whether an operation may start. If so, the caller must call leave at its end.
func (g *gate) tryEnter() bool { return g.mutex.TryRLock() }

func (g *gate) leave() { g.mutex.RUnlock() }

// close returns a channel that is closed once no operation runs and none can start.
func (g *gate) close() <-chan struct{} {
	g.closeOnce.Do(func() {
		g.emptied = make(chan struct{})
		go func() {
			g.mutex.Lock()
			close(g.emptied)
		}()
	})
	return g.emptied
}
