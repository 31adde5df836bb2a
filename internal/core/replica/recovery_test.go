package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestTwoReportsSufficeOnlyForProvenDisk(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.crash(true)
	}
	c.nodes[2].start(disk.TrustUnproven)
	c.expectNoLeader(5 * time.Second)
	c.nodes[2].crash(true)
	c.nodes[2].start(disk.TrustProven)
	c.expectNoLeader(reportLifetime)
	c.waitUntil(600*time.Millisecond, "node 2 catches up", func() bool { return c.nodes[2].status.IsCaughtUp })
	c.commitEntries(1, 8)
}

func TestClusterRestartsAfterPowerLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 10*time.Millisecond)
		for range 20 {
			c.propose(c.nodes[0], 8)
			c.runFor(c.drawDuration(time.Millisecond))
		}
		for _, n := range c.nodes[:5] {
			n.crash(false)
		}
		for _, n := range c.nodes[:5] {
			n.start(disk.TrustUnproven)
		}
		c.waitUntil(2*time.Second, "all replicas converge", c.isConverged)
	})
}

// loseAcknowledgedEntries commits entries on nodes 0, 1 and 2 only, and rolls node 2 back to before
// them. It leaves node 2 down.
func loseAcknowledgedEntries(c *testCluster) {
	backup := c.nodes[2].disk.Clone()
	c.partition(c.nodes[3], c.nodes[4])
	c.commitEntries(5, 8)
	c.nodes[2].crash(false)
	c.nodes[2].disk = backup
}

func TestRolledBackVoterCannotElectStaleLog(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		loseAcknowledgedEntries(c)
		c.nodes[0].crash(false)
		clear(c.isCut)
		// Node 1, the only holder of the entries, reaches only node 2 and cannot be elected.
		c.partition(c.nodes[1], c.nodes[2])
		for _, n := range c.nodes[3:5] {
			delete(c.isCut, link{from: n.id, to: c.nodes[2].id})
			delete(c.isCut, link{from: c.nodes[2].id, to: n.id})
		}
		c.nodes[2].start(disk.TrustUnproven)
		c.expectNoLeader(3 * time.Second)
		clear(c.isCut)
		if c.waitForLeader() != c.nodes[1] {
			c.fail("node 1 has the longest log, but does not lead")
		}
	})
}

// Even if the anchor was restored with the data in the same boot, three reports protect the log.
func TestRollbackThatAnchorMissesIsSafeWithThreePeers(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		loseAcknowledgedEntries(c)
		c.nodes[0].crash(false)
		clear(c.isCut)
		c.nodes[2].start(disk.TrustProven)
		if c.waitForLeader() != c.nodes[1] {
			c.fail("node 1 has the longest log, but does not lead")
		}
	})
}

func TestLearnerReportDoesNotCount(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	loseAcknowledgedEntries(c)
	c.nodes[0].crash(false)
	c.nodes[1].wipe()
	clear(c.isCut)
	c.nodes[1].start(disk.TrustNone)
	c.nodes[2].start(disk.TrustUnproven)
	if c.expectNoLeader(2 * time.Second); c.nodes[2].replica.hasAdoptedTerm {
		c.fail("node 2 counted a learner's report as its third")
	}
}

func TestRecoveringReplicaWithholdsVotes(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	loseAcknowledgedEntries(c)
	c.nodes[0].crash(false)
	clear(c.isCut)
	var votes []message
	c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
		var m message
		c.nodes[0].checkError(m.decode(data, from, to))
		if m.kind == kindVoteResponse && !m.hasFlag(flagReject) {
			votes = append(votes, m)
		}
		if m.kind != kindPoll && m.kind != kindReport {
			return nil
		}
		return data
	}
	voter, longest, stale := c.nodes[2], c.nodes[1].replica, c.nodes[3].replica
	longest.adoptTerm(longest.term + 1) // A term in which node 2's disk shows no vote.
	voter.start(disk.TrustUnproven)
	c.waitUntil(time.Second, "node 2 holds three reports", func() bool { return voter.replica.hasAdoptedTerm })
	spentTerm := voter.status.Term
	requestVote := func(candidate *Replica, term uint64) {
		last := candidate.log.getLastPosition()
		m := message{kind: kindVote, from: candidate.id, to: voter.status.ID, term: term, index: last.index, logTerm: last.term}
		voter.call(func(r *Replica) { voter.checkError(r.Step(c.now, candidate.id.Node(), m.encode(nil))) })
		c.runFor(10 * time.Millisecond)
	}
	requestVote(longest, spentTerm)
	requestVote(stale, spentTerm+1)
	requestVote(longest, spentTerm+2)
	if len(votes) != 1 || votes[0].term != spentTerm+2 || !votes[0].hasFlag(flagMarked) {
		c.fail("votes are %+v, expected one marked vote in term %d", votes, spentTerm+2)
	}
}

func TestUnelectableReporterDoesNotBlockProvenDisk(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.partition(c.nodes[0], c.nodes[1])
	c.propose(c.nodes[0], 8)
	c.runFor(10 * time.Millisecond)
	c.nodes[0].crash(false)
	c.nodes[2].crash(false)
	// Node 1 has an uncommitted entry that the others lack, and reaches only node 2.
	delete(c.isCut, link{from: c.nodes[1].id, to: c.nodes[2].id})
	delete(c.isCut, link{from: c.nodes[2].id, to: c.nodes[1].id})
	c.nodes[2].start(disk.TrustProven)
	c.expectNoLeader(900 * time.Millisecond)
	c.waitUntil(time.Second, "a replica leads", func() bool { return c.findLeader() != nil })
}

func TestRolledBackFollowerRejoinsUnderNewID(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	n := c.nodes[2]
	previousID, backup := n.status.ID, n.disk.Clone()
	c.commitEntries(5, 8)
	c.waitForConvergence()
	n.crash(true)
	n.disk = backup
	n.start(disk.TrustUnproven)
	c.waitUntil(2*time.Second, "node 2 catches up", func() bool { return n.status.IsCaughtUp })
	if n.status.ID == previousID || int(n.status.Applied) != len(c.committed) {
		c.fail("node 2 is caught up under ID %v at index %d", n.status.ID, n.status.Applied)
	}
}

// The follower's old disk holds an uncommitted suffix that is as long as the committed one.
func TestHeartbeatDoesNotCommitStaleSuffix(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	n := c.nodes[0]
	c.partition(n)
	for range 10 {
		c.propose(n, 8)
	}
	c.waitForOtherLeader(n)
	backup := n.disk.Clone()
	clear(c.isCut)
	c.commitEntries(2, 8)
	c.waitForConvergence()
	n.crash(false)
	n.disk = backup
	n.start(disk.TrustUnproven)
	c.waitForConvergence()
}

func TestWipedReplicaCountsInNoQuorum(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	for _, n := range c.nodes[2:5] {
		n.crash(true)
	}
	c.nodes[2].wipe()
	c.nodes[2].start(disk.TrustNone)
	c.propose(c.nodes[0], 8)
	committedCount := len(c.committed)
	c.runFor(time.Second)
	c.expectNoLeader(3 * time.Second)
	if len(c.committed) != committedCount || c.nodes[2].status.IsCaughtUp {
		c.fail("two voters and a learner made progress")
	}
	c.nodes[3].start(disk.TrustProven)
	c.waitUntil(3*time.Second, "node 2 is a voter", func() bool { return c.nodes[2].status.IsCaughtUp })
}

func TestCatchUpIsPipelinedOnBulkConnection(t *testing.T) {
	c := newSettledCluster(t, 1, 70*time.Millisecond)
	c.nodes[4].crash(true)
	for range 10 {
		c.commitEntries(20, 400)
		c.bulkCount = 0
		c.commitEntries(1, 400)
		if c.bulkCount != 0 {
			c.fail("%d messages of ordinary replication used the bulk connection", c.bulkCount)
		}
	}
	for range 40 {
		c.commitEntries(100, 1000)
	}
	c.bulkCount = 0
	c.nodes[4].start(disk.TrustProven)
	// The 16 appends that 4 MB need would take 1.1 s one at a time.
	elapsed := c.waitForConvergence()
	t.Logf("4 MB in %v and %d bulk messages", elapsed, c.bulkCount)
	if elapsed > 800*time.Millisecond || c.bulkCount < 16 {
		c.fail("catch-up took %v and %d bulk messages", elapsed, c.bulkCount)
	}
}

// This is the third restart of an upgrade that changes the peer protocol.
func TestRestartedReplicaCampaignsAtOnceIfNoOtherCanWin(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		c.partition(c.nodes[3], c.nodes[4])
		c.commitEntries(5, 8)
		c.runFor(time.Second)
		for _, n := range c.nodes[:3] {
			n.crash(true)
		}
		clear(c.isCut)
		c.nodes[2].start(disk.TrustProven)
		c.waitUntil(reportLifetime+electionTicks*TickInterval/2, "the restarted replica leads", func() bool { return c.findLeader() == c.nodes[2] })
	})
}

// Of the 4^5 mixes of disks, only those with three intact ones may elect a leader. The test cluster fails on a
// leader that lacks the last entries, which only nodes 0 to 2 held.
func TestRestoredVotersElectNoLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	trusts := []disk.Trust{disk.TrustNone, disk.TrustUnproven, disk.TrustProven, disk.TrustRestored}
	for mix := range uint64(1 << (2 * cluster.OperatorCount)) {
		c := newSettledCluster(t, mix, 2*time.Millisecond)
		nodes, counts := c.nodes[:cluster.OperatorCount], map[disk.Trust]int{}
		var backups []*memorydisk.Disk
		for _, n := range nodes {
			backups = append(backups, n.disk.Clone())
		}
		c.partition(nodes[3:]...)
		c.commitEntries(2, 8)
		for _, n := range nodes {
			n.crash(false)
		}
		c.runFor(time.Second)
		clear(c.isCut)
		for i, n := range nodes {
			trust := trusts[mix>>(2*i)&3]
			if trust == disk.TrustRestored {
				n.disk = backups[i]
			}
			if trust == disk.TrustNone {
				n.disk = nil
			}
			counts[trust]++
			n.start(trust)
		}
		// With an empty disk beside only three intact ones, an unproven one waits for its operator to vouch.
		if intactCount := counts[disk.TrustProven] + counts[disk.TrustUnproven]; intactCount < cluster.Threshold {
			c.expectNoLeader(2 * time.Second)
		} else if intactCount > cluster.Threshold || counts[disk.TrustNone] == 0 || counts[disk.TrustUnproven] == 0 {
			c.waitForConvergence()
		}
	}
}
