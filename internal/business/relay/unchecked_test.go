package relay

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestUncheckedDeliveryLeavesTheFundsOfACheckedPayment(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.acceptDelivery(f.signPayment("unchecked", 150*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		must(f.requestPreflight("checked", 100*api.Dollar))
		must(f.verifier.Fund(f.wallet.Address, 60*api.Dollar))
		f.tryAdvancing(minRejectionCount)
		var violation error
		if must(f.verifier.GetBalance(f.wallet.Address)) < 100*api.Dollar {
			violation = errors.New("the relay has sent an unchecked payment with the funds of a checked one")
		}
		knownbug.ExpectFailure(f, violation)
	})
}

func TestUncheckedDeliveryThatCannotExecuteBlocksNoOtherPayment(t *testing.T) {
	const expiry = "Transaction simulation failed: Blockhash not found"
	for name, test := range map[string]struct {
		chain   api.Chain
		amount  api.Amount
		reasons []string
	}{
		"unfunded and expired": {api.ChainSolana, 500 * api.Dollar, []string{"custom program error: 0x1", expiry}},
		"frozen and expired":   {api.ChainSolana, 100 * api.Dollar, []string{"custom program error: 0x11", expiry}},
		"blocked payee":        {api.ChainBase, 100 * api.Dollar, []string{"Blacklistable: account is blacklisted"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.chain)
			d := must(f.acceptDelivery(f.signPayment("unchecked", test.amount)))
			for _, reason := range test.reasons {
				d.recordRejections(reason)
				f.usdcBalances.entries.Purge()
				f.expectCode("", getProblemCode(f.requestPreflight(reason[:5], api.Dollar)))
			}
		})
	}
}

func TestHoldOfAnUncheckedDeliveryFollowsItsRejections(t *testing.T) {
	const unfunded, frozen, expiry = "custom program error: 0x1", "custom program error: 0x11", unknownBlockhashReason
	for name, test := range map[string]struct {
		amount   api.Amount
		reasons  []string
		expected api.ProblemCode
	}{
		"expired after a lack of funds": {100 * api.Dollar, []string{unfunded, expiry}, ""},
		"unfunded after a frozen payee": {100 * api.Dollar, []string{frozen, unfunded}, api.ProblemOverloaded},
		"expired after its execution":   {100 * api.Dollar, []string{processedReason, expiry}, api.ProblemOverloaded},
		"too new for a lagging balance": {120 * api.Dollar, []string{expiry}, api.ProblemOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, api.ChainSolana)
			d := must(f.acceptDelivery(f.signPayment("unchecked", test.amount)))
			for _, reason := range test.reasons {
				d.recordRejections(reason)
			}
			f.expectCode(test.expected, getProblemCode(f.requestPreflight("checked", api.Dollar)))
		})
	}
}

func TestSingleRejectionKeepsTheHoldOfAnUncheckedDelivery(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.acceptDelivery(f.signPayment("unchecked", 80*api.Dollar))).recordAttempt(errors.New("AccountNotFound"))
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("checked", 70*api.Dollar)))
}

func TestUncheckedDeliveryIsHeldThroughTransientRejections(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.acceptDelivery(f.signPayment("unchecked", 80*api.Dollar))).recordRejections("AccountNotFound")
	f.usdcBalances.entries.Purge()
	var violation error
	if getProblemCode(f.requestPreflight("checked", 70*api.Dollar)) == "" {
		violation = errors.New("a preflight passes for funds that the next attempt of a delivery can spend")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFundedDeliveryIsSentBesideAnUnfundedCheckedOne(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.requestPreflight("checked", 80*api.Dollar))
		must(f.acceptDelivery(f.signPayment("unchecked", 50*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		must(f.acceptDelivery(f.signPayment("checked", 80*api.Dollar)))
		must(f.acceptDelivery(f.signPayment("small", 10*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		f.expectPayeeBalance(60 * api.Dollar)
	})
}

func TestPaymentThatBecomesUnexecutableBlocksNoOtherPayment(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		reason := "Blockhash not found"
		if f.chain == api.ChainBase {
			reason = "Blacklistable: account is blacklisted"
			must(f.requestPreflight("first", 100*api.Dollar))
		}
		must(f.acceptDelivery(f.signPayment("first", 100*api.Dollar))).recordRejections(reason)
		_, err := f.requestPreflight("second", api.Dollar)
		knownbug.ExpectFailure(f, err)
	})
}
