package relay

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func (f *fixture) expireDelivery(d *delivery) {
	changes := changeSet{}
	f.updateDeliveries([]*delivery{d}, changes, func(int, *delivery) { f.recordResult(d, api.Settlement{Outcome: api.OutcomeExpired}, noBlock, changes) })
}

func TestExpiredPaymentUsesNoBudget(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		f.expireDelivery(must(f.acceptDelivery(f.signPayment("lost", api.Dollar))))
		if account := f.accounts["acme"]; account.spent != 0 || account.reserved != 0 {
			f.Errorf("the business has spent %d and reserved %d, expected 0 and 0", account.spent, account.reserved)
		}
	})
}

func TestLateCreatedAtExpiresNoOtherSendersPayment(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	altered := f.signPayment("old", api.Dollar)
	original := *altered
	original.Payment.CreatedAt = time.Now().Add(-8 * dayLength)
	f.expireDelivery(must(f.acceptDelivery(altered)))
	for request, expected := range map[*api.DeliveryRequest]api.Outcome{altered: api.OutcomeExpired, &original: api.OutcomeUnknown} {
		if state := must(f.relay.handleDelivery(f.Context(), request)); state.Outcome != expected {
			t.Errorf("created_at %s gives %+v, expected %s", request.Payment.CreatedAt, state, expected)
		}
	}
}

// Preflights of all businesses subtract the reserved fees from the gas key's balance.
func TestRejectedAuthorizationReservesNoGas(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.acceptDelivery(f.signPayment("unfunded", 200*api.Dollar)))
	if f.advanceNow(); f.reservedFees != 0 {
		t.Errorf("%d wei are reserved, expected 0", f.reservedFees)
	}
	f.isDropping.Store(true)
	must(f.verifier.Fund(f.wallet.Address, 100*api.Dollar))
	if f.advanceNow(); f.reservedFees != f.settings.MaxFee {
		t.Errorf("%d wei are reserved for a sent batch, expected %d", f.reservedFees, f.settings.MaxFee)
	}
}

// An invalid blockhash proves expiry only in a block after the signature. Before that, it may be too new for the server.
func TestSlowClockDoesNotBackdateASignature(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	request := f.signPayment("ahead", api.Dollar)
	request.Payment.DecidedAt = time.Now().Add(time.Hour)
	if actual := must(f.acceptDelivery(request)).Payment.DecidedAt; actual.Before(request.Payment.DecidedAt) {
		t.Errorf("the settlement check takes the signature's time as %s, expected %s", actual, request.Payment.DecidedAt)
	}
}
