package coordinator

import (
	"testing"
	"time"
)

func TestHedgesHaveABudget(t *testing.T) {
	budget := new(hedgeBudget)
	expectHedges := func(now time.Duration, expected int) {
		t.Helper()
		count := 0
		for ; count <= maxSavedHedges && budget.canAfford(hedgeInterval, now); count++ {
			budget.spend(hedgeInterval, now)
		}
		if count != expected {
			t.Errorf("%d hedges are allowed at %s, expected %d", count, now, expected)
		}
	}
	expectHedges(time.Hour, maxSavedHedges)
	for range 3 * roundsPerHedge {
		budget.recordFinishedRound(&round{startedAt: time.Hour, members: make([]*payment, 1)}, time.Hour)
	}
	expectHedges(time.Hour, 3)
	expectHedges(time.Hour+2*hedgeInterval, 2)
	for range 10 * maxSavedHedges * roundsPerHedge {
		budget.recordFinishedRound(&round{startedAt: time.Hour, members: make([]*payment, 1)}, time.Hour)
	}
	expectHedges(time.Hour+2*hedgeInterval, maxSavedHedges)
	expectHedges(2*time.Hour, maxSavedHedges)
}

func TestRoundIsLostOnlyAfterAMuchLaterOneHasFinished(t *testing.T) {
	const startedAt = time.Hour
	budget := new(hedgeBudget)
	for offset, expected := range map[time.Duration]bool{-time.Minute: false, lossMargin - 1: false, lossMargin: true} {
		budget.recordFinishedRound(&round{startedAt: startedAt + offset}, startedAt+time.Second)
		if actual := budget.isRoundLost(&round{startedAt: startedAt}, startedAt+time.Second); actual != expected {
			t.Errorf("a finished round started %s later: isRoundLost is %t, expected %t", offset, actual, expected)
		}
	}
}

func TestRoundIsNotLostWhileItsSignersFinishEarlierOnes(t *testing.T) {
	const startedAt, finishedAt = time.Hour, time.Hour + time.Second
	budget, later := new(hedgeBudget), &round{startedAt: startedAt + lossMargin}
	later.requests[0].Signers = 0b111
	budget.recordFinishedRound(&round{startedAt: startedAt - 1}, finishedAt)
	budget.recordFinishedRound(later, finishedAt)
	for silence, expected := range map[time.Duration]bool{lossMargin - 1: false, lossMargin: true} {
		if actual := budget.isRoundLost(&round{startedAt: startedAt}, finishedAt+silence); actual != expected {
			t.Errorf("%s after its signers' last round: isRoundLost is %t, expected %t", silence, actual, expected)
		}
	}
}

func TestRoundThatCannotFinishIsHedgedWithoutBudget(t *testing.T) {
	const now = time.Hour
	budget, recent, lost := new(hedgeBudget), &round{startedAt: now}, &round{startedAt: now - lossMargin}
	budget.spend(2*maxSavedHedges*hedgeInterval, now)
	budget.recordFinishedRound(recent, now)
	canHedge := func(r *round, areConnected bool) bool {
		return budget.canAfford(budget.computeCost(r, areConnected, true, now), now)
	}
	if actual := [...]bool{canHedge(recent, true), canHedge(recent, false), canHedge(lost, true)}; actual != [...]bool{false, true, true} {
		t.Errorf("a slow, a disconnected and a lost round can be hedged: %v, expected the last two", actual)
	}
}
