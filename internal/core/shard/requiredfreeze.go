package shard

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// RequiredFreeze is the part of an approved recovery plan that says which entries its source must write. The source is
// one operator, and the only voter at first, so each replica checks them.
type RequiredFreeze struct {
	// Index, Term and Time are those of a replica.RecoveryPlan.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	Time  uint64 `json:"time"`
	// CommandHashes identifies the logformat.Recovery of each entry after Index. The first entry also has a logformat.FreezeAll.
	CommandHashes []api.Hash `json:"command_hashes"`
}

// getRequiredEffects returns what the node's latest applied recovery requires of the entry at index.
func (m *member) getRequiredEffects(index uint64) ledger.RecoveryEffects {
	required := m.set.config.RequiredFreezes[m.shard.id]
	if index <= required.Index || index > required.Index+uint64(len(required.CommandHashes)) ||
		!m.replica.IsLatestRecovery(required.Index, required.Term, required.Time) {
		return ledger.RecoveryEffects{}
	}
	offset := index - required.Index - 1
	return ledger.RecoveryEffects{HasFreeze: offset == 0, RecoveryHash: required.CommandHashes[offset]}
}
