package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The original catches up beside only the leader and a replaced voter, so the three others let its image take the same number.
// isFenced compares only numbers, so the resumed original acknowledges entries that the image's unmarked vote can then drop.
func TestRunningOriginalWithItsImagesNumberAcknowledgesNoEntry(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, switched, old, successor := c.nodes[0], c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	switched.crash(true)
	imageDisk := switched.disk.Clone()
	old.crash(true)
	successor.start(disk.TrustNone)
	c.waitUntil(5*time.Second, "the successor is a voter", func() bool { return successor.status.IsVoter })
	c.runFor(100 * time.Millisecond)
	for _, n := range []*testNode{leader, c.nodes[2], c.nodes[3], successor} {
		c.cutLink(old, n)
	}
	old.start(disk.TrustProven)
	c.startBesideLeaderAnd(switched, old)
	c.waitUntilCaughtUp(switched)
	c.runFor(100 * time.Millisecond)

	original := switched.suspendProcess()
	leader.crash(true)
	old.crash(true)
	clear(c.isCut)
	switched.disk = imageDisk
	switched.start(disk.TrustUnproven)
	c.waitUntilCaughtUp(switched)

	switched.suspendProcess()
	// A new leader relies on none of the image's acknowledgements.
	next := c.nodes[2]
	if c.waitForLeader() == next {
		next = c.nodes[3]
	}
	c.transferLeadership(next)
	leader = next
	for _, n := range c.nodes {
		if n != leader && n != switched {
			c.cutLink(switched, n)
		}
	}
	switched.resumeProcess(original)
	c.commitEntries(2, 8)
	c.runFor(time.Second)
	var err error
	if r := switched.replica; !r.mayBeRolledBack && r.log.lastIndex == leader.replica.log.lastIndex {
		err = fmt.Errorf("the original has appended up to index %d with incarnation %v, expected a fence", r.log.lastIndex, r.incarnations.own)
	}
	knownbug.ExpectFailure(t, err)
}
