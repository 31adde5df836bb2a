package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node"
)

// Data from before a recovery does not show that the recovered log has existed. So approvals are stored beside the
// key file, which outlives a data directory. Any two quorums of approvers share an operator, and WriteApproval makes it
// refuse a plan that ignores its earlier one.

// The name of a stored approval is that of the key file or the anchor file, one of these infixes, and an identifier.
// Only applied approvals go into reports, because operators may discard a plan that they have approved.
const (
	approvedInfix = ".approved-"
	appliedInfix  = node.AppliedApprovalInfix
)

// PreviousPlan is the part of a Plan that a later recovery needs if its source lacks the recovered log.
type PreviousPlan struct {
	Shard       cluster.Shard `json:"shard"`
	Term        uint64        `json:"term"`
	Time        uint64        `json:"time"`
	LossTime    uint64        `json:"loss_time"`
	RefusalTime uint64        `json:"refusal_time,omitempty"`
	ForkTime    uint64        `json:"fork_time,omitempty"`
	Origin      Origin        `json:"origin"`
	// DroppedBounds is that of the ForkPlan.
	DroppedBounds map[string]RefusalBound `json:"dropped_bounds,omitempty"`
}

func (p PreviousPlan) getStartTime() uint64 { return selectEarlierTime(p.LossTime, p.ForkTime) }

// RefusalBound is a result of findForkRefusalTime, with the hash of the head for which it is valid.
type RefusalBound struct {
	Hash []byte `json:"hash"`
	Time uint64 `json:"time"`
}

// Origin identifies the committed log that a plan continues.
type Origin struct {
	// Index and Hash are those of the last applied head.
	Index         uint64 `json:"index,omitempty"`
	Hash          []byte `json:"hash,omitempty"`
	RecoveryIndex uint64 `json:"epoch,omitempty"`
	RecoveryTime  uint64 `json:"epoch_time,omitempty"`
}

func (l *Log) getOrigin() Origin {
	return Origin{l.getHead().Index, l.getHead().Hash, l.RecoveryIndex, l.RecoveryTime}
}

func compareRecoveries(a, b Origin) int {
	return cmp.Or(cmp.Compare(a.RecoveryTime, b.RecoveryTime), cmp.Compare(a.RecoveryIndex, b.RecoveryIndex))
}

func listReportedPlans(reports []*Report) (plans []PreviousPlan) {
	for _, report := range reports {
		plans = append(plans, report.AppliedPlans...)
	}
	return plans
}

func listPreviousPlans(approvals []*SignedPlan) (plans []PreviousPlan) {
	for _, approval := range approvals {
		for _, plan := range approval.Plans {
			forkPlan := cmp.Or(plan.Fork, &ForkPlan{})
			plans = append(plans, PreviousPlan{plan.Shard, plan.Term, plan.Time, plan.LossTime, plan.RefusalTime, forkPlan.Time, plan.Origin, forkPlan.DroppedBounds})
		}
	}
	return plans
}

// selectMissedPlans returns the plans of l's shard that are later than l's latest recovery. That recovery has
// accounted for the earlier ones.
func (l *Log) selectMissedPlans(previous []PreviousPlan) (missed []PreviousPlan) {
	for _, plan := range previous {
		//guard:reject I3 sim.TestRecoveryFromANewerBackupRefusesNoSignedPayment expect=reads as refused
		if plan.Shard == l.Shard && plan.Time > l.RecoveryTime {
			missed = append(missed, plan)
		}
	}
	return missed
}

// selectSeparatingPlans returns the plans that lead from their last common recovery to l and to the origins of missed.
// isComplete is false if previous lacks one of them.
func (l *Log) selectSeparatingPlans(missed, previous []PreviousPlan) (separating []PreviousPlan, isComplete bool) {
	origins := []Origin{l.getOrigin()}
	for _, plan := range missed {
		origins = append(origins, plan.Origin)
	}
	for {
		slices.SortFunc(origins, func(a, b Origin) int { return compareRecoveries(b, a) })
		if origins = slices.CompactFunc(origins, func(a, b Origin) bool { return compareRecoveries(a, b) == 0 }); len(origins) == 1 {
			return separating, true
		}
		latestTime, previousCount := origins[0].RecoveryTime, len(separating)
		for _, plan := range previous {
			if plan.Shard == l.Shard && plan.Time == latestTime && plan.Origin.RecoveryTime < latestTime {
				separating, origins = append(separating, plan), append(origins, plan.Origin)
			}
		}
		// If two recoveries have one time, a plan with that time may be of either.
		//guard:reject I3 TestLossStartsAtTheFirstMissedRecovery
		if len(separating) == previousCount || origins[1].RecoveryTime == latestTime {
			return nil, false
		}
		origins = origins[1:]
	}
}

// findMissedTimes returns the times of a logformat.Divergence between l and the logs that the missed plans have
// recovered or replaced, or zeros if missed is empty. previous holds all known plans.
func (l *Log) findMissedTimes(missed, previous []PreviousPlan) (lossTime, refusalTime uint64) {
	separating, isComplete := l.selectSeparatingPlans(missed, previous)
	if !isComplete {
		return earliestLogTime, earliestLogTime
	}
	for _, plan := range slices.Concat(missed, separating) {
		lossTime = selectEarlierTime(lossTime, plan.getStartTime())
		refusalTime = selectEarlierTime(refusalTime, selectEarlierTime(plan.RefusalTime, l.findRefusalTimeAfter(plan)))
	}
	return lossTime, refusalTime
}

// findRefusalTimeAfter returns a lower bound on the log time of l's committed refusals that plan's origin lacks,
// or zero if there are none.
func (l *Log) findRefusalTimeAfter(plan PreviousPlan) uint64 {
	if isSameHash(plan.Origin.Hash, l.getHead().Hash) {
		return 0
	}
	for _, bound := range l.OriginBounds {
		if isSameHash(bound.Hash, plan.Origin.Hash) {
			return bound.Time
		}
	}
	//guard:require I3 TestDroppedLogKeepsItsRefusalBoundOnlyWithTheSameHead
	if bound := plan.DroppedBounds[l.getNode().String()]; isSameHash(bound.Hash, l.getHead().Hash) {
		return bound.Time
	}
	return plan.getStartTime()
}

// isSameHash takes an empty hash for an unknown one.
func isSameHash(a, b []byte) bool { return len(a) > 0 && bytes.Equal(a, b) }

// WriteApproval stores the result of Approve, and writes it to outputPath. previous holds approvals of earlier
// recoveries. It fails if a stored approval, or the one at outputPath, would lead to other plans.
func (p *Participant) WriteApproval(outputPath string, reports []*Report, banned cluster.OperatorSet, previous []*SignedPlan) (*SignedPlan, error) {
	if err := cmp.Or(checkOutputPath(outputPath), CheckReportTimes(reports, outputPath)); err != nil {
		return nil, err
	}
	approval, approveErr := p.Approve(reports, banned, previous...)
	paths, err := p.listStoredApprovals(approvedInfix, appliedInfix)
	if err != nil {
		return nil, err
	}
	if readFormat(outputPath) == approvalFormat {
		paths = append(paths, outputPath)
	}
	var ignoredPaths []string
	for _, path := range paths {
		stored, err := p.readOwnApprovals(path)
		if err != nil {
			return nil, err
		}
		extended, err := p.Approve(reports, banned, slices.Concat(previous, stored)...)
		//guard:reject I10 only=DeepEqual TestSecondRecoveryWithinAnHourGetsALaterTime
		if err == nil && (approveErr != nil || !reflect.DeepEqual(extended.Plans, approval.Plans)) {
			ignoredPaths = append(ignoredPaths, path)
		}
	}
	if len(ignoredPaths) > 0 {
		return nil, fmt.Errorf("no report shows the recovery in %s, whose log may have signed payments: send each such file to all operators, "+
			"and have them approve with --previous FILE; remove it instead only if no node has applied it", strings.Join(ignoredPaths, " and "))
	}
	if approveErr != nil {
		return nil, approveErr
	}
	if err := cmp.Or(p.storeApprovals(appliedInfix, previous...), p.storeApprovals(approvedInfix, approval)); err != nil {
		return nil, err
	}
	return approval, WriteFile(outputPath, approval)
}

func (p *Participant) storeApprovals(infix string, approvals ...*SignedPlan) error {
	for _, approval := range approvals {
		data, err := json.Marshal(approval)
		if err != nil {
			return err
		}
		suffix := fmt.Sprintf("%s%d-%.4x.json", infix, approval.Plans[0].Time, approval.Signature)
		if err := node.WriteSideFile(p.settings.KeyFile, p.settings.AnchorFile, suffix, data); err != nil {
			return fmt.Errorf("store the approval beside key_file or anchor_file: %w", err)
		}
	}
	return nil
}

func (p *Participant) listStoredApprovals(infixes ...string) (paths []string, _ error) {
	for _, infix := range infixes {
		for _, file := range []string{p.settings.KeyFile, p.settings.AnchorFile} {
			found, _, err := node.ListApprovalFiles(file, infix)
			if err != nil {
				return nil, fmt.Errorf("list the stored approvals, which needs read permission for the directories of key_file and anchor_file: %w", err)
			}
			paths = append(paths, found...)
		}
	}
	return paths, nil
}

// readOwnApprovals skips the files of other clusters and formats, but fails if a header is damaged.
func (p *Participant) readOwnApprovals(paths ...string) (own []*SignedPlan, _ error) {
	approvals, err := ReadFiles[SignedPlan](paths)
	for i, approval := range approvals {
		if approval.header != p.newHeader(approvalFormat) {
			if _, _, err := node.ReadStoredApproval(paths[i], p.manifest); err != nil {
				return nil, fmt.Errorf("%s: %w", paths[i], err)
			}
			continue
		}
		if err := p.checkApproval(approval); err != nil {
			return nil, fmt.Errorf("%s: %w", paths[i], err)
		}
		own = append(own, approval)
	}
	return own, err
}
