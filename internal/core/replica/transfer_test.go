package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestPendingTransferGetsNoSecondSuccessor(t *testing.T) {
	c := newSettledCluster(t, 1, 70*time.Millisecond)
	c.nodes[3].crash(true)
	c.nodes[4].crash(true)
	leader := c.nodes[0]
	leader.call(func(r *Replica) {
		r.TransferLeadership(2)
		r.TransferLeadership(3)
	})
	if c.waitForOtherLeader(leader); c.nodes[2].replica.GetVote() != c.nodes[1].id {
		c.fail("node 2 voted for %v, expected the first successor", c.nodes[2].replica.GetVote())
	}
}

// waitForJointMembership starts the sibling of node 1, and returns once the leader has applied its promotion.
func (c *testCluster) waitForJointMembership() (outgoing, incoming *testNode) {
	outgoing, incoming = c.nodes[1], c.nodes[6]
	incoming.start(disk.TrustProven)
	c.waitUntil(3*time.Second, "the membership is joint", func() bool { return c.nodes[0].replica.membership.isJoint() })
	return outgoing, incoming
}

func TestIncomingVoterIsNotDrawnAsSuccessor(t *testing.T) {
	c := newSettledCluster(t, 1, 70*time.Millisecond)
	_, incoming := c.waitForJointMembership()
	c.runFor(20 * time.Millisecond)
	for range 50 {
		if c.nodes[0].replica.drawSuccessor().id == incoming.status.ID {
			c.fail("the incoming voter was drawn")
		}
	}
}

// The new leader commits the removal without an answer of the outgoing voter.
func TestOutgoingVoterLearnsOfItsRemovalFromANewLeader(t *testing.T) {
	c := newSettledCluster(t, 1, 70*time.Millisecond)
	outgoing, _ := c.waitForJointMembership()
	previous := c.nodes[0]
	c.waitUntil(time.Second, "the removal is proposed", func() bool { return previous.replica.isChangePending })
	c.runFor(40 * time.Millisecond)
	previous.crash(true)
	for _, peer := range c.nodes {
		c.isCut[link{from: outgoing.id, to: peer.id}] = true
	}
	c.waitForOtherLeader(previous)
	c.waitUntil(100*time.Millisecond, "the outgoing voter knows of it", func() bool { return outgoing.status.IsReplaced })
}
