package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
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
	var violation error
	if !c.runUntil(10*time.Second, func() bool { return c.findLeader() != nil }) {
		violation = errors.New("four voters with their data elect no leader")
	}
	knownbug.ExpectFailure(t, violation)
}
