package shard

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// statusDelay bounds the time from when a replica has caught up until the peers' statuses show all that have.
	statusDelay = 500 * time.Millisecond
	// minVoterCount is the smallest number of voters whose majority is cluster.Threshold.
	minVoterCount = 2*cluster.Threshold - 2
)

// serviceState is what the peers' statuses say about whether a node can serve a shard. Only Set.Tick updates it.
type serviceState struct {
	// siblingExpiresAt is the monotonic time until which the operator's voter counts as being on another node.
	// Only a leader reports the voters, so nobody does during an election.
	siblingExpiresAt atomic.Int64
	// signerError is the result of checkSigners, once that has failed until signerDeadline.
	signerError    atomic.Pointer[error]
	signerDeadline time.Duration
}

func (s *serviceState) update(now time.Duration, view *peers.View, self cluster.NodeID, id cluster.Shard, status *Status) {
	reported := view.GetShard(id)
	voter := reported.Voters[self.Operator()-1]
	isOnSibling := voter != 0 && voter != self
	if isOnSibling {
		s.siblingExpiresAt.Store(int64(now + maxStaleness))
	}
	if err := checkSigners(&reported.Signers, self.Operator(), id, status); err == nil || !status.IsTrusted() && !isOnSibling {
		s.signerDeadline = now + statusDelay
		s.signerError.Store(nil)
	} else if now >= s.signerDeadline {
		s.signerError.Store(new(err))
	}
}

func (s *serviceState) getSignerError() error {
	if err := s.signerError.Load(); err != nil {
		return *err
	}
	return nil
}

// checkSigners is nil if the shard can sign and, if it has a caught-up voter on this node, that voter can take part.
func checkSigners(set *peers.SignerSet, self cluster.Operator, id cluster.Shard, status *Status) error {
	switch signers := set.FindAllSigners(); {
	case signers == 0:
		return fmt.Errorf("shard %d cannot sign: it has no three caught-up voters that have correct clocks and have not banned each other", id)
	case status.IsTrusted() && !signers.Contains(self):
		return fmt.Errorf("bans keep operator %d out of every signing round of shard %d", self, id)
	case status.Leader != 0 && set.ExcludesLeader(status.Leader.Operator()):
		return fmt.Errorf("shard %d cannot sign: bans leave its leader, node %s, fewer than three signers", id, status.Leader)
	}
	return nil
}

// checkVoterCount is nil unless the replica's leader reports an unfinished offline recovery.
func (s *Set) checkVoterCount(id cluster.Shard) error {
	status := s.shards[id].GetStatus()
	reported := s.Peers.GetView().FindShardStatus(status.Leader, id)
	if reported == nil || status.IsHalted {
		return nil
	}
	voterCount := status.DepartedVoters.Len()
	for _, number := range reported.VoterNumbers {
		if number != 0 {
			voterCount++
		}
	}
	if voterCount >= minVoterCount {
		return nil
	}
	return fmt.Errorf("the recovered shard %d takes no call until %d operators have joined it: start the other operators' nodes", id, minVoterCount)
}
