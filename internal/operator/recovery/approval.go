package recovery

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node"
)

// maxNewestReportAge bounds how far a plan's time, which orders recoveries, is behind the clock of each approver.
const maxNewestReportAge = time.Hour

// SignedPlan is one operator's signature on the plan of each shard that needs recovery.
type SignedPlan struct {
	header
	Operator   cluster.Operator `json:"operator"`
	Plans      []Plan           `json:"plans"`
	Signatures [][]byte         `json:"signatures"`
	// CommandSignatures holds the concatenated signatures on the results of listCommandStatements for each plan.
	CommandSignatures [][]byte `json:"command_signatures"`
	// Successors holds the certificates up to the key epoch of all signatures.
	Successors [][]byte `json:"successors,omitempty"`
	// LostShards lists the shards of which no report has a log. They cannot be recovered.
	LostShards []cluster.Shard `json:"lost_shards,omitempty"`
	// LaggingNodes lists the nodes with a replica that is incomplete, or ends before its source's log begins. They need a copy too.
	LaggingNodes []string `json:"lagging_nodes,omitempty"`
	// Banned lists the operators that each node bans when it applies the plans.
	Banned []int `json:"banned,omitempty"`
	// Spared lists the operators whose ban was requested, but whose slot a newcomer has taken since the fork.
	Spared []int `json:"spared,omitempty"`
	// Signature covers all other fields. The others cover only what goes into a shard's log.
	Signature []byte `json:"signature"`

	// releasedText is the compact JSON of an earlier release's file.
	releasedText string
}

func (a *SignedPlan) buildStatement() []byte {
	if a.releasedText != "" {
		return node.ExtractApprovalStatement(a.releasedText, a.Signature)
	}
	unsigned := *a
	unsigned.Signature = nil
	return buildStatement(unsigned)
}

// Plan is a replica.RecoveryPlan with its shard.
type Plan struct {
	Shard  cluster.Shard `json:"shard"`
	Source uint64        `json:"source,string"`
	// SourceQuarantine is Log.Quarantine of the source.
	SourceQuarantine string `json:"source_quarantine,omitempty"`
	Index            uint64 `json:"index"`
	Term             uint64 `json:"term"`
	Time             uint64 `json:"time"`
	// LossTime and HoldsSeals are those of a logformat.Recovery.
	LossTime   uint64 `json:"loss_time,omitempty"`
	HoldsSeals bool   `json:"hold_seals,omitempty"`
	Seals      Seals  `json:"seals,omitzero"`
	// Hash is the ledger's recovery hash after the plan's commands. It can be zero in the plans of earlier releases.
	Hash api.Hash `json:"recovery_hash,omitzero"`
	// HasUnlistedSeals says that Seals.Dropped may lack seals of a reported log, which is damaged.
	HasUnlistedSeals bool `json:"unlisted_seals,omitempty"`
	// BaseIndex is that of the source's log. A node that lacks the entries up to it needs a copy, because
	// there is no checkpoint until four voters let the shard commit again.
	BaseIndex uint64 `json:"base_index"`
	// HasInexactBaseTerm says that the source's term at BaseIndex may be too low. It is not set after a fork, whose
	// kept logs have been compared with the source's.
	HasInexactBaseTerm bool `json:"inexact_base_term,omitempty"`
	// CopyHeads holds, if BaseIndex is not zero, the last applied head of each log that can supply a copy.
	CopyHeads []Head `json:"copy_heads,omitempty"`
	Origin    Origin `json:"origin"`
	// HasMissedRecovery says that the source's log lacks an earlier recovery, whose log may have signed payments.
	HasMissedRecovery bool `json:"missed_recovery,omitempty"`
	// Fork is set if the shard has forked, or if the operators have chosen a source that is behind another copy.
	Fork *ForkPlan `json:"fork,omitempty"`
}

// GetSourceNode returns the node whose log the shard continues from.
func (p Plan) GetSourceNode() cluster.NodeID { return replica.ID(p.Source).Node() }

// GetSourceName returns the name of that copy.
func (p Plan) GetSourceName() string { return formatCopyName(p.GetSourceNode(), p.SourceQuarantine) }

// HasUnknownStart reports whether no report bounds the start of the loss.
func (p Plan) HasUnknownStart() bool { return p.LossTime == earliestLogTime }

// canReplayFrom reports whether a replica with commitIndex can catch up from the source's log. An inexact term
// can match an entry that was replaced, and fail to match the committed one.
func (p Plan) canReplayFrom(commitIndex uint64) bool {
	return commitIndex > p.BaseIndex || commitIndex == p.BaseIndex && !p.HasInexactBaseTerm
}

// needsCopy reports whether the node of log can rejoin only with a copy.
func (p Plan) needsCopy(log Log) bool {
	return p.BaseIndex > 0 && log.getNode() != p.GetSourceNode() && log.Quarantine == "" && (log.IsIncomplete || !p.canReplayFrom(log.CommitIndex))
}

// canSupplyCopy reports whether a node can import the state of log.
func (p Plan) canSupplyCopy(log Log) bool {
	if log.getNode() == p.GetSourceNode() || log.Quarantine != "" {
		return p.BaseIndex > 0 && log.getName() == p.GetSourceName()
	}
	return p.BaseIndex > 0 && !p.needsCopy(log) && (p.Fork == nil || slices.Contains(p.Fork.Kept, log.getName()))
}

func (p Plan) convert() replica.RecoveryPlan {
	return replica.RecoveryPlan{Source: replica.ID(p.Source), Index: p.Index, Term: p.Term, Time: p.Time, Hash: p.Hash}
}

// buildCommands returns the commands without their signatures. Each takes an entry.
func (p Plan) buildCommands() []*logformat.Recovery {
	votes, size := groupVotes(p.Seals.Votes)
	last := &logformat.Recovery{Index: p.Index + 1, LossTime: p.LossTime, HoldsSeals: p.HoldsSeals, CommittedSeals: p.Seals.Committed, Votes: votes}
	commands, start := []*logformat.Recovery{last}, 0
	for i := range p.Seals.Dropped {
		sealSize := p.Seals.Dropped[i].Measure()
		if size += sealSize; size > logformat.MaxDroppedSealsSize {
			last, start, size = &logformat.Recovery{Index: last.Index + 1, IsContinuation: true}, i, sealSize
			commands = append(commands, last)
		}
		last.DroppedSeals = p.Seals.Dropped[start : i+1]
	}
	return commands
}

// computeHashes returns the ledger's recovery hash after each result of buildCommands.
func (p Plan) computeHashes() (hashes []api.Hash) {
	var hash api.Hash
	for _, command := range p.buildCommands() {
		hash = command.ExtendHash(hash)
		hashes = append(hashes, hash)
	}
	return hashes
}

// listCommandStatements returns those of plan's logformat.Recovery commands and then, after the first key epoch, that of its
// logformat.RecoverEpochs.
func (p *Participant) listCommandStatements(plan Plan) (statements [][]byte) {
	for _, command := range plan.buildCommands() {
		statements = append(statements, command.AppendStatement(nil, p.clusterID, plan.Shard))
	}
	if command := p.buildEpochCommand(plan); command.Successors != nil {
		statements = append(statements, command.MakeStatement(plan.Shard))
	}
	return statements
}

// Approve signs a plan for each shard in which reports show a fork, or fewer than three voters that
// can continue it. The same reports, in any order, give the same plans. It does not use the data directory.
// It needs Sources for a forked shard. banned holds the operators that are taken as dishonest, whose reports must be left out. previous holds approvals of
// earlier recoveries.
func (p *Participant) Approve(reports []*Report, banned cluster.OperatorSet, previous ...*SignedPlan) (*SignedPlan, error) {
	for _, approval := range previous {
		if err := p.checkApprovalFile(approval); err != nil {
			return nil, fmt.Errorf("previous approval of operator %d: %w", approval.Operator, err)
		}
	}
	logs, err := p.groupLogs(reports)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(reports, func(r *Report) bool { return banned.Contains(r.Operator) }); index >= 0 {
		return nil, fmt.Errorf("operator %d is to be banned: leave out the report of node %s", reports[index].Operator, reports[index].getNodeID())
	}
	approval := &SignedPlan{header: p.newHeader(approvalFormat), Operator: p.node.Operator(), Successors: p.listSuccessors()}
	var reportTime uint64
	previousPlans := append(listPreviousPlans(previous), listReportedPlans(sortReports(reports))...)
	slices.SortStableFunc(previousPlans, func(a, b PreviousPlan) int { return cmp.Compare(a.Time, b.Time) })
	for _, report := range reports {
		if err := cmp.Or(p.checkNewestEpoch(report.Successors), p.checkRanges(report)); err != nil {
			return nil, fmt.Errorf("report of node %s: %w", report.getNodeID(), err)
		}
		reportTime = max(reportTime, report.Time)
	}
	hasConflict, forkedShards := hasManifestConflict(reports), []cluster.Shard(nil)
	for shard := range cluster.Shard(p.manifest.ShardCount) {
		proposed := proposeSource(logs[shard])
		if proposed == nil {
			approval.LostShards = append(approval.LostShards, shard)
			continue
		}
		isForked := hasConflict || detectFork(selectStoredLogs(logs[shard], proposed))
		if !isForked && len(proposed.selectMissedPlans(previousPlans)) == 0 && countVoters(logs[shard], proposed) >= cluster.Threshold {
			continue
		}
		if p.Sources.ByShard[shard] == noSource {
			approval.LostShards = append(approval.LostShards, shard)
			continue
		}
		source := p.Sources.find(logs[shard])
		//guard:reject I10 TestForkNeedsANamedSource
		if isForked && source == nil {
			if err := checkComparisons(logs[shard]); err != nil {
				return nil, err
			}
			forkedShards = append(forkedShards, shard)
			continue
		}
		source = cmp.Or(source, proposed)
		//guard:reject I3 TestSourceBehindAnotherCopyDropsThatCopy only=LastIndex
		if source.LastIndex != proposed.LastIndex || source.LastTerm != proposed.LastTerm || detectFork(selectStoredLogs(logs[shard], source)) {
			isForked = true
		}
		plan, err := planShard(source, logs[shard], previousPlans, isForked, banned, reportTime)
		if err := cmp.Or(err, p.checkSourceOpens(source, reports)); err != nil {
			return nil, err
		}
		approval.Plans = append(approval.Plans, plan)
		for _, log := range logs[shard] {
			if name := log.getNode().String(); plan.needsCopy(log) && !slices.Contains(approval.LaggingNodes, name) {
				approval.LaggingNodes = append(approval.LaggingNodes, name)
			}
		}
		approval.Signatures = append(approval.Signatures, p.signStatement(plan.convert().BuildStatement(p.getScope(shard))))
		var signatures []byte
		for _, statement := range p.listCommandStatements(plan) {
			signatures = append(signatures, p.signStatement(statement)...)
		}
		approval.CommandSignatures = append(approval.CommandSignatures, signatures)
	}
	if len(forkedShards) > 0 {
		return nil, fmt.Errorf("shards %v have forked: %w", forkedShards, ErrSourceRequired)
	}
	possibleForkers := p.selectPossibleForkers(logs, previousPlans)
	approval.Banned, approval.Spared = (banned & possibleForkers).ListNumbers(), (banned &^ possibleForkers).ListNumbers()
	approval.Signature = p.signStatement(approval.buildStatement())
	switch age := p.now().Sub(time.UnixMilli(int64(reportTime))); {
	case len(approval.Plans) > 0 && age > maxNewestReportAge:
		return nil, fmt.Errorf("the newest report is %s old by this machine's clock, expected at most %s: check the clocks, "+
			"run inspect again on any one node, with or without data, and have all operators remove their unapplied approvals and approve with that report",
			age.Round(time.Second), maxNewestReportAge)
	case len(approval.Plans) > 0:
		return approval, nil
	case len(approval.LostShards) > 0:
		return nil, fmt.Errorf("no report has a log of shards %v", approval.LostShards)
	}
	// A machine that returns after a recovery can have a key directory as old as its data, so no quorum of reports suffices.
	//guard:reject I3 TestApproveNamesTheOperatorsThatMayKnowAMissedRecovery
	if missing := ListOperatorsWithoutReport(reports, banned); len(missing) > 0 {
		return nil, fmt.Errorf("every shard has intact voters of three operators, but operators %v have no report and may know of a recovery that those voters lack: "+
			"keep the nodes stopped, have these operators run inspect on each node, with or without data, and approve again", missing)
	}
	return nil, errors.New("every shard has intact voters of three operators and no report shows a fork or a missed recovery, so no recovery is needed " +
		"unless an operator has approved one that this data lacks: ask all operators before the nodes start, and pass such an approval with --previous FILE")
}

// ListOperatorsWithoutReport returns the operators that are not banned and have none of the reports.
func ListOperatorsWithoutReport(reports []*Report, banned cluster.OperatorSet) []int {
	missing := cluster.AllOperators &^ banned
	for _, report := range reports {
		missing = missing.Without(report.Operator)
	}
	return missing.ListNumbers()
}

// ListSiblingsWithoutReport returns the nodes that have none of the reports, although their operator has one. It knows
// only this node, its configured peers and the reported voters.
func (p *Participant) ListSiblingsWithoutReport(reports []*Report) (missing []cluster.NodeID) {
	isMissing := map[string]bool{p.node.String(): true}
	for _, peer := range p.settings.Peers {
		isMissing[peer.GetID().String()] = true
	}
	for _, report := range reports {
		for _, log := range report.Logs {
			for _, voter := range log.Voters {
				name, _, _ := strings.Cut(voter, "/")
				isMissing[name] = true
			}
		}
	}
	hasReport := map[cluster.Operator]bool{}
	for _, report := range reports {
		hasReport[report.Operator], isMissing[report.getNodeID().String()] = true, false
	}
	for operator := range cluster.AllOperators.All() {
		for number := range uint8(cluster.MaxNodeNumber) {
			if id := cluster.NewNodeID(operator, number+1); hasReport[operator] && isMissing[id.String()] {
				missing = append(missing, id)
			}
		}
	}
	return missing
}

// ListUnplannedShards returns the shards that approval leaves to their voters.
func (p *Participant) ListUnplannedShards(approval *SignedPlan) (shards []cluster.Shard) {
	for shard := range cluster.Shard(p.manifest.ShardCount) {
		if !slices.Contains(approval.LostShards, shard) && !slices.ContainsFunc(approval.Plans, func(plan Plan) bool { return plan.Shard == shard }) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// CheckReportTimes returns an error unless all reports are newer than the approval in the file approvalPath. An older
// report may describe a disk that has since been lost, or give two recoveries the same time.
func CheckReportTimes(reports []*Report, approvalPath string) error {
	if !isRecoveryFile(approvalPath) {
		return nil
	}
	previous, err := ReadFiles[SignedPlan]([]string{approvalPath})
	if err != nil || len(previous[0].Plans) == 0 {
		return err
	}
	index := slices.IndexFunc(reports, func(r *Report) bool { return r.Time <= previous[0].Plans[0].Time })
	if index < 0 {
		return nil
	}
	return fmt.Errorf("the report of node %s predates the approval in %s: if no node has applied that approval, use it or remove it and its copy beside key_file; "+
		"otherwise run inspect on the node again, with or without data, or leave the report out if the node is gone", reports[index].getNodeID(), approvalPath)
}

// planShard returns the plan that continues from source, one of logs. dropsLogs says that others may have applied entries that it lacks.
func planShard(source *Log, logs []Log, previous []PreviousPlan, dropsLogs bool, banned cluster.OperatorSet, reportTime uint64) (Plan, error) {
	plan := Plan{Shard: source.Shard, SourceQuarantine: source.Quarantine, BaseIndex: source.BaseIndex, Origin: Origin{source.RecoveryTime}}
	// The other logs, and the recoveries that source has missed, only raise the plan's term and time.
	missed, survivors := source.selectMissedPlans(previous), []replica.Survivor{source.convert()}
	for _, log := range logs {
		survivors = append(survivors, replica.Survivor{Term: log.Term, RecoveryTime: log.RecoveryTime})
	}
	// The term of a lost recovery shows a log that no report describes, and so does a ban without a fork.
	hasUnknownLog := source.IsRecoveryUnfinished || !dropsLogs && (banned != 0 || slices.ContainsFunc(survivors, source.convert().LacksTermOf))
	for _, earlier := range missed {
		survivors = append(survivors, replica.Survivor{Term: earlier.Term, RecoveryTime: earlier.Time})
	}
	chosen, err := replica.PlanRecovery(survivors, reportTime)
	if err != nil {
		return Plan{}, err
	}
	plan.Source, plan.Index, plan.Term, plan.Time = uint64(chosen.Source), chosen.Index, chosen.Term, chosen.Time
	plan.HasInexactBaseTerm, plan.HasMissedRecovery = !dropsLogs && source.IsIncomplete && source.BaseIndex > 0, len(missed) > 0
	if logs = slices.DeleteFunc(slices.Clone(logs), func(log Log) bool { return log.isAbandonedBy(source) }); dropsLogs {
		if err := checkComparisons(logs); err != nil {
			return Plan{}, err
		}
		if plan.Fork, err = planFork(source, logs, banned); err != nil {
			return Plan{}, err
		}
	}
	if plan.LossTime = source.findLossTime(plan.Fork, missed); hasUnknownLog {
		plan.LossTime = earliestLogTime
	}
	//guard:effect I3 TestPlanHasTheVotesOfAllReports
	plan.addVotes(logs, source.selectUnappliedPlans(previous))
	if err := plan.addSeals(source, logs, previous, hasUnknownLog); err != nil {
		return Plan{}, err
	}
	hashes := plan.computeHashes()
	plan.Hash = hashes[len(hashes)-1]
	for _, log := range logs {
		if plan.canSupplyCopy(log) {
			plan.CopyHeads = append(plan.CopyHeads, log.getHead())
		}
	}
	return plan, nil
}

// countVoters counts the logs that can form a quorum without a recovery: the voters in the membership of
// newest, the most up-to-date log, that can catch up with it without a checkpoint.
func countVoters(logs []Log, newest *Log) int {
	voters := slices.DeleteFunc(slices.Clone(logs), func(log Log) bool {
		return !log.IsMember || !slices.Contains(newest.Voters, replica.ID(log.Replica).String())
	})
	lowestBase := newest.BaseIndex
	for _, voter := range voters {
		if voter.CommitIndex >= newest.BaseIndex {
			lowestBase = min(lowestBase, voter.BaseIndex)
		}
	}
	voters = slices.DeleteFunc(voters, func(voter Log) bool { return voter.CommitIndex < lowestBase })
	// Admission takes the heads of cluster.Threshold other operators.
	if len(voters) <= cluster.Threshold {
		voters = slices.DeleteFunc(voters, func(voter Log) bool { return voter.NeedsAdmission })
	}
	return len(voters)
}

// A approvedPlan has the valid signatures of at least three operators.
type approvedPlan struct {
	Plan
	signatures   replica.RecoverySignatures
	commands     []*logformat.Recovery
	epochCommand *logformat.RecoverEpochs
}

// combineApprovals checks that three operators signed the same plans.
func (p *Participant) combineApprovals(approvals []*SignedPlan) (map[cluster.Shard]*approvedPlan, error) {
	plans := make(map[cluster.Shard]*approvedPlan)
	var operators cluster.OperatorSet
	for _, approval := range approvals {
		if err := p.checkApproval(approval); err != nil {
			return nil, fmt.Errorf("approval of operator %d: %w", approval.Operator, err)
		}
		if !reflect.DeepEqual(approval.Plans, approvals[0].Plans) || !slices.Equal(approval.Banned, approvals[0].Banned) ||
			!slices.Equal(approval.LostShards, approvals[0].LostShards) ||
			len(approval.Successors) != len(approvals[0].Successors) {
			return nil, fmt.Errorf("operators %d and %d signed different plans: both must use the same reports, sources, bans and previous approvals", approvals[0].Operator, approval.Operator)
		}
		operators = operators.With(approval.Operator)
		for i, plan := range approval.Plans {
			plans[plan.Shard] = cmp.Or(plans[plan.Shard], &approvedPlan{Plan: plan, commands: plan.buildCommands(), epochCommand: p.buildEpochCommand(plan)})
			copy(plans[plan.Shard].signatures[approval.Operator-1][:], approval.Signatures[i])
			for j, command := range plans[plan.Shard].commands {
				copy(command.Signatures[approval.Operator-1][:], approval.CommandSignatures[i][j*ed25519.SignatureSize:])
			}
			copy(plans[plan.Shard].epochCommand.Signatures[approval.Operator-1][:], approval.CommandSignatures[i][len(plans[plan.Shard].commands)*ed25519.SignatureSize:])
		}
	}
	if operators.Len() < cluster.Threshold {
		return nil, fmt.Errorf("approvals are from %d operators, expected at least %d", operators.Len(), cluster.Threshold)
	}
	return plans, p.checkOwnKey()
}

// checkApprovalFile suffices for the approval of an earlier recovery, which an earlier release may have written.
func (p *Participant) checkApprovalFile(approval *SignedPlan) error {
	if err := p.checkHeader(approval.header, approvalFormat); err != nil && (!isReleasedFormat(approval.Format) || approval.header != p.newHeader(approval.Format)) {
		return err
	}
	manifest, err := p.adoptChain(approval.Successors)
	if err != nil {
		return err
	}
	if !approval.Operator.IsValid() || len(approval.Plans) == 0 || !verifySignature(manifest, approval.Operator, approval.buildStatement(), approval.Signature) {
		return errors.New("the signature on the file is invalid")
	}
	return nil
}

func (p *Participant) checkApproval(approval *SignedPlan) error {
	if isReleasedFormat(approval.Format) {
		return errors.New("an earlier release has written it: run apply with that release, or begin again with inspect")
	}
	if err := p.checkHeader(approval.header, approvalFormat); err != nil {
		return err
	}
	if !approval.Operator.IsValid() || len(approval.Signatures) != len(approval.Plans) || len(approval.CommandSignatures) != len(approval.Plans) {
		return fmt.Errorf("it has %d plans and %d signatures: expected an operator from 1 to %d, and two signatures for each plan",
			len(approval.Plans), len(approval.Signatures)+len(approval.CommandSignatures), cluster.OperatorCount)
	}
	if _, err := p.adoptChain(approval.Successors); err != nil {
		return err
	}
	if err := p.checkNewestEpoch(approval.Successors); err != nil {
		return err
	}
	for i, plan := range approval.Plans {
		if !verifySignature(p.getNewestManifest(), approval.Operator, plan.convert().BuildStatement(p.getScope(plan.Shard)), approval.Signatures[i]) ||
			!p.verifyCommandSignatures(approval.Operator, plan, approval.CommandSignatures[i]) {
			return fmt.Errorf("the signature on the plan of shard %d is invalid", plan.Shard)
		}
	}
	return p.checkApprovalFile(approval)
}

func (p *Participant) verifyCommandSignatures(operator cluster.Operator, plan Plan, signatures []byte) bool {
	return slices.EqualFunc(p.listCommandStatements(plan), slices.Collect(slices.Chunk(signatures, ed25519.SignatureSize)), func(statement, signature []byte) bool {
		return verifySignature(p.getNewestManifest(), operator, statement, signature)
	})
}

func verifySignature(manifest *cluster.Manifest, operator cluster.Operator, statement, signature []byte) bool {
	return len(signature) == ed25519.SignatureSize && manifest.VerifyStatement(operator, statement, [ed25519.SignatureSize]byte(signature))
}
