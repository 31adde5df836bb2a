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

func TestBlockQueueCountsMembersAndSplitsNoBlock(t *testing.T) {
	var batches [][]int
	queue := NewBlockQueue(20, func() {}, func(size int) int { return size }, func(batch []int) { batches = append(batches, batch) })
	for i, size := range []int{3, 4, 2, 12, 1} {
		if isQueued := queue.Push(1, size); isQueued != (i < 4) {
			t.Errorf("Push of block %d returned %t", i, isQueued)
		}
	}
	for _, expected := range []int{7, 2, 12} {
		process, count := queue.Take(8)
		if process(); count != expected {
			t.Errorf("Take returned %d members, expected %d", count, expected)
		}
	}
	if expected := [][]int{{3, 4}, {2}, {12}}; !slices.EqualFunc(batches, expected, slices.Equal) || queue.Len() != 0 {
		t.Errorf("the batches are %v with %d members left, expected %v and none", batches, queue.Len(), expected)
	}
}
