package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// prepareImport returns the function that gives store the plan's shard from the first of copies that has it, unless store can
// catch up from the source's log by then.
func (p *Participant) prepareImport(store Store, copies []Store, plan Plan, result *Result) (func() error, error) {
	var (
		copied          Store
		base            disk.LogState
		isAvailable     bool
		err, segmentErr error
	)
	for i := 0; i < len(copies) && !isAvailable && err == nil; i++ {
		copied = copies[i]
		// A replica that is still copying its segments must not block the copy's other shards.
		if base, isAvailable, err = p.buildImportBase(copied, plan); errors.Is(err, disk.ErrNotLoaded) {
			segmentErr, err = fmt.Errorf("shard %d: %w", plan.Shard, err), nil
		}
	}
	return func() error {
		isStored := slices.Contains(store.ListShards(), plan.Shard)
		if isStored {
			if commitIndex, err := readCommitIndex(store, plan.Shard); err != nil || commitIndex >= plan.BaseIndex {
				return err
			}
		}
		if !isAvailable {
			result.MissingShards, result.SegmentErr = append(result.MissingShards, plan.Shard), errors.Join(result.SegmentErr, segmentErr)
			return nil
		}
		if isStored {
			result.QuarantinedCount++
		} else {
			result.LearnerCount++
		}
		return p.importReplica(store, copied, plan.Shard, base, nil)
	}, err
}

func readCommitIndex(store Store, shard cluster.Shard) (uint64, error) {
	log, _, appliedIndex, err := openReplica(store, shard)
	if err != nil {
		return 0, err
	}
	stored, err := log.Load()
	return max(appliedIndex, stored.HardState.Commit), err
}

// buildImportBase returns the start of a log that continues copied's state of the plan's shard. isAvailable is
// false if copied has no such state, one from before the source's log, or one that the plan does not keep.
// Each shard keeps its own side of a fork, so such a copy may still supply other shards.
func (p *Participant) buildImportBase(copied Store, plan Plan) (base disk.LogState, isAvailable bool, err error) {
	if !slices.Contains(copied.ListShards(), plan.Shard) {
		return base, false, nil
	}
	log, stored, appliedIndex, err := openReplica(copied, plan.Shard)
	switch owner := stored.ID.Node().String(); {
	case errors.Is(err, disk.ErrCorrupt):
		p.logger.Warn("skipping a damaged shard of the copy", "shard", plan.Shard, "error", err)
		return base, false, nil
	case err != nil || appliedIndex < plan.BaseIndex:
		return base, false, err
	// An earlier Apply has cleared the ID of a replica that will rejoin, and a quarantined one may have any. plan.CopyHeads alone then decides.
	case plan.Fork != nil && stored.ID != 0 && !slices.Contains(plan.Fork.Kept, owner) && plan.SourceQuarantine == "":
		return base, false, nil
	case plan.Fork == nil && appliedIndex >= plan.Index && stored.LastTerm < plan.Term:
		return base, false, fmt.Errorf("it has applied index %d, but the plan's log ends at %d: run inspect on it, and approve again", appliedIndex, plan.Index-1)
	}
	//guard:reject I3 sim.TestCopyCannotClaimTheRecoverysFreeze only=isClaimed
	if isClaimed, err := claimsFreeze(copied, plan, stored, appliedIndex); isClaimed || err != nil {
		p.logger.Warn("skipping a shard of the copy, because its state does not precede the recovery's freeze: "+
			"use a copy of the source from before the shard had other voters, or start the node if it has them", "shard", plan.Shard, "applied_index", appliedIndex)
		return base, false, err
	}
	if isPlanned, err := p.isCopyOfPlannedLog(copied, plan, stored, appliedIndex); err != nil {
		return base, false, err
	} else if !isPlanned {
		p.logger.Warn("skipping a shard of the copy, because no report describes its log", "shard", plan.Shard, "applied_index", appliedIndex)
		return base, false, nil
	}
	if err := p.verifyCopiedState(copied, plan.Shard); err != nil {
		return base, false, err
	}
	base, err = replica.BuildRejoinBase(log, appliedIndex, plan.Term)
	return base, true, err
}

// claimsFreeze reports whether a replica that starts from copied's state would not apply the plan's freeze itself. Nothing in a
// state proves that freeze.
func claimsFreeze(copied Store, plan Plan, stored replica.Survivor, appliedIndex uint64) (bool, error) {
	_, state, err := copied.OpenShard(plan.Shard)
	if err != nil {
		return false, err
	}
	hash, err := inspect.ReadRecoveryHash(state)
	return appliedIndex >= plan.Index || stored.RecoveryTime >= plan.Time && stored.RecoveryIndex <= appliedIndex || slices.Contains(plan.computeHashes(), hash), err
}

// isCopyOfPlannedLog reports whether copied has the plan's recovery, or its state at appliedIndex leads to one of plan.CopyHeads.
func (p *Participant) isCopyOfPlannedLog(copied Store, plan Plan, stored replica.Survivor, appliedIndex uint64) (bool, error) {
	if stored.RecoveryTime == plan.Time {
		return true, nil
	}
	applied, err := p.openLedger(copied, plan.Shard)
	if err != nil {
		return false, err
	}
	isPlanned := slices.ContainsFunc(plan.CopyHeads, func(head Head) bool {
		if head.Index == 0 { // That log has applied no command.
			return applied.GetHead().Time == 0
		}
		//guard:require I10 TestImportSkipsACopyOfAnotherLog
		return applied.compareHead(head).IsOnLog && appliedIndex <= head.Index
	})
	return isPlanned, cmp.Or(applied.err, applied.GetError())
}

// importReplica quarantines store's replica of shard, and installs copied's state. The new log starts at base, has copied's
// entries up to base.LastIndex, and continues with laterEntries.
func (p *Participant) importReplica(store, copied Store, shard cluster.Shard, base disk.LogState, laterEntries []disk.Entry) error {
	log, state, err := p.openVerifiedState(copied, shard)
	if err != nil {
		return err
	}
	installation, err := store.InstallShard(shard)
	if err != nil {
		return err
	}
	defer installation.Abort()
	var installErr error
	err = state.Scan(nil, nil, false, func(key, value []byte) bool {
		installErr = installation.Set(key, value)
		return installErr == nil
	})
	appendEntries := func(entries []disk.Entry) {
		for _, entry := range entries {
			installErr = cmp.Or(installErr, installation.AppendEntry(entry))
		}
	}
	for index := base.BaseIndex + 1; index <= base.LastIndex && cmp.Or(err, installErr) == nil; {
		var entries []disk.Entry
		entries, err = log.Entries(index, base.LastIndex+1, replica.MaxEntryBytes)
		appendEntries(entries)
		index += uint64(len(entries))
	}
	appendEntries(laterEntries)
	if err := cmp.Or(err, installErr); err != nil {
		return err
	}
	if err := store.QuarantineShard(shard); err != nil {
		return err
	}
	return installation.Commit(base)
}
