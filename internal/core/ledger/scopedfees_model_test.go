package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// modelFee is one payment with highestDefaultFee. sums names the caps that were in force at its evaluation.
type modelFee struct {
	outcome  Outcome
	sums     []string
	sealedAt time.Time
}

// feeModel counts payments, since all have one fee. Each dollar cap is worth one fee, so its fee cap allows 11 payments. An explicit
// daily fee cap of 11 fees raises the agents' and the unlisted one to 21.
type feeModel struct {
	*fixture
	fees []*modelFee
}

const modelFeeLamports = 5 * highestFeeValue

// countRemaining returns the payments that fit under the fee cap name, whose period is a prefix of time.DateOnly.
func (m *feeModel) countRemaining(name, period string, count int) int {
	for _, fee := range m.fees {
		if slices.Contains(fee.sums, name) && (fee.sealedAt.IsZero() || fee.sealedAt.Format(period) == time.UnixMilli(m.now).UTC().Format(period)) {
			count--
		}
	}
	return count
}

// pay returns the message of a refusal, or "".
func (m *feeModel) pay(walletID string, agent actor, payee int) string {
	wallet, fee, remainingCount := must(m.GetWallet(agent.key, "acme", walletID, m.now)), new(modelFee), math.MaxInt
	document, hasBusinessCap := wallet.Policy, must(m.GetBusiness(admin1.key, "acme", m.now)).DailyCap != nil
	addCap := func(isSet bool, name, period string, limit int) {
		if isSet {
			fee.sums, remainingCount = append(fee.sums, name), min(remainingCount, m.countRemaining(name, period, limit))
		}
	}
	isExempt, scopedLimit := document.DailyFeeCapLamports != nil, 11
	if isExempt {
		scopedLimit = 21
	}
	addCap(true, walletID, time.DateOnly, 11)
	addCap(hasBusinessCap && !isExempt, "business", time.DateOnly, 11)
	addCap(document.MonthlyCap != nil && !isExempt, walletID+" month", "2006-01", 11)
	addCap(document.AgentLimits[agent.key].TotalCap != nil, fmt.Sprint(walletID, agent.key), "", scopedLimit)
	expectEqual(m.t, "fees.remaining", wallet.Budget.Fees.Remaining, uint64(max(remainingCount, 0)*modelFeeLamports))
	expectEqual(m.t, "listed budget", must(m.openLister(admin1.key).ListWallets(walletID, "", "", 1)).Items[0].Budget, m.getWallet(walletID).Budget)
	addCap(payee == unlistedPayee, walletID+" unlisted", time.DateOnly, scopedLimit)
	if fee.outcome = m.payHighestFee(agent, walletID, payee); remainingCount <= 0 {
		return m.expect(fee.outcome, "fee_cap_exceeded").Payment.Reason.Message
	}
	m.expect(fee.outcome, "signing")
	m.fees = append(m.fees, fee)
	return ""
}

// endPayments seals some reserved payments, and lets the rest expire.
func (m *feeModel) endPayments(random *rand.Rand) {
	m.fees = slices.DeleteFunc(m.fees, func(fee *modelFee) bool {
		if fee.sealedAt.IsZero() && random.IntN(5) > 0 {
			m.expect(m.finish(fee.outcome), "signed")
			fee.sealedAt = time.UnixMilli(m.now).UTC()
		}
		return fee.sealedAt.IsZero()
	})
	for len(m.ListOpenPayments()) > 0 {
		m.now = m.GetNextExpiry()
		m.apply(nil)
	}
}

func (m *feeModel) drawPolicies(random *rand.Rand) {
	const dollarCap = api.Amount(highestFeeValue)
	m.expect(m.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = pick(random, nil, new(dollarCap)) }), "ok")
	for _, walletID := range []string{"w", "x"} {
		document := m.getWallet(walletID).Policy
		document.Version, document.DailyCap, document.MonthlyCap = document.Version+1, dollarCap, pick(random, nil, new(dollarCap))
		document.UnlistedPayees = &api.UnlistedPayees{PerPaymentLimit: 1, DailyCap: dollarCap}
		document.AgentLimits = pick(random, nil, map[api.Key]api.AgentLimits{agent1.key: {TotalCap: new(dollarCap)}})
		document.DailyFeeCapLamports = pick(random, nil, nil, new(uint64(11*modelFeeLamports)))
		m.expect(m.call(admin1, "PUT", "/wallets/"+walletID+"/policy?policy_schema=3", document), "ok")
	}
}

func TestFeeCapsMatchModel(t *testing.T) {
	var messages strings.Builder
	for seed := range uint64(3) {
		m, random := &feeModel{fixture: newFixture(t)}, rand.New(rand.NewPCG(seed, 5))
		m.createWallets(newWalletPolicy(), "x")
		for range 12 {
			m.drawPolicies(random)
			for range random.IntN(25) {
				messages.WriteString(m.pay(pick(random, "w", "x"), pick(random, agent1, agent1, agent2), pick(random, 0, unlistedPayee)))
			}
			m.endPayments(random)
			m.advance(pick(random, time.Minute, 24*time.Hour, 24*time.Hour, 9*24*time.Hour))
		}
	}
	for _, name := range []api.CapName{api.CapBusinessDaily, api.CapMonthly, api.CapAgentTotal} {
		expectEqual(t, "a refusal by "+string(name), strings.Contains(messages.String(), string(name)), true)
	}
}

func TestRecoveryRefusesForgedFeeTotals(t *testing.T) {
	for expected, tag := range map[string]codec.FieldTag{
		"unlisted payees' fees": record.TagUnlistedFees, "the month's fees": record.TagMonthFees, "fees' total for business_daily_cap": record.TagBusinessFees, "fees of agent": 0,
	} {
		f := newFixture(t)
		f.mirror = nil
		f.limitAgent(agent1, 1000, 1000)
		f.editScopedCaps(func(p *api.WalletPolicy) {
			p.MonthlyCap, p.UnlistedPayees = new(api.Dollar), &api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100}
		})
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Dollar) }), "ok")
		f.expect(f.finish(f.payHighestFee(agent1, "w", unlistedPayee)), "signed")
		b := f.store.LoadBusiness("acme")
		forgeFeeTotal(&f.store, b, f.store.LoadWallet(b, "w"), tag)
		f.check(f.Flush())
		if err := checkDerivedState(f.Ledger); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one about the %s", err, expected)
		}
	}
}

// forgeFeeTotal clears the sum with tag, or that of agent1 if tag is zero.
func forgeFeeTotal(store *state.Store, b *state.Business, w *state.Wallet, tag codec.FieldTag) {
	if tag == record.TagBusinessFees {
		b.Fees = policy.PeriodTotal{}
	}
	if tag != 0 {
		w.CounterFields = w.CounterFields.With(tag, nil)
		return
	}
	spending := store.LoadAgentSpending(w, agent1.key)
	spending.Fees = policy.AgentSums{}
	store.SaveAgentSpending(w, agent1.key, spending)
}
