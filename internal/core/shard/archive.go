package shard

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// GetArchivableIndex returns the index up to which every replica of shard that this node hears has applied
// the log. It is zero unless all operators are caught up, because one that returns to only two others must
// replay their logs: a checkpoint needs three signers. If isDiskLow, only the four operators that are furthest count.
func (s *Set) GetArchivableIndex(shard cluster.Shard, isDiskLow bool) uint64 {
	reported := s.Peers.GetView().GetShard(shard)
	if isDiskLow {
		return reported.GetIndexAppliedBy(cluster.Threshold + 1)
	}
	if reported.CaughtUp == cluster.AllOperators {
		return reported.MinApplied
	}
	return 0
}

// ReleaseLog makes the replica stop reading its log up to index, and then calls done on the event
// loop with the index up to which the log may be archived.
func (s *Shard) ReleaseLog(index uint64, done func(index uint64)) {
	s.post(func() {
		if s.member == nil || s.rebuild != nil { // A rebuilt state needs the entries after its own index.
			done(0)
			return
		}
		if index > s.member.status.BaseIndex {
			s.member.releaser.SaveHead() // A logDownload needs one after the log's base.
		}
		done(s.member.replica.ReleaseLog(s.member.checkpoints.LimitArchiving(s.member.now, index)))
	})
}

func (m *member) recordReportedIndexes() {
	reported := m.set.Peers.GetView().GetShard(m.shard.id)
	for operator := range cluster.AllOperators.All() {
		m.reportedIndexes[operator-1] = max(m.reportedIndexes[operator-1], reported.GetAppliedIndex(operator))
	}
	m.history.KeepHashes(ledger.GetHashBlockSerial(m.findReplayedIndex()))
}

// findReplayedIndex returns the lowest index from which another operator may replay this replica's log.
func (m *member) findReplayedIndex() uint64 {
	index := m.status.Applied
	for operator := range m.shard.listOtherOperators().All() {
		index = min(index, m.reportedIndexes[operator-1])
	}
	return max(index, m.status.BaseIndex)
}

// chooseBaseIndex returns the index after which a checkpoint for requester includes the log. Like archiving, it keeps
// the entries that another operator may lack, but only those that every possible signer has.
func (m *member) chooseBaseIndex(requester cluster.Operator) uint64 {
	index, others := m.status.Applied, cluster.AllOperators.Without(requester)
	for operator := range others.All() {
		index = min(index, m.reportedIndexes[operator-1])
	}
	return max(index, m.set.Peers.GetView().GetShard(m.shard.id).GetMaxBaseIndex(others))
}
