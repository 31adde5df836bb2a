package recovery

import (
	"cmp"
	"errors"
	"fmt"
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

// Apply carries out the plans on the node's data directory, which may be a copy of a survivor's. It
// writes nothing unless every plan fits its log, and it can be repeated after an interruption.
// copyDirectories are copies of other nodes' data directories, which supply the shards that the node cannot replay.
func (p *Participant) Apply(approvals []*SignedPlan, copyDirectories ...string) (result Result, err error) {
	mode := storage.OpenExisting
	if len(copyDirectories) > 0 {
		mode = storage.OpenOrCreate
	}
	err = p.useStore(mode, func(store Store) error {
		return p.useCopies(copyDirectories, func(copies []Store) (err error) {
			result, err = p.ApplyWithCopies(store, copies, approvals)
			return err
		})
	})
	if err != nil {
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

// ApplyToStore is ApplyWithCopies with at most one copy. copied may be nil.
func (p *Participant) ApplyToStore(store, copied Store, approvals []*SignedPlan) (Result, error) {
	if copied == nil {
		return p.ApplyWithCopies(store, nil, approvals)
	}
	return p.ApplyWithCopies(store, []Store{copied}, approvals)
}

// ApplyWithCopies is Apply for opened stores, and stores neither bans nor an approval.
func (p *Participant) ApplyWithCopies(store Store, copies []Store, approvals []*SignedPlan) (result Result, err error) {
	plans, err := p.combineApprovals(approvals)
	if err != nil {
		return result, err
	}
	var steps []func() error
	for _, shard := range store.ListShards() {
		step, err := p.prepareShard(store, shard, plans[shard], &result)
		if err != nil {
			return result, fmt.Errorf("shard %d: %w", shard, err)
		}
		steps = append(steps, step)
		delete(plans, shard)
	}
	for _, plan := range approvals[0].Plans {
		if plans[plan.Shard] != nil && plan.GetSourceNode() == p.node {
			return result, fmt.Errorf("this node is the source of shard %d, but data_dir = %q has no log of it", plan.Shard, p.settings.DataDir)
		}
		if plan.HasUnlistedSeals {
			result.PartlyListedShards = append(result.PartlyListedShards, plan.Shard)
		}
		if plan.BaseIndex > 0 {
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
	result.DroppedPaymentFiles, err = p.listDroppedPaymentFiles(approvals[0].Plans)
	return result, err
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
	commitIndex, err := readCommitIndex(store, shard)
	if err != nil {
		return nil, err
	}
	//guard:require I8 only=canReplayFrom TestLogsThatMayMatchAnInexactTermAreQuarantined
	mayMismatchBase := isPending && plan.HasInexactBaseTerm && !plan.canReplayFrom(commitIndex)
	isUnstartedSource := isSource && stored.Term == plan.Term
	isUnverifiable := false
	if isCopy && plan != nil {
		err := p.verifyCopiedState(store, shard)
		if isUnverifiable = errors.Is(err, disk.ErrNotLoaded) && !p.isLogNeeded(plan); err != nil && !isUnverifiable {
			return nil, err
		}
	}
	// Another operator's copy can pass as a backup. A source applies the freeze itself, and a dropped side of a fork is quarantined below.
	isFreezeClaimed := false
	if plan != nil && (isCopy || store.Trust() == disk.TrustRestored) && (!isPending || !p.isLogNeeded(plan)) {
		if isFreezeClaimed, err = claimsFreeze(store, plan.Plan, stored, appliedIndex); err != nil {
			return nil, err
		}
	}
	var write disk.LogWrite
	switch {
	case stored.IsIncomplete && plan != nil && !isPending:
		return nil, errors.New("the log is damaged, and the plan is an earlier recovery's: run inspect again on all nodes, and approve the new reports")
	case isCopy && (plan == nil || isFreezeClaimed), isUnverifiable:
		result.QuarantinedCount++
		return func() error { return store.QuarantineShard(shard) }, nil
	case (stored.IsIncomplete || mayMismatchBase) && !p.isLogNeeded(plan), isFreezeClaimed && !isPending: // It may be the last copy if the source is lost.
		result.QuarantinedCount++
		return func() error { return store.QuarantineDamagedShard(shard) }, nil
	case isFreezeClaimed:
		return nil, fmt.Errorf("the restored state at index %d does not precede the plan's freeze at index %d: run inspect again on all nodes", appliedIndex, plan.Index)
	case !isPending && (isCopy || store.Trust() == disk.TrustRestored && !isUnstartedSource):
		result.LearnerCount++
		write, err = replica.BuildRejoinWrite(log)
	case !isPending:
		result.UnchangedCount++
		return func() error { return nil }, nil
	case !isSource && plan.GetSourceNode() == p.node:
		return nil, fmt.Errorf("this node is the source, but its log is no longer that of replica %v: run inspect again on all nodes", replica.ID(plan.Source))
	//guard:reject I8 sim.TestCopyCannotBeTheSourceUnderItsOriginalsID
	case isSource && stored.ID == replica.ID(plan.Source) && store.Trust() == disk.TrustRestored:
		return nil, fmt.Errorf("the plan names replica %v, whose report had an anchor, but this data has none and may be a copy: run inspect again on all nodes", stored.ID)
	case isSource && p.hasSourceMarker(plan.Plan):
		return nil, errors.New("this node has already applied the plan as its source, to other data: " +
			"if the recovery has finished, start the node without apply, and otherwise run inspect again on all nodes")
	case !isSource && plan.Fork != nil:
		return p.prepareForkedShard(store, plan.Plan, result)
	case !isSource && stored.Term >= plan.Term && appliedIndex < plan.Index:
		result.LearnerCount++
		write, err = replica.BuildRejoinWrite(log)
	default:
		if write, err = replica.BuildRecoveryWrite(p.getScope(shard), p.node, log, plan.convert(), plan.signatures); err != nil || !isSource {
			result.LearnerCount++
			break
		}
		result.SourceCount++
		var entries []disk.Entry
		entries, err = p.buildEntries(store, plan)
		write.Entries = append(write.Entries, entries...)
	}
	return func() error { return appendDurably(log, write) }, err
}

// isLogNeeded reports whether plan, which may be nil, continues from the node's log or drops it as a side of a fork.
func (p *Participant) isLogNeeded(plan *approvedPlan) bool {
	return plan != nil && (plan.GetSourceNode() == p.node || plan.Fork != nil && !slices.Contains(plan.Fork.Kept, p.node.String()))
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
// so the time of each business's freeze is that of the last surviving entry. If no payment can be lost,
// one entry renumbers the events.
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
	if plan.MayLosePayments() {
		copy(freeze.Signature[:], p.signStatement(freeze.AppendStatement(nil, p.clusterID, plan.Shard)))
		commands = logformat.AppendFreezeAll(commands, freeze)
	} else {
		renumbering := logformat.Renumbering(freeze)
		copy(renumbering.Signature[:], p.signStatement(renumbering.AppendStatement(nil, p.clusterID, plan.Shard)))
		commands = logformat.AppendRenumbering(commands, renumbering)
	}
	entries := []disk.Entry{{Index: plan.Index + 1, Term: plan.Term, Data: logformat.EncodeEntry(0, logformat.AppendRecovery(commands, plan.commands[0]))}}
	for _, command := range plan.commands[1:] {
		entries = append(entries, disk.Entry{Index: command.Index, Term: plan.Term, Data: logformat.EncodeEntry(0, logformat.AppendRecovery(nil, command))})
	}
	return entries, nil
}
