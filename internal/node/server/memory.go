package server

import (
	"net"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

const (
	// memoryWindow is the number of bytes in each budget.
	memoryWindow = 128 << 20
	// callSize is about the memory of a call without its body.
	callSize = 1 << 10
	// The calls that one node has accepted may hold nodeShare times the free part of a budget, and other owners half of it.
	nodeShare, ownerShare = 8, 1.0 / (intake.BusinessesPerWindow - 1)
	// Each burst takes half of what earlier ones have left. So reservedNodeShare applies to the connections that hold less
	// than reservedConnectionSize, which keeps a twelfth of a budget for them.
	reservedNodeShare, reservedConnectionSize = 32, 16 << 10
)

// A budget shares a window of bytes between owners. No call waits for it, because it would keep its memory meanwhile.
type budget[Owner comparable] struct {
	mutex    sync.Mutex
	usedSize int
	owners   map[Owner]int
}

// tryReserve charges size bytes to all owners. The first may hold share times the free part. Each further one is a part
// of the previous, and may hold as much as that has left.
func (b *budget[Owner]) tryReserve(size, window int, share float64, owners ...Owner) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remainingSize := share * float64(window-b.usedSize)
	for _, owner := range owners {
		remainingSize -= float64(b.owners[owner])
		//guard:reject I7 TestNodeWithoutALeaderHoldsABoundedBacklog
		if remainingSize <= 0 {
			return false
		}
		remainingSize /= 1 + share // Each byte that the owner takes also shrinks the free part.
	}
	if b.usedSize += size; b.owners == nil {
		b.owners = make(map[Owner]int)
	}
	for _, owner := range owners {
		b.owners[owner] += size
	}
	return true
}

func (b *budget[Owner]) getOwnedSize(owner Owner) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.owners[owner]
}

func (b *budget[Owner]) release(size int, owners ...Owner) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedSize -= size
	for _, owner := range owners {
		if b.owners[owner] -= size; b.owners[owner] == 0 {
			delete(b.owners, owner)
		}
	}
}

// memoryBudgets bound what a node holds for its callers. A signature covers the whole body, so a call is charged to its
// sender, and not to the business that it names.
type memoryBudgets struct {
	// payments and otherCalls hold the calls that wait for a leader or its answer, by the node that has accepted
	// them, and then by connection. A node's ID differs from every intake.Source.GetID.
	payments, otherCalls budget[uint64]
	// firstCalls holds one payment and one other call for each of this node's connections that have no room in those.
	firstCalls budget[firstCallOwner]
	// These hold large bodies by IP address. anonymousBodies serves the connections that have not shown a key with a role.
	bodies, anonymousBodies budget[string]
	// signedBodies holds, by business, the large bodies for which those have no room, and whose announced hash has the
	// signature of a key with a role. Behind a proxy, all callers share their connections and their address.
	signedBodies budget[string]
	// responses are charged to their business until the client has read them.
	responses budget[string]
}

type firstCallOwner struct {
	connection uint32
	isPayment  bool
}

func (c *call) getFirstCallOwner() firstCallOwner {
	return firstCallOwner{c.source.Connection, c.routeIndex == paymentRoute}
}

func (m *memoryBudgets) findCallBudget(c *call) (_ *budget[uint64], size int) {
	if size = callSize + len(c.target) + min(len(c.body), api.MaxPaymentBodySize); c.routeIndex == paymentRoute {
		return &m.payments, size
	}
	return &m.otherCalls, size
}

// reserveCall charges c until releaseCall. self is this node, whose number of connections is bounded, unlike those that a peer names.
func (m *memoryBudgets) reserveCall(c *call, self cluster.NodeID) bool {
	calls, size := m.findCallBudget(c)
	node, connection := uint64(c.source.Node), c.source.GetID()
	isReserved := calls.tryReserve(size, memoryWindow, nodeShare, node, connection) ||
		calls.getOwnedSize(connection) < reservedConnectionSize && calls.tryReserve(size, memoryWindow, reservedNodeShare, node, connection)
	owner := c.getFirstCallOwner()
	c.isInFirstCalls = !isReserved && c.source.Node == self && calls.getOwnedSize(connection) == 0 && m.firstCalls.getOwnedSize(owner) == 0 &&
		m.firstCalls.tryReserve(size, memoryWindow, ownerShare, owner)
	return isReserved || c.isInFirstCalls
}

func (m *memoryBudgets) releaseCall(c *call) {
	if calls, size := m.findCallBudget(c); c.isInFirstCalls {
		m.firstCalls.release(size, c.getFirstCallOwner())
	} else {
		calls.release(size, uint64(c.source.Node), c.source.GetID())
	}
}

// reserveBody charges size bytes until c is released, and reports whether there was room.
func (m *memoryBudgets) reserveBody(c *call, connection net.Conn, size int) bool {
	bodies := &m.anonymousBodies
	if connlimit.IsAuthenticated(connection) {
		bodies = &m.bodies
	}
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	return c.reserveMemory(bodies, host, size)
}

// reserveResponse returns answer, or a 429 if its business has left too many responses unread.
func (m *memoryBudgets) reserveResponse(c *call, answer response) response {
	if len(answer.body) <= api.MaxPaymentBodySize || c.getRoute().serve != nil || c.reserveMemory(&m.responses, c.business, cap(answer.body)) {
		return answer
	}
	return newProblemResponse(api.NewProblem(api.ProblemOverloaded, "the clients of business %q have too many unread responses: retry later", c.business))
}

func (c *call) reserveMemory(b *budget[string], owner string, size int) bool {
	if !b.tryReserve(size, memoryWindow, ownerShare, owner) {
		return false
	}
	c.memoryReleases = append(c.memoryReleases, func() { b.release(size, owner) })
	return true
}

// release frees the memory of c's large body and large response.
func (c *call) release() {
	for _, release := range c.memoryReleases {
		release()
	}
}
