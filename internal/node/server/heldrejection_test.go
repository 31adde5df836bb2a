package server

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// The other copy may be at a dead leader. The election and the client's retry need the rest of the 2 s.
func TestRejectionWaitsUnderASecondForAnotherCopy(t *testing.T) {
	problem := api.NewProblem(api.ProblemVersionConflict, "superseded")
	problem.IsExecuted = true
	search := &leaderSearch{copyCount: 2}
	search.handleAnswer(newProblemResponse(problem))
	if wait := time.Until(search.giveUpAt); search.rejection == nil || wait >= time.Second {
		t.Errorf("the search holds the rejection %v for %v, expected one for under 1 s", search.rejection, wait)
	}
}
