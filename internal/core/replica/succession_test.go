package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestShardsOfAFailedLeaderGetDifferentSuccessors(t *testing.T) {
	var successors cluster.OperatorSet
	for i := range cluster.Shard(cluster.OperatorCount - 1) {
		c := newTestCluster(t, 1, i*cluster.OperatorCount)
		c.commitEntries(1, 8)
		c.waitForConvergence()
		c.nodes[0].crash(true)
		c.waitForOtherLeader(c.nodes[0])
		successors = successors.With(c.findLeader().id.Operator())
	}
	if successors != cluster.AllOperators.Without(1) {
		t.Errorf("the successors are the operators %05b, expected all but the first", successors)
	}
}

func TestAbsentOperatorGetsNoTurnToCampaign(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.nodes[1].crash(true)
	for _, n := range c.nodes[2:cluster.OperatorCount] {
		n.call(func(r *Replica) { r.SetAbsent(cluster.NewOperatorSet(2)) })
	}
	c.nodes[0].crash(true)
	if duration := c.waitForOtherLeader(c.nodes[0]); duration >= staggerTicks*TickInterval {
		t.Errorf("the election took %v, expected less than one turn", duration)
	}
}

// Only the first successor has the last entry of the leader.
func TestNewLeaderCommitsInOneRoundTripBesideShorterLogs(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	c := newSettledCluster(t, 1, roundTrip)
	c.partition(c.nodes[:2]...)
	c.propose(c.nodes[0], 8)
	c.runFor(roundTrip)
	c.nodes[0].crash(true)
	clear(c.isCut)
	c.waitUntil(time.Second, "the successor is elected", func() bool { return c.nodes[1].status.Leader == c.nodes[1].id })
	if duration := c.waitForOtherLeader(c.nodes[0]); duration > roundTrip*3/2 {
		t.Errorf("the first commit took %v, at a round trip of %v", duration, roundTrip)
	}
}

// The third successor in turn has the longest log, so it refuses its vote to the first.
func TestReplicaThatRefusedItsVoteDoesNotDeposeTheWinner(t *testing.T) {
	for seed := range uint64(40) {
		roundTrip := time.Duration(40+seed) * time.Millisecond
		c := newSettledCluster(t, seed, roundTrip)
		term := c.nodes[0].status.Term
		c.syncLatency = 30 * time.Millisecond
		c.partition(c.nodes[0], c.nodes[3])
		c.propose(c.nodes[0], 8)
		c.runFor(roundTrip)
		c.nodes[0].crash(true)
		clear(c.isCut)
		c.waitForOtherLeader(c.nodes[0])
		if c.runFor(time.Second); c.findLeader().status.Term != term+1 {
			t.Errorf("seed %d: the term rose from %d to %d, expected one election", seed, term, c.findLeader().status.Term)
		}
	}
}
