package connlimit

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// connectionsPerUnauthenticated gives the share of a full listener in which new connections complete their
// handshake and their first call. With a much smaller one, each would be displaced by the next.
const connectionsPerUnauthenticated = 4

// unauthenticatedPerPreHandshake gives the share of the unauthenticated connections from which those without a
// handshake are closed first. A new connection needs that share until its hello is read.
const unauthenticatedPerPreHandshake = 4

// replacementPeriod is the time in which a full listener may replace all connections that have cost a handshake.
// Their clients connect again, so a faster exchange would spend the CPU that empties the listener.
const replacementPeriod = 10 * time.Second

// maxReplacementDelay bounds the delay of a small listener's Accept.
const maxReplacementDelay = 100 * time.Millisecond

// firstCallTimeout is the time in which a client completes its handshake and its first call.
const firstCallTimeout = 3 * time.Second

// displaceConnection closes c. Further clients wait in the kernel until it returns.
func (l *boundedListener) displaceConnection(c *connection) {
	if _ = c.Close(); c.hasCostHandshake.Load() {
		time.Sleep(min(replacementPeriod/time.Duration(l.maxConnections), maxReplacementDelay))
	}
}

// addConnection returns the connection that must be closed to stay within the limit, or nil.
func (l *boundedListener) addConnection(c *connection) (excess *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.element, c.preHandshakeElement = l.unauthenticated.PushBack(c), l.preHandshake.PushBack(c)
	l.groups.addConnection(c, groupKey{host: getHostPrefix(c.RemoteAddr())})
	if l.unauthenticated.Len()+l.authenticated.Len() <= l.maxConnections {
		return nil
	}
	if (l.unauthenticated.Len()-1)*connectionsPerUnauthenticated < l.maxConnections {
		if idle := l.findLongestIdleLocked(); idle != nil {
			return idle
		}
	}
	if oldest := l.unauthenticated.Front().Value.(*connection); time.Since(oldest.acceptedAt) >= firstCallTimeout {
		return oldest
	}
	if (l.preHandshake.Len()-1)*unauthenticatedPerPreHandshake < l.unauthenticated.Len() {
		return l.groups.getLargest().getOldest()
	}
	// If a flood has many hosts, the largest group consists of clients that share an address.
	oldest, candidates := l.preHandshake.Front().Value.(*connection), l.groups.withoutHandshake
	if meanGroupSize := l.preHandshake.Len() / len(candidates); oldest.group.connections.Len() >= meanGroupSize {
		return oldest
	}
	return candidates[0].getOldest()
}

// recordHandshake separates c from its host's connections without a handshake, whose replacement has no rate limit.
func (l *boundedListener) recordHandshake(c *connection) {
	c.hasCostHandshake.Store(true)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if g := c.group; g != nil {
		l.preHandshake.Remove(c.preHandshakeElement)
		l.groups.removeConnection(c)
		l.groups.addConnection(c, groupKey{host: g.key.host, hasHandshake: true})
	}
}

// findLongestIdleLocked removes the active connections that it passes from idle, so that no later search visits them.
func (l *boundedListener) findLongestIdleLocked() *connection {
	for range l.idle.Len() {
		c := l.idle.Front().Value.(*connection)
		switch {
		case !c.isIdle.Load():
			l.removeIdleLocked(c)
		case !c.hasUnreadInput() && c.isIdle.Load(): // The server may have read the input meanwhile.
			return c
		default:
			l.idle.MoveToBack(c.idleElement)
		}
	}
	return nil
}

func (l *boundedListener) removeIdleLocked(c *connection) {
	if c.idleElement != nil {
		l.idle.Remove(c.idleElement)
		c.idleElement = nil
	}
}

// hasUnreadInput finds a request that has arrived while the server had no CPU to read it.
func (c *connection) hasUnreadInput() bool {
	var size int
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			size, _, _ = unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		})
	}
	return size > 0
}

// SetIdle says whether accepted has answered all its requests. A connection is active until the first such call.
// It ignores a connection that did not come from [Listen].
func SetIdle(accepted net.Conn, isIdle bool) {
	if c, isLimited := accepted.(*connection); isLimited && c.isIdle.Swap(isIdle) != isIdle && isIdle {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		if c.element != nil && c.isAuthenticated.Load() {
			c.listener.removeIdleLocked(c)
			c.idleElement = c.listener.idle.PushBack(c)
		}
	}
}

// MarkAuthenticated keeps new connections from displacing accepted while it is active. It ignores a connection
// that did not come from [Listen].
func MarkAuthenticated(accepted net.Conn) {
	if c, isLimited := accepted.(*connection); isLimited && !c.isAuthenticated.Load() {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		if !c.isAuthenticated.Swap(true) && c.element != nil {
			c.listener.unauthenticated.Remove(c.element)
			c.listener.preHandshake.Remove(c.preHandshakeElement)
			c.listener.groups.removeConnection(c)
			c.element, c.idleElement = c.listener.authenticated.PushBack(c), c.listener.idle.PushBack(c)
		}
	}
}

// IsAuthenticated reports whether MarkAuthenticated was called for a connection of a Listener.
func IsAuthenticated(accepted net.Conn) bool {
	c, isLimited := accepted.(*connection)
	return isLimited && c.isAuthenticated.Load()
}

// GetID returns a random number that identifies a connection of a Listener, and zero for any other.
func GetID(accepted net.Conn) uint32 {
	if c, isLimited := accepted.(*connection); isLimited {
		return c.id
	}
	return 0
}
