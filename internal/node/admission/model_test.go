package admission

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// modelCapacity is in calls a second. Each call has cost 1.
	modelCapacity = 2000
	serviceTime   = time.Second / modelCapacity
)

// model is a Queue in front of one FIFO server, in the simulated time of package synctest.
type model struct {
	queue *Queue
	// networkDelay is the part of a call's latency in which it does not use the server.
	networkDelay time.Duration
	// batchInterval, if set, makes calls complete together at its multiples.
	batchInterval time.Duration
	calls         sync.WaitGroup

	mutex  sync.Mutex
	idleAt time.Time
}

func runModel(t *testing.T, networkDelay time.Duration, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		window := int((100*time.Millisecond + networkDelay) / serviceTime)
		test(t, &model{networkDelay: networkDelay, queue: NewQueue(Config{TargetDelay: 100 * time.Millisecond, GetWindow: func() int { return window }})})
	})
}

// occupy adds work to the server, and returns when that will be done.
func (m *model) occupy(duration time.Duration) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.idleAt = time.Now().Add(max(time.Until(m.idleAt), 0) + duration)
	return m.idleAt
}

type results struct {
	mutex            sync.Mutex
	served, rejected []time.Duration
}

func getPercentile(latencies []time.Duration, percent int) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percent/100]
}

// send returns after duration. Its results are complete after m.calls.Wait.
func (m *model) send(rate int, duration time.Duration, drawRequest func(*rand.Rand) Request) *results {
	r, random := new(results), rand.New(rand.NewPCG(uint64(rate), 0))
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate)))
		m.startCall(r, drawRequest(random))
	}
	return r
}

func (m *model) startCall(r *results, request Request) {
	m.calls.Go(func() {
		start, latencies := time.Now(), &r.rejected
		if ticket, isAdmitted := m.queue.Admit(request, start.Add(time.Minute)); isAdmitted {
			time.Sleep(time.Until(m.occupy(serviceTime)) + m.networkDelay)
			if m.batchInterval > 0 {
				time.Sleep(time.Until(time.Now().Truncate(m.batchInterval).Add(m.batchInterval)))
			}
			ticket.Release()
			latencies = &r.served
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		*latencies = append(*latencies, time.Since(start))
	})
}

func drawSkewedRequest(random *rand.Rand) Request {
	return Request{Tenant: 1 + random.Uint64N(1+random.Uint64N(40)), Member: random.Uint64N(30), Cost: 1}
}

func TestOverloadKeepsTheRateAndEndsAtOnce(t *testing.T) {
	for _, rate := range []int{modelCapacity * 12 / 10, 3 * modelCapacity} {
		runModel(t, 10*time.Millisecond, func(t *testing.T, m *model) {
			onset := m.send(rate, 2*time.Second, drawSkewedRequest)
			settled := m.send(rate, 2*time.Second, drawSkewedRequest)
			m.send(modelCapacity/2, time.Second, drawSkewedRequest)
			after := m.send(modelCapacity/2, time.Second, drawSkewedRequest)
			m.calls.Wait()
			if longest := getPercentile(append(onset.served, onset.rejected...), 100); longest > MaxDelay+200*time.Millisecond {
				t.Errorf("rate %d: a call waited %v at the onset", rate, longest)
			}
			latency, shedLatency := getPercentile(settled.served, 99), getPercentile(settled.rejected, 99)
			if len(settled.served) < 2*modelCapacity*95/100 || latency > 400*time.Millisecond || shedLatency > 0 {
				t.Errorf("rate %d: served %d calls in 2 s with p99 %v, and shed with p99 %v", rate, len(settled.served), latency, shedLatency)
			}
			if longest, limit := getPercentile(settled.rejected, 100), 2*m.queue.config.TargetDelay; longest > limit {
				t.Errorf("rate %d: a call was shed after %v, expected at most %v", rate, longest, limit)
			}
			if latency := getPercentile(after.served, 99); len(after.rejected) > 0 || latency > 20*time.Millisecond {
				t.Errorf("rate %d: shed %d calls after the overload, with p99 %v", rate, len(after.rejected), latency)
			}
		})
	}
}

// Each batch empties the backlog. A call that is shed only after a wait has cost its verification.
func TestOverloadShedsOnArrivalBetweenBatches(t *testing.T) {
	runModel(t, 10*time.Millisecond, func(t *testing.T, m *model) {
		m.batchInterval = 150 * time.Millisecond
		m.send(3*modelCapacity, 2*time.Second, drawSkewedRequest)
		settled := m.send(3*modelCapacity, 4*time.Second, drawSkewedRequest)
		m.send(modelCapacity/4, 2*time.Second, drawSkewedRequest)
		after := m.send(modelCapacity/4, time.Second, drawSkewedRequest)
		m.calls.Wait()
		if latency := getPercentile(settled.rejected, 95); latency > 0 || len(after.rejected) > 0 {
			t.Errorf("the overload shed with p95 %v, and %d calls were shed after it, expected 0 and 0", latency, len(after.rejected))
		}
	})
}

func TestNothingIsShedBelowCapacity(t *testing.T) {
	for _, networkDelay := range []time.Duration{10 * time.Millisecond, 280 * time.Millisecond} {
		runModel(t, networkDelay, func(t *testing.T, m *model) {
			coldStart := m.send(modelCapacity*9/10, time.Second, drawSkewedRequest)
			m.occupy(700 * time.Millisecond)
			stall := m.send(modelCapacity*7/10, 3*time.Second, drawSkewedRequest)
			burst := m.send(9*modelCapacity, 100*time.Millisecond, drawSkewedRequest)
			m.calls.Wait()
			for name, r := range map[string]*results{"cold start": coldStart, "stall": stall, "burst": burst} {
				if len(r.rejected) > 0 {
					t.Errorf("network delay %v: the %s shed %d calls", networkDelay, name, len(r.rejected))
				}
			}
		})
	}
}

func TestHeavyMemberSparesOtherTenantsAndMembers(t *testing.T) {
	runModel(t, 10*time.Millisecond, func(t *testing.T, m *model) {
		var sibling, neighbors *results
		m.calls.Go(func() { neighbors = m.send(modelCapacity/10, 2*time.Second, drawSkewedRequest) })
		m.calls.Go(func() {
			sibling = m.send(modelCapacity/20, 2*time.Second, func(*rand.Rand) Request { return Request{Member: 1, Cost: 1} })
		})
		heavy := m.send(3*modelCapacity, 2*time.Second, func(*rand.Rand) Request { return Request{Cost: 1} })
		m.calls.Wait()
		for name, r := range map[string]*results{"sibling": sibling, "neighbors": neighbors} {
			if longest := getPercentile(r.served, 100); len(r.rejected) > 0 || longest > 50*time.Millisecond {
				t.Errorf("%s: %d calls were shed, and one took %v", name, len(r.rejected), longest)
			}
		}
		if len(heavy.served) < 2*modelCapacity*8/10 {
			t.Errorf("the heavy member was served %d calls, expected the spare capacity", len(heavy.served))
		}
	})
}

func TestEssentialCallsPassTheirTenantsOverload(t *testing.T) {
	runModel(t, 10*time.Millisecond, func(t *testing.T, m *model) {
		m.calls.Go(func() {
			m.send(3*modelCapacity, 4*time.Second, func(random *rand.Rand) Request { return Request{Member: 1 + random.Uint64N(1000), Cost: 1} })
		})
		essential := m.send(5, 4*time.Second, func(random *rand.Rand) Request {
			return Request{Member: 2000 + random.Uint64N(10), Cost: 1, IsEssential: true}
		})
		m.calls.Wait()
		if len(essential.rejected) > 0 {
			t.Errorf("%d essential calls were shed", len(essential.rejected))
		}
	})
}

// sendBursts sends size calls at once in each period, and returns how many were shed after the first settlingTime.
func (m *model) sendBursts(size, tenantCount int, period, settlingTime time.Duration) (shedCount int) {
	var unsettled, settled results
	for start := time.Now(); time.Since(start) < settlingTime+2*time.Second; time.Sleep(period) {
		r := &settled
		if time.Since(start) < settlingTime {
			r = &unsettled
		}
		for i := range size {
			m.startCall(r, Request{Tenant: uint64(i % tenantCount), Member: uint64(i % 100), Cost: 1})
		}
	}
	m.calls.Wait()
	return len(settled.rejected)
}

func TestBurstsThatWereServedBeforeAnOverloadAreServedAfterIt(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		period, networkDelay := time.Duration(150+random.IntN(1100))*time.Millisecond, time.Duration(random.IntN(40))*time.Millisecond
		size, tenantCount := int(period/serviceTime)*(60+random.IntN(25))/100, 1+random.IntN(4)
		runModel(t, networkDelay, func(t *testing.T, m *model) {
			shedBefore := m.sendBursts(size, tenantCount, period, 0)
			overload := m.send(3*modelCapacity, time.Second, drawSkewedRequest)
			if shedAfter := m.sendBursts(size, tenantCount, period, 2*time.Second); shedBefore+shedAfter > 0 || len(overload.rejected) == 0 {
				t.Errorf("seed %d, %d calls every %v: shed %d before the overload, %d in it and %d after it", seed, size, period, shedBefore, len(overload.rejected), shedAfter)
			}
		})
	}
}
