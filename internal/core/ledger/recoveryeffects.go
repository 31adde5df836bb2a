package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// GetRecoveryHash returns the result of logformat.Recovery.ExtendHash for the latest of those commands that has taken effect. It
// is zero if their first one did not follow a logformat.FreezeAll that took effect in the same entry.
func (l *Ledger) GetRecoveryHash() api.Hash { return l.meta.GetRecoveryHash() }

// recordRecoveryHash takes an approved command.
func (l *Ledger) recordRecoveryHash(recovery *logformat.Recovery) {
	if !l.hasRule(rule.ApprovedRecoveryFreezes) {
		return
	}
	var hash api.Hash
	//guard:require I3 sim.TestSourceOfARecoveryCannotOmitTheFreeze only=hasAppliedFreezeAll
	if recovery.IsContinuation || l.hasAppliedFreezeAll {
		hash = recovery.ExtendHash(l.GetRecoveryHash())
	}
	l.meta.Fields = l.meta.Fields.With(record.TagRecoveryHash, hash[:])
}
