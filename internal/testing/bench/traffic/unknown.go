package traffic

import (
	"context"
	"errors"
	"regexp"

	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	maxCauseCount = 20
	otherCause    = "other causes"
)

// variableTextPattern matches the paths, IDs, amounts, addresses, ports and times that differ between calls with one cause.
var variableTextPattern = regexp.MustCompile(`/v1/[^\s:]+|"[^"]*"|\d+\.\d{6}|\w{32,}|\d{4,}`)

// recordUnknownOutcome records a call that began at started and has just ended without an answer.
func (t *paymentTask) recordUnknownOutcome(started history.Time, cause error) {
	if errors.Is(cause, context.Canceled) { // An interrupted run has no result.
		return
	}
	t.History.RecordUnknownOutcome(t.id, started, t.getTime(), cause)
	t.countUnknownOutcome(cause.Error())
}

func (g *Generator) countUnknownOutcome(message string) {
	cause := variableTextPattern.ReplaceAllString(message, "…")
	g.errorMutex.Lock()
	defer g.errorMutex.Unlock()
	if g.unknownOutcomes[cause] == 0 && len(g.unknownOutcomes) >= maxCauseCount {
		cause = otherCause
	}
	if g.unknownOutcomes[cause]++; g.unknownOutcomes[cause] == 1 {
		g.Logger.Warn("a call ended with an unknown outcome", "cause", message)
	}
}

// CountUnknownOutcomes returns the number of unanswered arrivals by cause. It must follow Drain.
func (g *Generator) CountUnknownOutcomes() map[string]int { return g.unknownOutcomes }
