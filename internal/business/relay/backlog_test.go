package relay

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
)

func TestBacklogSlowsItsPolls(t *testing.T) {
	const expectedSeconds = 4
	f := newFixture(t, api.ChainSolana)
	f.acceptPayments(expectedSeconds * maxPollRate)
	must(0, f.checkSettlements(f.Context()))
	request := f.signPayment("payment-0", 1)
	request.HonorsRetryAfter = f.relay.waitingRequests.TryAcquire(maxWaitingRequests)
	if state := must(f.handleRequest(request)); state.RetryAfterSeconds != expectedSeconds {
		t.Errorf("the state is %+v, expected a delay of %d s", state, expectedSeconds)
	}
}

func TestPreflightFailsWhileADeliveryWaitsForItsFirstAttempt(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		d := must(f.acceptDelivery(f.signPayment("waiting", 1)))
		d.acceptedAt = d.acceptedAt.Add(-maxSendDelay - time.Second)
		must(0, f.checkSettlements(f.Context()))
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("order", 1)))
		f.advanceNow()
		f.expectCode("", getProblemCode(f.requestPreflight("order", 1)))
	})
}

// countingBroadcaster counts the verifications of payments.
type countingBroadcaster struct {
	broadcaster
	checkCount int
}

func (b *countingBroadcaster) checkPayment(record *deliveryRecord) error {
	b.checkCount++
	return b.broadcaster.checkPayment(record)
}

func TestPollRepeatsNoVerification(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		request, counter := f.signPayment("order", 1), &countingBroadcaster{broadcaster: f.broadcaster}
		f.broadcaster = counter
		if first := must(f.acceptDelivery(request)); must(f.acceptDelivery(request)) != first || counter.checkCount != 1 {
			f.Errorf("two equal requests made %d verifications, expected 1 and one delivery", counter.checkCount)
		}
		request.Payment.Transaction = f.signPayment("other", 1).Payment.Transaction
		f.expectCode(api.ProblemInvalidRequest, getProblemCode(f.acceptDelivery(request)))
	})
}

func TestRenewalExtendsOnlyAHoldThatHasNotEnded(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	renewHold := func(requestID string) api.ProblemCode {
		intent := api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: 60 * api.Dollar}
		return getProblemCode(f.relay.handlePreflight(f.Context(), &api.PreflightRequest{Wallet: f.wallet, RequestID: requestID, Intent: intent, RenewsHold: true}))
	}
	must(f.requestPreflight("first", 60*api.Dollar))
	holds, key := f.holds, holdKey{f.wallet.Address, "first"}
	releaseTime := holds.getHold(key).releaseTime
	f.expectCode(api.ProblemOverloaded, renewHold("second"))
	f.backlog.sendDelay = 2 * maxSendDelay
	if f.expectCode("", renewHold("first")); !holds.getHold(key).releaseTime.After(releaseTime) {
		t.Error("the renewal has not extended the hold")
	}
	held := holds.getHold(key)
	held.releaseTime = time.Now().Add(-time.Second)
	holds.setHold(key, held)
	f.expectCode(api.ProblemOverloaded, renewHold("first"))
}

func TestPollDelayIsHalfTheTimeToFinality(t *testing.T) {
	const lagSeconds, blocksPerSecond = 60, 5
	f := newFixture(t, api.ChainBase)
	f.interceptCalls(func(method string, parameters []any) any {
		if now := uint64(time.Now().Unix()); method == "eth_getBlockByNumber" && parameters[0] == "finalized" {
			return object{"number": hexutil.Uint64(now - lagSeconds*blocksPerSecond), "timestamp": hexutil.Uint64(now - lagSeconds)}
		}
		return nil
	})
	request := f.signPayment("order", 1)
	request.HonorsRetryAfter = true
	must(f.acceptDelivery(request))
	f.advanceNow()
	f.advanceNow()
	if state := must(f.handleRequest(request)); state.RetryAfterSeconds < lagSeconds/4 || state.RetryAfterSeconds > lagSeconds/2 {
		t.Errorf("the state is %+v, expected a delay of %d s", state, lagSeconds/2)
	}
}
