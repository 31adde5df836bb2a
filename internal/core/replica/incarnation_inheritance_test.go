package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkOriginalElectsNoLeader commits entries with the image on nodes[1], nodes[2] and nodes[3]. It then starts the original
// beside the first leader and successor.
func (c *testCluster) checkOriginalElectsNoLeader(original testNode, successor *testNode) error {
	c.t.Helper()
	c.partition(c.nodes[0], successor)
	c.waitUntil(3*time.Second, "the first leader has stepped down", func() bool { return !c.nodes[0].status.IsLeader })
	c.commitEntries(2, 8)
	for _, n := range c.nodes[1:4] {
		n.crash(true)
	}
	clear(c.isCut)
	c.hasDishonestPeers = true // The cluster then tolerates two logs.
	c.nodes[1].disk = original.disk
	c.nodes[1].start(disk.TrustProven)
	if c.runUntil(5*time.Second, func() bool { return c.findLeader() != nil }) {
		return errors.New("the original has elected a leader that lacks committed entries")
	}
	return nil
}

// The leader never hears the image, and the rebuilt replica at first hears only the leader.
func TestNewVoterInheritsIncarnationsFromAMajority(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched, rebuilt := c.nodes[1], c.nodes[4]
	c.runFor(time.Second)
	c.cutLink(switched, c.nodes[0])
	original := switched.startImage()
	c.waitUntil(time.Second, "the image has three reports", func() bool { return switched.replica.hasAdoptedTerm })
	for _, n := range c.nodes[1:4] {
		c.cutLink(rebuilt, n)
	}
	rebuilt.wipe()
	rebuilt.start(disk.TrustNone)
	c.runFor(2 * time.Second)
	if !rebuilt.status.IsVoter {
		clear(c.isCut)
		c.cutLink(switched, c.nodes[0])
		c.cutLink(switched, rebuilt)
		c.waitUntilCaughtUp(rebuilt)
	}
	c.runFor(100 * time.Millisecond)
	c.transferLeadership(c.nodes[2])
	if err := c.checkOriginalElectsNoLeader(original, rebuilt); err != nil {
		c.fail("%v", err)
	}
}

// The old node has missed the end of its move, and the image's membership is from before it. The leader and the new node, which
// never hear the image, could elect a leader with the original.
func TestImageCountsNoReportOfAReplacedVoter(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched, old, successor := c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	image := switched.disk.Clone()
	successor.start(disk.TrustNone)
	c.waitUntil(time.Second, "the move has begun", func() bool { return old.replica.membership.isJoint() })
	c.partition(old)
	c.waitUntilCaughtUp(successor)
	c.runFor(time.Second)

	delete(c.isCut, link{from: switched.id, to: old.id})
	delete(c.isCut, link{from: old.id, to: switched.id})
	c.cutLink(switched, c.nodes[0])
	c.cutLink(switched, successor)
	switched.crash(true)
	switched.disk = image
	switched.start(disk.TrustUnproven)
	c.runFor(time.Second)
	c.partition(c.nodes[0], successor)
	c.waitUntil(3*time.Second, "the first leader has stepped down", func() bool { return !c.nodes[0].status.IsLeader })
	if !switched.status.IsAwaitingReports || switched.replica.hasAdoptedTerm {
		c.fail("the image takes part with the reports of two voters")
	}
}

// The image starts while the request for the promotion is in transit, and the new voter then hears only the leader.
func TestVoterThatMissedAnImageDuringItsPromotionElectsNoLeader(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, switched, old, successor := c.nodes[0], c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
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
	for _, n := range c.nodes[1:5] {
		c.cutLink(successor, n)
	}
	c.cutLink(switched, leader)
	original := switched.startImage()
	c.waitUntil(time.Second, "the image has three reports", func() bool { return switched.replica.hasAdoptedTerm })
	c.intercept = nil
	c.transmit(link{from: successor.id, to: leader.id}, promotion)
	c.waitUntilCaughtUp(successor)
	c.waitUntil(3*time.Second, "the old replica is removed", func() bool { return old.disk == nil })
	c.transferLeadership(c.nodes[2])
	c.runFor(100 * time.Millisecond)
	knownbug.ExpectFailure(t, c.checkOriginalElectsNoLeader(original, successor))
}
