package ledger

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A FreezeAll and a Renumbering have the signature of one operator, the recovery's source. Any leader could sign one, so under
// rule.ApprovedRecoveryFreezes each needs the plan's first Recovery as the next command. After a Renumbering, that Recovery is
// only this proof, and decides the direct rounds.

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

// applyRecoveryCommand applies commands[index], and reports true, if that is a FreezeAll, a Renumbering or a Recovery.
func (l *Ledger) applyRecoveryCommand(commands []logformat.Command, index int) bool {
	switch command := commands[index].(type) {
	case *logformat.FreezeAll:
		if l.isApprovedByNext(commands[index:]) {
			l.applyFreezeAll(*command)
		}
	case *logformat.Renumbering:
		if l.isApprovedByNext(commands[index:]) {
			l.acceptRecoveryNonce(logformat.FreezeAll(*command), command.AppendStatement(nil, l.store.ClusterID, l.store.Shard))
		}
	case *logformat.Recovery:
		_, followsRenumbering := commands[max(index, 1)-1].(*logformat.Renumbering)
		if !followsRenumbering || !l.hasRule(rule.ApprovedRecoveryFreezes) {
			l.applyRecovery(command)
			break
		}
		//guard:require I3 TestRecoveryWithoutAFreezeDecidesEveryRound
		if l.isApprovedByNext(commands[index-1:]) {
			l.decideRounds(command)
		}
	default:
		return false
	}
	return true
}
