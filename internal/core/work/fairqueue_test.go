package work

import (
	"slices"
	"testing"
)

func TestFairQueueServesOwnersInTurn(t *testing.T) {
	const capacity = 4
	for limit := 1; limit <= 2*capacity; limit++ {
		var processed []int
		notificationCount := 0
		queue := NewFairQueue(capacity, func() { notificationCount++ }, func(batch []int) { processed = append(processed, batch...) })
		for i := range 2 * capacity {
			if isQueued := queue.Push(1, 10+i); isQueued != (i < capacity) {
				t.Fatalf("Push of item %d returned %t with capacity %d", i, isQueued, capacity)
			}
		}
		queue.Push(5, 50)
		queue.Push(5, 51)
		for queue.Len() > 0 {
			process, _ := queue.Take(limit)
			process()
		}
		if expected := []int{10, 50, 11, 51, 12, 13}; !slices.Equal(processed, expected) || notificationCount != 1 {
			t.Errorf("limit %d: processed %v with %d notifications, expected %v with 1", limit, processed, notificationCount, expected)
		}
	}
}
