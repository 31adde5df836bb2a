package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func (l *Ledger) checkRotation(request *logformat.Request) state.ChangeCheck {
	b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
	rotation := request.Rotation
	if problem == nil && rotation.NewKey != nil {
		problem = newInvalidRequest(policy.ValidateKey("new_key", *rotation.NewKey))
	}
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	check := l.store.CheckRotatedWallets(request.Key, b, rotation, l.store.LoadWallet)
	if check.Problem != nil || !l.hasRule(rule.RotationKeepsExpiry) {
		return check
	}
	for i, id := range rotation.Wallets {
		//guard:reject I5 TestRotationToAListedKeyKeepsTheExpiry
		if l.store.LoadWallet(b, id).Policy.DropsExpiry(rotation) {
			return state.ChangeCheck{Problem: api.NewProblem(api.ProblemInvalidRequest,
				"wallets[%d]: old_key expires in wallet %q, and new_key is an agent of it without an expiry: first give new_key an agent_expiry, or remove that of old_key", i, id)}
		}
	}
	if problem := l.checkRotationReads(b, rotation); problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	return check
}

// EstimateRotationCost returns the work of a rotation in walletIDs, from 1 to maxCost. The unit is the rewrite of one
// small policy. It loads no wallet beyond maxCost, and none unless caller is an admin.
func (l *Ledger) EstimateRotationCost(caller api.Key, businessID string, walletIDs []string, maxCost int) int {
	// updateDeadlines scans all deadlines of the shard, and computes those of the rotated wallets.
	const itemsPerUnit, computedDeadlinesPerUnit, scannedDeadlinesPerUnit = 50, 16, 2000
	l.TrimCaches()
	b, problem := l.store.AuthorizeBusiness(caller, state.RoleAdmin, businessID)
	if problem != nil {
		return 1
	}
	cost := max(len(walletIDs), 1) + len(l.deadlines.entries)/scannedDeadlinesPerUnit
	for i := 0; i < len(walletIDs) && cost < maxCost; i++ {
		if w := l.store.LoadWallet(b, walletIDs[i]); w != nil {
			cost += w.Policy.CountItems()/itemsPerUnit + w.OpenCount/computedDeadlinesPerUnit
		}
	}
	return min(cost, maxCost)
}

// rotateAgent puts a rotation into effect. It visits the proposals and the reservations once, not once
// for each wallet.
func (l *Ledger) rotateAgent(b *state.Business, change *api.Change) {
	wallets := make(map[*state.Wallet]bool)
	for _, id := range change.Rotation.Wallets {
		w := l.store.LoadWallet(b, id)
		if document := w.Policy.DeriveRotated(change.Rotation); document != nil {
			c := newDerivedChange(b, id, document, change.ID)
			// No quota stops a revocation, so beyond the quota it must not store a policy.
			if l.hasRule(rule.CompactRevocations) && change.Rotation.NewKey == nil && l.getChangeBytes(b, nil, l.meta.Head.Time) > MaxChangeBytesPerDay {
				c.RevokedAgent = &change.Rotation.OldKey
			}
			if newKey := change.Rotation.NewKey; newKey != nil {
				l.rotateAgentSpending(w, change.Rotation.OldKey, *newKey)
			}
			l.recordRotation(b, w, change.SentBy)
			l.storeChange(b, c)
			wallets[w] = true
		}
	}
	l.discardEditsOf(b, wallets)
	//guard:effect I5 TestRotationReplacesTheKeyInOneChange
	l.updateDeadlines(wallets)
	l.expireOverduePayments()
}

// newDerivedChange returns the wallet policy that the change with the ID cause implies. It has an event
// of its own, so that a wallet's history holds every version.
func newDerivedChange(b *state.Business, walletID string, document *api.WalletPolicy, cause api.Hash) *record.Change {
	c := record.NewWalletChange(b.ID, walletID, document)
	c.Cause = cause
	return c
}
