package coordinator

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestDealingsArePacedBySize(t *testing.T) {
	const batchCount, tick = 8, 20 * time.Millisecond
	for _, test := range []struct{ size, expectedMaxPerTick int }{{700, batchCount * cluster.Threshold}, {23_000, 3}} {
		c := &Coordinator{now: time.Hour, dealers: make(map[logformat.KeyBatchID]*dealerCount)}
		for batch := range logformat.KeyBatchID(batchCount) {
			for operator := range cluster.AllOperators.All() {
				c.queueDealing(logformat.KeyMessage{Kind: logformat.KeyDealing, Batch: batch + 1, Operator: operator, Data: make([]byte, test.size)})
			}
		}
		var totalCount, maxPerTick int
		for deadline := c.now + dealingTimeout; c.now < deadline; c.now += tick {
			count := 0
			for c.proposer.dealings.take(c.now) != nil {
				count++
			}
			totalCount, maxPerTick = totalCount+count, max(maxPerTick, count)
		}
		if totalCount != batchCount*cluster.Threshold || maxPerTick != test.expectedMaxPerTick {
			t.Errorf("size %d: %d dealings and at most %d in a tick, expected %d and %d",
				test.size, totalCount, maxPerTick, batchCount*cluster.Threshold, test.expectedMaxPerTick)
		}
	}
}
