package ledger

import (
	"errors"
	"fmt"
)

// ErrIncompleteRecovery reports an entry that lacks what an approved recovery requires of it. It recurs at each start.
var ErrIncompleteRecovery = errors.New("ledger: the recovery's source has omitted the approved freeze or dropped payments")

// RecoveryEffects is a set of the commands of a recovery that take effect in one entry.
type RecoveryEffects uint8

// The effects of a FreezeAll and of a Recovery.
const (
	EffectFreeze RecoveryEffects = 1 << iota
	EffectRecovery
)

// RequireEffects makes ApplyPrepared stop the ledger, before any flush, unless the entry has effects. It changes no verdict.
func (e *PreparedEntry) RequireEffects(effects RecoveryEffects) { e.requiredEffects = effects }

func (l *Ledger) checkRecoveryEffects(entry *PreparedEntry) {
	//guard:reject I3 sim.TestSourceOfARecoveryCannotOmitTheFreeze only=requiredEffects
	if entry.requiredEffects&^l.recoveryEffects != 0 && l.store.Err == nil {
		l.store.Err = fmt.Errorf("%w at index %d: recover the shard again, and ban that operator", ErrIncompleteRecovery, l.meta.Head.Index)
	}
}
