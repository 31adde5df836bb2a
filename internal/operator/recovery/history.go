package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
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
	Shard      cluster.Shard `json:"shard"`
	Term       uint64        `json:"term"`
	Time       uint64        `json:"time"`
	LossTime   uint64        `json:"loss_time"`
	Origin     Origin        `json:"origin"`
	Seals      Seals         `json:"seals,omitzero"`
	HoldsSeals bool          `json:"hold_seals,omitempty"`
	// Spared is that of the plan's approval, and KeyEpoch that approval's epoch.
	Spared   []int        `json:"spared,omitempty"`
	KeyEpoch api.KeyEpoch `json:"key_epoch,omitempty"`
}

// Origin describes the log that a plan continues.
type Origin struct {
	RecoveryTime uint64 `json:"epoch_time,omitempty"`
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
			plans = append(plans, PreviousPlan{
				plan.Shard, plan.Term, plan.Time, plan.LossTime, plan.Origin, plan.Seals, plan.HoldsSeals, approval.Spared, api.KeyEpoch(len(approval.Successors)),
			})
		}
	}
	return plans
}

// selectMissedPlans returns the plans of l's shard that are later than l's latest recovery. That recovery has
// accounted for the earlier ones.
func (l *Log) selectMissedPlans(previous []PreviousPlan) (missed []PreviousPlan) {
	for _, plan := range previous {
		//guard:reject I3 TestIntactVotersThatMissedARecoveryNeedAnother
		if plan.Shard == l.Shard && plan.Time > l.RecoveryTime {
			missed = append(missed, plan)
		}
	}
	return missed
}

// selectUnappliedPlans adds to selectMissedPlans the plan of an unfinished recovery, whose later entries l may lack: its source was
// lost before it had replicated them all, or has omitted one. A replica applies its next voters only after those entries. The ledger
// skips a dropped seal that it has.
func (l *Log) selectUnappliedPlans(previous []PreviousPlan) []PreviousPlan {
	plans := l.selectMissedPlans(previous)
	mayLackEntries := l.IsRecoveryUnfinished || len(l.Voters) < cluster.Threshold
	for _, plan := range previous {
		if plan.Shard == l.Shard && plan.Time == l.RecoveryTime && mayLackEntries {
			//guard:effect I3 sim.TestRecoveryKeepsTheDroppedSealsOfAPartlyReplicatedOne
			plans = append(plans, plan)
		}
	}
	return plans
}

// findLossTime returns Plan.LossTime for a plan that continues from l. forkPlan may be nil.
func (l *Log) findLossTime(forkPlan *ForkPlan, missed []PreviousPlan) uint64 {
	lossTime := l.CommitTime
	if forkPlan != nil {
		lossTime = min(lossTime, forkPlan.Time)
	}
	isKnownOrigin := map[uint64]bool{l.RecoveryTime: true}
	for _, plan := range missed {
		isKnownOrigin[plan.Time] = true
	}
	for _, plan := range missed {
		if lossTime = min(lossTime, plan.LossTime); !isKnownOrigin[plan.Origin.RecoveryTime] {
			return earliestLogTime
		}
	}
	return max(lossTime, earliestLogTime)
}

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
	if isApprovalFormat(readFormat(outputPath)) {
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
	if err := p.checkOwnReport(reports); err != nil {
		return nil, err
	}
	//guard:effect I10 TestRecoveryAfterAFastClockWithoutStoredApprovalsGetsALaterTime
	p.waitForReportTimes(reports)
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
		if infix != appliedInfix {
			continue
		}
		if err := node.UploadAppliedApproval(p.settings, p.manifest, suffix, data); err != nil {
			p.logger.Warn("history_url has no copy of the applied approval until the node runs, so back up the one beside key_file", "error", err)
		}
	}
	return nil
}

func (p *Participant) listStoredApprovals(infixes ...string) (paths []string, _ error) {
	if err := node.DownloadAppliedApprovals(p.settings, p.manifest); err != nil {
		p.logger.Warn("cannot read the applied approvals in history_url, so only those beside key_file and anchor_file count", "error", err)
	}
	for _, infix := range infixes {
		for _, file := range node.ListSideFilePrefixes(p.settings.KeyFile, p.settings.AnchorFile) {
			found, _, err := node.ListApprovalFiles(file, infix)
			if err != nil {
				return nil, fmt.Errorf("list the stored approvals, which needs read permission for the directories of key_file and anchor_file: %w", err)
			}
			paths = append(paths, found...)
		}
	}
	return paths, nil
}

// readOwnApprovals skips the files of other formats, but fails for a damaged one or one of another cluster.
func (p *Participant) readOwnApprovals(paths ...string) (own []*SignedPlan, _ error) {
	approvals, err := ReadFiles[SignedPlan](paths)
	for i, approval := range approvals {
		if !isApprovalFormat(approval.Format) || approval.header != p.newHeader(approval.Format) {
			if _, err := node.ReadStoredApproval(paths[i], p.manifest); err != nil {
				return nil, fmt.Errorf("%s: %w", paths[i], err)
			}
			continue
		}
		if err := p.checkApprovalFile(approval); err != nil {
			return nil, fmt.Errorf("%s: %w", paths[i], err)
		}
		own = append(own, approval)
	}
	return own, err
}
