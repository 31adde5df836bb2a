package server

import (
	"net"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

const (
	// memoryWindow is the number of bytes in each budget.
	memoryWindow = 128 << 20
	// callSize is about the memory of a call without its body.
	callSize = 1 << 10
	// A connection may hold connectionShare times the free part of a budget, and other owners half of it.
	connectionShare, ownerShare = 8, 1.0 / (businessesPerWindow - 1)
)

// A budget shares memoryWindow between owners. No call waits for it, because it would keep its memory meanwhile.
type budget[Owner comparable] struct {
	mutex    sync.Mutex
	usedSize int
	owners   map[Owner]int
}

// tryReserve charges size bytes, unless owner already holds share times the free part.
func (b *budget[Owner]) tryReserve(owner Owner, size int, share float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	//guard:reject I7 TestNodeWithoutALeaderHoldsABoundedBacklog
	if float64(b.owners[owner]) >= share*float64(memoryWindow-b.usedSize) {
		return false
	}
	if b.usedSize += size; b.owners == nil {
		b.owners = make(map[Owner]int)
	}
	b.owners[owner] += size
	return true
}

func (b *budget[Owner]) release(owner Owner, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedSize -= size
	if b.owners[owner] -= size; b.owners[owner] == 0 {
		delete(b.owners, owner)
	}
}

// memoryBudgets bound what a node holds for its callers. A signature covers the whole body, so a call is charged to its
// sender, and not to the business that it names.
type memoryBudgets struct {
	// payments and otherCalls hold the calls that wait for a leader or its answer, by connection or forwarding peer.
	payments, otherCalls budget[uint64]
	// These hold large bodies by IP address. anonymousBodies serves the connections that have not shown a key with a role.
	bodies, anonymousBodies budget[string]
	// responses are charged to their business until the client has read them.
	responses budget[string]
}

func (m *memoryBudgets) findCallBudget(c *call) (_ *budget[uint64], size int) {
	if size = callSize + len(c.target) + min(len(c.body), api.MaxPaymentBodySize); c.routeIndex == paymentRoute {
		return &m.payments, size
	}
	return &m.otherCalls, size
}

func (m *memoryBudgets) reserveCall(c *call) bool {
	calls, size := m.findCallBudget(c)
	return calls.tryReserve(c.owner, size, connectionShare)
}

func (m *memoryBudgets) releaseCall(c *call) {
	calls, size := m.findCallBudget(c)
	calls.release(c.owner, size)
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
	if !b.tryReserve(owner, size, ownerShare) {
		return false
	}
	c.memoryReleases = append(c.memoryReleases, func() { b.release(owner, size) })
	return true
}

// release frees the memory of c's large body and large response.
func (c *call) release() {
	for _, release := range c.memoryReleases {
		release()
	}
}
