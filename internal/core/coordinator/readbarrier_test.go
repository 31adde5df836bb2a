package coordinator

import "testing"

func TestReadWaitsUntilItsIndexIsApplied(t *testing.T) {
	const barrierID, readIndex = 1, 7
	var c Coordinator
	isRead := false
	c.barriers.pending = []*barrier{{id: barrierID, reads: []waitingRead{{done: func(err error) { isRead = err == nil }}}}}
	c.HandleReadIndex(barrierID, readIndex)
	for _, c.status.Applied = range []uint64{readIndex - 1, readIndex} {
		if c.releaseBarriers(); isRead != (c.status.Applied == readIndex) {
			t.Fatalf("isRead = %t at applied index %d, with read index %d", isRead, c.status.Applied, readIndex)
		}
	}
}
