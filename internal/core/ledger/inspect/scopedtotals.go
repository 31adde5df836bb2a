package inspect

import (
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// scopedTotals recomputes the totals of a wallet's unlisted_payees and agent_limits.
type scopedTotals struct {
	unlisted policy.DayTotal[api.Amount]
	agents   policy.AgentHistory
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

func (c *businessCheck) countScopedSeal(sealed *record.Payment) {
	if now := c.meta.Head.Time; sealed.GetScope().Has(policy.ScopeUnlistedCap) && policy.GetNextMidnight(sealed.DecidedAt) > now {
		c.getScopedTotals(sealed.Wallet).unlisted.Add(sealed.Intent.Amount, now)
	}
	if sealed.GetScope().Has(policy.ScopeAgentCaps) {
		c.getScopedTotals(sealed.Wallet).agents.AddPayment(sealed.Agent, sealed.Intent.Amount, sealed.PolicyVersion.Wallet, sealed.DecidedAt)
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
	err := compareTotal("total of unlisted payees", unlisted.Get(now), totals.unlisted.Get(now), c.isLowerBound)
	agents := totals.agents.Replay(nil)
	// Before rule.RotationOverlap, a repeated rotation counted the inherited sums twice.
	isLowerBound := c.isLowerBound
	for _, spending := range agents {
		isLowerBound = isLowerBound || spending.Inherited != policy.InheritedSums{}
	}
	checkAgent := func(agent api.Key) {
		stored, expected := c.store.LoadAgentSpending(w, agent), agents[agent]
		if !totals.rotatedKeys[agent] {
			expected.Total = api.Amount(totals.lostAmounts[agent].Add(record.Cost{Amount: uint64(expected.Total)}).Amount)
		}
		err = cmp.Or(err, compareTotal(fmt.Sprint("total of agent ", agent), stored.Total, expected.Total, isLowerBound),
			compareTotal(fmt.Sprint("total of the day of agent ", agent), stored.Day.Get(now), expected.Day.Get(now), isLowerBound))
	}
	for agent := range agents {
		checkAgent(agent)
	}
	for agent := range w.Policy.AgentLimits {
		checkAgent(agent)
	}
	return err
}
