package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

func TestAmountIsHeldWhileItsPaymentIsSent(t *testing.T) {
	for name, applyFault := range map[string]func(f *fixture, d *delivery){
		"a lagging server rejects it": func(_ *fixture, d *delivery) {
			for range 2 * minRejectionCount {
				d.recordAttempt(errors.New("Blockhash not found"))
			}
		},
		"its block is dropped": func(f *fixture, d *delivery) {
			f.recordInclusion(d, "dropped", 1)
			f.forgetInclusion(d, changeSet{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothChains(t, func(f *fixture) {
				must(f.requestPreflight("first", 60*api.Dollar))
				applyFault(f, must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar))))
				f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
				f.advanceUntilIdle()
				f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
			})
		})
	}
}

func (d *delivery) recordRejections(reason string) {
	for range minRejectionCount {
		d.recordAttempt(errors.New(reason))
	}
}

func TestRejectedAmountStaysHeldAfterARestart(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.requestPreflight("first", 60*api.Dollar))
		id := must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar))).ID
		f.losePower()
		f.deliveries[id].recordRejections("transfer amount exceeds balance")
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	})
}

func TestAmountIsHeldAgainOnceItsPaymentIsAccepted(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		d := must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
		d.recordRejections("transfer amount exceeds balance")
		d.recordAttempt(nil)
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	})
}

func TestUnknownBlockhashKeepsTheHoldOfARecentPaymentWithoutAPreflight(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar))).recordRejections("Transaction simulation failed: Blockhash not found")
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
}

func TestRepetitionOfAnExpiredPaymentBlocksNoOtherPayment(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.requestPreflight("first", 60*api.Dollar))
	request := f.signPayment("first", 60*api.Dollar)
	request.Payment.DecidedAt = time.Now().Add(-time.Hour)
	must(f.acceptDelivery(request)).recordRejections("Transaction simulation failed: Blockhash not found")
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
}

func TestUnfundedDeliveryBlocksNoOtherPayment(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.acceptDelivery(f.signPayment("unfunded", 500*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		f.expectCode("", getProblemCode(f.requestPreflight("small", api.Dollar)))
	})
}

func TestUsedAuthorizationBlocksNoOtherPayment(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.requestPreflight("executed", 60*api.Dollar))
	request := f.signPayment("executed", 60*api.Dollar)
	d := must(f.acceptDelivery(request))
	f.verifier.Submit(chainapi.SignedTransaction{Chain: api.ChainBase, Message: request.Payment.Transaction, Signature: request.Payment.Signature})
	f.tryAdvancing(minRejectionCount)
	if releaseTime := f.holds.getHold(d.getHoldKey()).releaseTime; releaseTime.After(time.Now()) {
		t.Errorf("the amount is held until %s, expected its release", releaseTime)
	}
}

func TestRepetitionOfAnExecutedPaymentHoldsNothing(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		request, key := f.signPayment("first", 30*api.Dollar), holdKey{f.wallet.Address, "first"}
		repeatPreflight := func() {
			f.holds.expireHolds(time.Now().Add(time.Minute))
			must(f.requestPreflight("first", 30*api.Dollar))
		}
		expectNoHold := func(stage string) {
			if f.holds.expireHolds(time.Now()); f.holds.getActiveHold(key).amount != 0 {
				f.Errorf("the amount is held again %s", stage)
			}
		}
		d := must(f.acceptDelivery(request))
		f.recordInclusion(d, "included", 1)
		repeatPreflight()
		expectNoHold("before finality")
		f.expireDelivery(d)
		repeatPreflight()
		must(f.acceptDelivery(request))
		expectNoHold("after the final outcome")
	})
}

func TestDepositIsHeldForAnUnfundedDelivery(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.acceptDelivery(f.signPayment("unfunded", 200*api.Dollar)))
		f.tryAdvancing(minRejectionCount)
		must(f.verifier.Fund(f.wallet.Address, 150*api.Dollar))
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 200*api.Dollar)))
		f.expectCode("", getProblemCode(f.requestPreflight("third", 50*api.Dollar)))
	})
}

func TestExpiredAuthorizationIsHeldUntilABlockRejectsIt(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.acceptDelivery(f.signPaymentWithOptions("expired", 60*api.Dollar, -time.Second, solana.BuildOptions{})))
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	f.tryAdvancing(minRejectionCount)
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
}

func TestAmountOfADroppedBlockStaysHeldAfterARestart(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.isDropping.Store(true)
	must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	f.interceptCalls(func(method string, _ []any) any {
		return map[string]any{"getSignatureStatuses": object{"value": []object{{"slot": 1, "confirmationStatus": "confirmed"}}}}[method]
	})
	f.tryAdvancing(2)
	f.restoreServer()
	f.tryAdvancing(1)
	must(0, f.store.syncChanges())
	f.losePower()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
}

// The record of an earlier release has no slot for a confirmed Solana transaction.
func TestConfirmedRecordWithoutASlotIsHeld(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.serveInitialBalance()
	d := must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	f.tryAdvancing(1)
	f.store.applyChanges(changeSet{f.formatDeliveryKey(d): object{
		"id": d.ID, "business": d.Business, "wallet": d.Wallet, "payment": d.Payment, "fee_payer_signature": d.FeePayerSignature,
		"expires_at": d.ExpiresAt, "reserved_fee": 0, "signed_fee": 0, "transaction_id": getSolanaTransactionID(d),
	}})
	must(0, f.store.syncChanges())
	f.losePower()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	f.restoreServer()
	f.advanceUntilIdle()
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
}
