package shard

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// A replay computes the state of a stateRebuild from the replica's archives and log. It runs in the background.
type replay struct {
	*stateRebuild
	shard  *Shard
	log    disk.Log
	ledger *ledger.Ledger
	// minIndex is a committed index that the replay must reach.
	minIndex uint64
}

func (s *Shard) startReplay(now time.Duration, minIndex, choice uint64) {
	running, log := s.getReplica()
	s.rebuild.isWorking = true
	stored, loadErr := log.Load()
	replayed, err := s.openDetachedLedger(s.rebuild.history)
	r := &replay{stateRebuild: s.rebuild, shard: s, log: log, ledger: replayed, minIndex: minIndex}
	if err = cmp.Or(loadErr, err); err != nil || stored.BaseIndex == 0 {
		r.continueWithLog(err)
		return
	}
	if head := findHeadAfterBase(s.ownHead, running.GetHostState(), stored.BaseIndex); s.hasReadArchivesLast && head.Index != 0 && len(s.listIntactNodes()) > 0 {
		s.hasReadArchivesLast, r.ownHead, r.minIndex = false, head, max(minIndex, head.Index)
		r.download = &logDownload{replay: r, baseIndex: stored.BaseIndex, choice: choice, nextIndex: 1}
		r.download.requestEntries(now)
		return
	}
	s.hasReadArchivesLast = true
	s.set.config.Storage.ReadArchives(s.id, 1, func(entries iter.Seq2[disk.Entry, error]) {
		r.continueWithLog(ReplayArchives(replayed, func(yield func(disk.Entry, error) bool) {
			r.history.EvictBetween(entries)(func(entry disk.Entry, err error) bool { return yield(entry, cmp.Or(err, r.checkCanceled())) })
		}, stored))
	})
}

// ReplayArchives brings an empty ledger to the base of the log that stored describes.
func ReplayArchives(replayed *ledger.Ledger, entries iter.Seq2[disk.Entry, error], stored disk.LogState) error {
	var last disk.Entry
	for entry, err := range entries {
		if err != nil {
			return err
		}
		//guard:reject I8 sim.TestArchivesWithoutTheirStartAreNotReplayed
		if entry.Index != last.Index+1 {
			break
		}
		if err := applyEntry(replayed, entry); err != nil {
			return err
		}
		if last = entry; last.Index == stored.BaseIndex {
			break
		}
	}
	if last.Index != stored.BaseIndex || last.Term != stored.BaseTerm {
		return fmt.Errorf("the archives end at index %d of term %d, but the log starts after index %d of term %d: add another node's archives",
			last.Index, last.Term, stored.BaseIndex, stored.BaseTerm)
	}
	return replayed.Flush()
}

func applyEntry(replayed *ledger.Ledger, entry disk.Entry) error {
	return applyPayload(replayed, entry.Index, replica.GetPayload(entry))
}

func applyPayload(replayed *ledger.Ledger, index uint64, payload []byte) error {
	if err := replayed.Apply(index, payload); err != nil || replayed.GetDirtyCount() < flushDirtyCount {
		return err
	}
	return replayed.Flush()
}

// continueWithLog applies the committed entries in short tasks, unless err is set, and then finishes the rebuild.
func (r *replay) continueWithLog(err error) {
	r.shard.set.throttle.addTask(func() {
		hasMore := false
		if err == nil {
			hasMore, err = r.applyNextEntries()
		}
		if hasMore {
			r.shard.set.config.SegmentRunner.StartTask(func() {
				r.history.EvictBacklog()
				r.continueWithLog(nil)
			})
		} else {
			r.shard.finishRebuild(r.stateRebuild, r.ledger, err)
		}
	})
}

func (r *replay) applyNextEntries() (hasMore bool, err error) {
	stored, err := r.log.Load()
	lastIndex := min(max(stored.HardState.Commit, r.minIndex), stored.LastIndex)
	if err != nil || r.ledger.GetHead().Index >= lastIndex {
		return false, err
	}
	entries, err := r.log.TryEntries(r.ledger.GetHead().Index+1, lastIndex+1, rebuildBatchSize)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = cmp.Or(r.checkCanceled(), applyEntry(r.ledger, entries[i]))
	}
	return err == nil && r.ledger.GetHead().Index < lastIndex, err
}
