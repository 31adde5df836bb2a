package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (s *simulation) drawSharedCaps(document *api.BusinessPolicy) {
	document.MonthlyCap, document.Groups = s.drawCap(9000), make(map[string]api.GroupLimits)
	for _, name := range []string{"a", "b"} {
		document.Groups[name] = api.GroupLimits{DailyCap: s.drawCap(2000), MonthlyCap: s.drawCap(4000)}
	}
}

// computeUse returns the sums of the payments that match, and lowers remaining to what each limit leaves.
func (m *model) computeUse(matches func(*modelPayment) bool, limits api.GroupLimits, names [2]api.CapName, tightest api.GroupBudget) api.GroupBudget {
	sum := func(inPeriod func(*modelPayment) bool) api.Amount {
		return m.sumAmounts(func(p *modelPayment) bool { return matches(p) && inPeriod(p) })
	}
	use := api.GroupBudget{
		DailyCap: limits.DailyCap, MonthlyCap: limits.MonthlyCap, Remaining: tightest.Remaining, LimitedBy: tightest.LimitedBy,
		Signed: sum(m.isSealedToday), SignedInMonth: sum(m.isSealedThisMonth), Reserved: sum((*modelPayment).isReserved),
	}
	for i, limit := range []*api.Amount{limits.DailyCap, limits.MonthlyCap} {
		if limit == nil {
			continue
		}
		if remaining := *limit - min(*limit, use.Reserved+[]api.Amount{use.Signed, use.SignedInMonth}[i]); use.Remaining == nil || remaining < *use.Remaining {
			use.Remaining, use.LimitedBy = &remaining, names[i]
		}
	}
	return use
}

func (m *model) computeBusinessBudget() api.Budget {
	limits := api.GroupLimits{DailyCap: m.business.DailyCap, MonthlyCap: m.business.MonthlyCap}
	total := m.computeUse(func(*modelPayment) bool { return true }, limits, [2]api.CapName{"business_daily_cap", "business_monthly_cap"}, api.GroupBudget{})
	budget := api.Budget{
		Day: record.ConvertTime(m.now).Format(time.DateOnly), DailyCap: total.DailyCap, MonthlyCap: total.MonthlyCap, IsBusinessFrozen: m.business.Frozen,
		Signed: total.Signed, SignedInMonth: &total.SignedInMonth, Reserved: total.Reserved, Remaining: total.Remaining, LimitedBy: total.LimitedBy,
		WalletEditCount: m.walletEditCount,
	}
	if len(m.business.Groups) > 0 {
		budget.Groups = make(map[string]api.GroupBudget)
	}
	for name, limits := range m.business.Groups {
		group := m.computeUse(func(p *modelPayment) bool { return p.group == name }, limits, [2]api.CapName{"group_daily_cap", "group_monthly_cap"}, total)
		for _, wallet := range m.wallets {
			if wallet.Group == name {
				group.WalletCount++
			}
		}
		budget.Groups[name] = group
	}
	return budget
}

// Each run starts up to two days before a month's end, and most cross it.
func TestSharedCapsMatchTheModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	counts := make(map[string]int)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t, seed)
			s.hasSharedCaps, s.hasScopedCaps, s.hasDirectRounds = true, seed%3 == 0, seed%2 == 0
			s.addBusinessEdit()
			for _, id := range modelWallets {
				s.addWalletEdit(id)
			}
			s.applyCommands()
			s.run(250)
			for _, p := range s.model.payments {
				counts[p.state]++
			}
		})
	}
	for _, state := range []string{"signed", "group_cap_exceeded", "business_monthly_cap_exceeded"} {
		if counts[state] == 0 {
			t.Errorf("no payment ended as %s", state)
		}
	}
}
