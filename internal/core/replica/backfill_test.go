package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// replaceWhileDown moves operator 4's replica from old, which is down, and returns the index of its removal.
func replaceWhileDown(t *testing.T, missedCount int) (c *testCluster, old *testNode, removalIndex uint64) {
	c = newSettledCluster(t, 1, 2*time.Millisecond)
	old, successor := c.nodes[3], c.nodes[8]
	old.crash(true)
	c.commitEntries(missedCount, 64)
	successor.start(disk.TrustProven)
	c.waitUntil(2*time.Second, "the successor is a voter", func() bool { return successor.status.IsCaughtUp })
	c.commitEntries(3, 64)
	c.runFor(100 * time.Millisecond)
	return c, old, successor.replica.membership.generations[3]
}

// archiveLogs hides the applied entries of all running nodes except kept, which may be nil.
func (c *testCluster) archiveLogs(kept *testNode) {
	for _, n := range c.nodes {
		if n != kept && n.replica != nil {
			n.replica.log.baseIndex, n.replica.log.baseTerm = n.replica.applied, n.replica.appliedTerm
		}
	}
}

func TestRemovedReplicaAppliesTheEntriesUpToItsRemoval(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster){
		"all voters have them":     func(*testCluster) {},
		"only a follower has them": func(c *testCluster) { c.archiveLogs(c.nodes[4]) },
		"two voters are down":      func(c *testCluster) { c.nodes[0].crash(true); c.nodes[1].crash(true) },
	} {
		t.Run(name, func(t *testing.T) {
			c, old, removalIndex := replaceWhileDown(t, 3*maxCatchUpEntries)
			prepare(c)
			old.start(disk.TrustUnproven)
			c.waitUntil(5*time.Second, "the old replica is removed", func() bool { return old.disk == nil })
			if old.applied != removalIndex {
				t.Errorf("the replica was removed at index %d, expected %d", old.applied, removalIndex)
			}
		})
	}
}

func TestBackfillEndsIfAllVotersHaveArchivedTheEntries(t *testing.T) {
	c, old, removalIndex := replaceWhileDown(t, 10)
	c.archiveLogs(nil)
	old.start(disk.TrustProven)
	c.waitUntil(time.Second, "the old replica is removed", func() bool { return old.disk == nil })
	if old.applied >= removalIndex {
		t.Errorf("the replica applied index %d, which no voter has", old.applied)
	}
}

func TestBackfillOutlastsAPartition(t *testing.T) {
	c, old, removalIndex := replaceWhileDown(t, 3*maxCatchUpEntries)
	term := c.findLeader().status.Term
	old.start(disk.TrustProven)
	c.waitUntil(time.Second, "the old replica knows of its removal", func() bool { return old.status.IsReplaced })
	c.partition(old)
	if c.runFor(20 * time.Second); old.disk == nil || old.status.IsVoter {
		t.Fatalf("status is %+v, expected a replica that waits and is no voter", old.status)
	}
	clear(c.isCut)
	c.waitUntil(2*time.Second, "the old replica is removed", func() bool { return old.disk == nil })
	if old.applied != removalIndex || c.findLeader().status.Term != term {
		t.Errorf("removed at index %d in term %d, expected index %d and term %d", old.applied, c.findLeader().status.Term, removalIndex, term)
	}
}

func TestVotersRetainTheirLogsForARemovedReplica(t *testing.T) {
	for name, endRetention := range map[string]func(c *testCluster, old *testNode){
		"it stays down": func(c *testCluster, _ *testNode) { c.runFor(backfillRetention) },
		"it returns": func(c *testCluster, old *testNode) {
			old.start(disk.TrustProven)
			c.runFor(time.Second)
		},
	} {
		c, old, removalIndex := replaceWhileDown(t, 10)
		voter := c.nodes[4].replica
		if index := voter.ReleaseLog(removalIndex); index != 0 {
			t.Errorf("%s: ReleaseLog = %d just after the move, expected 0", name, index)
		}
		endRetention(c, old)
		if index := voter.ReleaseLog(removalIndex); index != removalIndex {
			t.Errorf("%s: ReleaseLog = %d, expected %d", name, index, removalIndex)
		}
	}
}
