package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// measureWaitsAfterOutage offers 60% of the capacity, and in the first second also the backlog of a 5 s outage.
// Clients retry when they are told to, and shedding a call costs a fifth of serving it. The result holds the
// longest wait of each second's calls.
func measureWaitsAfterOutage(t *testing.T) [40]time.Duration {
	return measureWaitsAtRate(t, modelCapacity*6/10, 5)
}

func measureWaitsAtRate(t *testing.T, steadyRate, outageSeconds int) (longestWaits [40]time.Duration) {
	runModel(t, 10*time.Millisecond, func(_ *testing.T, m *model) {
		m.queue.config.RetryInterval = serviceTime
		random := rand.New(rand.NewPCG(1, 0))
		for second := range longestWaits {
			rate := steadyRate
			if second == 0 {
				rate += outageSeconds * steadyRate
			}
			for range rate {
				time.Sleep(time.Second / time.Duration(rate))
				request, start := drawSkewedRequest(random), time.Now()
				m.calls.Go(func() {
					m.retryUntilServed(request)
					m.mutex.Lock()
					defer m.mutex.Unlock()
					longestWaits[second] = max(longestWaits[second], time.Since(start))
				})
			}
		}
		m.calls.Wait()
	})
	return longestWaits
}

func (m *model) retryUntilServed(request Request) {
	const maxAttemptCount = 20 // It ends the test if the backlog keeps growing.
	for range maxAttemptCount {
		if ticket, isAdmitted := m.queue.Admit(request, time.Now().Add(MaxDelay)); isAdmitted {
			time.Sleep(time.Until(m.occupy(serviceTime)) + m.networkDelay)
			ticket.Release()
			return
		}
		m.occupy(serviceTime / 5)
		time.Sleep(max(m.queue.GetRetryDelay(), time.Second))
	}
}

func TestRetriesDoNotSustainTheBacklogOfAnOutage(t *testing.T) {
	if waits := measureWaitsAfterOutage(t); slices.Max(waits[30:]) > 100*time.Millisecond {
		t.Errorf("the longest waits of each second are %v, expected normal ones after 30 s", waits)
	}
}

func TestBacklogOfAnOutageIsServedWithinTwoSeconds(t *testing.T) {
	var violation error
	if waits := measureWaitsAfterOutage(t); slices.Max(waits[:]) > 2*time.Second {
		violation = fmt.Errorf("a call waited for %v after the outage", slices.Max(waits[:]))
	}
	knownbug.ExpectFailure(t, violation)
}

// The load leaves too little capacity for the backlog of a short fault and the retries.
func TestShortFaultNearTheCapacityDelaysNoCallBeyondTwoSeconds(t *testing.T) {
	const steadyRate = modelCapacity * 95 / 100
	if waits := measureWaitsAtRate(t, steadyRate, 0); slices.Max(waits[:]) > 100*time.Millisecond {
		t.Fatalf("a call waited for %v without a fault", slices.Max(waits[:]))
	}
	var violation error
	if waits := measureWaitsAtRate(t, steadyRate, 2); slices.Max(waits[1:]) > 2*time.Second {
		violation = fmt.Errorf("a call that began after the fault waited for %v", slices.Max(waits[1:]))
	}
	knownbug.ExpectFailure(t, violation)
}

func TestTenantBeyondItsShareDelaysNoRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Config{RetryInterval: time.Second, GetWindow: func() int { return TenantsPerWindow }})
		for tenant, expected := range [TenantsPerWindow]time.Duration{0, 0, MaxRetryDelay} {
			for range 100 {
				q.Admit(Request{Tenant: uint64(tenant), Cost: 1}, time.Now())
			}
			if actual := q.GetRetryDelay(); actual != expected {
				t.Errorf("GetRetryDelay() = %v with %d full shares, expected %v", actual, tenant+1, expected)
			}
		}
	})
}
