package retry

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The node answers each attempt after 100 ms, so it has no reason to shed one.
func TestCallBeyondItsLanesRateEndsWithinTwoSeconds(t *testing.T) {
	const latency, stepCount = 100 * time.Millisecond, 50
	runner := newVectorRunner(vector{MaxInFlight: 1})
	for index := range stepCount {
		now := time.Duration(index) * latency
		runner.runStep(step{At: now, Action: "submit", Calls: []string{fmt.Sprint(2 * index), fmt.Sprint(2*index + 1)}, EndsWhenShed: true})
		runner.runStep(step{At: now + latency, Action: "finish", Calls: []string{fmt.Sprint(index)}, Status: StatusAnswered})
	}
	var violation error
	if runner.callsByName[fmt.Sprint(stepCount)].outcome == "" {
		violation = fmt.Errorf("a call has waited in the client for %v", stepCount/2*latency)
	}
	knownbug.ExpectFailure(t, violation)
}
