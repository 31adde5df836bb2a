package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestDelayedVoteFromAFastClockDoesNotLiftARenewedFreeze(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	f.timestamp += time.Minute.Milliseconds()
	delayedVote := f.signUnfreeze(admin1, "/freeze")
	f.timestamp -= time.Minute.Milliseconds()
	f.expect(f.call(admin2, "POST", "/freeze", nil), "ok")
	var violation error
	if f.submit(delayedVote).Problem == nil {
		violation = errors.New("a vote that was signed before the freeze lifted it")
	}
	knownbug.ExpectFailure(t, violation)
}
