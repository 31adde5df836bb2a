package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

type requestName struct{ wallet, requestID string }

// A lostCharge is one that a later list may refund. walletID is empty if the wallet did not exist.
type lostCharge struct {
	walletID string
	intent   api.Intent
	agent    api.Key
	fee      uint64
	logTime  int64
	// isQueued says that the ledger may not have reached it yet.
	isQueued bool
}

func (c *lostCharge) hasOwnerOf(line api.LostPayment) bool {
	return c.intent.Payee == line.Payee && c.agent == line.Agent
}

// totals recomputes a business's totals at the state's log time.
type totals struct {
	counters map[counterKey]record.Cost
	// memberships has the current group of each wallet that has ever had one.
	memberships map[string]string
	// wallets has each wallet that the events so far have created. Its value is nil until a payment counts.
	wallets map[string]*policy.Totals
	// scoped has the wallets with a rotation or a payment with a scope. lastRotation is the latest one with a new key.
	scoped       map[string]*scopedTotals
	lastRotation *api.Change
	// offsets has the request IDs of the lists with offsets, and neverSealed those that a recovery or a list has ended without a seal.
	offsets     map[requestName]*requestOffsets
	neverSealed map[requestName]bool
	// doubtful holds the payments that the next reconciliation charges.
	doubtful map[requestName]*record.Payment
	// largestLines holds each request ID's largest listed cost, and lostCharges its charges that no line can have replaced.
	largestLines map[requestName]record.Cost
	// listLines holds the lines of the latest list by request ID.
	listLines   map[requestName][]api.LostPayment
	lostCharges map[requestName][]lostCharge
	// queued holds the request IDs of the charges with isQueued.
	queued []requestName
	// isLowerBound is set after a recovery or a reconciliation, which can charge second signatures that no event has, and after a
	// refund, which a rotation can leave incomplete.
	isLowerBound bool
	// The fees of the payments that were evaluated up to feeStartTime may be uncounted, as in entry version 1. That is the
	// time of the first final payment after the event lastUnverified, unless that is zero.
	lastUnverified uint64
	feeStartTime   int64
}

func newTotals(lastUnverified uint64) totals {
	t := totals{
		wallets: make(map[string]*policy.Totals), doubtful: make(map[requestName]*record.Payment), listLines: make(map[requestName][]api.LostPayment), lastUnverified: lastUnverified,
		largestLines: make(map[requestName]record.Cost), lostCharges: make(map[requestName][]lostCharge), scoped: make(map[string]*scopedTotals),
		counters: make(map[counterKey]record.Cost), memberships: make(map[string]string),
		offsets: make(map[requestName]*requestOffsets), neverSealed: make(map[requestName]bool),
	}
	if lastUnverified != 0 {
		t.feeStartTime = math.MaxInt64
	}
	return t
}

func (c *businessCheck) countChange(event *record.Event) {
	c.isLowerBound = c.isLowerBound || event.Change.FreezeAll != nil || event.Change.Kind == api.ChangeReconciliation
	if event.Change.FreezeAll != nil {
		c.endQueuedCharges(false)
	}
	switch change := c.store.DescribeChange(event.Change, event.Time); {
	case change == nil:
	case change.BusinessPolicy != nil && !change.BusinessPolicy.Frozen:
		c.endQueuedCharges(true)
	case change.Kind == api.ChangeCreateWallets:
		for i := range change.Wallets {
			if _, exists := c.wallets[change.Wallets[i].ID]; !exists {
				c.wallets[change.Wallets[i].ID] = nil
				c.setGroup(change.Wallets[i].ID, change.Wallets[i].Policy.Group)
			}
		}
	case change.Kind == api.ChangeWithdrawal:
		key := state.MakeWalletIndexKey(state.PrefixWithdrawalGrant, state.WalletKey{BusinessNumber: c.business.Number, ID: change.Wallet}, change.RequestID)
		c.authorizedGrants[newGrantRecord(key[:], change.Withdrawal, event.Time+api.WithdrawalLifetime.Milliseconds())] = true
	case change.Kind == api.ChangeReconciliation && hasOffsets(change.Reconciliation):
		c.countOffsets(change.Reconciliation, event.Time)
	case change.Kind == api.ChangeReconciliation:
		c.countReconciliation(change.Reconciliation, event.Time)
	default:
		if change.WalletPolicy != nil {
			c.setGroup(change.Wallet, change.WalletPolicy.Group)
		}
		c.countRotation(change, event.Time)
	}
}

// countReconciliation charges the doubtful payments. A line with an unused request ID gets an event of its own.
func (c *businessCheck) countReconciliation(list *api.Reconciliation, logTime int64) {
	clear(c.listLines)
	for _, line := range list.Payments {
		name := requestName{line.Wallet, line.RequestID}
		c.listLines[name] = append(c.listLines[name], line)
		if c.largestLines[name].Subtract(record.GetLineCost(&line)) != (record.Cost{}) ||
			slices.ContainsFunc(c.lostCharges[name], func(charge lostCharge) bool { return charge.intent.Amount > line.Amount || !charge.hasOwnerOf(line) }) {
			delete(c.lostCharges, name)
		}
	}
	for _, line := range list.Payments {
		name := requestName{line.Wallet, line.RequestID}
		if _, isDoubtful := c.doubtful[name]; isDoubtful {
			c.deferCharge(name, api.Intent{Payee: line.Payee, Amount: line.Amount}, line.Agent, line.Fee, logTime)
			delete(c.doubtful, name)
		}
		c.largestLines[name] = c.largestLines[name].Max(record.GetLineCost(&line))
	}
	if list.HasMore {
		return
	}
	for name, doubtful := range c.doubtful {
		if !list.CountsOnlyListed {
			c.deferCharge(name, doubtful.Intent, doubtful.Agent, 0, logTime)
			if charges := c.lostCharges[name]; len(charges) > 0 {
				charges[len(charges)-1].isQueued, c.queued = true, append(c.queued, name)
			}
		}
	}
	if clear(c.doubtful); list.CountsOnlyListed {
		c.endQueuedCharges(false)
	}
}

// endQueuedCharges keeps the queued charges if the ledger's queue is known to be empty. Otherwise any of them may be waived.
func (c *businessCheck) endQueuedCharges(isComplete bool) {
	for _, name := range c.queued {
		c.lostCharges[name] = slices.DeleteFunc(c.lostCharges[name], func(charge lostCharge) bool { return charge.isQueued && !isComplete })
		for i := range c.lostCharges[name] {
			c.lostCharges[name][i].isQueued = false
		}
	}
	c.queued = nil
}

func (c *businessCheck) countFinalPayment(p *state.Payment, sequence uint64, eventTime int64) {
	r, name := &p.Record, requestName{p.Record.Wallet, p.Record.RequestID}
	if sequence > c.lastUnverified {
		c.feeStartTime = min(c.feeStartTime, eventTime)
	}
	c.isLowerBound = c.isLowerBound || r.IsRefundedSeal()
	if r.Signers != 0 && r.UsesBudget() {
		c.countScopedSeal(p)
	}
	if r.Signers == 0 && r.HasUnknownOutcome() {
		c.neverSealed[name] = true
	}
	switch {
	case r.Status == api.StatusRefused || !r.UsesBudget():
	case r.Signers != 0 && r.EvaluatedAt > c.feeStartTime && policy.GetNextMidnight(r.DecidedAt) > c.meta.Head.Time:
		c.addCharge(r.Wallet, &r.Intent, decodeTransaction(p).Fee, r.DecidedAt)
	case r.Signers != 0:
		c.addCharge(r.Wallet, &r.Intent, 0, r.DecidedAt)
	case c.offsets[name] != nil:
	case r.Fields.GetUint(record.TagIsChargedLater) != 0:
		c.doubtful[name] = new(*r)
	case r.IsLost():
		c.deferCharge(name, r.Intent, r.Agent, 0, r.DecidedAt)
	// A reservation that a line ends is charged with the line's amount instead. rule.UnknownOutcomes charges no agent.
	case c.listLines[name] == nil:
		c.deferCharge(name, r.Intent, api.Key{}, 0, r.DecidedAt)
	}
}

func (c *businessCheck) deferCharge(name requestName, intent api.Intent, agent api.Key, fee uint64, logTime int64) {
	charge := lostCharge{intent: intent, agent: agent, fee: fee, logTime: logTime}
	if _, exists := c.wallets[name.wallet]; exists {
		charge.walletID = name.wallet
	}
	// Lines that may describe one transaction count once, for the payee and agent of only one of them.
	if !slices.ContainsFunc(c.listLines[name], func(line api.LostPayment) bool { return !charge.hasOwnerOf(line) }) {
		c.lostCharges[name] = append(c.lostCharges[name], charge)
	}
}

// addLostCharges follows the last event.
func (c *businessCheck) addLostCharges() {
	//guard:effect I4 ledger.TestRecoveryRefusesTotalsWithoutTheirOffsets
	c.addOffsets()
	c.endQueuedCharges(c.business.Fields.GetUint(record.TagDoubtfulCount) == 0)
	for _, charges := range c.lostCharges {
		for _, charge := range charges {
			c.addCharge(charge.walletID, &charge.intent, charge.fee, charge.logTime)
			c.countScopedLostCharge(&charge)
			c.chargeCounters("", record.Cost{Amount: uint64(charge.intent.Amount)}, charge.walletID != "", charge.logTime)
		}
	}
}

func (c *businessCheck) addCharge(walletID string, intent *api.Intent, fee uint64, logTime int64) {
	if wallet, exists := c.wallets[walletID]; exists && intent.Amount != 0 {
		if wallet == nil {
			wallet = new(policy.Totals)
			c.wallets[walletID] = wallet
		}
		wallet.Add(intent, fee, logTime, c.meta.Head.Time)
	}
}

// checkWalletTotals removes w from c.wallets.
func (c *businessCheck) checkWalletTotals(w *state.Wallet) error {
	now, expected := c.meta.Head.Time, cmp.Or(c.wallets[w.ID], new(policy.Totals))
	delete(c.wallets, w.ID)
	stored := w.Spending.GetTotals(maps.Keys(expected.Payees), now)
	err := cmp.Or(
		compareTotal("total of the day", stored.Day, expected.Day, c.isLowerBound),
		compareTotal("total of the month", stored.Month, expected.Month, c.isLowerBound),
		// The stored forms of the others can count too much.
		compareTotal("total of 24 hours", stored.Rolling, expected.Rolling, true),
		compareTotal("count of the last minute", stored.MinuteCount, expected.MinuteCount, true),
		compareTotal("total of fees", w.Fees.Get(now), expected.Fees, true),
	)
	//guard:effect I4 ledger.TestRecoveryRefusesForgedScopedTotals
	err = cmp.Or(err, c.checkScopedTotals(w))
	for payee, total := range expected.Payees {
		overflow, _ := c.store.LoadPayeeTotal(w, payee)
		overflow.Add(stored.Payees[payee], now)
		err = cmp.Or(err, compareTotal("total of payee "+payee.String(), overflow.Get(now), total, true))
	}
	if err != nil {
		return fmt.Errorf("wallet %.160q: %w", w.ID, err)
	}
	return nil
}

// checkBusinessTotal must follow checkWalletTotals of all wallets.
func (c *businessCheck) checkBusinessTotal() error {
	if len(c.wallets) > 0 {
		return fmt.Errorf("%d wallets that its changes created are missing", len(c.wallets))
	}
	return c.checkCounters()
}

func compareTotal[T ~uint64](name string, stored, expected T, isLowerBound bool) error {
	//guard:reject I4 sim.TestRecoveryImportsNoForgedPayment
	if stored < expected || stored > expected && !isLowerBound {
		return fmt.Errorf("its %s is %v, but its payments give %v", name, stored, expected)
	}
	return nil
}
