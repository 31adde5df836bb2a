package recovery

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A plan's source has the longest log, but may not have finished copying its history segments. Any node's object of a segment
// can replace that, because the state holds each segment's Merkle root.

// inspectSegments sets report.SegmentShards and each log's MissingSegmentCount. A failing history_url must not block a
// recovery from other nodes' data, so it only ends this step.
func (p *Participant) inspectSegments(store Store, report *Report) {
	for shard := range cluster.Shard(p.manifest.ShardCount) {
		hasSegments, missingCount, err := store.InspectSegments(shard)
		if err != nil {
			p.logger.Warn("the report does not describe the history segments", "error", err)
			return
		}
		if hasSegments {
			report.SegmentShards = append(report.SegmentShards, shard)
		}
		if index := slices.IndexFunc(report.Logs, func(log Log) bool { return log.Shard == shard && log.Quarantine == "" }); index >= 0 {
			report.Logs[index].MissingSegmentCount = missingCount
		}
	}
}

// inspectLogSegments is inspectSegments for the log of a quarantined copy.
func (p *Participant) inspectLogSegments(store Store, described *Log) {
	var err error
	if _, described.MissingSegmentCount, err = store.InspectSegments(described.Shard); err != nil {
		p.logger.Warn("the report does not describe the history segments", "copy", described.getName(), "error", err)
	}
}

// A SegmentGap says that a copy of a plan's source cannot be imported alone.
type SegmentGap struct {
	Plan         Plan
	MissingCount int
	// Holders are the other nodes with a segment of the shard, or with a state that could be imported instead.
	Holders []cluster.NodeID
}

// ListSegmentGaps takes the result of Approve for reports.
func ListSegmentGaps(reports []*Report, approval *SignedPlan) (gaps []SegmentGap) {
	reports = sortReports(reports)
	for _, plan := range approval.Plans {
		gap := SegmentGap{Plan: plan}
		for _, report := range reports {
			isHolder := slices.Contains(report.SegmentShards, plan.Shard)
			for _, log := range report.Logs {
				if log.Shard == plan.Shard && log.getName() == plan.GetSourceName() {
					gap.MissingCount = log.MissingSegmentCount
				} else if log.Shard == plan.Shard && log.MissingSegmentCount == 0 && plan.canSupplyCopy(log) {
					isHolder = true
				}
			}
			if isHolder && report.getNodeID() != plan.GetSourceNode() {
				gap.Holders = append(gap.Holders, report.getNodeID())
			}
		}
		if plan.BaseIndex > 0 && gap.MissingCount > 0 {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}
