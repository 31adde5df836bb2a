package server

import (
	"slices"
	"testing"
)

func TestRunawayLimiterFollowsTheLoad(t *testing.T) {
	const busy = 2 * saturatedDelay
	runaway := interval{arrivals: 1100, suspectArrivals: 1000, completions: 200, maxMemberCount: 500, schedulerDelay: busy}
	limiter, history := newRunawayLimiter(2), make([]interval, standingIntervals+1)
	for _, step := range []struct {
		name                    string
		interval                interval
		count, minimum, maximum int
	}{
		{"a permitted rate on saturated CPUs", interval{arrivals: 210, suspectArrivals: 200, completions: 50, maxMemberCount: 500, schedulerDelay: busy}, 20, 0, 0},
		{"a large wallet among others", interval{arrivals: 3000, suspectArrivals: 1000, completions: 900, maxMemberCount: 500, schedulerDelay: busy}, 20, 0, 0},
		{"a high rate with spare CPU time", interval{arrivals: 1100, suspectArrivals: 1000, completions: 1100, maxMemberCount: 500}, 20, 0, 0},
		{"a runaway", runaway, runawayIntervals, minMemberLimit, minMemberLimit},
		{"still saturated", interval{suspectShed: 1000, schedulerDelay: busy}, 20, minRunawayLimit, minRunawayLimit},
		{"a stall without arrivals", interval{schedulerDelay: busy}, 20, minRunawayLimit, minRunawayLimit},
		{"spare CPU time", interval{suspectShed: 1000}, 15, 100, 300},
		{"the wallet slows down", interval{suspectArrivals: 100, suspectShed: 10}, len(history), 0, 0},
	} {
		for range step.count {
			history = slices.Insert(history[:len(history)-1], 0, step.interval)
			limiter.update(history, false)
		}
		if limiter.limit < step.minimum || limiter.limit > step.maximum {
			t.Fatalf("%s: limit is %d, expected %d to %d", step.name, limiter.limit, step.minimum, step.maximum)
		}
	}
}
