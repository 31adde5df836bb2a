package node

import (
	"testing"
	"time"
)

func TestSolanaIsActiveForAWhileAfterEachRound(t *testing.T) {
	var activity solanaActivity
	start := time.Now()
	for _, step := range []struct {
		elapsed    time.Duration
		roundCount uint64
		expected   bool
	}{
		{0, 0, false},
		{0, 1, true},
		{solanaPriorityDuration - 1, 1, true},
		{solanaPriorityDuration, 1, false},
		{time.Hour, 5, true},
	} {
		if actual := activity.isActive(step.roundCount, start.Add(step.elapsed)); actual != step.expected {
			t.Errorf("%d rounds after %s: isActive is %t, expected %t", step.roundCount, step.elapsed, actual, step.expected)
		}
	}
}
