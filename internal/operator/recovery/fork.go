package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const maxDishonestOperators = cluster.Threshold - 1

// ForkPlan is the part of a Plan that chooses between the sides of a fork.
type ForkPlan struct {
	// Kept lists the nodes whose applied entries are all on the source's log. All others quarantine their replicas.
	Kept []string `json:"kept"`
	// Heads are those of the source's report. They tell a dropped replica where the fork began.
	Heads []Head `json:"heads"`
	// DroppedHeads holds the last applied head of each other node.
	DroppedHeads []Head `json:"dropped_heads,omitempty"`
	// MayLosePayments says that a dropped side may have opened a seal or given a receipt.
	MayLosePayments bool `json:"may_lose_payments"`
	// HasUnreportedOpeners says that a dropped side may have opened a seal that no honest report has.
	HasUnreportedOpeners bool `json:"unreported_openers,omitempty"`
	// Time is a lower bound on the log time at which the fork began.
	Time uint64 `json:"time,omitempty"`
}

// selectDroppedLogs accepts a nil f.
func (f *ForkPlan) selectDroppedLogs(logs []Log) []Log {
	return slices.DeleteFunc(slices.Clone(logs), func(log Log) bool { return f == nil || slices.Contains(f.Kept, log.getNode().String()) })
}

func (l *Log) getNode() cluster.NodeID { return replica.ID(l.Replica).Node() }

// containsHead reports whether head is on the log.
func (l *Log) containsHead(head Head) (bool, error) {
	if compared := l.findComparison(head); compared != nil {
		return compared.IsOnLog, nil
	}
	return false, fmt.Errorf("shard %d has forked or has data from before an earlier recovery, and node %s has not compared its log with the head at index %d: "+
		"run inspect again on each node, with all reports as its arguments", l.Shard, l.getNode(), head.Index)
}

// side is the result of continuing from one log.
type side struct {
	source *Log
	kept   []string
	// droppedHeads and droppedCertificates hold the operators that have applied, or certified, an entry
	// that the source lacks.
	droppedHeads, droppedCertificates cluster.OperatorSet
	// lossRisk counts the possible numbers of false reports, zero included, with which a dropped side may have
	// opened a seal or given a receipt.
	lossRisk int
	// unreported holds the operators that have no report of their voter on the source's side or on a dropped one.
	unreported cluster.OperatorSet
	// supersedingCount counts the confirmed logs for which the source's isSupersededBy holds.
	supersedingCount int
}

// listUnknownOperators returns the operators whose voter in reference's membership has no log. Another replica of
// such an operator, such as a rebuilt one, does not know what that voter has released.
func listUnknownOperators(reference Log, logs []Log) cluster.OperatorSet {
	unknown := cluster.AllOperators
	for _, log := range logs {
		//guard:require I10 only=Contains TestForkPlanDistrustsOperatorsThatLostData
		if log.IsMember && slices.Contains(reference.Voters, replica.ID(log.Replica).String()) {
			unknown = unknown.Without(log.getNode().Operator())
		}
	}
	return unknown
}

// evaluateSide takes the unknown operators as taking part in every side. A dishonest
// operator can avoid being identified, so the reports of up to maxDishonestOperators that are not banned may be false.
func evaluateSide(source *Log, logs []Log, banned cluster.OperatorSet) (side, error) {
	result := side{source: source, unreported: listUnknownOperators(*source, logs)}
	var unknown cluster.OperatorSet
	for _, log := range logs {
		hasHead, headErr := source.containsHead(log.getHead())
		hasCertificate, certificateErr := source.containsHead(log.Certified)
		hasSigned, signedErr := source.containsHead(log.Signed)
		if err := cmp.Or(headErr, certificateErr, signedErr); err != nil {
			return side{}, err
		}
		operator := log.getNode().Operator()
		if log.isRecoveryConfirmed && source.isSupersededBy(log) {
			//guard:effect I3 sim.TestSecondRecoveryRevivesNoAbandonedLog
			result.supersedingCount++
		}
		// A recorded signature refutes the reports that deny it.
		//guard:reject I10 TestForkPlanDistrustsOperatorsThatLostData
		if !hasSigned {
			unknown = cluster.AllOperators
		}
		if hasHead {
			result.kept = append(result.kept, log.getNode().String())
		} else {
			result.droppedHeads = result.droppedHeads.With(operator)
			result.unreported |= listUnknownOperators(log, logs)
		}
		if !hasCertificate {
			result.droppedCertificates = result.droppedCertificates.With(operator)
		}
	}
	unknown |= result.unreported
	for falseReportCount := range 1 + max(0, maxDishonestOperators-banned.Len()) {
		//guard:require I10 TestForkPlanAssumesTwoDishonestOperators
		if (result.droppedHeads|unknown).Len()+falseReportCount < cluster.FastThreshold &&
			(result.droppedCertificates|unknown).Len()+falseReportCount < cluster.Threshold {
			continue
		}
		result.lossRisk++
	}
	return result, nil
}

// getCosts orders the sides. The best is not superseded, has the lowest lossRisk, drops the fewest operators, has certified
// the most and has applied the most, in that order.
func (s side) getCosts() []int64 {
	return []int64{int64(s.supersedingCount), int64(s.lossRisk), int64(s.droppedHeads.Len()), -int64(s.source.Certified.Index), -int64(s.source.getHead().Index)}
}

// planFork returns the log that a forked shard continues from. Of equal sides it takes the first.
func planFork(logs []Log, banned cluster.OperatorSet) (*Log, *ForkPlan, error) {
	var best side
	for i := range logs {
		next, err := evaluateSide(&logs[i], logs, banned)
		if err != nil {
			return nil, nil, err
		}
		//guard:require K2 sim.TestRecoveryChoosesBetweenTwoCertificates only=HasRejectedSwitch
		if !logs[i].HasRejectedSwitch && (best.source == nil || slices.Compare(next.getCosts(), best.getCosts()) < 0) {
			best = next
		}
	}
	if best.source == nil {
		return nil, nil, fmt.Errorf("every reported log of shard %d switches to a manifest that chain.json lacks: use the chain with that one, or report an earlier backup", logs[0].Shard)
	}
	plan := &ForkPlan{Kept: best.kept, Heads: best.source.Heads, MayLosePayments: best.lossRisk > 0, Time: best.source.ForkTime}
	for _, log := range plan.selectDroppedLogs(logs) {
		plan.DroppedHeads = append(plan.DroppedHeads, log.getHead())
	}
	// Three operators have applied each seal that was opened, and have stored that commit index.
	plan.HasUnreportedOpeners = best.unreported.Len()+max(0, maxDishonestOperators-banned.Len()) >= cluster.Threshold
	// No report describes the other side, so neither its voters nor its signatures are known.
	//guard:reject I10 TestForkPlanFreezesWithoutReportOfDroppedSide
	if best.droppedHeads == 0 {
		plan.MayLosePayments, plan.HasUnreportedOpeners, plan.Time = true, true, earliestLogTime
	}
	return best.source, plan, nil
}
