package shard

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
)

// RequiredFreeze is the part of an approved recovery plan that says which entries its source must write.
type RequiredFreeze struct {
	// Time and Hash are those of a replica.RecoveryPlan.
	Time uint64   `json:"time"`
	Hash api.Hash `json:"recovery_hash"`
}

// checkRecoveryEntries lets the replica join a recovery's source once the ledger has applied what the plan requires.
func (m *member) checkRecoveryEntries() {
	m.replica.ConfirmRecoveryHash(m.ledger.GetRecoveryHash())
	if !m.hasReportedOmission && m.replica.IsRecoveryIncomplete() {
		m.hasReportedOmission = true
		m.set.Alarms.Raise(alarm.ReplicaFailed, m.shard.id,
			"the recovery's source has omitted the approved freeze or dropped payments: recover the shard again, and ban that operator")
	}
}

// mayFlush keeps the stored state of a recovery's source before the freeze, so that other nodes can still import a copy
// of it. That source accepts no proposal, so its changes are bounded.
func (m *member) mayFlush() bool { return !m.replica.IsAloneAfterRecovery() }
