package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// failBack commits entries with an image of node 1, and then starts the original beside the two operators that lack them.
func (c *testCluster) failBack(imageTrust disk.Trust, afterImage func(original *testNode)) {
	nodes := c.nodes[:5]
	switched, image := nodes[0], nodes[0].disk.Clone()
	afterImage(switched)
	switched.crash(true)
	original := switched.disk
	c.restartOthers(nodes[1:])

	switched.disk = image
	switched.start(imageTrust)
	c.waitForConvergence()
	nodes[3].crash(true)
	nodes[4].crash(true)
	c.commitEntries(2, 8)
	for _, n := range nodes[:3] {
		n.crash(true)
	}

	switched.disk = original
	nodes[3].start(disk.TrustProven)
	nodes[4].start(disk.TrustProven)
	for range 2 { // The original's anchor proves it at each start.
		switched.start(disk.TrustProven)
		c.expectNoLeader(3 * time.Second)
		switched.crash(true)
	}
	for _, n := range nodes[:3] {
		n.start(disk.TrustProven)
	}
	c.waitForConvergence()

	// The original is trusted again.
	c.runFor(100 * time.Millisecond)
	for _, n := range nodes[:3] {
		n.crash(true)
	}
	switched.start(disk.TrustProven)
	c.commitEntries(1, 8)
}

func TestOriginalReturnsAfterItsImageHasRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, imageTrust := range []disk.Trust{disk.TrustUnproven, disk.TrustProven} {
			c := newSettledCluster(t, seed, 2*time.Millisecond)
			c.failBack(imageTrust, func(original *testNode) {
				for range seed % 3 {
					original.crash(true)
					original.start(disk.TrustProven)
					c.waitForConvergence()
				}
			})
		}
	})
}

func TestOriginalThatRestartsAloneStaysBehindItsImage(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.failBack(disk.TrustUnproven, func(original *testNode) {
		c.partition(original)
		for range 5 {
			original.crash(true)
			original.start(disk.TrustProven)
			c.runFor(100 * time.Millisecond)
		}
		clear(c.isCut)
	})
}

// Its disk is slow, so a crash loses the latest writes.
func TestOriginalThatHasCaughtUpIsTrustedAfterACrash(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		switched := c.nodes[4]
		c.runFor(time.Second)
		original := switched.startImage()
		c.waitUntilCaughtUp(switched)
		switched.crash(true)
		switched.disk, c.syncLatency = original.disk, 20*time.Millisecond
		switched.start(disk.TrustProven)
		c.waitUntilCaughtUp(switched)
		for _, n := range c.nodes[2:5] {
			n.crash(true)
		}
		switched.start(disk.TrustProven)
		c.runFor(time.Second)
		c.commitEntries(1, 8)
	})
}

func FuzzDecodeMetadata(f *testing.F) {
	stored := metadata{hostState: "x", incarnations: incarnations{own: incarnation{2, 3}, isSuperseded: true}}
	stored.incarnations.peers[0] = peerIncarnation{newID(cluster.NewNodeID(1, 1), 5), incarnation{4, 5}}
	f.Add(stored.encodeMetadata())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeMetadata(data); err == nil {
			if again, err := decodeMetadata(decoded.encodeMetadata()); err != nil || again != decoded {
				t.Errorf("%+v became %+v, with error %v", decoded, again, err)
			}
		}
	})
}

// Two restarted learners of one operator share an element of incarnations.peers, and their polls arrive within one sync.
func TestTwoRestartedLearnersOfOneOperatorBothGetReports(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.runFor(time.Second)
	c.nodes[1].crash(true)
	c.nodes[1].start(disk.TrustProven) // The voter's incarnation takes the other element.
	c.waitForConvergence()
	reporter, reportCounts := c.nodes[2], map[cluster.NodeID]int{}
	learnerNodes := []cluster.NodeID{cluster.NewNodeID(2, 2), cluster.NewNodeID(2, 3)}
	c.intercept = func(_, to cluster.NodeID, data []byte) []byte {
		if messageKind(data[1]) == kindReport {
			reportCounts[to]++
		}
		return data
	}
	for range 3 {
		reporter.call(func(r *Replica) {
			for _, node := range learnerNodes {
				r.handlePoll(&message{kind: kindPoll, from: newID(node, 7), to: r.id, token: 1, index: 1, hint: 1})
			}
		})
		c.runFor(pollInterval)
	}
	for _, node := range learnerNodes {
		if reportCounts[node] == 0 {
			c.fail("node %v got no report, and the counts are %v", node, reportCounts)
		}
	}
}
