package replica

import (
	"testing"
	"time"
)

// Every quorum needs the follower whose new connection stalls for six round trips.
func TestLeaderThatEndsAnOutageOutlastsASlowStart(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	for seed := range uint64(10) {
		c := newSettledCluster(t, seed, roundTrip)
		c.nodes[3].crash(true)
		c.nodes[4].crash(true)
		c.partition(c.nodes[2])
		c.runFor(3 * time.Second)
		clear(c.isCut)
		c.waitUntil(3*time.Second, "a replica has won", func() bool {
			return c.nodes[0].replica.leader != 0 || c.nodes[1].replica.leader != 0 || c.nodes[2].replica.leader != 0
		})
		var term uint64
		for i, n := range c.nodes[:3] {
			if n.replica.leader == n.replica.id {
				term, c.lastArrival[link{from: c.nodes[(i+1)%3].id, to: n.id}] = n.replica.term, c.now+6*roundTrip
			}
		}
		if c.runFor(2 * time.Second); c.findLeader() == nil || c.findLeader().status.Term != term {
			t.Errorf("seed %d: the leader of term %d did not stay", seed, term)
		}
	}
}
