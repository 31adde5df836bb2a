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
		budget.recordFinishedRound()
	}
	expectHedges(time.Hour, 3)
	expectHedges(time.Hour+2*time.Second, 2)
	for range 10 * maxSaved * roundsPerHedge {
		budget.recordFinishedRound()
	}
	expectHedges(time.Hour+2*time.Second, maxSaved)
	expectHedges(2*time.Hour, maxSaved)
}
