package connlimit

import (
	"container/heap"
	"container/list"
	"net"
	"net/netip"
)

// hostPrefixBits is the part of an IPv6 address that a host cannot choose freely.
const hostPrefixBits = 64

// groupKey is all that tells unauthenticated connections apart.
type groupKey struct {
	host         netip.Prefix
	hasHandshake bool
}

func getHostPrefix(address net.Addr) (prefix netip.Prefix) {
	if tcp, isTCP := address.(*net.TCPAddr); isTCP {
		ip := tcp.AddrPort().Addr().Unmap()
		prefix, _ = ip.Prefix(min(ip.BitLen(), hostPrefixBits))
	}
	return prefix
}

type group struct {
	key groupKey
	// connections holds at least one *connection, in the order in which they joined.
	connections list.List
	heapIndex   int
}

func (g *group) getOldest() *connection { return g.connections.Front().Value.(*connection) }

// isOrderedBefore defines the order of a groupHeap.
func (g *group) isOrderedBefore(other *group) bool {
	if g.connections.Len() != other.connections.Len() {
		return g.connections.Len() > other.connections.Len()
	}
	return g.getOldest().acceptedAt.Before(other.getOldest().acceptedAt)
}

// groupSet holds the groups of a listener's unauthenticated connections. The listener's mutex guards it.
type groupSet struct {
	byKey map[groupKey]*group
	// Each group is in one of these, according to its key.
	withHandshake, withoutHandshake groupHeap
}

func (s *groupSet) getHeap(key groupKey) *groupHeap {
	if key.hasHandshake {
		return &s.withHandshake
	}
	return &s.withoutHandshake
}

// getLargest requires at least one group.
func (s *groupSet) getLargest() *group {
	if len(s.withoutHandshake) == 0 || len(s.withHandshake) > 0 && s.withHandshake[0].isOrderedBefore(s.withoutHandshake[0]) {
		return s.withHandshake[0]
	}
	return s.withoutHandshake[0]
}

func (s *groupSet) addConnection(c *connection, key groupKey) {
	if c.group = s.byKey[key]; c.group != nil {
		c.groupElement = c.group.connections.PushBack(c)
		heap.Fix(s.getHeap(key), c.group.heapIndex)
		return
	}
	c.group = &group{key: key}
	s.byKey[key], c.groupElement = c.group, c.group.connections.PushBack(c)
	heap.Push(s.getHeap(key), c.group)
}

// removeConnection ignores a connection that is in no group.
func (s *groupSet) removeConnection(c *connection) {
	g := c.group
	if g == nil {
		return
	}
	if g.connections.Remove(c.groupElement); g.connections.Len() > 0 {
		heap.Fix(s.getHeap(g.key), g.heapIndex)
	} else {
		heap.Remove(s.getHeap(g.key), g.heapIndex)
		delete(s.byKey, g.key)
	}
	c.group, c.groupElement = nil, nil
}

// groupHeap implements heap.Interface. Its first group is the largest, and among equals that with the oldest connection.
type groupHeap []*group

func (h *groupHeap) Len() int { return len(*h) }

func (h *groupHeap) Less(i, j int) bool { return (*h)[i].isOrderedBefore((*h)[j]) }

func (h *groupHeap) Swap(i, j int) {
	groups := *h
	groups[i], groups[j] = groups[j], groups[i]
	groups[i].heapIndex, groups[j].heapIndex = i, j
}

func (h *groupHeap) Push(value any) {
	g := value.(*group)
	g.heapIndex = len(*h)
	*h = append(*h, g)
}

func (h *groupHeap) Pop() any {
	groups, lastIndex := *h, len(*h)-1
	g := groups[lastIndex]
	groups[lastIndex], *h = nil, groups[:lastIndex]
	return g
}
