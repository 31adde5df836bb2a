package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// Neither rebooted replica has applied the end of a move, and a third operator is down.
func TestRebootedVoterCountsAVoterThatMissedItsOwnPromotion(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	rebooted, successor := c.nodes[3], c.nodes[9]
	c.runFor(time.Second)
	rebooted.crash(false)
	successor.start(disk.TrustNone)
	c.waitUntil(time.Second, "the move has begun", func() bool { return successor.replica.membership.isJoint() })
	successorID := successor.status.ID
	successor.crash(false)
	c.runFor(time.Second)
	if m := &c.waitForLeader().replica.membership; m.isJoint() || !m.hasVoter(successorID) {
		c.fail("the move has not finished")
	}
	c.nodes[0].crash(true)
	c.runFor(time.Second)
	rebooted.start(disk.TrustUnproven)
	successor.start(disk.TrustUnproven)
	c.waitUntil(10*time.Second, "four voters with their data elect a leader", func() bool { return c.findLeader() != nil })
	c.commitEntries(1, 8)
}
