package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestRefusalQuotaNamesItsEndAndEndsInAnIdleShard(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").RefusalCount.Add(MaxRefusalsPerDay, f.now)
	request := f.signPayment(agent1, "a", "a", 501)
	for _, remaining := range []time.Duration{10 * time.Minute, time.Second} {
		outcome, _, _ := f.Precheck(request, startTime+(10*time.Minute-remaining).Milliseconds())
		expectEqual(t, "RetryAfter", f.expect(outcome, "quota_exceeded").Problem.RetryAfter, remaining)
	}
	_, isDone, _ := f.Precheck(request, startTime+(10*time.Minute).Milliseconds())
	expectEqual(t, "answered without an entry at midnight", isDone, false)
	f.expect(f.submit(request), "quota_exceeded") // Apply sees only log time.
}

func TestWithdrawalAuthorizationEndsInAnIdleShard(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.now += api.WithdrawalLifetime.Milliseconds()
	expectEqual(t, "check", summarizeError(getError(f.CheckWithdrawalTransaction(f.signWithdrawal(admin1, testWithdrawal, 1), f.now))), "forbidden")
	other := testWithdrawal
	other.Units = api.NewUnits(1)
	f.expect(f.submitAsLeader(f.sign(admin1, "PUT", withdrawalPath, other)), "ok")
}
