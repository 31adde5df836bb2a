package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMembersWithLongPenaltiesDoNotStarveAnother(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random, q, order := rand.New(rand.NewPCG(seed, 0)), newTestQueue(TenantsPerWindow), new(ShedOrder)
			penalty, rivalCount := time.Duration(500+random.IntN(14_500))*time.Millisecond, 1+random.Uint64N(3)
			send := func(member uint64) bool {
				ticket, isAdmitted := order.Admit(q, Request{Member: member, Cost: 1}, penalty, time.Now().Add(1200*time.Millisecond))
				ticket.ReleaseWithPenalty(penalty)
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
		q, order := newTestQueue(TenantsPerWindow), new(ShedOrder)
		for index, step := range []struct {
			delay    time.Duration
			request  Request
			expected bool
		}{
			{0, Request{Member: 1}, true},
			{0, Request{Member: 2}, false},
			{2 * time.Second, Request{Member: 1}, false},
			{0, Request{Tenant: 1, Member: 1}, true},
			{positionTimeout - time.Second, Request{Member: 1}, true},
		} {
			time.Sleep(step.delay)
			step.request.Cost = 1
			ticket, isAdmitted := order.Admit(q, step.request, time.Second, time.Now())
			if ticket.ReleaseWithPenalty(time.Second); isAdmitted != step.expected {
				t.Fatalf("step %d: isAdmitted = %t, expected %t", index, isAdmitted, step.expected)
			}
		}
	})
}

func TestShortPenaltyDoesNotWaitForAnAbsentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, order := newTestQueue(TenantsPerWindow), new(ShedOrder)
		running, _ := order.Admit(q, Request{Member: 1, Cost: 1}, time.Second, time.Now())
		if _, isAdmitted := order.Admit(q, Request{Member: 2, Cost: 1}, time.Millisecond, time.Now()); isAdmitted {
			t.Fatal("a second call was admitted beyond the tenant's share")
		}
		running.Release()
		if _, isAdmitted := order.Admit(q, Request{Member: 3, Cost: 1}, time.Millisecond, time.Now()); !isAdmitted {
			t.Error("an idle queue shed a call with a penalty of 1 ms")
		}
	})
}

func TestRetryIsNotChargedAsTheCallThatItPrecedes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 100
		q := newTestQueue(TenantsPerWindow * share)
		running, _ := q.TryAdmit(Request{Cost: share})
		requests := []Request{{Member: 1, Cost: 1}, {Member: 1, Cost: 2 * share, IsRetry: true}, {Member: 2, Cost: share}}
		started := make(chan Request, len(requests))
		for _, request := range requests {
			go func() {
				ticket, _ := q.Admit(request, time.Now().Add(MaxDelay))
				started <- request
				ticket.Release()
			}()
			synctest.Wait()
		}
		if running.Release(); (<-started).Member != 2 {
			t.Error("the retry started before another member's cheaper call")
		}
	})
}
