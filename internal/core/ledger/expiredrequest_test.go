package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) expectExpiredState(request *logformat.Request, expected ExpiredRequestState) {
	f.t.Helper()
	expectEqual(f.t, "state of the expired request", must(f.Execute(ExpiredRequestQuery{request}, f.now)).(ExpiredRequestState), expected)
}

func TestExpiredRequestIsUnexecutedOnlyOnceLogTimeHasPassedIt(t *testing.T) {
	f := newFixture(t)
	executed := []*logformat.Request{f.signPayment(agent1, "a", "a", 1), f.sign(admin1, "POST", "/wallets/w/freeze", nil)}
	f.expect(f.finish(f.submit(executed[0])), "signed")
	f.expect(f.submit(executed[1]), "ok")
	unsent := []*logformat.Request{f.signPayment(agent1, "b", "b", 1), f.sign(admin1, "POST", "/freeze", nil)}
	forbidden := f.signPayment(unauthorized, "b", "b", 1)
	f.now += (api.MaxClockSkew + time.Second).Milliseconds()
	f.expectExpiredState(unsent[1], ExpiredAwaitsLogTime)
	expectEqual(t, "an entry is due", f.GetNextExpiry() > 0 && f.GetNextExpiry() <= f.now, true)
	f.apply(nil)
	expectEqual(t, "next expiry", f.GetNextExpiry(), 0)
	for i := range executed {
		f.expectExpiredState(executed[i], ExpiredOutcomeUnknown)
		f.expectExpiredState(unsent[i], ExpiredUnexecuted)
	}
	f.expectExpiredState(forbidden, ExpiredOutcomeUnknown)
}

func TestExpiredRequestFromBeforeARecoveryHasAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	request := f.signPayment(agent1, "a", "a", 1)
	f.advance(time.Hour)
	f.mirror, f.meta.SequenceOffset = nil, uint64(f.now)*1000
	f.expectExpiredState(request, ExpiredOutcomeUnknown)
}
