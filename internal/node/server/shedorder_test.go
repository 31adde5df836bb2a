package server

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/intake"
)

func TestMembersWithLongPenaltiesDoNotStarveAnother(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random, q, order := rand.New(rand.NewPCG(seed, 0)), &semaphore{window: businessesPerWindow}, new(shedOrder)
			penalty, rivalCount := time.Duration(500+random.IntN(14_500))*time.Millisecond, 1+random.Uint64N(3)
			send := func(member uint64) bool {
				ticket, isAdmitted := order.acquire(q, newTestWaiter(0, member), penalty, time.Now().Add(1200*time.Millisecond))
				ticket.releaseWithPenalty(penalty)
				return isAdmitted
			}
			var isFinished atomic.Bool
			var rivals sync.WaitGroup
			for connection := range 3 * rivalCount {
				rivals.Go(func() {
					for ; !isFinished.Load(); time.Sleep(50 * time.Millisecond) {
						send(1 + connection%rivalCount)
					}
				})
				time.Sleep(400 * time.Millisecond)
			}
			const retryInterval = 2 * time.Second
			start, limit := time.Now(), time.Duration(rivalCount+1)*(penalty+retryInterval)
			for !send(0) && time.Since(start) <= limit {
				time.Sleep(retryInterval)
			}
			if wait := time.Since(start); wait > limit {
				t.Errorf("seed %d: the wait beside %d rivals with a penalty of %v is %v, expected at most %v", seed, rivalCount, penalty, wait, limit)
			}
			isFinished.Store(true)
			rivals.Wait()
		})
	}
}

func TestPositionOfAnAbsentMemberExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, order := &semaphore{window: businessesPerWindow}, new(shedOrder)
		for index, step := range []struct {
			delay    time.Duration
			request  *waiter
			expected bool
		}{
			{0, newTestWaiter(0, 1), true},
			{0, newTestWaiter(0, 2), false},
			{2 * time.Second, newTestWaiter(0, 1), false},
			{0, newTestWaiter(1, 1), true},
			{positionTimeout - time.Second, newTestWaiter(0, 1), true},
		} {
			time.Sleep(step.delay)
			ticket, isAdmitted := order.acquire(q, step.request, time.Second, time.Now())
			if ticket.releaseWithPenalty(time.Second); isAdmitted != step.expected {
				t.Fatalf("step %d: isAdmitted = %t, expected %t", index, isAdmitted, step.expected)
			}
		}
	})
}

func TestShortPenaltyDoesNotWaitForAnAbsentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, order := &semaphore{window: businessesPerWindow}, new(shedOrder)
		running, _ := order.acquire(q, newTestWaiter(0, 1), time.Second, time.Now())
		if _, isAdmitted := order.acquire(q, newTestWaiter(0, 2), time.Millisecond, time.Now()); isAdmitted {
			t.Fatal("a second call was admitted beyond the tenant's share")
		}
		running.release()
		if _, isAdmitted := order.acquire(q, newTestWaiter(0, 3), time.Millisecond, time.Now()); !isAdmitted {
			t.Error("an idle queue shed a call with a penalty of 1 ms")
		}
	})
}

func newTestWaiter(tenant, member uint64) *waiter {
	return &waiter{Path: intake.Path{0, tenant, member}, Cost: 1}
}
