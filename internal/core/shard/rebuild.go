package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// rebuildBatchSize is the number of bytes of a checkpoint or a log after which a rebuild commits or yields.
const rebuildBatchSize = 256 << 10

var (
	errRebuildCanceled = errors.New("the replica has halted or left")
	errOtherLog        = errors.New("the new state is not one of this replica's log")
)

// A stateRebuild is one attempt to replace a damaged state, beside the running replica. It takes a checkpoint that three
// operators signed, or replays the replica's own archives and log. Attempts alternate between the two. A logDownload
// replaces the archives in each second replay, while no checkpoint is possible.
type stateRebuild struct {
	state disk.StagedState
	// history is state with the records of its segments.
	history *history.State
	// ownHead is a head that the new state must have had.
	ownHead    record.Head
	isCanceled atomic.Bool
	// download is nil unless the rebuild is replaying the entries of peers.
	download *logDownload

	// isWorking says that a background task owns state. When that ends, either err or head is set.
	isWorking, isFinished bool
	err                   error
	head                  record.Head
	isHeadComparable      bool
	// unchecked is the new state's ledger while the hash of ownHead is being loaded, which may last until hashDeadline.
	unchecked                 *ledger.Ledger
	nextCheckAt, hashDeadline time.Duration
}

func (r *stateRebuild) checkCanceled() error {
	if r.isCanceled.Load() {
		return errRebuildCanceled
	}
	return nil
}

func (s *Shard) startRebuild(now time.Duration) error {
	var choice [8]byte
	if _, err := io.ReadFull(s.set.config.Random, choice[:]); err != nil {
		return err
	}
	state, err := s.set.config.Storage.StageState(s.id)
	if err != nil {
		s.postponeRebuild(now, err)
		return nil
	}
	s.rebuild = &stateRebuild{state: state, history: s.set.History.OpenBlocking(s.id, state), ownHead: s.ownHead}
	running, _ := s.getReplica()
	minIndex := max(running.GetStatus().Applied, s.ownHead.Index)
	if s.hasFetchedLast = !s.hasFetchedLast; !s.hasFetchedLast {
		s.startReplay(now, minIndex, binary.LittleEndian.Uint64(choice[:]))
		return nil
	}
	installation := &stagedInstallation{storage: s.set.config.Storage, shard: s.id, state: state, batch: state.NewBatch()}
	s.fetcher = s.newFetcher(now, minIndex, choice, installation)
	s.fetcher.OmitsLog = true
	return nil
}

func (s *Shard) advanceRebuild(now time.Duration) {
	r := s.rebuild
	if running, _ := s.getReplica(); running == nil || s.isHalted() || running.GetStatus().IsRemoved {
		r.isCanceled.Store(true)
	}
	switch {
	case r.download != nil:
		r.download.tick(now)
	case r.isWorking:
	case r.unchecked != nil:
		s.resumeRebuildCheck(now)
	case !r.isFinished:
		s.advanceRebuildFetch(now)
	case r.err != nil || r.isCanceled.Load():
		s.abortRebuild(now, cmp.Or(r.err, r.checkCanceled()))
	default:
		s.installRebuild(now)
	}
}

func (s *Shard) advanceRebuildFetch(now time.Duration) {
	r, fetcher := s.rebuild, s.fetcher
	if r.isCanceled.Load() {
		fetcher.Cancel()
	}
	// The replica asks itself too. It may be the leader, and it can sign if no key needs the damaged part.
	switch state, _ := fetcher.Tick(now, s.set.Peers.GetView().ListReplicaNodes(s.id)); state {
	case checkpoint.Fetching:
	case checkpoint.Failed:
		s.abortRebuild(now, fetcher.GetFailure())
	case checkpoint.Verified:
		r.isWorking = true
		s.set.throttle.addTask(func() {
			_, commitErr := fetcher.PrepareLog()
			rebuilt, err := s.openDetachedLedger(r.history)
			s.finishRebuild(r, rebuilt, cmp.Or(commitErr, err))
		})
	}
}

func (s *Shard) openDetachedLedger(state disk.State) (*ledger.Ledger, error) {
	config := &s.set.config
	return ledger.Open(ledger.Config{
		Manifest: config.Manifests.GetFirst(), Shard: s.id, State: state, Chains: config.Chains, Observer: ledger.NoObserver{}, CacheBudget: s.set.cacheBudget,
	})
}

// resumeRebuildCheck calls finishRebuild again. A new checkpoint would need the same hash, so this one is kept meanwhile.
func (s *Shard) resumeRebuildCheck(now time.Duration) {
	r := s.rebuild
	if now < r.nextCheckAt {
		return
	}
	rebuilt, err := r.unchecked, r.checkCanceled()
	if r.hashDeadline = cmp.Or(r.hashDeadline, now+maxRebuildDelay); now >= r.hashDeadline {
		err = fmt.Errorf("no node can read the history segment with the hash of entry %d", r.ownHead.Index)
	}
	r.isWorking, r.unchecked, r.nextCheckAt = true, nil, now+TickInterval
	s.set.throttle.addTask(func() { s.finishRebuild(r, rebuilt, err) })
}

// finishRebuild ends r's background work. It closes rebuilt, which may be nil if err is not, or leaves it in r.unchecked.
func (s *Shard) finishRebuild(r *stateRebuild, rebuilt *ledger.Ledger, err error) {
	if err == nil && r.ownHead.Index != 0 && !rebuilt.LoadHash(r.ownHead.Index) {
		s.post(func() { r.isWorking, r.unchecked = false, rebuilt })
		return
	}
	if rebuilt != nil {
		//guard:reject I8 sim.TestDamagedReplicaInstallsNoStateOfAnotherFork only=HasHead group=rebuiltfork
		if err == nil && r.ownHead.Index != 0 && !rebuilt.HasHead(r.ownHead.Index, r.ownHead.Hash) {
			err = errOtherLog
		}
		comparableIndex, _ := rebuilt.GetComparableHead()
		r.head, r.isHeadComparable, err = rebuilt.GetHead(), comparableIndex != 0, cmp.Or(rebuilt.Flush(), err)
		rebuilt.Close()
	}
	s.post(func() { r.isWorking, r.isFinished, r.err = false, true, err })
}

func (s *Shard) abortRebuild(now time.Duration, reason error) {
	s.postponeRebuild(now, reason)
	s.rebuild.state.Abort()
	s.rebuild, s.fetcher = nil, nil
}

func (s *Shard) postponeRebuild(now time.Duration, reason error) {
	s.set.config.Logger.Warn("could not replace a damaged state yet", "shard", s.id, "from_checkpoint", s.fetcher != nil, "reason", reason)
	s.rebuildDelay = min(max(2*s.rebuildDelay, minRebuildDelay), maxRebuildDelay)
	s.nextRebuildAt = now + s.rebuildDelay
}

// installRebuild replaces the state once the replica's own log has reached it. The log stays, unless the leader's has
// moved on too far for that.
func (s *Shard) installRebuild(now time.Duration) {
	r, fetcher := s.rebuild, s.fetcher
	running, log := s.getReplica()
	switch status := running.GetStatus(); {
	case status.Applied >= r.head.Index && s.member != nil && !s.member.ledger.LoadHash(r.head.Index):
	case status.Applied >= r.head.Index && !s.isRebuildOnLog(log):
		s.abortRebuild(now, errOtherLog)
	case status.Applied >= r.head.Index:
		s.commitRebuild(func() error {
			// An archive that was in progress may have passed the new state. The old one then stays damaged.
			if err := r.state.Commit(r.head.Index); !errors.Is(err, disk.ErrOutOfRange) {
				return err
			}
			return nil
		})
	case !status.NeedsRebuild || fetcher == nil || status.Applied < status.Commit:
	case status.LastIndex >= r.head.Index || s.ownHead != r.ownHead:
		s.abortRebuild(now, errors.New("the replica has received entries that the checkpoint was not compared with"))
	default:
		predecessor := running.ExportPredecessor()
		s.commitRebuild(func() error {
			err := fetcher.Install(predecessor)
			if !errors.Is(err, disk.ErrNoSpace) {
				return err
			}
			s.post(func() { s.postponeRebuild(s.set.config.Clock.GetMonotonicTime(), err) })
			return nil
		})
	}
}

// isRebuildOnLog compares the new state's head with what the replica has applied at that index.
func (s *Shard) isRebuildOnLog(log disk.Log) bool {
	r := s.rebuild
	//guard:reject I8 sim.TestDamagedReplicaInstallsNoStateOfAnotherFork only=HasHead group=rebuiltfork
	if s.member != nil && r.isHeadComparable && !s.member.ledger.HasHead(r.head.Index, r.head.Hash) {
		return false
	}
	if s.fetcher == nil {
		return true
	}
	entries, err := log.TryEntries(r.head.Index, r.head.Index+1, 0)
	return err == nil && entries[0].Term == s.fetcher.GetTerm()
}

func (s *Shard) commitRebuild(commit func() error) {
	s.rebuild, s.fetcher = nil, nil
	s.restartReplica(commit)
}
