package peers

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestStatusesThatWereQueuedDuringAPauseDoNotMoveClusterTime(t *testing.T) {
	for _, pause := range []time.Duration{7 * time.Second, 315 * time.Second, time.Hour} {
		f := newClockFixture(t)
		deliverAll := func(sentAgo, clockError time.Duration) {
			for i := range cluster.OperatorCount {
				sentTime := f.getTime(clockError - sentAgo)
				f.deliverStatus(getFirstNode(i+1), peerproto.NodeStatus{WallTime: sentTime, SteadyTime: sentTime, Echo: f.clock.now - sentAgo})
			}
			now, steady, hasQuorum := f.table.GetClusterTimes()
			if expected := f.getTime(clockError); !hasQuorum || computeDistance(now, expected) > 500 || computeDistance(steady, expected) > 500 {
				t.Errorf("pause %v: the time is %d and the steady time %d with hasQuorum = %v, expected %d", pause, now, steady, hasQuorum, expected)
			}
		}
		deliverAll(0, 0)
		f.clock.now += pause
		deliverAll(pause, 0)
		deliverAll(pause-time.Second, 0)
		deliverAll(0, 3*time.Second) // A current status counts again.
	}
}
