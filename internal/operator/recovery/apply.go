package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// Result counts a node's replicas by what Apply did with them.
type Result struct {
	// SourceCount replicas became their shard's only voter, and LearnerCount will rejoin under a new ID.
	SourceCount, LearnerCount int
	// UnchangedCount replicas have no plan, or were recovered before.
	UnchangedCount int
	// QuarantinedCount replicas were copied from another node and have no plan, are on a dropped side of a fork,
	// or were replaced by a copy.
	QuarantinedCount int
	// DroppedPaymentFiles list the payments that were sealed on a dropped side, and may have been signed.
	DroppedPaymentFiles []string
	// PartlyListedShards are the shards whose plans have HasUnlistedSeals.
	PartlyListedShards []cluster.Shard
	// MissingShards are the planned shards that the node cannot join without a copy, until four others have.
	MissingShards []cluster.Shard
	// SegmentErr names an unreadable history segment for each of MissingShards that a copy has.
	SegmentErr error
}

// Apply carries out the plans on the node's data directory, which may be a copy of a survivor's. It repairs
// damaged logs, writes nothing else unless every plan fits its log, and can be repeated after an interruption.
// copyDirectories are copies of other nodes' data directories, which supply the shards that the node cannot replay.
func (p *Participant) Apply(approvals []*SignedPlan, copyDirectories ...string) (result Result, err error) {
	if result, err = p.applyToDisk(approvals, copyDirectories); err != nil {
		return result, err
	}
	var banned cluster.OperatorSet
	for _, operator := range approvals[0].Banned {
		banned = banned.With(cluster.Operator(operator))
	}
	manifests := p.credentials.Manifests
	if manifests.GetNewest().Epoch > 0 {
		err = p.settings.SaveManifestChain(manifests)
	}
	return result, errors.Join(err, node.AddBans(p.settings.KeyFile, p.settings.AnchorFile, manifests, banned), p.storeApprovals(appliedInfix, approvals[0]),
		p.writeSourceMarkers(approvals[0].Plans))
}

func (p *Participant) applyToDisk(approvals []*SignedPlan, copyDirectories []string) (result Result, err error) {
	plans, err := p.combineApprovals(approvals)
	if err := cmp.Or(err, p.checkCopyDirectories(copyDirectories)); err != nil {
		return result, err
	}
	quarantined, otherNames := make(map[string]Store), []string(nil)
	for _, plan := range approvals[0].Plans {
		switch name := plan.SourceQuarantine; {
		case name != "" && plan.GetSourceNode() == p.node:
			quarantined[name] = nil
		case name != "" && !slices.Contains(otherNames, name):
			otherNames = append(otherNames, name)
		}
	}
	stores := storeSet{Participant: p, overlayParent: p.settings.DataDir, copyDirectories: copyDirectories}
	defer stores.close(&err)
	store, err := stores.openOwnStore(len(copyDirectories)+len(quarantined) > 0)
	if err != nil {
		return result, err
	}
	for name := range quarantined {
		if quarantined[name], err = stores.openOwnCopy(name, ""); err != nil {
			return result, err
		}
	}
	copies, err := stores.openCopies(storage.OpenAndRepair, otherNames...)
	if err != nil {
		return result, err
	}
	if len(copies) > 0 && !slices.ContainsFunc(copies, func(copied Store) bool { return len(copied.ListShards()) > 0 }) {
		return result, fmt.Errorf("%s holds no replica: expected a copy of a data_dir", copyDirectories[0])
	}
	return p.applyPlans(store, quarantined, copies, approvals[0].Plans, plans)
}

func (p *Participant) checkCopyDirectories(directories []string) error {
	for _, directory := range directories {
		copyInfo, err := os.Stat(directory)
		if err != nil {
			return err
		}
		if ownInfo, err := os.Stat(p.settings.DataDir); err == nil && os.SameFile(copyInfo, ownInfo) {
			return fmt.Errorf("%s is this node's data_dir: expected a copy of another", directory)
		}
	}
	return nil
}

// ApplyToStore is ApplyWithCopies with at most one copy. copied may be nil.
func (p *Participant) ApplyToStore(store, copied Store, approvals []*SignedPlan) (Result, error) {
	if copied == nil {
		return p.ApplyWithCopies(store, nil, approvals)
	}
	return p.ApplyWithCopies(store, []Store{copied}, approvals)
}

// ApplyWithCopies is Apply for opened stores without quarantined copies, and stores neither bans nor an approval.
func (p *Participant) ApplyWithCopies(store Store, copies []Store, approvals []*SignedPlan) (Result, error) {
	plans, err := p.combineApprovals(approvals)
	if err != nil {
		return Result{}, err
	}
	return p.applyPlans(store, nil, copies, approvals[0].Plans, plans)
}

// applyPlans takes the node's quarantined copies that are sources, and the result of combineApprovals for orderedPlans.
func (p *Participant) applyPlans(store Store, quarantined map[string]Store, copies []Store, orderedPlans []Plan, plans map[cluster.Shard]*approvedPlan) (result Result, err error) {
	var steps []func() error
	for shard := range cluster.Shard(p.manifest.ShardCount) {
		var step func() error
		switch plan := plans[shard]; {
		case plan != nil && plan.GetSourceNode() == p.node && plan.SourceQuarantine != "" && !hasAppliedPlan(store, plan.Plan):
			step, err = p.prepareQuarantinedSource(store, quarantined[plan.SourceQuarantine], plan, &result)
		case slices.Contains(store.ListShards(), shard):
			step, err = p.prepareShard(store, shard, plan, &result)
			// Its report has no log of it.
			if errors.Is(err, disk.ErrCorrupt) && (plan == nil || plan.GetSourceNode() != p.node) {
				p.logger.Warn("quarantining a damaged replica", "shard", shard, "error", err)
				step, err = result.prepareQuarantine(store, shard), nil
			}
		case plan != nil && plan.GetSourceNode() == p.node:
			return result, fmt.Errorf("this node is the source of shard %d, but data_dir = %q has no log of it", shard, p.settings.DataDir)
		default:
			continue
		}
		if err != nil {
			return result, fmt.Errorf("shard %d: %w", shard, err)
		}
		steps = append(steps, step)
	}
	for _, plan := range orderedPlans {
		if plan.HasUnlistedSeals {
			result.PartlyListedShards = append(result.PartlyListedShards, plan.Shard)
		}
		if plan.BaseIndex > 0 && plan.GetSourceNode() != p.node {
			step, err := p.prepareImport(store, copies, plan, &result)
			if err != nil {
				return result, fmt.Errorf("the copy of shard %d: %w", plan.Shard, err)
			}
			steps = append(steps, step)
		}
	}
	// By now each restored replica has a new ID or none, so no peer relies on what it has forgotten.
	if store.Trust() == disk.TrustRestored {
		steps = append(steps, store.ConfirmTrust)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return result, err
		}
	}
	result.DroppedPaymentFiles, err = p.listDroppedPaymentFiles(orderedPlans)
	return result, err
}

func (r *Result) prepareQuarantine(store Store, shard cluster.Shard) func() error {
	r.QuarantinedCount++
	return func() error { return store.QuarantineShard(shard) }
}

// hasAppliedPlan reports whether store has a log with an entry of plan's term, or of a later one.
func hasAppliedPlan(store Store, plan Plan) bool {
	if !slices.Contains(store.ListShards(), plan.Shard) {
		return false
	}
	_, stored, _, _ := openReplica(store, plan.Shard) // A damaged replica is replaced.
	return stored.LastTerm >= plan.Term
}

// prepareQuarantinedSource returns the function that replaces store's replica by that of copied. The recovery's entries are part
// of that installation, so that no interruption leaves a replica with its old ID.
func (p *Participant) prepareQuarantinedSource(store, copied Store, plan *approvedPlan, result *Result) (func() error, error) {
	if copied == nil || !slices.Contains(copied.ListShards(), plan.Shard) {
		return nil, fmt.Errorf("the source is %s, but data_dir = %q has no such log", plan.GetSourceName(), p.settings.DataDir)
	}
	write, err := p.buildSourceWrite(copied, plan)
	if err != nil {
		return nil, err
	}
	log, _, err := copied.OpenShard(plan.Shard)
	if err != nil {
		return nil, err
	}
	base, err := log.Load()
	base.HardState, base.Metadata, base.LastIndex, base.IsIncomplete = write.HardState, write.Metadata, plan.Index-1, false
	result.SourceCount++
	return func() error {
		if slices.Contains(store.ListShards(), plan.Shard) && plan.Fork != nil && !slices.Contains(plan.Fork.Kept, p.node.String()) {
			dropped, err := p.openLedger(store, plan.Shard)
			if err == nil {
				err = p.writeDroppedPayments(dropped, plan.Plan)
			}
			if err != nil && !errors.Is(err, disk.ErrCorrupt) {
				return err
			}
		}
		return p.importReplica(store, copied, plan.Shard, base, write.Entries)
	}, err
}

// buildSourceWrite verifies the source of plan, and returns the write that makes it the shard's only voter and freezes the shard.
func (p *Participant) buildSourceWrite(source Store, plan *approvedPlan) (write disk.LogWrite, _ error) {
	log, stored, appliedIndex, err := openReplica(source, plan.Shard)
	if err != nil {
		return write, err
	}
	isRestored := source.Trust() == disk.TrustRestored
	switch isClaimed, err := claimsFreeze(source, plan.Plan, stored, appliedIndex); {
	case err != nil:
		return write, err
	case isClaimed && isRestored:
		return write, fmt.Errorf("the restored state at index %d does not precede the plan's freeze at index %d: run inspect again on all nodes", appliedIndex, plan.Index)
	case !stored.IsSource(p.node, replica.ID(plan.Source)):
		return write, fmt.Errorf("this node is the source, but its log is no longer that of replica %v: run inspect again on all nodes", replica.ID(plan.Source))
	//guard:reject I8 sim.TestCopyCannotBeTheSourceUnderItsOriginalsID
	case stored.ID == replica.ID(plan.Source) && isRestored:
		return write, fmt.Errorf("the plan names replica %v, whose report had an anchor, but this data has none and may be a copy: run inspect again on all nodes", stored.ID)
	case p.hasSourceMarker(plan.Plan):
		return write, errors.New("this node has already applied the plan as its source, to other data: " +
			"if the recovery has finished, start the node without apply, and otherwise run inspect again on all nodes")
	}
	// The node itself has written data that has an anchor, and copies the segments that it lacks once it runs.
	//guard:reject I10 sim.TestSourceFromABackupHasNoForgedPolicy only=nil
	if err := p.verifyCopiedState(source, plan.Shard); err != nil && (isRestored || !errors.Is(err, disk.ErrNotLoaded)) {
		return write, fmt.Errorf("cannot verify the source, for which approve can name another with --source %d=COPY, or %[1]d=%s: %w", plan.Shard, noSource, err)
	}
	if write, err = replica.BuildRecoveryWrite(p.getScope(plan.Shard), p.node, log, plan.convert(), plan.signatures); err != nil {
		return write, err
	}
	entries, err := p.buildEntries(source, plan)
	write.Entries = append(write.Entries, entries...)
	return write, err
}

// prepareShard returns the function that changes one stored shard. plan may be nil.
func (p *Participant) prepareShard(store Store, shard cluster.Shard, plan *approvedPlan, result *Result) (func() error, error) {
	log, stored, appliedIndex, err := openReplica(store, shard)
	if err != nil {
		return nil, err
	}
	isCopy := stored.ID != 0 && stored.ID.Node() != p.node
	isSource := plan != nil && stored.IsSource(p.node, replica.ID(plan.Source))
	isPending, err := p.isPlanPending(store, plan, stored)
	if err != nil {
		return nil, err
	}
	if isPending && plan.GetSourceNode() == p.node {
		result.SourceCount++
		write, err := p.buildSourceWrite(store, plan)
		return func() error { return appendDurably(log, write) }, err
	}
	commitIndex, err := readCommitIndex(store, shard)
	if err != nil {
		return nil, err
	}
	//guard:require I8 only=canReplayFrom TestLogsThatMayMatchAnInexactTermAreQuarantined
	mayMismatchBase := isPending && plan.HasInexactBaseTerm && !plan.canReplayFrom(commitIndex)
	isDropped := isPending && plan.Fork != nil && !slices.Contains(plan.Fork.Kept, p.node.String())
	switch {
	case stored.IsIncomplete && plan != nil && !isPending:
		return nil, errors.New("the log is damaged, and the plan is an earlier recovery's: run inspect again on all nodes, and approve the new reports")
	case isDropped:
		return p.prepareForkedShard(store, plan.Plan, result)
	case isCopy && plan == nil, stored.IsIncomplete, mayMismatchBase:
		return result.prepareQuarantine(store, shard), nil
	}
	// Another operator's copy can pass as the node's own backup.
	isUnanchored := isCopy || store.Trust() == disk.TrustRestored
	//guard:reject I10 sim.TestCopyThatPassesAsABackupHasNoForgedPolicy
	if isUnanchored {
		if err := p.verifyCopiedState(store, shard); errors.Is(err, disk.ErrNotLoaded) {
			p.logger.Warn("quarantining a replica that cannot be verified", "shard", shard, "error", err)
			return result.prepareQuarantine(store, shard), nil
		} else if err != nil {
			return nil, err
		}
	}
	if isUnanchored && plan != nil {
		switch isClaimed, err := claimsFreeze(store, plan.Plan, stored, appliedIndex); {
		case err != nil:
			return nil, err
		case isClaimed && isPending && !isCopy:
			return nil, fmt.Errorf("the restored state at index %d does not precede the plan's freeze at index %d: run inspect again on all nodes", appliedIndex, plan.Index)
		case isClaimed:
			return result.prepareQuarantine(store, shard), nil
		}
	}
	var write disk.LogWrite
	switch isUnstartedSource := isSource && stored.Term == plan.Term; {
	case !isPending && (!isUnanchored || isUnstartedSource):
		result.UnchangedCount++
		return func() error { return nil }, nil
	case isPending && plan.Fork != nil:
		return p.prepareForkedShard(store, plan.Plan, result)
	case !isPending, stored.Term >= plan.Term && appliedIndex < plan.Index:
		write, err = replica.BuildRejoinWrite(log)
	default:
		write, err = replica.BuildRecoveryWrite(p.getScope(shard), p.node, log, plan.convert(), plan.signatures)
	}
	result.LearnerCount++
	return func() error { return appendDurably(log, write) }, err
}

// isPlanPending reports whether plan, which may be nil, has yet to be carried out on the replica stored. The term
// alone does not show that, because a replica that is started too early adopts it from its peers.
func (p *Participant) isPlanPending(store Store, plan *approvedPlan, stored replica.Survivor) (bool, error) {
	switch {
	case plan == nil:
		return false, nil
	case stored.Term < plan.Term:
		return true, nil
	case stored.LastTerm >= plan.Term:
		return false, nil
	case stored.IsMember || plan.Fork == nil:
		return stored.IsMember, nil
	}
	applied, err := p.openLedger(store, plan.Shard)
	if err != nil {
		return false, err
	}
	isDropped := slices.ContainsFunc(plan.Fork.DroppedHeads, func(head Head) bool {
		// An imported state has no terms below its base, and the dropped log may differ only in those.
		return head.Index >= stored.BaseIndex && applied.compareHead(head).IsOnLog
	})
	return isDropped, cmp.Or(applied.err, applied.GetError())
}

func appendDurably(log disk.Log, write disk.LogWrite) error {
	done := make(chan error, 1)
	log.Append(write, func(err error) { done <- err })
	return <-done
}

// buildEntries returns the entries after the recovery's. Their timestamp of zero leaves log time unchanged,
// so the time of each business's freeze is that of the last surviving entry.
func (p *Participant) buildEntries(store Store, plan *approvedPlan) ([]disk.Entry, error) {
	applied, err := p.openReadableLedger(store, plan.Shard)
	if err != nil {
		return nil, err
	}
	freeze := logformat.FreezeAll{Operator: p.node.Operator(), Nonce: applied.ChooseFreezeNonce(p.node.Operator(), p.now())}
	var commands []byte
	if plan.epochCommand.Successors != nil {
		commands = logformat.AppendRecoverEpochs(nil, plan.epochCommand)
	}
	copy(freeze.Signature[:], p.signStatement(freeze.AppendStatement(nil, p.clusterID, plan.Shard)))
	commands = logformat.AppendFreezeAll(commands, freeze)
	entries := []disk.Entry{{Index: plan.Index + 1, Term: plan.Term, Data: logformat.EncodeEntry(0, logformat.AppendRecovery(commands, plan.commands[0]))}}
	for _, command := range plan.commands[1:] {
		entries = append(entries, disk.Entry{Index: command.Index, Term: plan.Term, Data: logformat.EncodeEntry(0, logformat.AppendRecovery(nil, command))})
	}
	return entries, nil
}
