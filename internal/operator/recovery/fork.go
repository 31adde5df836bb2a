package recovery

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const maxDishonestOperators = cluster.Threshold - 1

// ForkPlan is the part of a Plan that drops the logs which have entries that its source lacks.
type ForkPlan struct {
	// Kept names the copies whose applied entries are all on the source's log. All other replicas are quarantined.
	Kept []string `json:"kept"`
	// Heads are those of the source's report. They tell a dropped replica where the fork began.
	Heads []Head `json:"heads"`
	// DroppedHeads holds the last applied head of each other copy.
	DroppedHeads []Head `json:"dropped_heads,omitempty"`
	// HasUnreportedOpeners says that a dropped side may have opened a seal that no honest report has.
	HasUnreportedOpeners bool `json:"unreported_openers,omitempty"`
	// Time is a lower bound on the log time at which the fork began.
	Time uint64 `json:"time,omitempty"`
}

// selectDroppedLogs accepts a nil f.
func (f *ForkPlan) selectDroppedLogs(logs []Log) []Log {
	return slices.DeleteFunc(slices.Clone(logs), func(log Log) bool { return f == nil || slices.Contains(f.Kept, log.getName()) })
}

// checkComparisons returns an error unless each of a shard's logs has been compared with all others.
func checkComparisons(logs []Log) error {
	for _, log := range logs {
		for _, other := range logs {
			if log.findComparison(other.getHead()) == nil {
				return fmt.Errorf("shard %d may have copies that conflict with its source, and node %s has not compared its log with that of %s: "+
					"run inspect again on each node, with all reports as its arguments and with any --source", log.Shard, log.getNode(), other.getName())
			}
		}
	}
	return nil
}

// listUnknownOperators returns the operators whose voter in reference's membership has no log. Another replica of
// such an operator, such as a rebuilt one, does not know what that voter has released.
func listUnknownOperators(reference Log, logs []Log) cluster.OperatorSet {
	unknown := cluster.AllOperators
	for _, log := range logs {
		//guard:require I10 only=Contains TestSealsAreHeldUnlessEveryOtherSealIsKnown
		if log.IsMember && slices.Contains(reference.Voters, replica.ID(log.Replica).String()) {
			unknown = unknown.Without(log.getNode().Operator())
		}
	}
	return unknown
}

// planFork requires that logs have passed checkComparisons. A dishonest operator can avoid being identified, so the reports of up to
// maxDishonestOperators that are not banned may be false.
func planFork(source *Log, logs []Log, banned cluster.OperatorSet) (*ForkPlan, error) {
	//guard:reject K2 TestSourceMustNotSwitchToARejectedManifest
	if source.HasRejectedSwitch {
		return nil, fmt.Errorf("the log of shard %d in %s switches to a manifest that chain.json lacks: use the chain with that one, or another --source", source.Shard, source.getName())
	}
	plan, unreported := &ForkPlan{Heads: source.Heads, Time: source.ForkTime}, listUnknownOperators(*source, logs)
	for _, log := range logs {
		if source.findComparison(log.getHead()).IsOnLog {
			plan.Kept = append(plan.Kept, log.getName())
		} else {
			plan.DroppedHeads, unreported = append(plan.DroppedHeads, log.getHead()), unreported|listUnknownOperators(log, logs)
		}
	}
	// Three operators have applied each seal that was opened, and have stored that commit index.
	plan.HasUnreportedOpeners = unreported.Len()+max(0, maxDishonestOperators-banned.Len()) >= cluster.Threshold
	// No report describes the other side, so neither its voters nor its signatures are known.
	//guard:reject I10 TestForkStartIsUnknownWithoutAReportOfAnotherSide
	if len(plan.DroppedHeads) == 0 {
		plan.HasUnreportedOpeners, plan.Time = true, earliestLogTime
	}
	return plan, nil
}
