package inspect

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// scopedTotals recomputes the totals of a wallet's unlisted_payees and agent_limits, and its scoped fees.
type scopedTotals struct {
	unlisted, unlistedFees, monthFees api.Amount
	agents                            policy.AgentHistory
	// lostAmounts holds the lost payments of each agent. They bound only the totals of keys that are not in rotatedKeys.
	lostAmounts map[api.Key]record.Cost
	rotatedKeys map[api.Key]bool
}

func (c *businessCheck) getScopedTotals(walletID string) *scopedTotals {
	if c.scoped[walletID] == nil {
		c.scoped[walletID] = &scopedTotals{lostAmounts: make(map[api.Key]record.Cost), rotatedKeys: make(map[api.Key]bool)}
	}
	return c.scoped[walletID]
}

// countRotation takes each change. The wallet policies that a rotation implies directly follow it.
func (c *businessCheck) countRotation(change *api.Change, logTime int64) {
	if change.Rotation != nil && change.Rotation.NewKey != nil {
		c.lastRotation = change
	} else if cause := c.lastRotation; cause != nil && change.Cause == cause.ID && change.WalletPolicy != nil {
		totals := c.getScopedTotals(change.Wallet)
		totals.agents.AddRotation(cause.Rotation, change.WalletPolicy.Version, logTime)
		totals.rotatedKeys[cause.Rotation.OldKey], totals.rotatedKeys[*cause.Rotation.NewKey] = true, true
	}
}

func (c *businessCheck) countScopedSeal(p *state.Payment) {
	sealed, scope, now := &p.Record, p.Record.GetScope(), c.meta.Head.Time
	var fee api.Amount
	if scope.Has(policy.ScopeFees) {
		fee = policy.ConvertFee(decodeTransaction(p).Fee, p.Wallet.ChainID)
	}
	cost := record.Cost{Amount: uint64(sealed.GetSharedAmount()), Fee: uint64(scope.SelectFee(policy.ScopeSharedFees, fee))}
	if c.chargeCounters(sealed.GetGroup(), cost, true, sealed.DecidedAt); scope == 0 {
		return
	}
	addTo := func(total *api.Amount, member policy.Scope, value api.Amount) {
		if scope.Has(member) {
			*total += min(value, math.MaxUint64-*total)
		}
	}
	totals := c.getScopedTotals(sealed.Wallet)
	if policy.GetNextMidnight(sealed.DecidedAt) > now {
		addTo(&totals.unlisted, policy.ScopeUnlistedCap, sealed.Intent.Amount)
		addTo(&totals.unlistedFees, policy.ScopeUnlistedFees, fee)
	}
	if policy.IsSameMonth(sealed.DecidedAt, now) {
		addTo(&totals.monthFees, policy.ScopeMonthFees, fee)
	}
	if scope.Has(policy.ScopeAgentCaps) {
		totals.agents.AddPayment(sealed.Agent, sealed.Intent.Amount, scope.SelectFee(policy.ScopeAgentFees, fee), sealed.PolicyVersion.Wallet, sealed.DecidedAt)
	}
}

func (c *businessCheck) countScopedLostCharge(charge *lostCharge) {
	if charge.walletID != "" && charge.agent != (api.Key{}) {
		amounts := c.getScopedTotals(charge.walletID).lostAmounts
		amounts[charge.agent] = amounts[charge.agent].Add(record.Cost{Amount: uint64(charge.intent.Amount)})
	}
}

// checkScopedTotals removes w from c.scoped.
func (c *businessCheck) checkScopedTotals(w *state.Wallet) error {
	now, totals, unlisted := c.meta.Head.Time, c.getScopedTotals(w.ID), w.GetUnlistedTotal()
	delete(c.scoped, w.ID)
	err := compareTotal("total of unlisted payees", unlisted.Get(now), totals.unlisted, c.isLowerBound)
	//guard:effect I4 ledger.TestRecoveryRefusesForgedFeeTotals
	err = cmp.Or(err, compareTotal("total of unlisted payees' fees", w.GetUnlistedFees(now), totals.unlistedFees, c.isLowerBound),
		compareTotal("total of the month's fees", w.GetMonthFees(now), totals.monthFees, c.isLowerBound))
	agents, isLowerBound := totals.agents.Replay()
	isLowerBound = isLowerBound || c.isLowerBound
	checkAgent := func(agent api.Key) {
		stored, expected := c.store.LoadAgentSpending(w, agent), agents[agent]
		if !totals.rotatedKeys[agent] {
			expected.Total = api.Amount(totals.lostAmounts[agent].Add(record.Cost{Amount: uint64(expected.Total)}).Amount)
		}
		err = cmp.Or(err, compareTotal(fmt.Sprint("total of agent ", agent), stored.Total, expected.Total, isLowerBound),
			compareTotal(fmt.Sprint("total of the day of agent ", agent), stored.Day.Get(now), expected.Day.Get(now), isLowerBound),
			compareTotal(fmt.Sprint("total of the fees of agent ", agent), stored.Fees.Total, expected.Fees.Total, isLowerBound),
			compareTotal(fmt.Sprint("total of the day's fees of agent ", agent), stored.Fees.Day.Get(now), expected.Fees.Day.Get(now), isLowerBound))
	}
	for agent := range agents {
		checkAgent(agent)
	}
	for agent := range w.Policy.AgentLimits {
		checkAgent(agent)
	}
	return err
}
