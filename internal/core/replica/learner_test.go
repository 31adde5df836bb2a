package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// The leader keeps a silent learner's progress for longer than these waits.
func TestSilentLearnerBlocksNoMoveOrTransfer(t *testing.T) {
	for name, check := range map[string]func(c *testCluster){
		"another learner of its operator": func(c *testCluster) {
			c.nodes[3].wipe()
			c.nodes[3].start(disk.TrustProven)
			c.waitUntil(500*time.Millisecond, "node 3 is a voter", func() bool { return c.nodes[3].status.IsCaughtUp })
		},
		"a transfer to its operator": func(c *testCluster) {
			c.nodes[0].call(func(r *Replica) { r.TransferLeadership(4) })
			c.waitUntil(500*time.Millisecond, "node 3 leads", func() bool { return c.nodes[3].status.IsLeader })
		},
		"a move of a new leader": func(c *testCluster) {
			c.nodes[0].replica.leadingTicks = 0
			c.nodes[5].start(disk.TrustProven)
			c.waitUntil(500*time.Millisecond, "the old replica is removed", func() bool { return c.nodes[0].disk == nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, 1, 2*time.Millisecond)
			leader, learner := c.nodes[0], c.nodes[8]
			learner.start(disk.TrustProven)
			learner.call(func(r *Replica) { r.DeferMove(true) })
			c.waitUntil(time.Second, "the learner is admitted", func() bool { return leader.replica.isReplacingVoter(4) })
			learner.crash(false)
			c.runFor(1100 * time.Millisecond)
			check(c)
		})
	}
}

func TestLeaderDropsACrashedLearnerAfterTenSeconds(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, learner := c.nodes[0], c.nodes[8]
	learner.start(disk.TrustProven)
	learner.call(func(r *Replica) { r.DeferMove(true) })
	c.waitUntil(time.Second, "the learner is admitted", func() bool { return leader.replica.isReplacingVoter(4) })
	id, term := learner.replica.id, leader.status.Term
	learner.crash(false)
	if c.runFor(9 * time.Second); leader.replica.findFollower(id) == nil {
		t.Fatal("the leader dropped the learner within 9 s")
	}
	c.waitUntil(2*time.Second, "the learner is dropped", func() bool { return leader.replica.findFollower(id) == nil })
	if !leader.status.IsLeader || leader.status.Term != term {
		t.Errorf("status is %+v, expected the leader of term %d", leader.status, term)
	}
}

// The learner gets no entries, as when they wait in the queue of a slow link.
func TestReportsLeaveMostOfTwoMegabitsToAReplay(t *testing.T) {
	const shardCount, maxBitsPerSecond = 8, 2_000_000 / 10
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, learner := c.nodes[0], c.nodes[4]
	learner.crash(true)
	c.commitEntries(2*maxCatchUpEntries, 1<<10)
	c.lastArrival[link{leader.id, learner.id, true}] = c.now + time.Minute
	learner.wipe()
	learner.start(disk.TrustProven)
	c.runFor(time.Second)
	bitsPerSecond := 0
	c.intercept = func(_, to cluster.NodeID, data []byte) []byte {
		if to == learner.id && messageKind(data[1]) == kindReport {
			bitsPerSecond += shardCount * 8 * len(data)
		}
		return data
	}
	if c.runFor(time.Second); bitsPerSecond > maxBitsPerSecond {
		t.Errorf("the reports for %d shards take %d bit/s, expected at most %d", shardCount, bitsPerSecond, maxBitsPerSecond)
	}
}
