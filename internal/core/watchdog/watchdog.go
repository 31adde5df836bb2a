// Package watchdog lets a shard's followers depose a leader that sends heartbeats but does not work.
//
// Each follower tracks the work that the leader owes by its own replica's evidence. If some makes no progress for its
// timeout, the follower accuses the leader's operator in its status. An operator that three others accuse is deposed:
// replicas do not follow or elect it, and placement gives it no shard. So two dishonest operators depose nobody, and a
// leader that is one of only three running operators stays.
package watchdog

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// maxGap is how long work keeps its age while it is not owed, as between the attempts of a call.
	maxGap = time.Second
	// accusationDuration is how long a deposed operator stays accused. It doubles with each of its depositions.
	accusationDuration = time.Minute
	maxDoublingCount   = 6
)

// Work is a kind of work that a leader can owe.
type Work uint8

// The kinds of work.
const (
	// WorkAppend is to append any entry while a valid command waits.
	WorkAppend Work = iota
	// WorkAnswer is to finish or shed one certain command.
	WorkAnswer
	// WorkEpochSwitch is to append the next step toward a key epoch.
	WorkEpochSwitch
	// WorkResharing is to start a seed batch or a resharing that the key epoch still needs.
	WorkResharing
	workCount
)

// obligation is the state of one Work.
type obligation struct {
	progress uint64
	// age is the time for which the work has been owed since progress changed, and owedAt the latest such time.
	age, owedAt time.Duration
	isOverdue   bool
}

// accusation follows a deposition.
type accusation struct {
	expiresAt       time.Duration
	depositionCount int
}

// Watchdog is one replica's judgement of its leaders. Its zero value is ready for use.
type Watchdog struct {
	// now counts ticks, so a pause of this process makes no work overdue.
	now time.Duration
	// leader is the latest known one.
	leader      cluster.NodeID
	obligations [workCount]obligation
	accusations [cluster.OperatorCount]accusation
}

// Track takes the state of work, once in each replica.TickInterval. Any change of progress restarts timeout. That doubles for each
// recently deposed operator, because work that no leader can do must not cause one election after another.
func (w *Watchdog) Track(work Work, isOwed bool, progress uint64, timeout time.Duration) {
	tracked := &w.obligations[work]
	if progress != tracked.progress || w.now-tracked.owedAt > maxGap {
		*tracked = obligation{progress: progress}
	}
	if isOwed {
		tracked.age, tracked.owedAt = tracked.age+replica.TickInterval, w.now
		tracked.isOverdue = tracked.age >= timeout<<w.getRecentlyDeposed().Len()
	}
}

// Tick takes the replica's leader, or zero, and the operators that three others accuse. It reports whether that
// leader has just been deposed.
func (w *Watchdog) Tick(leader cluster.NodeID, deposed cluster.OperatorSet) (isDeposed bool) {
	w.now += replica.TickInterval
	if w.leader != 0 && deposed.Contains(w.leader.Operator()) {
		if accused := &w.accusations[w.leader.Operator()-1]; w.now >= accused.expiresAt || w.hasOverdueWork() {
			*accused = accusation{w.now + accusationDuration<<min(accused.depositionCount, maxDoublingCount), accused.depositionCount + 1}
			isDeposed = leader == w.leader
			clear(w.obligations[:])
		}
	}
	if leader != 0 && leader != w.leader {
		w.leader = leader
		clear(w.obligations[:])
	}
	return isDeposed
}

// GetAccused returns the operators that the replica accuses.
func (w *Watchdog) GetAccused() cluster.OperatorSet {
	if w.leader != 0 && w.hasOverdueWork() {
		return w.getRecentlyDeposed().With(w.leader.Operator())
	}
	return w.getRecentlyDeposed()
}

// IsIdle reports whether no work is owed, and no accusation has yet to expire.
func (w *Watchdog) IsIdle() bool {
	return w.getRecentlyDeposed() == 0 && !slices.ContainsFunc(w.obligations[:], func(tracked obligation) bool { return tracked.age > 0 })
}

func (w *Watchdog) hasOverdueWork() bool {
	return slices.ContainsFunc(w.obligations[:], func(tracked obligation) bool { return tracked.isOverdue })
}

func (w *Watchdog) getRecentlyDeposed() (operators cluster.OperatorSet) {
	for operator := range cluster.AllOperators.All() {
		if w.now < w.accusations[operator-1].expiresAt {
			operators = operators.With(operator)
		}
	}
	return operators
}
