package shard

import "github.com/cuvane/cuvane/internal/core/ledger"

// RequiredFreeze is the part of an approved recovery plan that says which entries its source must write. The source is
// one operator, and the only voter at first, so each replica checks them.
type RequiredFreeze struct {
	// Index, Term and Time are those of a replica.RecoveryPlan.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	Time  uint64 `json:"time"`
	// EntryCount is the number of entries after Index that have a logformat.Recovery. The first also has a logformat.FreezeAll.
	EntryCount uint64 `json:"freeze_entry_count"`
}

// getRequiredEffects returns what the node's latest applied recovery requires of the entry at index.
func (m *member) getRequiredEffects(index uint64) ledger.RecoveryEffects {
	required := m.set.config.RequiredFreezes[m.shard.id]
	switch {
	case index <= required.Index || index > required.Index+required.EntryCount || !m.replica.IsLatestRecovery(required.Index, required.Term, required.Time):
		return 0
	case index == required.Index+1:
		return ledger.EffectFreeze | ledger.EffectRecovery
	}
	return ledger.EffectRecovery
}
