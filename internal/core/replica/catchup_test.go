package replica

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestCatchUpWindowFollowsRoundTrip(t *testing.T) {
	for roundTrip, expectedAppendCount := range map[time.Duration]uint64{2 * time.Millisecond: 1, 70 * time.Millisecond: 4} {
		c := newSettledCluster(t, 1, roundTrip)
		leader, follower := c.nodes[0], c.nodes[4]
		follower.crash(true)
		c.commitEntries(20*maxCatchUpEntries, 8)
		c.runFor(time.Second)
		var maxInFlightCount uint64
		c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
			var m message
			leader.checkError(m.decode(data, from, to))
			if last := m.index + uint64(len(m.entries)); to == follower.id && len(m.entries) > 0 && last < leader.replica.log.getCacheStart() {
				maxInFlightCount = max(maxInFlightCount, last-leader.replica.findFollower(m.to).match)
			}
			return data
		}
		follower.start(disk.TrustProven)
		if c.waitForConvergence(); maxInFlightCount != expectedAppendCount*maxCatchUpEntries {
			c.fail("round trip %v: up to %d entries were in flight, expected %d", roundTrip, maxInFlightCount, expectedAppendCount*maxCatchUpEntries)
		}
	}
}

// Heartbeats are answered on the first connection, while the second one takes seconds for an append.
func TestProbesOfASlowFollowerDoNotRepeatTheirEntries(t *testing.T) {
	for _, isLearner := range []bool{false, true} {
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		leader, follower := c.nodes[0], c.nodes[4]
		follower.crash(true)
		c.commitEntries(2*maxCatchUpEntries, 1<<10)
		c.runFor(time.Second)
		sentBytes := 0
		c.intercept = func(_, to cluster.NodeID, data []byte) []byte {
			if to == follower.id && messageKind(data[1]) == kindAppend {
				sentBytes += len(data)
			}
			return data
		}
		c.lastArrival[link{leader.id, follower.id, true}] = c.now + 4*time.Second
		if isLearner {
			follower.wipe()
		}
		follower.start(disk.TrustProven)
		if c.runFor(3 * time.Second); sentBytes == 0 || sentBytes > 2*maxAppendBytes {
			c.fail("isLearner=%t: the leader sent %d bytes without an acknowledgement, expected 1 to %d", isLearner, sentBytes, 2*maxAppendBytes)
		}
		c.waitForConvergence()
	}
}
