package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The rebooted original restarts beside a voter that has missed its image and a restored copy of a reporter. Its operator then vouches.
func TestRebootedOriginalThatRestartsBesideARestoredCopyStaysBehindItsImage(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		switched, reporter, restored, absent := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[4]
		c.runFor(time.Second)
		switched.crash(true)
		absent.crash(true)
		original, backup := switched.disk.Clone(), restored.disk.Clone()
		switched.start(disk.TrustUnproven)
		c.waitUntilCaughtUp(switched)
		reporter.crash(true)
		c.commitEntries(2, 8)
		for _, n := range []*testNode{switched, restored, c.nodes[3]} {
			n.crash(true)
		}

		switched.disk, restored.disk = original, backup
		restored.start(disk.TrustRestored)
		absent.start(disk.TrustProven)
		for range 3 {
			switched.start(disk.TrustUnproven)
			c.runFor(time.Second)
			switched.crash(true)
		}
		reporter.start(disk.TrustProven)
		switched.start(disk.TrustProven)
		c.expectNoLeader(5 * time.Second)
	})
}

// startBesideLeaderAnd starts original with links to only the leader and peer.
func (c *testCluster) startBesideLeaderAnd(original, peer *testNode) {
	leader := c.waitForLeader()
	for _, n := range c.nodes {
		if n != original && n != leader && n != peer {
			c.cutLink(original, n)
		}
	}
	original.start(disk.TrustProven)
}

// expectRestartKeepsIncarnation restarts original after its catch-up, and fails if it takes another incarnation.
func (c *testCluster) expectRestartKeepsIncarnation(original *testNode) {
	c.t.Helper()
	c.waitUntilCaughtUp(original)
	c.runFor(100 * time.Millisecond)
	expected := original.replica.incarnations.own
	original.crash(true)
	original.start(disk.TrustProven)
	if actual := original.replica.incarnations.own; actual != expected {
		c.fail("the second restart has incarnation %v, expected %v", actual, expected)
	}
}

// The copy has forgotten any image, whose reporters can be its original and the two other voters.
func TestOriginalKeepsItsNumberAfterCatchingUpBesideARestoredCopy(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	original, restored := c.nodes[1], c.nodes[4]
	c.runFor(time.Second)
	original.crash(true)
	restored.crash(true)
	c.cutLink(restored, c.waitForLeader()) // The copy then keeps the voter's ID.
	restored.start(disk.TrustRestored)
	c.startBesideLeaderAnd(original, restored)
	c.expectRestartKeepsIncarnation(original)
}

// holdPromotion stops a move's successor once it has inherited the incarnations, and returns the delivery of its request for the
// promotion. A start that only the leader and the old voter hear from then on is unknown to the three others, an image's possible reporters.
func (c *testCluster) holdPromotion(successor *testNode) (deliverPromotion func()) {
	var promotion []byte
	c.intercept = func(_, _ cluster.NodeID, data []byte) []byte {
		if messageKind(data[1]) == kindPromote {
			promotion = data
			return nil
		}
		return data
	}
	successor.start(disk.TrustNone)
	c.waitUntil(time.Second, "the learner asks for its promotion", func() bool { return promotion != nil })
	successor.crash(true)
	c.intercept = nil
	return func() { c.waitForLeader().call(func(r *Replica) { _ = r.Step(r.now, successor.id, promotion) }) }
}

func TestOriginalKeepsItsNumberAfterCatchingUpBesideAnOutgoingVoter(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	original, old, successor := c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	original.crash(true)
	deliverPromotion := c.holdPromotion(successor)
	// The promotion commits with the original, and the joint configuration then lasts.
	c.intercept = func(_, to cluster.NodeID, data []byte) []byte {
		if messageKind(data[1]) == kindAppend && to != original.id && to != old.id {
			return nil
		}
		return data
	}
	deliverPromotion()
	c.startBesideLeaderAnd(original, old)
	c.expectRestartKeepsIncarnation(original)
}

func TestOriginalKeepsItsNumberAfterCatchingUpJustBeforeAPromotion(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	original, old, successor := c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	oldID := old.status.ID
	original.crash(true)
	deliverPromotion := c.holdPromotion(successor)
	c.startBesideLeaderAnd(original, old)
	c.waitUntilCaughtUp(original)
	deliverPromotion()
	c.runFor(100 * time.Millisecond)
	if c.waitForLeader().replica.membership.hasVoter(oldID) {
		c.fail("voter %v has not been replaced", oldID)
	}
	c.expectRestartKeepsIncarnation(original)
}
