package audit

import (
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestVerifyRejectsAPaymentAboveALoweredCap(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	lowered := must(f.admin.GetWallet(ctx, business, walletID)).Policy
	lowered.Version, lowered.DailyCap = lowered.Version+1, 100*api.Dollar
	_, _ = f.admin.PutWalletPolicy(ctx, business, walletID, lowered)
	must(f.secondAdmin.PutWalletPolicy(ctx, business, walletID, lowered))
	_, _ = f.wallet.Pay(ctx, "refused", newIntent(1), builder)
	f.export(ctx)
	must(f.verify(f.lines))

	f.expectEditsRejected(t, map[string]func([]*record.Event){"exceed daily_cap 100.": func(e []*record.Event) {
		last, forged := e[len(e)-1], *e[smallPayment].Payment
		forged.PolicyVersion, forged.EvaluatedAt, forged.DecidedAt = last.Payment.PolicyVersion, last.Time, last.Time
		last.Payment = &forged
	}})
}

// A payment's event can follow those of payments that were sealed later, under later versions.
func TestDailyCapCheckIsExactInAnyOrderOfEvents(t *testing.T) {
	type sealedPayment struct {
		amount api.Amount
		policy *api.WalletPolicy
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var payments []sealedPayment
		var total api.Amount
		isValid := true
		for version := range uint64(4) {
			policy := &api.WalletPolicy{Version: version, DailyCap: api.Amount(random.IntN(30))}
			for range random.IntN(3) {
				amount := api.Amount(1 + random.IntN(4))
				payments, total = append(payments, sealedPayment{amount, policy}), total+amount
				isValid = isValid && total <= policy.DailyCap
			}
		}
		history, isAccepted := walletHistory{}, true
		for _, i := range random.Perm(len(payments)) {
			isAccepted = isAccepted && history.spending.add(capPeriod{}, payments[i].amount, payments[i].policy.Version, &payments[i].policy.DailyCap) == nil
		}
		if isAccepted != isValid {
			t.Fatalf("seed %d: isAccepted = %t, expected %t", seed, isAccepted, isValid)
		}
	}
}
