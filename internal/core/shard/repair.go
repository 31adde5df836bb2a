package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// A ledger that meets damage twice within ledgerRetryDelay is replaced by a standby for that long.
	ledgerRetryDelay = 10 * time.Second
	// The delay after a failed rebuild doubles from minRebuildDelay to maxRebuildDelay.
	minRebuildDelay = 250 * time.Millisecond
	maxRebuildDelay = 30 * time.Second
)

// repairState tracks damage of the replica's disk (journal/damage.md). Damage costs only what it touches:
//
//   - Every read is checksummed, so a replica continues on a damaged state while a stateRebuild prepares a replacement.
//   - A failed read stops the ledger, whose memory is then unusable. The replica restarts from its disk, as after a
//     crash. If the ledger needs the damaged part again, a standby keeps the log and the vote.
//   - A damaged log entry goes with Storage.RepairShard, during such a restart.
type repairState struct {
	isDamaged bool
	// standby runs instead of Shard.member, or is nil.
	standby *standby
	rebuild *stateRebuild
	// ownHead is the latest comparable head of an intact ledger since the node's start, or zero.
	ownHead record.Head
	// stoppedIndex is the applied index at the latest restartReplica.
	stoppedIndex uint64
	// ledgerFailedAt is the time of the latest failed read, or zero.
	ledgerFailedAt, ledgerRetryAt time.Duration
	nextRebuildAt, rebuildDelay   time.Duration
	// hasFetchedLast says that the latest rebuild used a checkpoint.
	hasFetchedLast bool
	// hasReadArchivesLast says that the latest replay used the node's own archives.
	hasReadArchivesLast bool
}

func (m *member) recordOwnHead() {
	if index, hash := m.ledger.GetComparableHead(); index > m.shard.ownHead.Index {
		m.shard.ownHead = record.Head{Index: index, Hash: hash}
	}
}

func (m *member) getDamage() error { return cmp.Or(m.log.GetDamage(), m.state.GetDamage()) }

func (s *Shard) recordDamage(cause error) {
	if !s.isDamaged {
		s.isDamaged = true
		s.set.DamageCount.Add(1)
		s.set.config.Logger.Error("a replica has damaged data, and will be repaired; check the disk", "shard", s.id, "error", cause)
	}
}

// getReplica returns the replica of the member or the standby with its log, or nil.
func (s *Shard) getReplica() (*replica.Replica, disk.Log) {
	switch {
	case s.member != nil:
		return s.member.replica, s.member.log
	case s.standby != nil:
		return s.standby.replica, s.standby.log
	}
	return nil, nil
}

func (s *Shard) isHalted() bool {
	return s.member != nil && s.member.status.IsHalted || s.standby != nil && s.standby.isHalted
}

// openReplica opens a member or, if damage prevents that, a standby.
func (s *Shard) openReplica(now time.Duration) (err error) {
	if now >= s.ledgerRetryAt {
		if s.member, err = openMember(s, now); !errors.Is(err, disk.ErrCorrupt) {
			s.isDamaged = s.isDamaged && err == nil && s.member.getDamage() != nil
			return err
		}
		s.recordDamage(err)
		s.ledgerRetryAt = now + ledgerRetryDelay
	}
	s.standby, err = openStandby(s, now)
	return err
}

func (s *Shard) handleFailedRead(now time.Duration, cause error) {
	s.recordDamage(cause)
	if s.ledgerFailedAt != 0 && now < s.ledgerFailedAt+ledgerRetryDelay {
		s.ledgerRetryAt = now + ledgerRetryDelay
	}
	s.ledgerFailedAt = now
	s.restartReplica(func() error { return nil })
}

// needsRepair reports whether advanceRepair takes the place of the other steps of the lifecycle.
func (s *Shard) needsRepair() bool {
	if m := s.member; m != nil {
		return s.rebuild != nil || m.getDamage() != nil && !m.status.IsRemoved
	}
	return s.standby != nil || s.rebuild != nil && !s.isStored
}

func (s *Shard) advanceRepair(now time.Duration) error {
	if s.member != nil {
		s.recordDamage(s.member.getDamage())
	}
	if s.rebuild != nil {
		s.advanceRebuild(now)
	}
	switch running, log := s.getReplica(); {
	case running == nil || s.isHalted(): // A halted replica's data is the evidence of a fork.
	case log.GetDamage() != nil || s.standby != nil && now >= s.ledgerRetryAt:
		s.restartReplica(func() error { return nil })
	case s.rebuild != nil:
	case s.standby != nil && running.GetStatus().IsRemoved:
		s.retireReplica()
	case now >= s.nextRebuildAt:
		return s.startRebuild(now)
	}
	return nil
}

// restartReplica stops the replica, repairs its log and then calls change, in the background. The lifecycle opens what is left.
func (s *Shard) restartReplica(change func() error) {
	if running, _ := s.getReplica(); running != nil {
		status := running.GetStatus()
		s.stoppedIndex, s.hasCaughtUp = status.Applied, s.hasCaughtUp || status.IsCaughtUp
	}
	if s.member != nil {
		_ = s.member.ledger.Flush() // After a failed read it writes nothing. Otherwise the state then needs no applied entry.
	}
	if s.fetcher != nil && s.rebuild == nil {
		s.fetcher.Cancel()
	}
	storage := s.set.config.Storage
	var state disk.State
	s.replaceDisk(func(done func(error)) {
		storage.RepairShard(s.id, func(err error) {
			if err == nil {
				err = change()
			}
			if err == nil && slices.Contains(storage.ListShards(), s.id) {
				_, state, err = storage.OpenShard(s.id)
			}
			done(err)
		})
	}, func() {
		switch {
		case state == nil:
			s.set.Alarms.Raise(alarm.ReplicaRebuilt, s.id, "an uncommitted log entry is damaged, so the replica was set aside and joins again")
			s.isStored, s.repairState = false, repairState{rebuild: s.rebuild}
		case state.GetDamage() == nil:
			s.set.config.Logger.Info("repaired a replica", "shard", s.id)
			s.repairState = repairState{isDamaged: true, rebuild: s.rebuild, ownHead: s.ownHead}
		}
	})
}
