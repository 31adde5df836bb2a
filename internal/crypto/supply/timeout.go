package supply

import (
	"maps"
	"time"
)

const (
	// An unfinished run or order expires after a timeout between timeoutTicks and maxTimeoutTicks (S8).
	timeoutTicks    = uint64(2 * time.Second / TickInterval)
	maxTimeoutTicks = uint64(16 * time.Second / TickInterval)
	// An extended timeout shrinks by one tick in each timeoutDecayTicks.
	timeoutDecayTicks = 4
)

// adaptiveTimeout is twice the longest recent time from the start of a run to one of its messages at Bob.
// Expiring runs whose messages are only queued would fill a slow link with data that nobody uses. A silent
// node extends nothing. All roles and peers of a node share one timeout, as they share its uplink.
type adaptiveTimeout struct {
	ticks uint64
	// failedStartTicks holds the start of each run that failed within maxTimeoutTicks of it, so that a
	// message that misses the timeout is measured too.
	failedStartTicks map[label]uint64
}

func newAdaptiveTimeout() adaptiveTimeout {
	return adaptiveTimeout{ticks: timeoutTicks, failedStartTicks: map[label]uint64{}}
}

func (s *Supplier) hasExpired(startTick uint64) bool { return s.tickCount-startTick > s.timeout.ticks }

// recordArrival takes the label of a contribution or proof, and the Alice that it names, or nil.
func (s *Supplier) recordArrival(alice *peer, runLabel label) {
	startTick, isKnown := s.timeout.failedStartTicks[runLabel]
	if run := alice.findRun(runLabel); run != nil {
		startTick, isKnown = run.startTick, true
	}
	if isKnown {
		s.timeout.ticks = min(max(s.timeout.ticks, 2*(s.tickCount-startTick)), maxTimeoutTicks)
	}
}

// decayTimeout runs on each tick.
func (s *Supplier) decayTimeout() {
	if s.tickCount%timeoutDecayTicks == 0 {
		s.timeout.ticks = max(s.timeout.ticks-1, timeoutTicks)
		maps.DeleteFunc(s.timeout.failedStartTicks, func(_ label, startTick uint64) bool { return s.tickCount-startTick > maxTimeoutTicks })
	}
}
