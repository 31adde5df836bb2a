package server

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

type stockedBackend struct {
	Backend
	diskLatency time.Duration
}

func (b stockedBackend) GetDiskLatency() time.Duration { return b.diskLatency }

func (stockedBackend) GetQuorumRoundTrip() time.Duration { return 0 }

func (stockedBackend) CountClearingPayments(api.Chain) int { return 0 }

func (stockedBackend) GetPaymentLimit(api.Chain) int { return math.MaxInt }

func TestWindowCoversSlowWrites(t *testing.T) {
	for diskLatency, expected := range map[time.Duration]int{10 * time.Millisecond: 100_000, 50 * time.Millisecond: 300_000} {
		q := new(queues)
		q.initialize(stockedBackend{diskLatency: diskLatency}, 1)
		if calls, base := q.calls.GetStatus().Window, q.basePayments.GetStatus().Window; calls != expected || base/basePaymentCost != expected/basePaymentCost {
			t.Errorf("with writes of %v the windows are %d and %d, expected %d", diskLatency, calls, base, expected)
		}
	}
}

// Waiting, not the CPUs, determines the latency here, so the rate is proportional to the window.
func TestSteadyLoadOnBothChainsIsServedAfterAnOutage(t *testing.T) {
	const latency, otherChainPeriod = 120 * time.Millisecond, 100
	solanaBody, baseBody := []byte(`{"intent":{"payee":"1"}}`), []byte(`{"intent":{"payee":"0x"}}`)
	for name, test := range map[string]struct {
		mainBody, otherBody []byte
		rate                int
	}{"Solana": {solanaBody, baseBody, 2200}, "Base": {baseBody, solanaBody, 900}} {
		synctest.Test(t, func(t *testing.T) {
			// The zero key is a platform key, so that no ledger is needed.
			s := &Server{config: Config{Manifest: &cluster.Manifest{PlatformKeys: make([][32]byte, 1)}}}
			s.queues.initialize(stockedBackend{}, 1)
			outageStart := time.Now().Add(time.Second)
			outageEnd := outageStart.Add(2 * time.Second)
			var shedCounts [8]atomic.Int64
			var calls sync.WaitGroup
			for i := range len(shedCounts) * test.rate {
				time.Sleep(time.Second / time.Duration(test.rate))
				c := &call{
					business: fmt.Sprint(i % 10), target: fmt.Sprint(i), body: test.mainBody, isVerified: true, deadline: time.Now().Add(callTimeout),
				}
				if i%otherChainPeriod == 0 {
					c.body = test.otherBody
				}
				calls.Go(func() {
					if s.admit(c) != nil {
						shedCounts[i/test.rate].Add(1)
						return
					}
					if time.Sleep(latency); time.Now().After(outageStart) {
						time.Sleep(time.Until(outageEnd))
					}
					c.ticket.Release()
				})
			}
			calls.Wait()
			for second, expectsShedding := range map[int]bool{0: false, 2: true, 5: false, 6: false, 7: false} {
				if count := shedCounts[second].Load(); (count > 0) != expectsShedding {
					t.Errorf("%s: %d of %d calls were shed in second %d, and the outage was in seconds 1 and 2", name, count, test.rate, second)
				}
			}
		})
	}
}
