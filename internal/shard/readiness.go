package shard

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/peers"
)

func (s *Set) hasCorrectClock() bool {
	clusterTime, hasClockQuorum := s.Peers.GetClusterTime()
	return hasClockQuorum && peers.IsClockNear(clusterTime, s.config.Clock.GetWallTime())
}

// IsReady reports whether the node can sign in every shard for which its operator relies on it. A
// replica that it is still receiving from another of the operator's nodes does not count.
func (s *Set) IsReady() bool { return s.checkReplicas(isReplicaReady) == nil }

// CheckCaughtUp is nil if the node is ready and all its replicas, without exception, have caught up.
// Otherwise it gives the first reason why not.
func (s *Set) CheckCaughtUp() error { return s.checkReplicas(isReplicaCaughtUp) }

// A replicaCondition judges this node's part in one shard. isOnSibling says that the operator's voter
// is on another node.
type replicaCondition func(status *Status, isOnSibling bool) bool

func isReplicaCaughtUp(status *Status, isOnSibling bool) bool {
	if !status.IsHosted || status.IsRemoved {
		return isOnSibling
	}
	return status.IsTrusted() && status.Leader != 0
}

func isReplicaReady(status *Status, isOnSibling bool) bool {
	return isReplicaCaughtUp(status, isOnSibling) || isOnSibling && !status.IsHalted
}

func (s *Set) checkReplicas(isAcceptable replicaCondition) error {
	if s.isStopping.Load() {
		return errors.New("the node is stopping")
	}
	if !s.hasCorrectClock() {
		return errors.New("fewer than three operators have reported clocks that agree with this node's")
	}
	view, self := s.Peers.GetView(), s.config.Self
	for _, shard := range s.shards {
		status, voter := shard.GetStatus(), view.GetShard(shard.id).Voters[self.Operator()-1]
		if !isAcceptable(&status, voter != 0 && voter != self) {
			return describeUnreadyReplica(shard.id, &status)
		}
	}
	return nil
}

func describeUnreadyReplica(id cluster.Shard, status *Status) error {
	if status.IsHosted && !status.IsRemoved {
		return fmt.Errorf("the replica of shard %d has no leader, is catching up or has halted", id)
	}
	return fmt.Errorf("no node of this operator holds shard %d", id)
}
