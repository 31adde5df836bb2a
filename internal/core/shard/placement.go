package shard

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/placement"
)

// reviewPlacement carries out the decisions of package placement.
func (s *Set) reviewPlacement(now time.Duration) {
	view := s.Peers.GetView()
	joins, moves := s.replicaPlacement.Review(now, view)
	for _, id := range joins {
		s.shards[id].post(s.shards[id].join)
	}
	for _, move := range moves {
		s.network.Send(move.To, move.Shard, &peerproto.MoveRequest{})
	}
	clusterTime, _ := s.Peers.GetClusterTime()
	for _, transfer := range s.leaderPlacement.Review(now, view, clusterTime) {
		s.shards[transfer.Shard].postToMember(func(m *member) {
			if m.isUnfit() {
				m.replica.Resign(transfer.To.Operator())
			} else {
				m.replica.TransferLeadership(transfer.To.Operator())
			}
		})
	}
	s.isDelayed.Store(s.leaderPlacement.IsDelayed())
}

// Submit is intake.Intake.Submit. A payment counts toward its shard's load even if it is shed, or else a move would change that load.
func (s *Set) Submit(command intake.Command) error {
	if command.Request.Kind == logformat.PutPayment {
		s.shards[command.Shard].CountPayment(command.Request.Intent.Payee.Chain)
	}
	return s.Intake.Submit(command)
}

// CountPayment adds a payment that has reached this node as the leader to the shard's load.
func (s *Shard) CountPayment(chain api.Chain) { s.offeredLoad.Add(placement.GetPaymentLoad(chain)) }

func (m *member) isUnfit() bool {
	return placement.IsUnfitLeader(m.set.Peers.GetView(), m.shard.id, m.set.config.Self)
}

// SetDraining makes the node hand all its replicas to its operator's other nodes, or stop doing so.
func (s *Set) SetDraining(isDraining bool) { s.isDraining.Store(isDraining) }

// HasAllReplicas reports whether the node has obtained each replica for which its operator relies on it.
func (s *Set) HasAllReplicas() bool {
	view, self := s.Peers.GetView(), s.config.Self
	return !slices.ContainsFunc(s.shards, func(shard *Shard) bool {
		if status := shard.GetStatus(); status.IsHosted {
			return !status.IsVoter && !status.IsReplaced && !status.IsRemoved && !status.IsHalted
		}
		voter := view.GetShard(shard.id).Voters[self.Operator()-1]
		return (voter == 0 || voter == self) && !s.isLost(shard.id)
	})
}

// ListLostShards returns api.NodeStatus.LostShards.
func (s *Set) ListLostShards() (shards []int) {
	for _, shard := range s.shards {
		if s.isLost(shard.id) {
			shards = append(shards, int(shard.id))
		}
	}
	return shards
}

// isLost reports whether a recovery has found no log of a shard, and no node has shown one since. Nothing may wait for it.
func (s *Set) isLost(id cluster.Shard) bool {
	view := s.Peers.GetView()
	if view.GetShard(id).Voters != [cluster.OperatorCount]cluster.NodeID{} || s.shards[id].GetStatus().IsHosted {
		return false
	}
	// A node that was added or rebuilt after the recovery has no approval. Two operators cannot exempt a shard that is only down.
	var reporters cluster.OperatorSet
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.IsResponsive && peer.ID != s.config.Self && slices.Contains(peer.Status.LostShards, id) {
			reporters = reporters.With(peer.ID.Operator())
		}
	}
	return slices.Contains(s.config.LostShards, id) || reporters.Len() >= cluster.Threshold
}
