package ledger

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A FreezeAll and a Renumbering have the signature of one operator, the recovery's source. Any leader could sign one, so under
// rule.ApprovedRecoveryFreezes each needs the plan's first Recovery as the next command. After a Renumbering, that Recovery is
// only this proof.

// isApprovedByNext reports whether commands[0], a FreezeAll or a Renumbering, may take effect.
func (l *Ledger) isApprovedByNext(commands []logformat.Command) bool {
	if !l.hasRule(rule.ApprovedRecoveryFreezes) {
		return true
	}
	if len(commands) < 2 {
		return false
	}
	recovery, isRecovery := commands[1].(*logformat.Recovery)
	//guard:require I1 TestFreezeAndRenumberingNeedTheSignaturesOfARecovery sim.TestLeaderCannotFreezeAShard only=isApprovedRecovery
	return isRecovery && !recovery.IsContinuation && l.isApprovedRecovery(recovery)
}

func (l *Ledger) isApprovedRecovery(recovery *logformat.Recovery) bool {
	return l.isSignedForThisEntry(l.store.Manifest, recovery.Index, recovery.AppendStatement(nil, l.store.ClusterID, l.store.Shard), &recovery.Signatures)
}

// isSkipped reports whether commands[index] lacks its approval, or is only that of its predecessor.
func (l *Ledger) isSkipped(commands []logformat.Command, index int) bool {
	switch commands[index].(type) {
	case *logformat.FreezeAll, *logformat.Renumbering:
		return !l.isApprovedByNext(commands[index:])
	case *logformat.Recovery:
		_, followsRenumbering := commands[max(index, 1)-1].(*logformat.Renumbering)
		return followsRenumbering && l.hasRule(rule.ApprovedRecoveryFreezes)
	}
	return false
}
