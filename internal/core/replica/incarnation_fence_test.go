package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (c *testCluster) cutLink(a, b *testNode) {
	c.isCut[link{from: a.id, to: b.id}], c.isCut[link{from: b.id, to: a.id}] = true, true
}

func (c *testCluster) waitUntilCaughtUp(n *testNode) {
	c.t.Helper()
	c.waitUntil(5*time.Second, "the replica is a caught-up voter", func() bool { return n.status.IsCaughtUp })
}

func (c *testCluster) transferLeadership(to *testNode) {
	c.t.Helper()
	c.runFor(100 * time.Millisecond)
	c.waitForLeader().call(func(r *Replica) { r.TransferLeadership(to.id.Operator()) })
	c.waitUntil(time.Second, "the successor leads", func() bool { return to.status.IsLeader })
}

func TestLeaderThatNeverHeardAnImageFencesItsOriginal(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched, leader, follower := c.nodes[1], c.nodes[3], c.nodes[4]
	c.runFor(time.Second)
	c.cutLink(switched, leader)
	original := switched.startImage()
	c.waitUntilCaughtUp(switched)
	c.transferLeadership(leader)
	c.runFor(50 * time.Millisecond)

	suspendedLeader := leader.suspendProcess()
	c.partition(follower)
	c.commitEntries(2, 8)
	for _, n := range c.nodes[:3] {
		n.crash(true)
	}

	// The original gets no report, which would tell it of the image.
	c.intercept = func(_, _ cluster.NodeID, data []byte) []byte {
		if messageKind(data[1]) == kindPoll {
			return nil
		}
		return data
	}
	clear(c.isCut)
	switched.resumeProcess(original)
	leader.resumeProcess(suspendedLeader)
	c.propose(leader, 8)
	c.runFor(time.Second)
	if commit := max(leader.status.Commit, follower.status.Commit); commit > suspendedLeader.status.Commit {
		c.fail("the deposed leader has committed index %d", commit)
	}
}

// As a leader it would never learn of its image, whose vote is unmarked.
func TestSupersededOriginalWinsNoElection(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	switched := c.nodes[1]
	c.runFor(time.Second)
	original := switched.startImage()
	c.waitUntilCaughtUp(switched)
	switched.resumeProcess(original)
	c.intercept = func(from, _ cluster.NodeID, data []byte) []byte {
		if kind := messageKind(data[1]); kind == kindPoll || kind == kindPreVote && from != switched.id {
			return nil
		}
		return data
	}
	c.nodes[0].crash(true)
	c.expectNoLeader(3 * time.Second)
	c.intercept = nil
	c.nodes[0].start(disk.TrustProven)
	c.waitForConvergence()
}

func TestOriginalCatchesUpBesideTheLeaderThatFencesIt(t *testing.T) {
	for name, imageLinkCount := range map[string]int{"the image caught up": 4, "the image reached only the leader": 1} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 2*time.Millisecond)
			switched := c.nodes[4]
			c.runFor(time.Second)
			for _, n := range c.nodes[imageLinkCount:4] {
				c.cutLink(switched, n)
			}
			original := switched.startImage()
			c.runFor(time.Second)
			clear(c.isCut)
			switched.resumeProcess(original)
			c.commitEntries(2, 8)
			c.waitForConvergence()
		})
	}
}

func TestOneVoterFencesNoOtherReplica(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	liar := c.nodes[4].replica
	for _, n := range c.nodes[:4] {
		liar.incarnations.peers[liar.incarnations.selectPeerIndex(n.status.ID, &liar.membership)] = peerIncarnation{n.status.ID, incarnation{9, 9}}
	}
	c.nodes[0].crash(true)
	c.waitForOtherLeader(c.nodes[0])
	c.transferLeadership(c.nodes[1])
	c.nodes[4].crash(true)
	c.commitEntries(1, 8)
}

// One operator switches among machines that are suspended or stopped, and among images of them. The test cluster checks that no committed entry is lost.
func TestRandomSwitchesOfMachinesKeepCommittedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		nodes := f.nodes[:5]
		switched := nodes[f.random.IntN(5)]
		f.switchedNode = switched
		f.runFor(time.Second)
		var machines []testNode
		for range 30 {
			switch f.random.IntN(4) {
			case 0:
				machines = append(machines, switched.startImage())
			case 1:
				if len(machines) == 0 {
					break
				}
				i := f.random.IntN(len(machines))
				next := machines[i]
				machines[i] = switched.suspendProcess()
				if switched.resumeProcess(next); f.random.IntN(3) == 0 {
					switched.crash(true)
					switched.start(switched.trust)
				}
			case 2:
				if leader := f.findLeader(); leader != nil {
					leader.pausedUntil = f.now + f.drawDuration(3*time.Second)
				}
			}
			clear(f.isCut)
			side := slices.Clone(nodes)
			f.random.Shuffle(len(side), func(i, j int) { side[i], side[j] = side[j], side[i] })
			f.partition(side[:f.random.IntN(3)]...)
			f.runFor(f.drawDuration(1500 * time.Millisecond))
			if switched.status.IsCaughtUp {
				switched.trust = disk.TrustProven
			}
		}
		f.isStopped = true
		f.heal()
	})
}
