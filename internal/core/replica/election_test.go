package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// newSettledCluster returns a converged cluster that node 0 leads. Durations are virtual time.
func newSettledCluster(t testing.TB, seed uint64, roundTrip time.Duration) *testCluster {
	c := newTestCluster(t, seed, 0)
	c.latency = roundTrip / 2
	c.commitEntries(3, 8)
	c.waitForConvergence()
	if c.findLeader() != c.nodes[0] {
		c.fail("node 0 does not lead shard 0")
	}
	return c
}

func (c *testCluster) waitForOtherLeader(previous *testNode) time.Duration {
	c.t.Helper()
	return c.waitUntil(3*time.Second, "another replica leads", func() bool {
		leader := c.findLeader()
		return leader != nil && leader != previous
	})
}

func (c *testCluster) expectNoLeader(duration time.Duration) {
	c.t.Helper()
	if c.runUntil(duration, func() bool { return c.findLeader() != nil }) {
		c.fail("node %v leads, expected no leader", c.findLeader().id)
	}
}

func TestNewClusterSpreadsLeaders(t *testing.T) {
	for shard := range cluster.Shard(10) {
		c := newTestCluster(t, uint64(shard), shard)
		if leader := c.waitForLeader(); leader != c.nodes[shard%5] || c.now > 100*time.Millisecond {
			c.fail("node %v leads shard %d", leader.id, shard)
		}
	}
}

func TestFailoverTime(t *testing.T) {
	for _, test := range []struct {
		roundTrip   time.Duration
		closesLinks bool
		medianLimit time.Duration
	}{
		{2 * time.Millisecond, true, 50 * time.Millisecond},
		{2 * time.Millisecond, false, 300 * time.Millisecond},
		{70 * time.Millisecond, true, 300 * time.Millisecond},
		{70 * time.Millisecond, false, 500 * time.Millisecond},
	} {
		var durations []time.Duration
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			c := newSettledCluster(t, seed, test.roundTrip)
			c.runFor(c.drawDuration(100 * time.Millisecond))
			c.nodes[0].crash(test.closesLinks)
			durations = append(durations, c.waitForOtherLeader(c.nodes[0]))
		}
		slices.Sort(durations)
		median, longest := durations[len(durations)/2], durations[len(durations)-1]
		t.Logf("%+v: median %v, p99 %v, maximum %v", test, median, durations[len(durations)*99/100], longest)
		if median > test.medianLimit || longest > 1500*time.Millisecond {
			t.Errorf("%+v: failover takes too long", test)
		}
	}
}

// The leader's links stay open, and no request to campaign reaches a successor.
func TestFollowersNoticeLeaderThatStepsDown(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	term := c.nodes[0].status.Term
	c.partition(c.nodes[4])
	c.nodes[0].call(func(r *Replica) { r.Resign(5) })
	if elapsed := c.waitForOtherLeader(c.nodes[0]); elapsed >= electionTicks*TickInterval/2 || c.findLeader().status.Term != term+1 {
		c.fail("the successor took %v, expected less than half an election timeout and term %d", elapsed, term+1)
	}
}

func TestOnlyElectableLeaderReplicatesBeforeResigning(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader := c.nodes[0]
	c.nodes[3].crash(true)
	c.nodes[4].crash(true)
	c.partition(leader)
	c.propose(leader, 8)
	c.partition(c.nodes[1])
	c.runFor(time.Second)
	clear(c.isCut)
	c.waitUntil(time.Second, "node 0 is elected", func() bool { return leader.replica.role == raft.StateLeader })
	leader.call(func(r *Replica) { r.Resign(2) })
	if c.waitForLeader() != leader || len(c.leaders) != 2 {
		c.fail("the terms have leaders %v, expected node 0 to keep its second", c.leaders)
	}
}

func TestCampaignRepeatsUnansweredPreVote(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.partition(c.nodes[1])
	c.nodes[0].crash(true)
	c.runFor(2 * TickInterval)
	clear(c.isCut)
	c.intercept = func(from, _ cluster.NodeID, data []byte) []byte {
		if messageKind(data[1]) == kindPreVote && from != c.nodes[1].id {
			return nil
		}
		return data
	}
	if elapsed := c.waitForOtherLeader(c.nodes[0]); elapsed > (preVoteRetryTicks+1)*TickInterval {
		c.fail("the election took %v after the partition", elapsed)
	}
}

// Node 1 has the highest priority and repeats its pre-vote, but receives no answer. At this round trip a pause
// for it is as long as an election timeout.
func TestRivalThatCannotWinPausesOnlyOneCampaign(t *testing.T) {
	const roundTrip = (yieldTicks - 2) * TickInterval
	// The staggered start and one pause. Then a round trip each for noticing the crash and the rival, the
	// pre-vote, the vote and the first entry.
	const limit = (2*staggerTicks+yieldTicks+cluster.OperatorCount)*TickInterval + 4*roundTrip + TickInterval
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		c := newSettledCluster(t, seed, roundTrip)
		c.runFor(c.drawDuration(100 * time.Millisecond))
		for _, n := range c.nodes {
			c.isCut[link{from: n.id, to: c.nodes[1].id}] = true
		}
		c.nodes[0].crash(true)
		if elapsed := c.waitForOtherLeader(c.nodes[0]); elapsed > limit {
			t.Errorf("seed %d: the election took %v, expected at most %v", seed, elapsed, limit)
		}
	}
}

func TestElectionOutlastsSlowDisks(t *testing.T) {
	c := newSettledCluster(t, 1, 150*time.Millisecond)
	c.syncLatency = 140 * time.Millisecond
	c.nodes[0].crash(true)
	c.waitUntil(20*time.Second, "a replica leads", func() bool { return c.findLeader() != nil })
}

func TestLeadershipIsStable(t *testing.T) {
	c := newSettledCluster(t, 1, 70*time.Millisecond)
	c.jitter = 20 * time.Millisecond
	term := c.nodes[0].status.Term
	for i := range 24 {
		switch follower := c.nodes[1+i%4]; i % 5 {
		case 0:
			follower.pausedUntil = c.now + time.Second
		case 1:
			c.partition(follower)
		case 2:
			follower.crash(true)
			follower.start(disk.TrustUnproven)
		case 3:
			follower.call(func(r *Replica) { r.HandleDisconnect(c.nodes[0].id) })
		}
		c.commitEntries(2, 8)
		c.runFor(time.Second)
		clear(c.isCut)
		c.waitForConvergence()
	}
	if status := c.nodes[0].status; !status.IsLeader || status.Term != term {
		c.fail("leadership of term %d was disrupted", term)
	}
}

func TestTransferLeadership(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.nodes[2].crash(true)
	c.runFor(10 * time.Millisecond)
	c.nodes[0].call(func(r *Replica) { r.TransferLeadership(3) })
	c.commitEntries(1, 8) // A transfer to a node that is down must not block proposals.
	c.nodes[0].call(func(r *Replica) { r.TransferLeadership(4) })
	if elapsed := c.waitForOtherLeader(c.nodes[0]); c.findLeader() != c.nodes[3] || elapsed > 50*time.Millisecond {
		c.fail("node 3 did not take over at once")
	}
}

func TestLeaderWithStalledDiskResigns(t *testing.T) {
	for _, losesTransfer := range []bool{false, true} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		c.intercept = func(_, _ cluster.NodeID, data []byte) []byte {
			if losesTransfer && messageKind(data[1]) == kindTimeoutNow {
				return nil
			}
			return data
		}
		c.nodes[0].stalledUntil = c.now + time.Minute
		c.propose(c.nodes[0], 8)
		limit := map[bool]time.Duration{false: 300 * time.Millisecond, true: time.Second}[losesTransfer]
		if elapsed := c.waitForOtherLeader(c.nodes[0]); elapsed < 240*time.Millisecond || elapsed > limit {
			c.fail("leadership moved after %v, expected 250ms to %v", elapsed, limit)
		}
		c.commitEntries(1, 8)
	}
}

func TestQuorumNeedsThreeUnmarkedVotesOrAnyFour(t *testing.T) {
	r := newSettledCluster(t, 1, 2*time.Millisecond).nodes[0].replica
	for voterCount, markedQuorum := range map[int]int{5: 4, 4: 3} {
		var voters voterSet
		copy(voters[:], r.membership.voters[:voterCount])
		for total := range voterCount + 1 {
			for unmarked := range total + 1 {
				r.grants = []grant{{message: message{from: newID(0x102, 7)}}} // A learner's vote never counts.
				for i, voter := range voters[:total] {
					r.grants = append(r.grants, grant{message: message{from: voter}})
					r.grants[i+1].setFlag(flagMarked, i >= unmarked)
				}
				if got, expected := hasQuorum(r.grants, voters), unmarked >= 3 || total >= markedQuorum; got != expected {
					t.Errorf("%d of %d votes, of which %d are unmarked: quorum is %t, expected %t", total, voterCount, unmarked, got, expected)
				}
			}
		}
	}
}

func TestCandidateDiscardsLateVotes(t *testing.T) {
	for pause, expectsLeadership := range map[time.Duration]bool{100 * time.Millisecond: true, 450 * time.Millisecond: false} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		c.nodes[0].crash(true)
		candidate := c.nodes[1]
		firstTerm := candidate.status.Term + 1
		c.waitUntil(time.Second, "node 1 asks for votes", func() bool { return candidate.status.Term == firstTerm })
		candidate.pausedUntil = c.now + pause
		c.runFor(20 * time.Millisecond)
		c.partition(c.nodes[2])
		c.partition(candidate)
		c.runFor(time.Second)
		if _, found := c.leaders[firstTerm]; found != expectsLeadership {
			c.fail("after a pause of %v, term %d has a leader: %t", pause, firstTerm, found)
		}
	}
}
