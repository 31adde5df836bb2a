package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// rotateNodes returns the genesis nodes in an order that depends on seed, so that each role is the leader's in some seeds.
func (c *testCluster) rotateNodes(seed uint64) []*testNode {
	return slices.Concat(c.nodes[seed%5:5], c.nodes[:seed%5])
}

// requireServiceWithout stops two nodes, and requires an election and a commit of the other three.
func (c *testCluster) requireServiceWithout(first, second *testNode) {
	c.t.Helper()
	first.crash(true)
	second.crash(true)
	if leader := c.findLeader(); leader != nil {
		leader.pausedUntil = c.now + time.Second
		c.runFor(time.Second + 100*time.Millisecond)
	}
	c.commitEntries(1, 8)
}

func TestImageVotesBesideTheOnlyWitnessOfItsOriginalsRestart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		nodes := c.rotateNodes(seed)
		switched, witness := nodes[0], nodes[1]
		c.runFor(time.Second)
		image := switched.disk.Clone()
		c.partition(switched, witness)
		switched.crash(true)
		switched.start(disk.TrustProven)
		c.runFor(time.Second)
		switched.crash(true)
		witness.crash(true)
		clear(c.isCut)

		switched.disk = image
		switched.start(disk.TrustUnproven)
		c.waitUntilCaughtUp(switched)
		witness.start(disk.TrustProven)
		c.waitForConvergence()
		c.requireServiceWithout(nodes[3], nodes[4])
	})
}

func TestOriginalVotesBesideTheWitnessesOfAnAbandonedImage(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for witnessCount := 1; witnessCount <= 2; witnessCount++ {
			c := newSettledCluster(t, seed, 2*time.Millisecond)
			nodes := c.rotateNodes(seed)
			switched := nodes[0]
			c.runFor(time.Second)
			for _, n := range nodes[1+witnessCount:] {
				c.cutLink(switched, n)
			}
			original := switched.startImage()
			c.runFor(time.Second)
			clear(c.isCut)
			switched.resumeProcess(original)
			c.waitForConvergence()
			if witnessCount == 1 && seed%2 == 0 && c.waitForLeader() != switched {
				c.transferLeadership(switched)
			}

			term := c.waitForLeader().status.Term
			c.runFor(incarnationCheckInterval + 2*minRenewalInterval)
			if actual := c.waitForLeader().status.Term; actual != term {
				c.fail("the term is %d after the renewal, expected %d", actual, term)
			}
			c.requireServiceWithout(nodes[3], nodes[4])
		}
	})
}

func TestOriginalRenewsItsIncarnationOnlyOnceBesideItsImagesReporter(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	nodes := c.nodes[:5]
	c.runFor(time.Second)
	expected := nodes[0].replica.incarnations.own.number + 1
	suspended := nodes[0].suspendProcess()
	c.commitWithImage(nodes, 1)
	nodes[0].resumeProcess(suspended)
	nodes[3].start(disk.TrustProven)
	nodes[4].start(disk.TrustProven)
	c.waitUntil(time.Second, "the original does not lead", func() bool { return c.findLeader() == nil })
	c.expectNoLeader(3 * incarnationCheckInterval)
	if r := nodes[0].replica; !r.isRenewing || r.incarnations.own.number != expected {
		c.fail("the original has incarnation %d and isRenewing %t, expected %d and true", r.incarnations.own.number, r.isRenewing, expected)
	}
}

func TestEchoOfALearnerFinishesNoRenewal(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	nodes := c.nodes[:5]
	c.runFor(time.Second)
	expected := nodes[0].replica.incarnations.own.number + 1
	suspended := nodes[0].suspendProcess()
	c.commitWithImage(nodes, 1)
	nodes[0].resumeProcess(suspended)
	nodes[3].start(disk.TrustProven)
	nodes[4].start(disk.TrustProven)
	c.waitUntil(2*time.Second, "the original renews its incarnation", func() bool { return nodes[0].replica.isRenewing })

	// The learner hears only the original, so it inherits nothing of the image.
	nodes[1].wipe()
	c.cutLink(nodes[1], nodes[3])
	nodes[1].start(disk.TrustNone)
	c.expectNoLeader(incarnationCheckInterval)
	if actual := nodes[0].replica.incarnations.own.number; actual != expected {
		c.fail("the original has incarnation %d, expected %d", actual, expected)
	}
}

func TestRenewingOriginalStaysFenced(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, switched := c.nodes[0], c.nodes[1]
	c.runFor(time.Second)
	original := switched.startImage()
	c.waitUntilCaughtUp(switched)
	c.runFor(100 * time.Millisecond)
	for _, n := range c.nodes[2:5] {
		c.cutLink(switched, n)
	}
	c.switchedNode = switched
	switched.resumeProcess(original)
	c.commitEntries(2, 8)
	c.runFor(2 * time.Second)
	if !switched.replica.isRenewing || switched.status.LastIndex >= leader.status.LastIndex {
		c.fail("the original has index %d and isRenewing %t, expected less than %d and true", switched.status.LastIndex, switched.replica.isRenewing, leader.status.LastIndex)
	}
}

func TestFalseEchoesOfOneVoterStartNoRecovery(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		nodes := c.rotateNodes(seed)
		c.runFor(time.Second)
		own := &nodes[1].replica.incarnations.own
		firstNumber := own.number
		c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
			var m message
			if err := m.decode(data, from, to); err != nil || from != nodes[0].id || m.kind != kindReport {
				return data
			}
			m.commit, m.hint = 1000, 1
			return m.encode(nil)
		}
		hasRecoveringReplica := func() bool {
			return slices.ContainsFunc(nodes, func(n *testNode) bool { return !n.status.IsCaughtUp })
		}
		const duration = 2 * incarnationCheckInterval
		if c.runUntil(duration, hasRecoveringReplica) {
			c.fail("a replica has begun to recover")
		}
		if count, limit := own.number-firstNumber, uint64(duration/minRenewalInterval); count == 0 || count > limit {
			c.fail("a replica has renewed its incarnation %d times, expected 1 to %d", count, limit)
		}
		c.requireServiceWithout(nodes[1], nodes[2])
	})
}
