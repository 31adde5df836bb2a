package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// commitChange puts a change into effect and appends its event.
func (l *Ledger) commitChange(b *state.Business, c *record.Change) {
	var w *state.Wallet
	if c.Wallet != "" {
		w = l.store.LoadWallet(b, c.Wallet)
		defer l.recountApprovedPayments(b, w)
		defer l.handleAgentChange(w, w.Policy) // Its refusals follow the event of the change.
	} else if c.Kind == api.ChangeBusinessPolicy && c.FreezeAll == nil {
		defer l.recountApprovedPayments(b, nil)
	}
	wasFrozen := isTargetFrozen(b, w, c)
	if l.storeChange(b, c); isTargetFrozen(b, w, c) {
		l.recordFrozenVersion(b, c, wasFrozen)
	}
	if c.Kind == api.ChangeWalletPolicy || c.Kind == api.ChangeCreateWallets {
		//guard:effect I4 TestEditAfterAListNeedsAnotherList
		l.countWalletEdit(b)
	}
	switch c.Kind {
	case api.ChangeCreateWallets:
		l.createWallets(b, c.Created)
	case api.ChangeWithdrawal:
		l.grantWithdrawal(b, w, l.store.DescribeChange(c, l.meta.Head.Time))
	case api.ChangeCloseWallet:
		l.closeWallet(b, w, c.ID)
		l.discardEditsOf(b, map[*state.Wallet]bool{w: true})
	case api.ChangeWalletBatch:
		l.applyBatch(b, l.store.DescribeChange(c, l.meta.Head.Time))
	case api.ChangeReconciliation:
		l.reconcileBusiness(b, l.store.DescribeChange(c, l.meta.Head.Time))
	case api.ChangeRotateAgent:
		l.rotateAgent(b, l.store.DescribeChange(c, l.meta.Head.Time))
	}
	// Other proposals for the same policy are now void, because this change has taken the version that they
	// name.
	l.removeProposals(b, notDiscarded, func(p *record.Proposal) bool { return p.ID == c.ID })
	l.removeProposals(b, api.DiscardSuperseded, func(p *record.Proposal) bool {
		return isPolicyKind(c.Kind) && p.Kind == c.Kind && p.Wallet == c.Wallet || c.Kind == api.ChangeBusinessPolicy && p.Kind == api.ChangeReconciliation
	})
	l.store.SaveAdminState(b)
}

// storeChange stores the policy that c holds, if any, and appends c's event. The caller saves the admin state.
func (l *Ledger) storeChange(b *state.Business, c *record.Change) {
	lastOfKind := &b.LastChangeByKind[slices.Index(record.ChangeKinds[:], c.Kind)]
	links, sequence := record.EventLinks{InBusiness: b.LastChange, InSubset: *lastOfKind}, b.EventCount+1
	b.LastChange, *lastOfKind = sequence, sequence
	// Decoding the stored form makes the state in memory equal to what a restart would load.
	switch c.Kind {
	case api.ChangeBusinessPolicy:
		change := l.store.DescribeChange(c, l.meta.Head.Time)
		if l.hasRule(rule.LockoutProtection) {
			b.ProvenAdmins = selectProven(b, change.BusinessPolicy.Admins, change.SentBy)
		}
		l.updateDataLoss(b, c, change.BusinessPolicy)
		if b.Policy != nil {
			for _, role := range policy.Roles {
				l.reportRemovedKeys(b.ID, "", policy.ListKeys(b.Policy.BusinessPolicy, role), policy.ListKeys(change.BusinessPolicy, role))
			}
		}
		//guard:effect I1 TestDelayRestartsWithOtherAdminsOrAnotherLength
		restartDelays(b, change.BusinessPolicy)
		b.Senders = l.selectSenders(b, change)
		l.recordListEdit(b, change.BusinessPolicy)
		b.SetPolicy(policy.NewBusiness(change.BusinessPolicy))
		l.store.SetShared(l.store.MakeBusinessKey(state.PrefixBusinessPolicy, b.Number), c.Content)
		l.store.Businesses.Put(b, len(c.Content))
	case api.ChangeWalletPolicy:
		w := l.store.LoadWallet(b, c.Wallet)
		l.countDependencies(b, w.Policy, -1)
		previous := w.Policy
		w.SetPolicy(policy.NewWallet(l.store.DescribeChange(c, l.meta.Head.Time).WalletPolicy))
		l.recordPayeeEdit(b, w, previous)
		l.reportRemovedKeys(b.ID, c.Wallet, previous.Agents, l.listUnexpiredAgents(w))
		l.countDependencies(b, w.Policy, 1)
		links.InWallet, w.LastChange = w.LastChange, sequence
		l.store.SetShared(l.store.MakeWalletKey(state.PrefixWalletPolicy, w.WalletKey), c.Content)
		l.store.SaveWalletRecord(w.WalletKey, w.WalletRecord)
		l.store.Wallets.Put(w, len(c.Content))
	}
	//guard:require I1 TestSuspensionStopsOnlyPayments
	if c.Kind != api.ChangeSuspension {
		l.addChangeBytes(b, nil, len(c.Content)+(1+len(c.Created))*recordOverhead)
	}
	l.appendEvent(b, record.Event{Change: c, Links: links})
}
