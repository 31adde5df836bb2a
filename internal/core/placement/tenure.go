package placement

import (
	"cmp"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// minTenure is how long a new leader keeps a shard that it need not give up, so that no call waits for two changes of leader.
	minTenure = 1500 * time.Millisecond
	// freeChangeCount is the number of changes after which a shard has mobilityLastResort: one for a fault, and one for the return.
	freeChangeCount = 2
	// firstBackoff is the tenure after that many changes. It doubles with each further one, up to maxBackoffShift times.
	firstBackoff    = 10 * time.Second
	maxBackoffShift = 6
	// changeLifetime is how long after the end of a tenure the changes are forgotten.
	changeLifetime = 30 * time.Minute
)

// tenure is what a node has seen of one shard's changes of leader.
type tenure struct {
	leader      cluster.NodeID
	changedAt   time.Duration
	changeCount int
	// isRequested says that the latest change is a transfer that this node has started, and that has not shown yet.
	// One that fails thus counts too.
	isRequested bool
}

// observe takes the current leader, or zero. A change in an idle cluster delays no payment, and does not count.
func (t *tenure) observe(now time.Duration, leader cluster.NodeID, isIdle bool) {
	if now-t.changedAt >= t.getDuration()+changeLifetime {
		t.changeCount = 0
	}
	if t.leader = cmp.Or(t.leader, leader); leader == 0 || leader == t.leader {
		return
	}
	if !isIdle && (!t.isRequested || now-t.changedAt >= minTenure) {
		t.changeCount++
	}
	t.leader, t.changedAt, t.isRequested = leader, now, false
}

func (t *tenure) recordRequest(now time.Duration, isIdle bool) {
	if t.changedAt, t.isRequested = now, true; !isIdle {
		t.changeCount++
	}
}

func (t *tenure) getDuration() time.Duration {
	if t.changeCount < freeChangeCount {
		return minTenure
	}
	return firstBackoff << min(t.changeCount-freeChangeCount, maxBackoffShift)
}

// isSettling is true for long enough that a shard in its first backoff can still take part.
func (t *tenure) isSettling(now time.Duration) bool {
	return t.changeCount > 0 && now-t.changedAt < 2*firstBackoff
}

// mobility says when a shard may move for balance.
type mobility uint8

const (
	mobilityNone mobility = iota
	// mobilityLastResort requires a leader whose score stays at maxFloor or more after all other moves.
	mobilityLastResort
	mobilityFree
)

func (t *tenure) getMobility(now time.Duration) mobility {
	switch {
	case now-t.changedAt < t.getDuration():
		return mobilityNone
	case t.changeCount >= freeChangeCount:
		return mobilityLastResort
	}
	return mobilityFree
}
