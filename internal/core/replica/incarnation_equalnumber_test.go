package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// An original's restart and its image have taken one number, and the report of the restart arrives first.
func TestNewVoterInheritsAnImageWithItsOriginalsNumber(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	r, id := c.nodes[4].replica, c.nodes[1].status.ID
	original, image := peerIncarnation{id, incarnation{9, 1}}, peerIncarnation{id, incarnation{9, 2}}
	for i, reported := range []peerIncarnation{original, original, image, original} {
		var known incarnations
		known.peers[0] = reported
		r.inheritIncarnations(&known, &r.membership)
		if stored, expected := r.incarnations.findPeer(id), i >= 2; stored.supersedes(original.incarnation) != expected {
			t.Errorf("after report %d the new voter has stored %v, which supersedes the original: %t", i, stored, !expected)
		}
	}
}

// The two peers that hear the original's first restart may include a replaced voter, so they prove nothing about an image.
func TestOriginalKeepsItsNumberUntilItHasCaughtUp(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	original, old, successor := c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	original.crash(true)
	successor.start(disk.TrustNone)
	c.waitUntil(time.Second, "the move has begun", func() bool { return old.replica.membership.isJoint() })
	c.partition(old)
	c.waitUntilCaughtUp(successor)
	c.runFor(time.Second)

	clear(c.isCut)
	c.partition(original, old, c.nodes[3])
	original.start(disk.TrustProven)
	c.runFor(time.Second)
	expected := original.replica.incarnations.own
	if count := original.replica.echoingOperators.Len(); count != 2 {
		c.fail("%d operators have echoed the original, expected 2", count)
	}
	original.crash(true)
	original.start(disk.TrustProven)
	if actual := original.replica.incarnations.own; actual != expected {
		c.fail("the second restart has incarnation %v, expected %v", actual, expected)
	}
}

// Only one current voter hears the restart, so an image can take the same number from the other three.
func TestOriginalKeepsItsNumberAfterCatchingUpBesideAReplacedVoter(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	original, old, successor := c.nodes[1], c.nodes[4], c.nodes[9]
	c.runFor(time.Second)
	original.crash(true)
	successor.start(disk.TrustNone)
	c.waitUntil(time.Second, "the move has begun", func() bool { return old.replica.membership.isJoint() })
	c.partition(old)
	c.waitUntilCaughtUp(successor)
	c.runFor(time.Second)

	delete(c.isCut, link{from: original.id, to: old.id})
	delete(c.isCut, link{from: old.id, to: original.id})
	for _, n := range []*testNode{c.nodes[2], c.nodes[3], successor} {
		c.cutLink(original, n)
	}
	original.start(disk.TrustProven)
	c.waitUntilCaughtUp(original)
	c.runFor(time.Second)
	expected := original.replica.incarnations.own
	original.crash(true)
	original.start(disk.TrustProven)
	if actual := original.replica.incarnations.own; actual != expected {
		c.fail("the second restart has incarnation %v, expected %v", actual, expected)
	}
}

// Neither the image nor the rebuilt replica hears nodes[3], the only remaining holder of the original's number.
func TestNewVoterCountsNoReportOfAPossibleImage(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	rebuilt, witness, switched := c.nodes[2], c.nodes[3], c.nodes[4]
	c.runFor(time.Second)
	c.cutLink(witness, rebuilt)
	c.cutLink(witness, switched)
	rebuilt.wipe()
	switched.startImage()
	rebuilt.start(disk.TrustNone)
	c.runFor(2 * time.Second)
	if rebuilt.status.IsVoter {
		c.fail("the rebuilt replica has become a voter with the reports of two voters and an image")
	}
	clear(c.isCut)
	c.waitForConvergence()
}
