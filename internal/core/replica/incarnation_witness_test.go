package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkElectionWithout stops two nodes and pauses any leader, and returns an error unless the other three elect one.
func (c *testCluster) checkElectionWithout(first, second *testNode) error {
	first.crash(true)
	second.crash(true)
	if leader := c.findLeader(); leader != nil {
		leader.pausedUntil = c.now + time.Second
		c.runFor(time.Second + 100*time.Millisecond)
	}
	if !c.runUntil(10*time.Second, func() bool { return c.findLeader() != nil }) {
		return errors.New("three voters that had caught up elect no leader")
	}
	return nil
}

func TestImageVotesBesideTheOnlyWitnessOfItsOriginalsRestart(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched, witness := c.nodes[1], c.nodes[2]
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
	c.runFor(10 * time.Second)
	knownbug.ExpectFailure(t, c.checkElectionWithout(c.nodes[4], c.nodes[0]))
}

func TestOriginalVotesBesideTheWitnessesOfAnAbandonedImage(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched := c.nodes[1]
	c.runFor(time.Second)
	c.cutLink(switched, c.nodes[4])
	c.cutLink(switched, c.nodes[0])
	original := switched.startImage()
	c.runFor(time.Second)
	clear(c.isCut)
	switched.resumeProcess(original)
	c.waitForConvergence()
	c.runFor(10 * time.Second)
	knownbug.ExpectFailure(t, c.checkElectionWithout(c.nodes[4], c.nodes[0]))
}
