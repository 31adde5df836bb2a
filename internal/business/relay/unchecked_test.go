package relay

import (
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
		f.expectPayeeBalance(0)
		must(f.acceptDelivery(f.signPayment("checked", 100*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		f.expectPayeeBalance(100 * api.Dollar)
		must(f.verifier.Fund(f.wallet.Address, 90*api.Dollar))
		f.usdcBalances.entries.Purge()
		f.advanceUntilIdle()
		f.expectPayeeBalance(250 * api.Dollar)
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
				f.expectCode("", getProblemCode(f.requestPreflight(reason[:5], api.Dollar)))
			}
		})
	}
}

func TestRejectedSendLeavesASolanaDeliveryUnchecked(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.acceptDelivery(f.signPayment("unchecked", 100*api.Dollar)))
	f.interceptCalls(func(method string, _ []any) any {
		return map[string]any{"sendTransaction": rpcError{-32002, "Error processing Instruction 1: custom program error: 0x11"}}[method]
	})
	f.tryAdvancing(minRejectionCount)
	f.expectCode("", getProblemCode(f.requestPreflight("checked", api.Dollar)))
	f.restoreServer()
	f.tryAdvancing(minRejectionCount)
	f.expectPayeeBalance(0)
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
