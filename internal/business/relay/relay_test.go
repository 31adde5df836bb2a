package relay

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

func TestServesOnlyPaymentsThatTheClusterSigned(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.Context())
		cancel()
		for name, test := range map[string]struct {
			alter  func(*api.DeliveryRequest)
			status int
		}{
			"unchanged":        {func(*api.DeliveryRequest) {}, 200},
			"two operators":    {func(r *api.DeliveryRequest) { r.Wallet = f.proveWallet("acme", f.wallet.Address, 1, 2) }, 403},
			"another business": {func(r *api.DeliveryRequest) { r.Wallet.Business = "other" }, 403},
			"another wallet": {func(r *api.DeliveryRequest) {
				r.Wallet = f.proveWallet("other", f.broadcaster.getGasAddress(), 1, 2, 3)
			}, 400},
			"wrong signature": {func(r *api.DeliveryRequest) { r.Payment.Signature[3]++ }, 400},
			"another amount":  {func(r *api.DeliveryRequest) { r.Payment.Intent.Amount++ }, 400},
			"old payment":     {func(r *api.DeliveryRequest) { r.Payment.CreatedAt = time.Unix(1, 0) }, 400},
			"large body":      {func(r *api.DeliveryRequest) { r.Payment.Day = string(bytes.Repeat([]byte{'x'}, maxBodySize)) }, 400},
		} {
			request, response := f.signPayment(fmt.Sprintf("%x", name), api.Dollar), httptest.NewRecorder()
			test.alter(request)
			f.relay.NewHandler().ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/deliveries", bytes.NewReader(must(api.Encode(request)))))
			if response.Code != test.status {
				f.Errorf("%s: the response is %d %s, expected status %d", name, response.Code, response.Body, test.status)
			}
		}
		f.advanceUntilIdle()
		f.expectPayeeBalance(api.Dollar)
	})
}

func TestProofOfAnEarlierKeyEpochIsForbidden(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.relay.manifests.Store(f.epoch.DraftSuccessor("rrrrr").BuildChain())
	f.expectCode(api.ProblemForbidden, getProblemCode(f.requestPreflight("first", api.Dollar)))
}

func TestConcurrentPreflightsShareTheBalance(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		f.expectCode(api.ProblemInsufficientFunds, getProblemCode(f.requestPreflight("large", 101*api.Dollar)))
		must(f.acceptDelivery(f.signPayment("unsent", 70*api.Dollar)))
		if count := f.countSuccesses(20, func(i int) api.ProblemCode { return getProblemCode(f.requestPreflight(fmt.Sprint(i), 10*api.Dollar)) }); count != 3 {
			f.Errorf("%d preflights of $10 passed with $30 left, expected 3", count)
		}
		must(f.verifier.Fund(f.wallet.Address, 101*api.Dollar))
		f.expectCode("", getProblemCode(f.requestPreflight("large", 101*api.Dollar)))
	})
}

func TestGasBudgetHoldsAcrossRacesAndPowerLoss(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		f.config.Solana.Businesses = []BusinessConfig{{"acme", 5 * solanaSignatureFee}}
		f.config.Base.Businesses = []BusinessConfig{{"acme", 5 * defaultMaxFees[api.ChainBase]}}
		for round, expectedCount := range []int64{5, 0} {
			f.losePower()
			count := f.countSuccesses(20, func(i int) api.ProblemCode {
				return getProblemCode(f.acceptDelivery(f.signPayment(fmt.Sprint(round, "-", i), api.Dollar)))
			})
			if count != expectedCount {
				f.Errorf("round %d accepted %d deliveries, expected %d", round, count, expectedCount)
			}
		}
		f.advanceUntilIdle()
		f.expectPayeeBalance(5 * api.Dollar)
		if f.chain == api.ChainBase { // The verifier charges no gas, so the reservations are free again.
			must(f.acceptDelivery(f.signPayment("next", api.Dollar)))
			return
		}
		f.losePower()
		f.advanceUntilIdle()
		f.expectCode(api.ProblemGasBudgetExceeded, getProblemCode(f.acceptDelivery(f.signPayment("next", api.Dollar))))
		f.expectCode(api.ProblemGasBudgetExceeded, getProblemCode(f.requestPreflight("next", api.Dollar)))
		f.accounts["acme"].day--
		f.expectCode("", getProblemCode(f.requestPreflight("next", api.Dollar)))
	})
}

func TestEachPaymentSettlesOnceUnderRandomFaults(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		var requests []*api.DeliveryRequest
		for random := rand.New(rand.NewPCG(1, 2)); len(requests) < 100; {
			switch f.isDropping.Store(random.IntN(3) == 0); random.IntN(8) {
			case 0:
				f.losePower()
			case 1, 2:
				_ = f.broadcaster.advanceDeliveries(f.Context()) // The verifier rejects a nonce after a dropped one.
			default:
				requests = append(requests, f.signPayment(fmt.Sprint(len(requests)), api.Dollar))
				must(f.acceptDelivery(requests[len(requests)-1]))
				must(f.acceptDelivery(requests[random.IntN(len(requests))]))
			}
		}
		f.isDropping.Store(false)
		f.advanceUntilIdle()
		f.expectPayeeBalance(100 * api.Dollar)
		for _, request := range requests {
			if state := must(f.acceptDelivery(request)).describeState(); state.Outcome != api.OutcomeSettled || state.TransactionID == "" {
				f.Errorf("payment %s has %+v, expected settled with a transaction ID", request.Payment.RequestID, state)
			}
		}
		expectedFees := map[api.Chain]uint64{api.ChainSolana: 100 * solanaSignatureFee}[f.chain]
		if account := f.accounts["acme"]; account.spent != expectedFees || account.reserved != 0 {
			f.Errorf("the business has spent %d and reserved %d, expected %d and 0", account.spent, account.reserved, expectedFees)
		}
	})
}

func TestUnfundedPaymentBlocksNoOtherAndSettlesLater(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		large := must(f.acceptDelivery(f.signPayment("large", 200*api.Dollar)))
		must(f.acceptDelivery(f.signPayment("small", api.Dollar)))
		for range 2 * minRejectionCount {
			f.advanceNow()
		}
		if state := large.describeState(); state.Outcome != api.OutcomeOpen || large.rejectionCount == 0 || len(f.deliveries) != 1 {
			f.Errorf("the large payment has %+v among %d open ones, expected only it to be open and rejected", state, len(f.deliveries))
		}
		must(f.verifier.Fund(f.wallet.Address, 101*api.Dollar))
		f.advanceUntilIdle()
		f.expectPayeeBalance(201 * api.Dollar)
	})
}

func TestStuckBatchIsRepricedWithinMaxFee(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.isDropping.Store(true)
	must(f.acceptDelivery(f.signPayment("first", api.Dollar)))
	f.advanceNow()
	previous := f.readDroppedBatch()
	f.losePower()
	for range 300 {
		f.broadcaster.(*baseBroadcaster).batches[0].pricedAt = time.Now().Add(-repriceInterval)
		f.advanceNow()
		next := f.readDroppedBatch()
		isReplacement := next.GasFeeCap().Uint64()*10 >= previous.GasFeeCap().Uint64()*11 && next.GasTipCap().Uint64()*10 >= previous.GasTipCap().Uint64()*11
		if next.Nonce() != 0 || *next.To() != chainrpc.MulticallAddress || next.Cost().Uint64() > f.settings.MaxFee || next.Hash() != previous.Hash() && !isReplacement {
			t.Fatalf("transaction %s follows %s", must(next.MarshalJSON()), must(previous.MarshalJSON()))
		}
		previous = next
	}
	if cost := previous.Cost().Uint64(); cost < f.settings.MaxFee*8/9 {
		t.Errorf("the fee stopped at %d, expected nearly %d", cost, f.settings.MaxFee)
	}
	f.isDropping.Store(false)
	f.advanceUntilIdle()
	f.expectPayeeBalance(api.Dollar)
}

// The relay has seen a payment in a block with nonce 0, and has sent nonce 1. The chain then drops that block.
func TestReorganizationLeavesNoNonceGap(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	base := f.broadcaster.(*baseBroadcaster)
	f.isDropping.Store(true)
	first := must(f.acceptDelivery(f.signPayment("first", api.Dollar)))
	f.advanceNow()
	must(f.acceptDelivery(f.signPayment("second", api.Dollar)))
	f.advanceNow()
	delete(base.batches, 0)
	first.isInBatch = false
	f.chargeFee(first, 0, changeSet{})
	f.recordInclusion(first, f.readDroppedBatch().Hash().Hex(), 1)

	f.isDropping.Store(false)
	f.advanceNow()
	f.expectPayeeBalance(api.Dollar)
	f.advanceUntilIdle()
	f.expectPayeeBalance(2 * api.Dollar)
}
