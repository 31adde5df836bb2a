package recovery

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A recovery abandons the other logs of its shard, and their copies may outnumber those of the recovered log by the time of the
// next one. So the number of operators does not decide between the two.

// confirmRecoveries sets servedRecoveryTime and earlierRecoveryTimes of each log, and isRecoveryConfirmed if the former does not
// rest on the word of dishonest operators. previous holds the plans of the approvals that the approver has passed.
func confirmRecoveries(logs []Log, reports []*Report, previous []PreviousPlan) {
	known := append(listReportedPlans(reports), previous...)
	for i := range logs {
		log := &logs[i]
		log.servedRecoveryTime = log.findServedRecoveryTime(known)
		log.earlierRecoveryTimes = log.listEarlierRecoveryTimes(known)
		isItsPlan := func(plan PreviousPlan) bool { return plan.Shard == log.Shard && plan.Time == log.servedRecoveryTime }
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

// findServedRecoveryTime returns the time of the latest recovery after which l has had cluster.Threshold voters, or zero.
func (l *Log) findServedRecoveryTime(plans []PreviousPlan) (servedTime uint64) {
	if len(l.Voters) >= cluster.Threshold {
		return l.RecoveryTime
	}
	for _, plan := range plans {
		if plan.Shard == l.Shard && plan.Time == l.RecoveryTime {
			servedTime = max(servedTime, plan.Origin.ServedRecoveryTime)
		}
	}
	return servedTime
}

// listEarlierRecoveryTimes returns the times of the recoveries that precede l's latest one on its log, the latest first. It ends
// at servedRecoveryTime, or at a recovery that plans lack. Zero stands for the log's start.
func (l *Log) listEarlierRecoveryTimes(plans []PreviousPlan) (times []uint64) {
	for current := l.RecoveryTime; current > l.servedRecoveryTime; {
		var origins []uint64
		for _, plan := range plans {
			if plan.Shard == l.Shard && plan.Time == current && plan.Origin.RecoveryTime < current {
				origins = append(origins, plan.Origin.RecoveryTime)
			}
		}
		if len(origins) == 0 {
			break
		}
		current = max(slices.Max(origins), l.servedRecoveryTime)
		times = append(times, current)
	}
	return times
}

// lacksRecovery reports whether l has neither the recovery at recoveryTime, nor served after a later one.
func (l *Log) lacksRecovery(recoveryTime uint64) bool {
	times := append([]uint64{l.RecoveryTime}, l.earlierRecoveryTimes...)
	return recoveryTime > slices.Min(times) && !slices.Contains(times, recoveryTime)
}

// isSupersededBy reports whether other has served after a recovery that l lacks. Machines that did not know of that recovery
// may have continued l, which then counts unless other is longer.
func (l *Log) isSupersededBy(other Log) bool {
	return l.lacksRecovery(other.servedRecoveryTime) && (l.CommitTime <= other.servedRecoveryTime || l.CommitIndex < other.CommitIndex)
}

// checkNotSuperseded returns an error if the log that a fork's plan keeps may be an abandoned one. Only the operators can tell
// a recovery that few reports show from an invented one.
func (l *Log) checkNotSuperseded(logs []Log) error {
	for _, other := range logs {
		if !other.isRecoveryConfirmed && l.isSupersededBy(other) {
			return fmt.Errorf("the plan of shard %d would drop the log of node %s, which claims a recovery at time %d that fewer than three reports show: "+
				"if operators have applied it, pass its approval with --previous FILE; if that node has invented it, leave its report out",
				l.Shard, other.getNode(), other.servedRecoveryTime)
		}
	}
	return nil
}
