package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// newRotationChange sorts the wallets, so that admins who list them in different orders agree.
func newRotationChange(businessID string, rotation *api.AgentRotation) *ChangeRecord {
	content := codec.AppendBool(slices.Clone(rotation.OldKey[:]), rotation.NewKey != nil)
	if rotation.NewKey != nil {
		content = append(content, rotation.NewKey[:]...)
	}
	content = codec.AppendUvarints(content, uint64(len(rotation.Wallets)))
	for _, id := range slices.Sorted(slices.Values(rotation.Wallets)) {
		content = codec.AppendBytes(content, id)
	}
	return newChangeRecord(api.ChangeRotateAgent, businessID, "", content)
}

func readRotation(d *codec.Decoder) *api.AgentRotation {
	rotation := new(api.AgentRotation)
	if d.ReadFixed(rotation.OldKey[:]); d.ReadBool() {
		rotation.NewKey = new(api.Key)
		d.ReadFixed(rotation.NewKey[:])
	}
	for range d.ReadCount(2) {
		rotation.Wallets = append(rotation.Wallets, d.ReadString())
	}
	return rotation
}

func (l *Ledger) checkRotation(request *logformat.Request) changeCheck {
	b, problem := l.authorizeBusiness(request.Key, roleAdmin, request.Business)
	rotation := request.Rotation
	if problem == nil && rotation.NewKey != nil {
		problem = newInvalidRequest(policy.ValidateKey("new_key", *rotation.NewKey))
	}
	if problem != nil {
		return changeCheck{problem: problem}
	}
	return l.checkRotatedWallets(request.Key, b, rotation, l.loadWallet)
}

// checkRotatedWallets stops loading policies at the limit of a creation, which bounds the time of one entry.
func (e *environment) checkRotatedWallets(caller api.Key, b *business, rotation *api.AgentRotation, loadWallet func(*business, string) *wallet) changeCheck {
	check, itemCount := changeCheck{business: b, isInEffect: true}, 0
	for i, id := range rotation.Wallets {
		w := loadWallet(b, id)
		if w == nil {
			return changeCheck{problem: e.explainMissingWallet(caller, b, b.id, id)}
		}
		itemCount += w.policy.CountItems()
		switch {
		//guard:reject I7 TestRotationHasBoundedSize
		case itemCount > api.MaxItemsPerCreation:
			return changeCheck{problem: api.NewProblem(api.ProblemInvalidRequest,
				"wallets have more than %d payees and agents in all; send the first %d wallets as one change", api.MaxItemsPerCreation, i)}
		case slices.Contains(w.policy.Agents, rotation.OldKey):
			check.isInEffect = false
		case rotation.NewKey != nil && !slices.Contains(w.policy.Agents, *rotation.NewKey):
			return changeCheck{problem: api.NewProblem(api.ProblemInvalidRequest,
				"wallets[%d]: neither old_key %s nor new_key is an agent of wallet %q", i, rotation.OldKey, id)}
		}
	}
	return check
}

// EstimateRotationCost returns the work of a rotation in walletIDs, from 1 to maxCost. The unit is the rewrite of one
// small policy. It loads no wallet beyond maxCost, and none unless caller is an admin.
func (l *Ledger) EstimateRotationCost(caller api.Key, businessID string, walletIDs []string, maxCost int) int {
	// updateDeadlines scans all deadlines of the shard, and computes those of the rotated wallets.
	const itemsPerUnit, computedDeadlinesPerUnit, scannedDeadlinesPerUnit = 50, 16, 2000
	l.TrimCaches()
	b, problem := l.authorizeBusiness(caller, roleAdmin, businessID)
	if problem != nil {
		return 1
	}
	cost := max(len(walletIDs), 1) + len(l.deadlines)/scannedDeadlinesPerUnit
	for i := 0; i < len(walletIDs) && cost < maxCost; i++ {
		if w := l.loadWallet(b, walletIDs[i]); w != nil {
			cost += w.policy.CountItems()/itemsPerUnit + w.openCount/computedDeadlinesPerUnit
		}
	}
	return min(cost, maxCost)
}

// rotateAgent puts a rotation into effect. It visits the proposals and the reservations once, not once
// for each wallet.
func (l *Ledger) rotateAgent(b *business, change *api.Change) {
	isRotated, wallets := make(map[string]bool), make(map[*wallet]bool)
	for _, id := range change.Rotation.Wallets {
		w := l.loadWallet(b, id)
		if document := w.policy.DeriveRotated(change.Rotation); document != nil {
			c := newDerivedChange(b, id, document, change.ID)
			// No quota stops a revocation, so beyond the quota it must not store a policy.
			if l.hasRule(rule.CompactRevocations) && change.Rotation.NewKey == nil && l.getChangeBytes(b, nil, l.head.Time) > MaxChangeBytesPerDay {
				c.RevokedAgent = &change.Rotation.OldKey
			}
			l.storeChange(b, c)
			isRotated[id], wallets[w] = true, true
		}
	}
	l.removeProposals(b, func(p *proposal) bool { return p.kind == api.ChangeWalletPolicy && isRotated[p.wallet] })
	//guard:effect I5 TestRotationReplacesTheKeyInOneChange
	l.updateDeadlines(wallets)
	l.expireOverduePayments()
}

// newDerivedChange returns the wallet policy that the change with the ID cause implies. It has an event
// of its own, so that a wallet's history holds every version.
func newDerivedChange(b *business, walletID string, document *api.WalletPolicy, cause api.Hash) *ChangeRecord {
	c := newWalletChange(b.id, walletID, document)
	c.Cause = cause
	return c
}
