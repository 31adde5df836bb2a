package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// restartOthers changes the leader, so that none remembers an acknowledgement of a stopped node.
func (c *testCluster) restartOthers(nodes []*testNode) {
	for _, n := range nodes {
		n.crash(true)
	}
	for _, n := range nodes {
		n.start(disk.TrustProven)
	}
	c.waitForLeader()
}

// The test cluster fails if the original elects a leader that lacks the entries which its copy has acknowledged.
func TestOriginalReturnsAfterItsCopyHasRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		nodes := c.nodes[:5]
		restored, backup, originalID := nodes[0], nodes[0].disk.Clone(), nodes[0].status.ID
		c.commitEntries(int(seed%3), 8)
		restored.crash(true)
		original := restored.disk
		c.restartOthers(nodes[1:])

		restored.disk = backup
		c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
			var m message
			if m.decode(data, from, to) == nil && m.from == originalID && m.kind != kindPoll && m.kind != kindReport {
				c.fail("the copy sent %+v under the original's ID", m)
			}
			return data
		}
		restored.start(disk.TrustRestored)
		c.waitForConvergence()
		nodes[3].crash(true)
		nodes[4].crash(true)
		c.commitEntries(2, 8)
		for _, n := range nodes[:3] {
			n.crash(true)
		}

		restored.disk, c.intercept = original, nil
		for _, n := range []*testNode{restored, nodes[3], nodes[4]} {
			n.start(disk.TrustProven)
		}
		c.expectNoLeader(3 * time.Second)
		nodes[1].start(disk.TrustProven)
		nodes[2].start(disk.TrustProven)
		c.waitForConvergence()
	})
}

// The copies hold uncommitted entries, and cannot be elected.
func TestRebootedVotersIgnoreLongerLogsOfCopies(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		leader := c.findLeader()
		follower := c.nodes[int(leader.id.Operator())%5]
		c.partition(leader, follower)
		c.propose(leader, 8)
		c.runFor(20 * time.Millisecond)
		for _, n := range c.nodes[:5] {
			n.crash(false)
		}
		clear(c.isCut)
		for _, n := range c.nodes[:5] {
			if n == leader || n == follower {
				n.start(disk.TrustRestored)
			} else {
				n.start(disk.TrustUnproven)
			}
		}
		c.waitForConvergence()
	})
}

// Its operator may have lost only the anchor, and can then vouch for the disk.
func TestCopyKeepsItsIDWhileTooFewVotersReport(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.crash(true)
	}
	c.nodes[2].start(disk.TrustRestored)
	c.expectNoLeader(2 * time.Second)
	c.nodes[2].crash(true)
	c.nodes[2].start(disk.TrustProven)
	c.commitEntries(1, 8)
}

func TestCopyOfAMovedReplicaIsRemoved(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		backup := c.nodes[0].disk.Clone()
		c.nodes[5].start(disk.TrustProven)
		c.waitUntil(10*time.Second, "the replica has moved", func() bool { return c.nodes[0].disk == nil && c.isConverged() })
		successor := c.nodes[5].status.ID
		c.nodes[0].disk = backup
		c.nodes[0].start(disk.TrustRestored)
		c.waitForConvergence()
		if c.nodes[5].status.ID != successor {
			c.fail("the copy has replaced voter %v", successor)
		}
	})
}

// Each round starts a backup or a disk that has run before, while some others restart and up to two are cut off.
func TestRandomRestoresAndFailbacksKeepCommittedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		type machine struct {
			disk  *memorydisk.Disk
			trust disk.Trust
		}
		n := f.nodes[f.random.IntN(5)]
		var stopped []machine
		for range 12 {
			f.runFor(f.drawDuration(3 * time.Second))
			if n.status.IsCaughtUp {
				n.trust = disk.TrustProven
			}
			n.crash(true)
			stopped = append(stopped, machine{n.disk.Clone(), disk.TrustRestored}, machine{n.disk, n.trust})
			for _, other := range f.nodes[:5] {
				if other != n && f.random.IntN(2) == 0 {
					other.crash(true)
					other.start(disk.TrustProven)
				}
			}
			f.runFor(f.drawDuration(time.Second))
			i := len(stopped) - 1 - f.random.IntN(1+f.random.IntN(len(stopped)))
			n.disk = stopped[i].disk
			n.start(stopped[i].trust)
			stopped = append(stopped[:i], stopped[i+1:]...)
			for range 2 {
				clear(f.isCut)
				if f.random.IntN(4) != 0 {
					f.partition(f.nodes[f.random.IntN(5)], f.nodes[f.random.IntN(5)])
				}
				f.runFor(f.drawDuration(2 * time.Second))
			}
		}
		f.isStopped = true
		f.heal()
	})
}

// A rolled-back replica that trusted a copy's report could follow a leader whose deposition both have forgotten.
func TestReportOfACopyIsNotOneOfThree(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.crash(true)
	}
	c.nodes[0].start(disk.TrustUnproven)
	c.nodes[1].start(disk.TrustRestored)
	if c.runFor(2 * time.Second); c.nodes[0].replica.hasAdoptedTerm {
		c.fail("the rebooted replica steps Raft messages on the reports of two voters and a copy")
	}
}

func TestThreeCopiesAwaitReportsAlthoughAllVotersReport(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.crash(true)
		n.start(disk.TrustRestored)
	}
	if c.expectNoLeader(2 * time.Second); !c.nodes[0].status.IsAwaitingReports {
		c.fail("a copy counts the reports of two voters as enough")
	}
}
