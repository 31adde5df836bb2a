package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// slowEnvironment is a network and disks at or within the limits at which leaders must stay.
type slowEnvironment struct {
	roundTrip, syncDuration time.Duration
	// slowDiskCount is the number of operators, from the last, whose syncs take syncDuration.
	slowDiskCount int
}

var slowEnvironments = []slowEnvironment{
	{190 * time.Millisecond, 0, 0},
	{220 * time.Millisecond, 0, 0},
	{300 * time.Millisecond, 0, 0},
	{2 * time.Millisecond, 150 * time.Millisecond, 5},
	{2 * time.Millisecond, 500 * time.Millisecond, 5},
	{2 * time.Millisecond, 500 * time.Millisecond, 3},
	{70 * time.Millisecond, 300 * time.Millisecond, 1},
	{300 * time.Millisecond, 500 * time.Millisecond, 3},
	{300 * time.Millisecond, 500 * time.Millisecond, 5},
	{450 * time.Millisecond, 0, 0},
	{450 * time.Millisecond, 300 * time.Millisecond, 5},
	{900 * time.Millisecond, 0, 0},
}

func (c *testCluster) setEnvironment(environment slowEnvironment) {
	c.latency = environment.roundTrip / 2
	for _, n := range c.nodes {
		if n.syncDuration = 0; int(n.id.Operator()) > cluster.OperatorCount-environment.slowDiskCount {
			n.syncDuration = environment.syncDuration
		}
	}
}

// runSlowEnvironments gives each run a loaded cluster, in which a leader has had time to adapt to the environment.
// No duration that run returns may exceed limit.
func runSlowEnvironments(t *testing.T, limit time.Duration, run func(c *testCluster, leader *testNode) time.Duration) {
	for _, environment := range slowEnvironments {
		t.Run(fmt.Sprint(environment.roundTrip, environment.syncDuration, environment.slowDiskCount), func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := *firstSeed; seed < *firstSeed+(*seedCount+3)/4; seed++ {
				c := newSettledCluster(t, seed, 2*time.Millisecond)
				c.setEnvironment(environment)
				c.jitter = c.latency / 16
				(&faultInjector{testCluster: c}).runClients()
				c.runFor(8*time.Second + c.drawDuration(time.Second))
				durations = append(durations, run(c, c.waitForLeader()))
			}
			slices.Sort(durations)
			t.Logf("median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
			if slices.Max(durations) > limit {
				t.Errorf("the maximum exceeds %v", limit)
			}
		})
	}
}

func (c *testCluster) waitForSuccessor(previous *testNode) time.Duration {
	c.t.Helper()
	return c.waitUntil(time.Minute, "another replica leads", func() bool { return c.findLeader() != nil && c.findLeader() != previous })
}

func TestLeaderStaysInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 1500*time.Millisecond, func(c *testCluster, leader *testNode) time.Duration {
		if c.runUntil(10*time.Second, func() bool { return !leader.status.IsLeader }) {
			c.fail("node %v lost the leadership", leader.id)
		}
		start := c.now
		c.commitEntries(1, 8)
		return c.now - start
	})
}

func TestThreeOperatorsElectALeaderInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 10*time.Second, func(c *testCluster, leader *testNode) time.Duration {
		closesLinks := c.random.IntN(2) == 0
		leader.crash(closesLinks)
		c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader })].crash(closesLinks)
		return c.waitForSuccessor(leader)
	})
}

func TestFourOperatorsElectALeaderInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 10*time.Second, func(c *testCluster, leader *testNode) time.Duration {
		leader.crash(c.random.IntN(2) == 0)
		return c.waitForSuccessor(leader)
	})
}

func TestLeadershipMovesUnderLoadInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 5*time.Second, func(c *testCluster, leader *testNode) time.Duration {
		leader.call(func(r *Replica) { r.TransferLeadership(1 + leader.id.Operator()%2) })
		return c.waitForSuccessor(leader)
	})
}

func TestLeadersReplicaMovesUnderLoadInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 30*time.Second, func(c *testCluster, leader *testNode) time.Duration {
		sibling := c.nodes[int(leader.id.Operator())+4]
		sibling.start(disk.TrustProven)
		return c.waitUntil(time.Minute, "the sibling is a voter", func() bool { return sibling.status.IsCaughtUp })
	})
}

func TestClusterRestartsInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSlowEnvironments(t, 15*time.Second, func(c *testCluster, _ *testNode) time.Duration {
		for _, n := range c.nodes[:5] {
			n.crash(false)
			n.start(disk.TrustUnproven)
		}
		return c.waitUntil(time.Minute, "all replicas catch up", func() bool {
			return !slices.ContainsFunc(c.nodes[:5], func(n *testNode) bool { return !n.status.IsCaughtUp })
		})
	})
}

// Node 2 could have been rolled back after its vote, and have voted again in the same term.
func TestVoteExpiresWhileAnotherIsPending(t *testing.T) {
	for _, hasVoterCrashed := range []bool{false, true} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		candidate, fastVoter, slowVoter := c.nodes[1], c.nodes[2], c.nodes[3]
		slowVoter.syncDuration = voteLifetime + 200*time.Millisecond
		c.commitEntries(1, 8)
		c.runFor(2 * time.Second)
		term := candidate.status.Term + 1
		c.nodes[4].crash(true)
		c.nodes[0].crash(true)
		c.waitUntil(time.Second, "node 1 has the vote of node 2", func() bool {
			return candidate.status.Term == term && candidate.replica.hasGrant(fastVoter.status.ID)
		})
		if hasVoterCrashed {
			fastVoter.crash(false)
		}
		c.runFor(2 * time.Second)
		if _, hasLeader := c.leaders[term]; hasLeader == hasVoterCrashed {
			c.fail("node 2 has crashed: %t; term %d has a leader: %t", hasVoterCrashed, term, hasLeader)
		}
	}
}

// Both first votes arrive expired. A voter that has restarted since may have voted for another candidate in between.
func TestRepeatedVoteOfARestartedVoterConfirmsNoEarlierOne(t *testing.T) {
	for secondNonce, expectsLeadership := range map[uint64]bool{1: true, 2: false} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		r := c.nodes[1].replica
		r.stepLibrary(&message{kind: kindTimeoutNow, from: r.leader, to: r.id, term: r.term})
		r.handleVoteResponse(&message{kind: kindVoteResponse, from: r.id, to: r.id, term: r.term})
		for _, nonce := range []uint64{1, secondNonce} {
			token := r.getVoteToken()
			r.now += 2 * voteLifetime
			for _, voter := range c.nodes[2:4] {
				r.handleVoteResponse(&message{kind: kindVoteResponse, from: voter.status.ID, to: r.id, term: r.term, token: token, hint: nonce})
			}
		}
		if isLeader := r.leader == r.id; isLeader != expectsLeadership {
			t.Errorf("after votes with the nonces 1 and %d, the candidate leads: %t", secondNonce, isLeader)
		}
	}
}

func TestCandidateThatCannotWinReleasesItsVoters(t *testing.T) {
	for name, impair := range map[string]func(*testCluster, *testNode){
		"stalled disk": func(c *testCluster, n *testNode) { n.stalledUntil = c.now + time.Minute },
		"no input": func(c *testCluster, n *testNode) {
			for _, peer := range c.nodes {
				c.isCut[link{from: peer.id, to: n.id}] = true
			}
		},
	} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		c.runFor(time.Second)
		term := c.nodes[0].status.Term
		c.nodes[0].call(func(r *Replica) { r.TransferLeadership(2) })
		impair(c, c.nodes[1])
		c.waitUntil(700*time.Millisecond, "a replica succeeds the candidate with "+name, func() bool {
			return c.findLeader() != nil && c.findLeader().status.Term > term+1
		})
	}
}

// Until Advance, Replica.log lacks the entry that arrived together with the request to campaign.
func TestEveryVoteRequestNamesTheCandidatesLastEntry(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, successor := c.nodes[0], c.nodes[1]
	var withheld [][]byte
	c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
		var m message
		leader.checkError(m.decode(data, from, to))
		if m.kind == kindVote && m.index != leader.status.LastIndex {
			c.fail("a vote request names index %d, expected %d", m.index, leader.status.LastIndex)
		}
		if from == leader.id && to == successor.id {
			withheld = append(withheld, data)
			return nil
		}
		return data
	}
	c.propose(leader, 8)
	leader.call(func(r *Replica) { r.TransferLeadership(2) })
	successor.call(func(r *Replica) {
		for _, data := range withheld {
			successor.checkError(r.Step(c.now, leader.id, data))
		}
		for range heartbeatTicks {
			r.nextTickAt = c.now
			r.Tick(c.now)
		}
	})
	if c.waitForOtherLeader(leader); c.findLeader() != successor {
		c.fail("node 1 did not take over")
	}
}
