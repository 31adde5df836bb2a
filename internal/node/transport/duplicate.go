package transport

import (
	"errors"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// duplicateTimeout is how long a process must be refused to count as a duplicate, and how long it counts
// as one after its last attempt. The links of a process that has died end sooner, after idleTimeout.
const duplicateTimeout = 2 * idleTimeout

// ErrDuplicateNode is the reason for refusing a second process with one node ID.
var ErrDuplicateNode = errors.New("another process is connected with the same node ID: stop one, or give it an unused node_number")

// An instanceID is drawn at random for each Transport. It distinguishes processes that use one node ID.
type instanceID uint64

// An instanceLock reserves a node ID for the process that has links under it. Without it, two processes
// would replace each other's links and replicas indefinitely.
type instanceLock struct {
	mutex     sync.Mutex // Guards the fields below.
	holder    instanceID
	linkCount int
	// These describe the latest uninterrupted series of refusals in favor of one holder.
	contestedHolder               instanceID
	firstRefusedAt, lastRefusedAt time.Time
}

// acquire counts a link of instance, unless another process has links. If it succeeds, the caller must call release.
func (l *instanceLock) acquire(instance instanceID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.linkCount > 0 && l.holder != instance {
		return false
	}
	l.holder = instance
	l.linkCount++
	return true
}

func (l *instanceLock) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.linkCount--
}

func (l *instanceLock) isHeldByOther(instance instanceID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.linkCount > 0 && l.holder != instance
}

func (l *instanceLock) recordRefusal() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.contestedHolder != l.holder || now.Sub(l.lastRefusedAt) > duplicateTimeout {
		l.contestedHolder, l.firstRefusedAt = l.holder, now
	}
	l.lastRefusedAt = now
}

func (l *instanceLock) hasDuplicate() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastRefusedAt.Sub(l.firstRefusedAt) > duplicateTimeout && time.Since(l.lastRefusedAt) <= duplicateTimeout
}

// isDuplicate reports whether another process has links under the node ID of message's sender.
func (t *Transport) isDuplicate(message hello) bool {
	state := t.epoch.Load().getPeer(message.From.Node, message.From.KeyEpoch)
	return state != nil && state.instance.isHeldByOther(message.Instance)
}

// ListDuplicateNodes returns the node IDs that two running processes use. It includes this node's
// own ID if peers refuse this process in favor of another.
func (t *Transport) ListDuplicateNodes() (ids []cluster.NodeID) {
	for operator := range cluster.AllOperators.All() {
		for index := range uint8(cluster.MaxNodeNumber) {
			if id := cluster.NewNodeID(operator, index+1); t.getPeer(id).instance.hasDuplicate() {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
