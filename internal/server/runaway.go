package server

import "time"

const (
	// walletRatePerCore is the rate per second below which a wallet is never a runaway: 12,000 on 8 cores.
	walletRatePerCore = 1500
	// runawayIntervals of saturated CPUs and a queue from one wallet start the limit.
	runawayIntervals = 2
	minRunawayLimit  = 8
	// runawayShedDelay holds each of a runaway's connections to 20 calls a second. A delay near the
	// clients' hedge delay would spread the load to all nodes.
	runawayShedDelay = 50 * time.Millisecond
)

// runawayLimiter gives a wallet that sends most of a leader's arrivals only the CPU time that is spare.
//
// The overload limits keep the CPUs saturated, for the peak rate, and so multiply everyone's latency.
// This limit instead halves while goroutines wait for a CPU, and grows slowly while they do not.
type runawayLimiter struct {
	// minArrivals is the fewest calls of a runaway in one interval.
	minArrivals int
	// limit bounds the suspect's calls in flight. It is 0 while there is no runaway.
	limit int
	// age is the number of intervals since the limit began.
	age int
}

func newRunawayLimiter(coreCount int) runawayLimiter {
	return runawayLimiter{minArrivals: int(float64(coreCount*walletRatePerCore) * intervalDuration.Seconds())}
}

func (r *runawayLimiter) update(history []interval, isOverloaded bool) {
	newest := &history[0]
	r.age++
	switch {
	case r.limit == 0:
		if r.isRunaway(history[:runawayIntervals], isOverloaded) {
			r.limit, r.age = minMemberLimit, 0
		}
	case r.hasEnded(history):
		r.limit = 0
	case newest.schedulerDelay > saturatedDelay:
		r.limit = max(r.limit/2, minRunawayLimit)
	case newest.schedulerDelay < saturatedDelay/2 && newest.suspectShed > 0:
		r.limit = min(r.limit+r.limit/4, maxMemberLimit)
	}
}

func (r *runawayLimiter) isRunaway(intervals []interval, isOverloaded bool) bool {
	for _, past := range intervals {
		isDominant := past.suspectArrivals >= r.minArrivals && 2*past.suspectArrivals > past.arrivals
		isExcessive := isOverloaded || past.completions > 0 && past.maxMemberCount >= minSaturatedQueue
		if !isDominant || !isExcessive || past.schedulerDelay <= saturatedDelay {
			return false
		}
	}
	return true
}

// hasEnded reports whether the wallet has slowed down, or fits its limit, throughout intervals.
// While the CPUs are saturated, its calls may only be waiting in the sockets.
func (r *runawayLimiter) hasEnded(intervals []interval) bool {
	total := sumIntervals(intervals)
	return r.age >= len(intervals) && countSaturated(intervals) <= len(intervals)/2 &&
		(total.suspectShed == 0 || total.suspectArrivals+total.suspectShed < len(intervals)*r.minArrivals)
}
