package coordinator

import (
	"testing"
	"time"
)

func TestHedgesHaveABudget(t *testing.T) {
	const maxSaved = 64
	budget := &hedgeBudget{interval: time.Second, maxSaved: maxSaved}
	expectHedges := func(now time.Duration, expected int) {
		t.Helper()
		count := 0
		for ; count <= maxSaved && budget.hasHedge(now); count++ {
			budget.spendHedge(now)
		}
		if count != expected {
			t.Errorf("%d hedges are allowed at %s, expected %d", count, now, expected)
		}
	}
	expectHedges(time.Hour, maxSaved)
	for range 3 * roundsPerHedge {
		budget.recordFinishedRound(time.Hour)
	}
	expectHedges(time.Hour, 3)
	expectHedges(time.Hour+2*time.Second, 2)
	for range 10 * maxSaved * roundsPerHedge {
		budget.recordFinishedRound(time.Hour)
	}
	expectHedges(time.Hour+2*time.Second, maxSaved)
	expectHedges(2*time.Hour, maxSaved)
}

func TestRoundIsLostOnlyAfterAMuchLaterOneHasFinished(t *testing.T) {
	const startedAt = time.Hour
	budget := &hedgeBudget{interval: time.Second, maxSaved: 1}
	for offset, expected := range map[time.Duration]bool{-time.Minute: false, lossMargin - 1: false, lossMargin: true} {
		budget.recordFinishedRound(startedAt + offset)
		if actual := budget.isRoundLost(startedAt); actual != expected {
			t.Errorf("a finished round started %s later: isRoundLost is %t, expected %t", offset, actual, expected)
		}
	}
}
