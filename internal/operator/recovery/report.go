package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// A plan exceeds every reported term and recovery time, although only one operator has signed them. These limits keep a
// false report from exhausting the terms.
const (
	// maxLogTerm is above every term that replicas accept in a message.
	maxLogTerm = 1 << 62
	// maxPlausibleTerm allows for thousands of recoveries.
	maxPlausibleTerm = 1 << 32
)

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
	Shard         cluster.Shard `json:"shard"`
	Replica       uint64        `json:"replica,string"`
	IsMember      bool          `json:"voter"`
	Term          uint64        `json:"term"`
	BaseIndex     uint64        `json:"base_index"`
	LastIndex     uint64        `json:"last_index"`
	LastTerm      uint64        `json:"last_term"`
	RecoveryIndex uint64        `json:"epoch"`
	RecoveryTime  uint64        `json:"epoch_time,omitempty"`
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
	// Certified is the head up to which the replica may have released plain mask shares.
	Certified Head `json:"certified"`
	// Signed is the head at the result of ledger.FindLastSignedIndex.
	Signed   Head           `json:"signed"`
	Compared []ComparedHead `json:"compared,omitempty"`
	// OpenSeals holds the IDs of the seals up to CommitIndex whose signature is not recorded by then.
	OpenSeals []api.Hash `json:"open_seals,omitempty"`
	// Votes holds the replica's stored votes.
	Votes []Vote `json:"votes,omitempty"`
	// ForkTime is the result of findForkTime for the earliest fork from a compared log, or zero. ForkSeals holds the seals
	// since that fork, or a part of them if HasMoreForkSeals is set.
	ForkTime         uint64                  `json:"fork_time,omitempty"`
	ForkSeals        []logformat.DroppedSeal `json:"fork_seals,omitempty"`
	HasMoreForkSeals bool                    `json:"more_fork_seals,omitempty"`
	// HasUnreadForkSeals says that others may be in a history segment that cannot be read.
	HasUnreadForkSeals bool             `json:"unread_fork_seals,omitempty"`
	Truncated          TruncatedEntries `json:"truncated,omitzero"`

	// isRestored is that of the log's report.
	isRestored bool
	// These are set by confirmRecoveries.
	servedRecoveryTime   uint64
	earlierRecoveryTimes []uint64
	isRecoveryConfirmed  bool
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

// Inspect describes the logs in the node's data directory, and compares them with the heads in earlier, the reports of
// a first run. It changes only a log with damaged entries, at which the node would fail when others replay it.
func (p *Participant) Inspect(earlier []*Report) (report *Report, err error) {
	paths, listErr := p.listStoredApprovals(appliedInfix)
	applied, err := p.readOwnApprovals(paths...)
	if err := cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	err = p.useStore(storage.OpenAndRepair, func(store Store) (err error) {
		report, err = p.InspectStore(store, earlier, applied...)
		return err
	})
	return report, err
}

// InspectStore is Inspect for an opened store. applied holds the approvals of earlier recoveries.
func (p *Participant) InspectStore(store Store, earlier []*Report, applied ...*SignedPlan) (*Report, error) {
	others, err := p.groupLogs(earlier)
	if err != nil {
		return nil, err
	}
	report := &Report{
		header: p.newHeader(reportFormat), Operator: p.node.Operator(), Node: p.node.Number(), IsRestored: store.Trust() == disk.TrustRestored,
		Time: uint64(p.now().UnixMilli()), AppliedPlans: listPreviousPlans(applied),
	}
	sealBudget := maxForkSealsPerReport
	for _, shard := range store.ListShards() {
		maxSealCount := min(max(sealBudget, 0), maxForkSealsPerLog)
		if confirmRecoveries(others[shard], earlier, nil); mayDropLog(p.node, others[shard]) {
			maxSealCount = math.MaxInt
		}
		described, err := p.inspectShard(store, shard, others[shard], maxSealCount)
		// The other shards' recovery must not wait for this one, which then has no log here.
		if errors.Is(err, disk.ErrCorrupt) {
			p.logger.Warn("a damaged replica cannot be described", "shard", shard, "error", err)
			described, err = Log{}, store.QuarantineDamagedShard(shard)
		}
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		sealBudget -= len(described.ForkSeals)
		if described.IsMember = described.IsMember && !report.IsRestored; described.LastIndex > 0 || described.Term > 0 {
			report.Logs = append(report.Logs, described)
		}
	}
	if err := p.checkOwnKey(); err != nil { // A log may have shown a later epoch.
		return nil, err
	}
	p.inspectSegments(store, report)
	report.Successors, report.MissingKeyEpochs = p.listSuccessors(), p.listMissingKeyEpochs()
	report.Signature = p.signStatement(report.buildStatement())
	return report, nil
}

func (p *Participant) inspectShard(store Store, shard cluster.Shard, others []Log, maxSealCount int) (Log, error) {
	log, stored, appliedIndex, err := openReplica(store, shard)
	if err != nil {
		return Log{}, err
	}
	described := Log{
		Shard: shard, Replica: uint64(stored.ID), IsMember: stored.IsMember && stored.ID.Node() == p.node, Term: stored.Term,
		BaseIndex: stored.BaseIndex, LastIndex: stored.LastIndex, LastTerm: stored.LastTerm,
		IsRecoveryUnfinished: stored.IsRecoveryUnfinished, IsIncomplete: stored.IsIncomplete,
	}
	if store.Trust() == disk.TrustRestored || stored.ID.Node() != p.node {
		described.Replica = uint64(stored.DeriveID(p.node, uint64(p.now().UnixMilli())))
	}
	if described.RecoveryIndex, described.RecoveryTime, err = replica.FindCommittedRecovery(p.getScope(shard), log, appliedIndex); err != nil {
		return Log{}, err
	}
	voters, err := replica.ListStableVoters(p.getScope(shard), log, appliedIndex)
	if err != nil {
		return Log{}, err
	}
	for _, voter := range voters {
		described.Voters = append(described.Voters, voter.String())
	}
	err = p.inspectHeads(store, &described, []byte(stored.HostState), others, maxSealCount)
	return described, err
}

// openReplica returns a shard's log, its description, and the applied index of its stored state.
func openReplica(store Store, shard cluster.Shard) (disk.Log, replica.Survivor, uint64, error) {
	log, state, err := store.OpenShard(shard)
	if err != nil {
		return nil, replica.Survivor{}, 0, err
	}
	stored, inspectErr := replica.InspectLog(log)
	appliedIndex, err := inspect.ReadAppliedIndex(state)
	return log, stored, appliedIndex, cmp.Or(inspectErr, err)
}

// sortReports returns a copy of reports in the order of their nodes.
func sortReports(reports []*Report) []*Report {
	return slices.SortedFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.getNodeID(), b.getNodeID()) })
}

// groupLogs checks reports, adopts their key epochs, and returns each shard's logs in the order of their nodes.
func (p *Participant) groupLogs(reports []*Report) (map[cluster.Shard][]Log, error) {
	reports = sortReports(reports)
	logs := make(map[cluster.Shard][]Log)
	for i, report := range reports {
		if err := p.checkReport(report); err != nil {
			return nil, fmt.Errorf("report of node %s: %w", report.getNodeID(), err)
		}
		if i > 0 && reports[i-1].getNodeID() == report.getNodeID() {
			return nil, fmt.Errorf("node %s has two reports", report.getNodeID())
		}
		for _, log := range report.Logs {
			log.isRestored = report.IsRestored
			logs[log.Shard] = append(logs[log.Shard], log)
		}
	}
	return logs, p.checkOwnKey()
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
