package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestDelayedRejectionFromAFastClockUndoesNoApproval(t *testing.T) {
	const clockError = 3 * time.Second
	f := newFixture(t)
	f.reserve("a", 300)
	rejection := f.signDecisionWithOffset(api.DecisionReject, clockError)
	f.now += 1000
	f.expect(f.submit(f.signDecisionWithOffset(api.DecisionApprove, clockError)), "approved")
	f.now = rejection.Timestamp
	var violation error
	if f.submit(rejection).Problem == nil {
		violation = errors.New("a rejection that was signed before the approval refused the payment")
	}
	knownbug.ExpectFailure(t, violation)
}
