package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// commitWithImage commits entries with an image of nodes[0] and nodes[1:3], and stops all five. It restores the original's disk.
func (c *testCluster) commitWithImage(nodes []*testNode, informedCount int) {
	original := nodes[0].disk
	nodes[0].disk = original.Clone()
	c.restartOthers(nodes[1:])
	for _, n := range nodes[3+informedCount:] {
		n.crash(true)
	}
	nodes[0].start(disk.TrustUnproven)
	c.waitUntil(10*time.Second, "the image has caught up", func() bool { return nodes[0].status.IsCaughtUp })
	c.runFor(100 * time.Millisecond)
	for _, n := range nodes[3 : 3+informedCount] {
		n.crash(true)
	}
	c.commitEntries(2, 8)
	for _, n := range nodes[:3] {
		n.crash(true)
	}
	nodes[0].disk = original
}

// resumeProcess continues the process of suspended, which is an earlier copy of n.
func (n *testNode) resumeProcess(suspended testNode) {
	*n = suspended
	n.isAdvanceScheduled = false
	n.call(func(r *Replica) { // The completion of a sync is lost while the process is suspended.
		n.disk.Sync()
		r.HandlePersisted(len(r.writes))
		n.isSyncScheduled = false
	})
	var tick func()
	tick = func() {
		n.call(func(r *Replica) {
			if r == suspended.replica {
				r.Tick(n.cluster.now)
				n.cluster.schedule(TickInterval, tick)
			}
		})
	}
	tick()
}

// suspendProcess stops n without closing its links, and returns the argument of resumeProcess.
func (n *testNode) suspendProcess() testNode {
	suspended := *n
	n.replica, n.status = nil, Status{}
	return suspended
}

// startImage suspends n, and starts an image of it that has the anchor.
func (n *testNode) startImage() (original testNode) {
	original = n.suspendProcess()
	n.disk = n.disk.Clone()
	n.start(disk.TrustUnproven)
	return original
}

func TestRunningOriginalElectsNoLeaderAfterItsImageHasRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		for informedCount := 1; informedCount <= 2; informedCount++ {
			c := newSettledCluster(t, seed, 2*time.Millisecond)
			nodes := slices.Clone(c.nodes[:5])
			nodes[0], nodes[seed%5] = nodes[seed%5], nodes[0]
			c.runFor(time.Second)
			original, suspended := nodes[0], *nodes[0]
			original.replica, original.status = nil, Status{}
			c.commitWithImage(nodes, informedCount)

			original.resumeProcess(suspended)
			nodes[3].start(disk.TrustProven)
			nodes[4].start(disk.TrustProven)
			c.waitUntil(time.Second, "the original does not lead", func() bool { return c.findLeader() == nil })
			c.expectNoLeader(5 * time.Second)
			nodes[1].start(disk.TrustProven)
			nodes[2].start(disk.TrustProven)
			c.waitForConvergence()

			// The original's vote counts again.
			if informedCount == 2 {
				c.runFor(100 * time.Millisecond)
				nodes[1].crash(true)
				nodes[2].crash(true)
				c.commitEntries(1, 8)
			}
		}
	})
}

func TestRebootedOriginalThatRestartsAloneStaysBehindItsImage(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		nodes := c.nodes[:5]
		nodes[0].crash(true)
		c.commitWithImage(nodes, 1+int(seed%2))
		for range 3 {
			nodes[0].start(disk.TrustUnproven)
			c.runFor(time.Second)
			nodes[0].crash(true)
		}
		for _, n := range []*testNode{nodes[0], nodes[3], nodes[4]} {
			n.start(disk.TrustProven)
		}
		c.expectNoLeader(5 * time.Second)
	})
}

func TestImageOfAnUnannouncedIncarnationTakesAnother(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.nodes[0].crash(true)
	c.partition(c.nodes[0])
	c.nodes[0].start(disk.TrustProven)
	c.runFor(100 * time.Millisecond)
	c.failBack(disk.TrustUnproven, func(*testNode) {
		clear(c.isCut)
		c.waitForConvergence()
		c.runFor(100 * time.Millisecond)
	})
}

func TestPausedLeaderCountsNoAcknowledgementOfASupersededOriginal(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.runFor(time.Second)
	leader := c.waitForLeader()
	nodes := slices.DeleteFunc(slices.Clone(c.nodes[:5]), func(n *testNode) bool { return n == leader })
	original, suspendedOriginal := nodes[0], *nodes[0]
	original.disk = original.disk.Clone()
	original.start(disk.TrustUnproven)
	c.runFor(time.Second)
	c.waitForConvergence()

	suspendedLeader := *leader
	leader.replica, leader.status = nil, Status{}
	c.partition(nodes[3])
	c.commitEntries(2, 8)
	for _, n := range nodes[:3] {
		n.crash(true)
	}

	c.hasDishonestPeers = true // The cluster then tolerates two logs.
	clear(c.isCut)
	original.resumeProcess(suspendedOriginal)
	leader.resumeProcess(suspendedLeader)
	c.propose(leader, 8)
	if c.runUntil(3*time.Second, func() bool { return leader.status.Commit > suspendedLeader.status.Commit }) {
		c.fail("the deposed leader has committed an entry")
	}
}
