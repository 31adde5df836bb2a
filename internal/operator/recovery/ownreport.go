package recovery

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node"
)

// A plan's time is that of its newest report. Two quorums of approvers share an operator, so two plans are in order if each approver
// waits for that time, and knows it to be no earlier than a reading of its own clock since its previous approval.
// That holds without stored approvals, because the file that identifies an approver's latest report is lost with them.

const (
	// inspectionSuffix names the file beside key_file or anchor_file that holds the signature of the node's latest report.
	inspectionSuffix = ".inspected"
	// maxOtherReportAge replaces maxNewestReportAge for an approver whose own latest report is missing.
	maxOtherReportAge = time.Minute
)

// WriteReport writes the result of Inspect to outputPath, and records it as the node's latest report.
func (p *Participant) WriteReport(outputPath string, report *Report) error {
	if err := WriteFile(outputPath, report); err != nil {
		return err
	}
	if err := node.WriteSideFile(p.settings.KeyFile, p.settings.AnchorFile, inspectionSuffix, report.Signature); err != nil {
		p.logger.Warn("cannot record the report beside key_file or anchor_file, so this node cannot approve", "error", err)
	}
	return nil
}

// checkOwnReport returns an error unless reports include the node's latest one, or one that is at most maxOtherReportAge old.
func (p *Participant) checkOwnReport(reports []*Report) error {
	for _, prefix := range node.ListSideFilePrefixes(p.settings.KeyFile, p.settings.AnchorFile) {
		signature, err := os.ReadFile(prefix + inspectionSuffix)
		if err == nil && slices.ContainsFunc(reports, func(r *Report) bool { return bytes.Equal(r.Signature, signature) }) {
			return nil
		}
	}
	if slices.ContainsFunc(reports, func(r *Report) bool { return p.now().Sub(time.UnixMilli(int64(r.Time))) <= maxOtherReportAge }) {
		return nil
	}
	return fmt.Errorf("the reports lack the latest one of node %s, and all are over %s old by this machine's clock, so the plan could get an earlier time than a lost recovery: "+
		"run inspect on this node, with or without data, and have all operators remove their unapplied approvals and approve with that report", p.node, maxOtherReportAge)
}

// waitForReportTimes returns once this machine's clock has passed the time of each report, so that the node's next report is later.
// checkReport bounds that wait.
func (p *Participant) waitForReportTimes(reports []*Report) {
	for _, report := range reports {
		delay := time.UnixMilli(int64(report.Time + 1)).Sub(p.now())
		if delay > time.Second {
			p.logger.Warn("waiting, because a report's time is ahead of this machine's clock", "node", report.getNodeID(), "delay", delay.Round(time.Second))
		}
		time.Sleep(delay)
	}
}

// CheckUnplannedShards returns an error if the plan for reports leaves a shard to its voters, although a node without a report may
// know of a recovery that they lack. The parameters are those of Approve, whose errors it leaves to WriteApproval.
func (p *Participant) CheckUnplannedShards(reports []*Report, banned cluster.OperatorSet, previous []*SignedPlan) error {
	var shards []cluster.Shard
	if approval, err := p.Approve(reports, banned, previous...); err == nil {
		shards = p.ListUnplannedShards(approval)
	}
	operators, siblings := ListOperatorsWithoutReport(reports, banned), p.ListSiblingsWithoutReport(reports)
	if len(shards) == 0 || len(operators)+len(siblings) == 0 {
		return nil
	}
	return fmt.Errorf("shards %v would get no plan and no freeze, but operators %v and nodes %v have no report and may know of a recovery that those shards' voters lack: "+
		"run inspect on each node, with or without data, and approve again; if those nodes are gone, pass --allow-missing-reports", shards, operators, siblings)
}
