package ledger

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
)

// ErrIncompleteRecovery reports an entry that lacks what an approved recovery requires of it. It recurs at each start.
var ErrIncompleteRecovery = errors.New("ledger: the recovery's source has omitted the approved freeze or dropped payments")

// RecoveryEffects describes the commands of a recovery that take effect in one entry.
type RecoveryEffects struct {
	// HasFreeze says that one is a logformat.FreezeAll.
	HasFreeze bool
	// RecoveryHash is the result of ComputeHash for the last logformat.Recovery.
	RecoveryHash api.Hash
}

// RequireEffects makes ApplyPrepared stop the ledger, before any flush, unless the entry has exactly effects, or effects is zero.
// It changes no verdict.
func (e *PreparedEntry) RequireEffects(effects RecoveryEffects) { e.requiredEffects = effects }

func (l *Ledger) checkRecoveryEffects(entry *PreparedEntry) {
	//guard:reject I3 sim.TestSourceOfARecoveryCannotOmitTheFreeze only=recoveryEffects
	if entry.requiredEffects != (RecoveryEffects{}) && entry.requiredEffects != l.recoveryEffects && l.store.Err == nil {
		l.store.Err = fmt.Errorf("%w at index %d: recover the shard again, and ban that operator", ErrIncompleteRecovery, l.meta.Head.Index)
	}
}
