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

// groupSet holds the groups of a listener's unauthenticated connections. The listener's mutex guards it.
type groupSet struct {
	byKey  map[groupKey]*group
	bySize groupHeap
}

func (s *groupSet) getLargest() *group { return s.bySize[0] }

func (s *groupSet) addConnection(c *connection, key groupKey) {
	if c.group = s.byKey[key]; c.group != nil {
		c.groupElement = c.group.connections.PushBack(c)
		heap.Fix(&s.bySize, c.group.heapIndex)
		return
	}
	c.group = &group{key: key}
	s.byKey[key], c.groupElement = c.group, c.group.connections.PushBack(c)
	heap.Push(&s.bySize, c.group)
}

// removeConnection ignores a connection that is in no group.
func (s *groupSet) removeConnection(c *connection) {
	g := c.group
	if g == nil {
		return
	}
	if g.connections.Remove(c.groupElement); g.connections.Len() > 0 {
		heap.Fix(&s.bySize, g.heapIndex)
	} else {
		heap.Remove(&s.bySize, g.heapIndex)
		delete(s.byKey, g.key)
	}
	c.group, c.groupElement = nil, nil
}

// groupHeap implements heap.Interface. Its first group is the largest, and among equals that with the oldest connection.
type groupHeap []*group

func (h *groupHeap) Len() int { return len(*h) }

func (h *groupHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	if a.connections.Len() != b.connections.Len() {
		return a.connections.Len() > b.connections.Len()
	}
	return a.getOldest().acceptedAt.Before(b.getOldest().acceptedAt)
}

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
