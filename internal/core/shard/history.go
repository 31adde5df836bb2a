package shard

import (
	"errors"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// maxPrefetchedLoads is the number of history loads for unapplied entries from which a replica starts no more.
const maxPrefetchedLoads = 32

func (s *Set) newHistoryService() *history.Service {
	config := &s.config
	return history.NewService(history.Config{
		ClusterID: s.clusterID, Limits: config.Tuning.History, CacheSize: config.Tuning.HistoryCacheSize, Store: config.Segments, Indexes: config.SegmentIndexes,
		Runner: config.SegmentRunner, Logger: config.Logger, ListPeers: s.listSegmentPeers, Network: s.network, GetSpareFraction: s.SpareCapacity.GetFraction,
	})
}

// listSegmentPeers implements history.Config.ListPeers. The operator's own nodes come first, then the shard's replicas, and
// then the nodes that may have had one.
func (s *Set) listSegmentPeers(shard cluster.Shard, choice uint64) []cluster.NodeID {
	view := s.Peers.GetView()
	var siblings, replicas, others []cluster.NodeID
	for _, peer := range view.Peers {
		switch {
		case peer.ID == s.config.Self || !peer.IsResponsive:
		case peer.ID.Operator() == s.config.Self.Operator():
			siblings = append(siblings, peer.ID)
		case view.FindShardStatus(peer.ID, shard) != nil:
			replicas = append(replicas, peer.ID)
		default:
			others = append(others, peer.ID)
		}
	}
	start := choice % uint64(max(len(replicas), 1))
	return slices.Concat(siblings, replicas[start:], replicas[:start], others)
}

// maintainHistory copies no segment while the node fetches a checkpoint, which a replica needs in order to vote.
func (m *member) maintainHistory() {
	if m.hasLoadFailed {
		m.isAwaitingHistory, m.hasLoadFailed = false, false
	}
	m.shard.history.Store(m.history)
	if m.status.History = m.history.Maintain(m.set.fetchCount.Load() == 0); m.status.History.NeedsFlush {
		m.nextFlush = m.now
	}
}

// GetHistory returns the history of the running replica, or nil.
func (s *Shard) GetHistory() *history.State { return s.history.Load() }

// GetHistoryStatus returns the sums of the replicas' missing segments and tables.
func (s *Set) GetHistoryStatus() (total history.Status) {
	for _, shard := range s.shards {
		status := shard.GetStatus().History
		total.MissingCount, total.MissingSize = total.MissingCount+status.MissingCount, total.MissingSize+status.MissingSize
		total.UnindexedCount += status.UnindexedCount
	}
	return total
}

// IsSiblingMissingHistory reports whether, for a shard that this node does not hold, no other node of the operator reports a
// caught-up replica with all segments now. This node may then hold the operator's only copy.
func (s *Set) IsSiblingMissingHistory() bool {
	view, self := s.Peers.GetView(), s.config.Self
	return slices.ContainsFunc(s.shards, func(shard *Shard) bool {
		return !shard.GetStatus().IsHosted && !s.isLost(shard.id) && !slices.ContainsFunc(view.Peers, func(peer peers.Peer) bool {
			if peer.ID == self || peer.ID.Operator() != self.Operator() {
				return false
			}
			reported := view.FindShardStatus(peer.ID, shard.id)
			return reported != nil && reported.IsCaughtUp && !reported.IsReplaced && !reported.IsMissingHistory
		})
	})
}

// pinHistory reports whether entry can be applied. If it needs a segment, a pass follows the load, or the next tick a failed one.
func (m *member) pinHistory(entry *ledger.PreparedEntry) bool {
	if m.isAwaitingHistory {
		return false
	}
	//guard:reject I8 sim.TestEntryWaitsForItsSegment
	if pending, isPending := errors.AsType[disk.PendingRead](m.ledger.PinHistory(entry)); isPending {
		m.isAwaitingHistory = true
		pending.Notify(func(err error) {
			m.shard.post(func() { m.isAwaitingHistory, m.hasLoadFailed = err != nil, err != nil })
		})
	}
	return !m.isAwaitingHistory
}

// prefetchHistory starts the loads of the entries from index on, so that their waits overlap that of the next entry.
func (m *member) prefetchHistory(index uint64) {
	for loadCount := 0; loadCount < maxPrefetchedLoads; index++ {
		p := m.preparations.byIndex[index]
		if p == nil || p.jobs.remainingCount.Load() > 0 {
			return
		}
		if !p.isHistoryPrefetched {
			p.historyLoadCount, p.isHistoryPrefetched = m.ledger.PrefetchHistory(p.entry), true
		}
		loadCount += p.historyLoadCount
	}
}
