package traffic

import (
	"context"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	// loweredLimitQuantile makes a lowered per-payment limit refuse a tenth of standard amounts.
	loweredLimitQuantile = 0.9
	agentLifetime        = 200 * time.Millisecond
)

// scheduleEdit queues the next version of a wallet's or its business's policy. An even version
// restricts version 1 in one way, and an odd version restores it.
func (g *Generator) scheduleEdit(ctx context.Context, arrival workload.Arrival, due time.Time) {
	kinds := g.workload.EditKinds
	kind, draw := kinds[arrival.Draw%uint64(len(kinds))], arrival.Draw/uint64(len(kinds))
	if kind.ChangesBusiness() {
		g.editBusiness(ctx, history.BusinessID(g.Population.Wallets[arrival.Wallet].Business), kind, draw, due)
	} else {
		g.editWallet(ctx, history.WalletID(arrival.Wallet), kind, draw, due)
	}
}

func (g *Generator) editWallet(ctx context.Context, id history.WalletID, kind workload.EditKind, draw uint64, due time.Time) {
	w := &g.wallets[id]
	if w.editor == nil {
		w.editor = newEditor(g, w.business, w.path+"/policy", func(version uint64, received history.Time) {
			g.History.AcknowledgeWalletEdit(id, version, received)
		})
	}
	policy := *w.firstPolicy
	if policy.Version = w.editor.allocateVersion(); policy.Version%2 == 0 {
		switch kind {
		case workload.EditPayee:
			policy.Payees = removePayee(policy.Payees, draw)
		case workload.EditPerPaymentLimit:
			policy.PerPaymentLimit = min(policy.PerPaymentLimit, g.Population.GetAmountRange(int(id)).GetQuantile(loweredLimitQuantile))
		case workload.EditDailyCap:
			policy.DailyCap = lowerCap(policy.DailyCap)
		case workload.EditFreeze:
			policy.Frozen = true
		case workload.EditAgentExpiry:
			policy.AgentExpiry = map[api.Key]time.Time{w.agent.Public: due.Add(agentLifetime).UTC().Truncate(time.Millisecond)}
		}
	}
	g.History.RecordWalletEdit(id, &policy, g.getTime())
	w.editor.enqueue(ctx, pendingEdit{isFrozen: policy.Frozen, due: due, encode: func(freezeID *api.Hash) ([]byte, error) {
		sent := policy
		sent.FreezeID = freezeID
		return api.Encode(&sent)
	}})
}

func (g *Generator) editBusiness(ctx context.Context, id history.BusinessID, kind workload.EditKind, draw uint64, due time.Time) {
	b := &g.businesses[id]
	if b.editor == nil {
		b.editor = newEditor(g, b, b.getPath(), func(version uint64, received history.Time) {
			g.History.AcknowledgeBusinessEdit(id, version, received)
		})
	}
	policy := *b.firstPolicy
	if policy.Version = b.editor.allocateVersion(); policy.Version%2 == 0 {
		switch kind {
		case workload.EditPayeeList:
			policy.PayeeLists = map[string][]api.Address{sharedListName: removePayee(policy.PayeeLists[sharedListName], draw)}
		case workload.EditBusinessCap:
			policy.DailyCap = new(lowerCap(*policy.DailyCap))
		case workload.EditBusinessFreeze:
			policy.Frozen = true
		}
	}
	g.History.RecordBusinessEdit(id, &policy, g.getTime())
	b.editor.enqueue(ctx, pendingEdit{isFrozen: policy.Frozen, due: due, encode: func(freezeID *api.Hash) ([]byte, error) {
		sent := policy
		sent.FreezeID = freezeID
		return api.Encode(&sent)
	}})
}

func removePayee(payees []api.Address, draw uint64) []api.Address {
	index := int(draw % uint64(len(payees)))
	return slices.Delete(slices.Clone(payees), index, index+1)
}

// lowerCap takes 1% off. No edit raises a cap, so the workload's cap bounds each wallet's total.
func lowerCap(limit api.Amount) api.Amount { return limit - limit/100 }
