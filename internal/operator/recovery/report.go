package recovery

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// A plan exceeds every reported term and recovery time, although only one operator has signed them. These limits keep a
// false report from exhausting the terms.
const (
	// maxLogTerm is above every term that replicas accept in a message.
	maxLogTerm = 1 << 62
	// maxPlausibleTerm allows for thousands of recoveries.
	maxPlausibleTerm = 1 << 32
)

// quarantineNamePattern keeps a name from leaving data_dir, and from holding control characters.
var quarantineNamePattern = regexp.MustCompile(`^set-aside-[^/=,\p{C}]*$`)

// Report describes the logs of one stopped node. Its operator signs it.
type Report struct {
	header
	Operator cluster.Operator `json:"operator"`
	Node     uint8            `json:"node"`
	// Time is the Unix time of the inspection, in milliseconds.
	Time uint64 `json:"time"`
	// IsRestored says that the data has no anchor. It may lack acknowledged entries, so none of its logs is a voter.
	IsRestored bool  `json:"restored"`
	Logs       []Log `json:"logs"`
	// AppliedPlans holds the plans of the earlier recoveries that the node has stored as applied.
	AppliedPlans []PreviousPlan `json:"applied_plans,omitempty"`
	// Successors holds the certificates up to the key epoch of Signature.
	Successors [][]byte `json:"successors,omitempty"`
	// MissingKeyEpochs lists the epochs for which the node has no key file.
	MissingKeyEpochs []api.KeyEpoch `json:"missing_key_epochs,omitempty"`
	// SegmentShards lists the shards of which the node's history_url has a segment, with or without a replica.
	SegmentShards []cluster.Shard `json:"segment_shards,omitempty"`
	Signature     []byte          `json:"signature"`
	// AllowsOutOfRange says that the approver accepts the report's terms and times, however high.
	AllowsOutOfRange bool `json:"-"`
}

// Log is a replica.Survivor with its shard and its heads.
type Log struct {
	Shard cluster.Shard `json:"shard"`
	// Quarantine is the directory in data_dir of a quarantined copy, and empty for the store.
	Quarantine    string `json:"quarantine,omitempty"`
	Replica       uint64 `json:"replica,string"`
	IsMember      bool   `json:"voter"`
	Term          uint64 `json:"term"`
	BaseIndex     uint64 `json:"base_index"`
	LastIndex     uint64 `json:"last_index"`
	LastTerm      uint64 `json:"last_term"`
	RecoveryIndex uint64 `json:"epoch"`
	RecoveryTime  uint64 `json:"epoch_time,omitempty"`
	// IsRecoveryUnfinished is that of replica.Survivor.
	IsRecoveryUnfinished bool `json:"recovery_unfinished,omitempty"`
	// IsIncomplete is that of disk.LogState.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// MissingSegmentCount is the number of the state's history segments that the node's history_url lacks.
	MissingSegmentCount int `json:"missing_segments,omitempty"`
	// CommitIndex is the last index that the replica knows to be committed.
	CommitIndex uint64 `json:"commit_index"`
	// CommitTime is the log time at CommitIndex.
	CommitTime uint64 `json:"commit_time,omitempty"`
	// LastTime is the log time after the entry at LastIndex.
	LastTime uint64 `json:"last_time,omitempty"`
	// OldestKeyEpoch and KeyEpoch bound the epochs of the shares at CommitIndex.
	OldestKeyEpoch api.KeyEpoch `json:"oldest_key_epoch,omitempty"`
	KeyEpoch       api.KeyEpoch `json:"key_epoch,omitempty"`
	// HasRejectedCertificate says that the log has a successor that conflicts with the report's, and HasRejectedSwitch that it
	// switches to that.
	HasRejectedCertificate bool `json:"rejected_certificate,omitempty"`
	HasRejectedSwitch      bool `json:"rejected_switch,omitempty"`
	// Voters is the result of replica.ListStableVoters.
	Voters []string `json:"voters,omitempty"`

	// IsBlocked says that the replica has proof of a fork.
	IsBlocked bool `json:"blocked"`
	// NeedsAdmission is the result of fork.NeedsAdmission.
	NeedsAdmission bool `json:"needs_admission,omitempty"`
	// Heads holds the last applied head, and then earlier ones spaced by headSpacingDivisor.
	Heads []Head `json:"heads,omitempty"`
	// SignedIndex is the result of ledger.FindLastSignedIndex, or zero if that needs an unreadable segment.
	SignedIndex uint64         `json:"signed_index,omitempty"`
	Compared    []ComparedHead `json:"compared,omitempty"`
	// OpenSeals holds the IDs of the seals up to CommitIndex whose signature is not recorded by then.
	OpenSeals []api.Hash `json:"open_seals,omitempty"`
	// Votes holds the replica's stored votes.
	Votes []Vote `json:"votes,omitempty"`
	// ForkTime is the result of findForkTime for the earliest fork from a compared log, or zero. ForkSeals holds the seals
	// since that fork, or a part of them if HasMoreForkSeals is set.
	ForkTime         uint64                  `json:"fork_time,omitempty"`
	ForkSeals        []logformat.DroppedSeal `json:"fork_seals,omitempty"`
	HasMoreForkSeals bool                    `json:"more_fork_seals,omitempty"`
	// SourceHead, if set, is the head of the chosen source. ForkSeals then holds all seals since the fork from that log.
	SourceHead *Head `json:"source_head,omitempty"`
	// HasUnreadForkSeals says that others may be in a history segment that cannot be read.
	HasUnreadForkSeals bool             `json:"unread_fork_seals,omitempty"`
	Truncated          TruncatedEntries `json:"truncated,omitzero"`

	// isRestored says that the log is quarantined, or that its report has IsRestored.
	isRestored bool
}

func (r *Report) getNodeID() cluster.NodeID { return cluster.NewNodeID(r.Operator, r.Node) }

func (r *Report) buildStatement() []byte {
	unsigned := *r
	unsigned.Signature = nil
	return buildStatement(unsigned)
}

func (l *Log) convert() replica.Survivor {
	return replica.Survivor{
		ID: replica.ID(l.Replica), IsMember: l.IsMember, Term: l.Term, BaseIndex: l.BaseIndex, LastIndex: l.LastIndex, LastTerm: l.LastTerm,
		RecoveryIndex: l.RecoveryIndex, RecoveryTime: l.RecoveryTime, IsIncomplete: l.IsIncomplete, CommitTime: l.CommitTime, LastTime: l.LastTime,
	}
}

// sortReports returns a copy of reports in the order of their nodes.
func sortReports(reports []*Report) []*Report {
	return slices.SortedFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.getNodeID(), b.getNodeID()) })
}

// collectLogs returns each shard's logs in the order of their nodes, and the quarantined ones last.
func collectLogs(reports []*Report) map[cluster.Shard][]Log {
	logs := make(map[cluster.Shard][]Log)
	for _, isQuarantined := range []bool{false, true} {
		for _, report := range sortReports(reports) {
			for _, log := range report.Logs {
				if log.isRestored = report.IsRestored || isQuarantined; isQuarantined == (log.Quarantine != "") {
					logs[log.Shard] = append(logs[log.Shard], log)
				}
			}
		}
	}
	return logs
}

// groupLogs checks reports, adopts their key epochs, and returns the result of collectLogs.
func (p *Participant) groupLogs(reports []*Report) (map[cluster.Shard][]Log, error) {
	if err := p.CheckReports(reports); err != nil {
		return nil, err
	}
	logs := collectLogs(reports)
	return logs, cmp.Or(p.checkOwnKey(), p.Sources.check(logs))
}

// CheckReports returns an error if a report is malformed, or its operator has not signed it.
func (p *Participant) CheckReports(reports []*Report) error {
	reports = sortReports(reports)
	for i, report := range reports {
		if err := p.checkReport(report); err != nil {
			return fmt.Errorf("report of node %s: %w", report.getNodeID(), err)
		}
		if i > 0 && reports[i-1].getNodeID() == report.getNodeID() {
			return fmt.Errorf("node %s has two reports", report.getNodeID())
		}
	}
	return nil
}

func (p *Participant) checkReport(report *Report) error {
	if err := p.checkHeader(report.header, reportFormat); err != nil {
		return err
	}
	manifest, err := p.adoptChain(report.Successors)
	if err != nil {
		return err
	}
	if len(report.MissingKeyEpochs) > len(report.Successors) {
		return fmt.Errorf("it lacks %d key files, expected at most %d", len(report.MissingKeyEpochs), len(report.Successors))
	}
	if !report.getNodeID().IsValid() || !verifySignature(manifest, report.Operator, report.buildStatement(), report.Signature) {
		return fmt.Errorf("signature is not one by operator %d", report.Operator)
	}
	// A later recovery that does not know this one must still get a later time.
	if now := p.now(); report.Time > uint64(now.Add(api.MaxClockSkew).UnixMilli()) {
		return fmt.Errorf("its time %s is over %s ahead of this machine's %s: correct the clocks, and run inspect again",
			time.UnixMilli(int64(report.Time)).UTC().Format(time.RFC3339), api.MaxClockSkew, now.UTC().Format(time.RFC3339))
	}
	for _, log := range report.Logs {
		if int(log.Shard) >= p.manifest.ShardCount || replica.ID(log.Replica).Node() != report.getNodeID() {
			return fmt.Errorf("replica %v of shard %d does not belong to that node", replica.ID(log.Replica), log.Shard)
		}
		if log.Quarantine != "" && (!quarantineNamePattern.MatchString(log.Quarantine) || log.IsMember) {
			return fmt.Errorf("quarantine of shard %d is %.80q: expected a name that matches %s, and no voter", log.Shard, log.Quarantine, quarantineNamePattern)
		}
		if err := checkDroppedSeals(log.Truncated.Requests); err != nil {
			return fmt.Errorf("truncated.requests of shard %d: %w", log.Shard, err)
		}
		if err := checkDroppedSeals(log.ForkSeals); err != nil {
			return fmt.Errorf("fork_seals of shard %d: %w", log.Shard, err)
		}
		if err := checkVotes(log.Votes); err != nil {
			return fmt.Errorf("votes of shard %d: %w", log.Shard, err)
		}
	}
	for _, plan := range report.AppliedPlans {
		if err := cmp.Or(checkDroppedSeals(plan.Seals.Dropped), checkVotes(plan.Seals.Votes)); err != nil {
			return fmt.Errorf("the applied plan of shard %d: %w", plan.Shard, err)
		}
	}
	return nil
}

// checkRanges returns an error if a plan that exceeds report's terms and recovery times could block later recoveries.
func (p *Participant) checkRanges(report *Report) error {
	var term, recoveryTime uint64
	for _, log := range report.Logs {
		term, recoveryTime = max(term, log.Term, log.LastTerm), max(recoveryTime, log.RecoveryTime)
	}
	for _, plan := range report.AppliedPlans {
		term, recoveryTime = max(term, plan.Term), max(recoveryTime, plan.Time)
	}
	switch maxTime := uint64(p.now().Add(api.MaxClockSkew).UnixMilli()); {
	case term > maxLogTerm:
		return fmt.Errorf("it has term %d, expected at most %d", term, uint64(maxLogTerm))
	//guard:reject I10 TestApproveRejectsReportedTermsAndTimesOutOfRange
	case !report.AllowsOutOfRange && (term > maxPlausibleTerm || recoveryTime > maxTime):
		return fmt.Errorf("it has term %d and recovery time %d, expected at most %d and %d: correct the clocks, or leave the report out; "+
			"if those values are true, name its file with --allow-out-of-range", term, recoveryTime, uint64(maxPlausibleTerm), maxTime)
	}
	return nil
}
