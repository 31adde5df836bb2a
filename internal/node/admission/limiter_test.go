package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const testLimit = 1000

func newTestLimiter() *Limiter { return NewLimiter(func() int { return testLimit }, time.Millisecond) }

// countAcquired offers request count times.
func countAcquired(l *Limiter, request Request, count int) (acquiredCount int) {
	for range count {
		if _, isAcquired := l.TryAcquire(request); isAcquired {
			acquiredCount++
		}
	}
	return acquiredCount
}

func TestLimiterShedsTheHeaviestSenderFirst(t *testing.T) {
	l := newTestLimiter()
	if count := countAcquired(l, Request{Tenant: 1 << 8, Cost: 1}, 2*testLimit); count < testLimit*8/10 || count >= testLimit {
		t.Errorf("one member holds %d, expected most of %d", count, testLimit)
	}
	if count := countAcquired(l, Request{Tenant: 1 << 8, Member: 1, Cost: 1}, 20); count != 20 {
		t.Errorf("another member of its tenant holds %d, expected 20", count)
	}
	for member := range uint64(200) {
		countAcquired(l, Request{Tenant: 1 << 8, Member: member, Cost: 1}, testLimit)
	}
	if count := countAcquired(l, Request{Tenant: 2 << 8, Cost: 1}, 20); count != 20 {
		t.Errorf("another tenant holds %d, expected 20", count)
	}
	if count := countAcquired(l, Request{Tenant: 1 << 8, Cost: 1, IsEssential: true}, 20); count != 20 {
		t.Errorf("%d essential calls were accepted, expected 20", count)
	}
}

func TestLimiterKeepsItsLimitAndNoState(t *testing.T) {
	l, random := newTestLimiter(), rand.New(rand.NewPCG(1, 0))
	var held []Request
	for step := range 20 * testLimit {
		request := drawSkewedRequest(random)
		_, isShed := l.TryShed(request)
		if _, isAcquired := l.TryAcquire(request); isAcquired == isShed {
			t.Fatalf("step %d: TryShed and TryAcquire both returned %t", step, isShed)
		} else if isAcquired {
			held = append(held, request)
		}
		if len(held) > testLimit {
			t.Fatalf("step %d: %d calls are held, expected at most %d", step, len(held), testLimit)
		}
		if index := random.IntN(2 * len(held)); index < len(held) {
			l.Release(held[index])
			held = slices.Delete(held, index, index+1)
		}
	}
	for _, request := range held {
		l.Release(request)
	}
	if l.cost != 0 || len(l.tenantCosts)+len(l.memberCosts) != 0 {
		t.Errorf("after the last Release, cost = %d, tenantCosts = %v and memberCosts = %v", l.cost, l.tenantCosts, l.memberCosts)
	}
}

func TestEssentialCallsLeaveAReserveForOtherTenants(t *testing.T) {
	l := newTestLimiter()
	countAcquired(l, Request{Tenant: 1 << 8, Cost: 1}, testLimit/2)
	for tenant := range uint64(2) {
		countAcquired(l, Request{Tenant: tenant << 8, Cost: 1, IsEssential: true}, 2*testLimit)
	}
	if count := countAcquired(l, Request{Tenant: 1 << 8, Cost: 1}, 1); count != 0 {
		t.Error("a further call of the member was accepted without IsEssential")
	}
	for round := range 2 {
		var held []Request
		for index := range uint64(testLimit) {
			if request := (Request{Tenant: (2 + index%20) << 8, Cost: 1}); countAcquired(l, request, 1) == 1 {
				held = append(held, request)
			}
		}
		if len(held) < testLimit/10 || len(held) > testLimit/8 {
			t.Errorf("round %d: other tenants hold %d, expected %d to %d", round, len(held), testLimit/10, testLimit/8)
		}
		for _, request := range held {
			l.Release(request)
		}
	}
}
