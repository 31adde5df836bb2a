package retry

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// runWalletLoad submits countCalls calls of one wallet every 100 ms. The node answers each attempt in the next step, so it
// has no reason to shed one, except that it answers nothing while isDown. It returns the longest call and the number that failed.
func runWalletLoad(countCalls func(index, openCount int) int, isDown func(index int) bool) (longest time.Duration, failedCount int) {
	const latency, stepCount = 100 * time.Millisecond, 200
	runner, submittedAt := newVectorRunner(vector{MaxInFlight: 1, MaxQueued: 1000}), map[*Call]time.Duration{}
	for index := 0; index < stepCount || len(runner.calls) > 0; index++ {
		now := time.Duration(index) * latency
		runner.runStep(step{At: now, Action: "activity"})
		for _, call := range slices.DeleteFunc(slices.Clone(runner.calls), func(c *Call) bool { return len(c.running) == 0 || isDown(index) }) {
			runner.runStep(step{At: now, Action: "finish", Calls: []string{runner.names[call]}, Node: call.running[0].node, Status: StatusAnswered})
			longest = max(longest, now-submittedAt[call])
		}
		for count := countCalls(index, len(runner.calls)); count > 0 && index < stepCount; count-- {
			name := fmt.Sprint(len(submittedAt))
			runner.runStep(step{At: now, Action: "submit", Calls: []string{name}, Wallet: "travel"})
			submittedAt[runner.callsByName[name]] = now
		}
	}
	for call := range submittedAt {
		if call.outcome != OutcomeAnswered {
			failedCount++
		}
	}
	return longest, failedCount
}

func isNeverDown(int) bool { return false }

// The lane answers ten calls a second, and gets twenty.
func TestCallBeyondItsLanesRateEndsWithinTwoSeconds(t *testing.T) {
	longest, failedCount := runWalletLoad(func(int, int) int { return 2 }, isNeverDown)
	if longest > 2*time.Second || failedCount > 200 {
		t.Errorf("the longest call took %v and %d of 400 failed, expected at most 2 s and half", longest, failedCount)
	}
}

func TestBacklogThatStopsGrowingFailsNoCall(t *testing.T) {
	for name, test := range map[string]struct {
		countCalls func(index, openCount int) int
		isDown     func(index int) bool
	}{
		"burst":           {func(index, _ int) int { return max(150-150*index, index%2) }, isNeverDown},
		"pool of workers": {func(_, openCount int) int { return 50 - openCount }, isNeverDown},
		"outage":          {func(index, _ int) int { return 1 - index%2 }, func(index int) bool { return index >= 15 && index < 118 }},
	} {
		if longest, failedCount := runWalletLoad(test.countCalls, test.isDown); failedCount > 0 || longest < 4*time.Second {
			t.Errorf("%s: %d calls failed and the longest took %v, expected none and over 4 s", name, failedCount, longest)
		}
	}
}
