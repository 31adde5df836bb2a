package replica

import (
	"slices"
	"testing"
	"time"
)

// The two connected voters hold each other's pre-votes when the third returns, and its links come back one by one.
func TestReturningThirdVoterSplitsNoVote(t *testing.T) {
	const roundTrip, runCount = 70 * time.Millisecond, 120
	var durations []time.Duration
	splitCount := 0
	for seed := range uint64(runCount) {
		c := newSettledCluster(t, seed, roundTrip)
		c.jitter = roundTrip / 32
		nodes := slices.Clone(c.nodes[:5])
		c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		nodes[3].crash(true)
		nodes[4].crash(true)
		c.runFor(2 * time.Second)
		c.commitEntries(1, 8)
		c.runFor(time.Second)
		term := c.findLeader().status.Term
		c.partition(nodes[2])
		c.runFor(3*time.Second + c.drawDuration(time.Second))
		for _, peer := range nodes[:2] {
			c.schedule(c.drawDuration(50*time.Millisecond), func() {
				delete(c.isCut, link{from: peer.id, to: nodes[2].id})
				delete(c.isCut, link{from: nodes[2].id, to: peer.id})
			})
		}
		durations = append(durations, c.waitUntil(3*time.Second, "a replica leads", func() bool { return c.findLeader() != nil }))
		if c.findLeader().status.Term > term+1 {
			splitCount++
		}
	}
	slices.Sort(durations)
	t.Logf("%d of %d votes split; median %v, maximum %v", splitCount, runCount, durations[runCount/2], durations[runCount-1])
	if splitCount > 0 || durations[runCount-1] > 7*roundTrip {
		t.Errorf("expected no split vote, and a leader within %v", 7*roundTrip)
	}
}
