package recovery

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A recovery abandons the other logs of its shard, and their copies may outnumber those of the recovered log by the time of the
// next one. So the number of operators does not decide between the two.

// confirmRecoveries sets isRecoveryConfirmed of each log whose latest recovery does not rest on the word of dishonest operators.
// previous holds the plans of the approvals that the approver has passed.
func confirmRecoveries(logs []Log, reports []*Report, previous []PreviousPlan) {
	for i := range logs {
		log := &logs[i]
		isItsPlan := func(plan PreviousPlan) bool { return plan.Shard == log.Shard && plan.Time == log.RecoveryTime }
		var witnesses cluster.OperatorSet
		for _, report := range reports {
			if slices.ContainsFunc(report.AppliedPlans, isItsPlan) ||
				slices.ContainsFunc(report.Logs, func(other Log) bool { return isItsPlan(PreviousPlan{Shard: other.Shard, Time: other.RecoveryTime}) }) {
				witnesses = witnesses.With(report.Operator)
			}
		}
		//guard:require I10 TestOnlyAConfirmedRecoverySupersedesALog
		log.isRecoveryConfirmed = witnesses.Len() > maxDishonestOperators || slices.ContainsFunc(previous, isItsPlan)
	}
}

// isSupersededBy reports whether other has served after a recovery that l lacks. Machines that did not know of that recovery
// may have continued l, which then counts unless other is longer.
func (l *Log) isSupersededBy(other Log) bool {
	return other.isRecoveryConfirmed && other.RecoveryTime > l.RecoveryTime && len(other.Voters) >= cluster.Threshold &&
		(l.CommitTime <= other.RecoveryTime || l.CommitIndex < other.CommitIndex)
}
