package relay

import "testing"

// Preflights may use nine tenths of the queue.
func TestThousandBusinessesLeaveRoomForAnother(t *testing.T) {
	for _, capacity := range []uint64{maxOpenDeliveries, maxOpenDeliveries * 9 / 10} {
		var totalCount uint64
		for businessCount := range 2000 {
			if !isWithinShare(0, totalCount, 1, capacity) {
				t.Fatalf("a business without deliveries is refused after %d others, with %d of %d open ones", businessCount, totalCount, capacity)
			}
			for ownCount := uint64(0); isWithinShare(ownCount, totalCount, 1, capacity); ownCount++ {
				totalCount++
			}
		}
	}
}
