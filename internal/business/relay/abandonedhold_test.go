package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestAbandonedHoldKeepsItsFundsButNotItsGas(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		renewHold := func(requestID string) api.ProblemCode {
			intent := api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: 60 * api.Dollar}
			return getProblemCode(f.relay.handleAbandonedHold(f.Context(), &api.PreflightRequest{Wallet: f.wallet, RequestID: requestID, Intent: intent}))
		}
		f.expectCode(api.ProblemNotFound, renewHold("first"))
		must(f.requestPreflight("first", 60*api.Dollar))
		key := holdKey{f.wallet.Address, "first"}
		if f.expectCode("", renewHold("first")); f.holds.totalFees == 0 {
			f.Error("the hold has lost its fee just after a preflight")
		}
		held := f.holds.getHold(key)
		held.feeReleaseTime, held.releaseTime = time.Now().Add(-time.Second), held.releaseTime.Add(-time.Second)
		f.holds.setHold(key, held)
		if f.expectCode("", renewHold("first")); f.holds.totalFees != 0 || !f.holds.getHold(key).releaseTime.After(held.releaseTime) {
			f.Errorf("the hold is %+v after a renewal, expected no fee and a later release than %s", f.holds.getHold(key), held.releaseTime)
		}
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
		must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
		f.expectCode(api.ProblemNotFound, renewHold("first"))
		f.advanceUntilIdle()
		f.expectPayeeBalance(60 * api.Dollar)
	})
}

// The client exits during an outage, after which the cluster signs its sealed payment.
func TestHoldOutlastsItsClient(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.requestPreflight("first", 60*api.Dollar))
	var violation error
	if f.holds.expireHolds(time.Now().Add(time.Minute)); f.holds.getActiveHold(holdKey{f.wallet.Address, "first"}).amount == 0 {
		violation = errors.New("the hold has ended a minute after the preflight, although the payment can still be signed")
	}
	knownbug.ExpectFailure(t, violation)
}
