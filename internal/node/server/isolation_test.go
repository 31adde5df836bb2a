package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

const solanaPayee, basePayee = "1", "0x"

// newOneCoreServer returns a server that can only admit. The zero key is a platform key, so that no ledger is needed.
func newOneCoreServer() *Server {
	s := &Server{config: Config{Manifest: &cluster.Manifest{PlatformKeys: make([][32]byte, 1)}}}
	s.queues.initialize(stockedBackend{}, 1)
	return s
}

// runModelPayment calls work while the payment is admitted.
func (s *Server) runModelPayment(business, requestID int, payee string, work func()) error {
	c := &call{
		business: fmt.Sprint(business), target: fmt.Sprint(payee, "/", requestID), body: fmt.Appendf(nil, `{"intent":{"payee":%q}}`, payee),
		isVerified: true, deadline: time.Now().Add(callTimeout),
	}
	err := s.admit(c)
	if err == nil {
		work()
		c.ticket.Release()
	}
	return err
}

// measureSolanaLatencies returns the latencies of Solana payments that start at intervals of 100 ms during a Base overload.
//
// Admitted payments of both chains share one FIFO worker, which models a leader that gets far less CPU time than
// basePaymentCost assumes. A Solana payment then waits for all running Base payments, and a full window takes 2.7 s.
func measureSolanaLatencies(t *testing.T) (latencies [100]time.Duration) {
	const baseWorkTime, arrivalInterval, basePaymentsPerSolana = 20 * time.Millisecond, 5 * time.Millisecond, 20
	synctest.Test(t, func(t *testing.T) {
		s, worker := newOneCoreServer(), make(chan struct{}, 1)
		runPayment := func(index int, payee string, workTime time.Duration) error {
			return s.runModelPayment(index%10, index, payee, func() {
				worker <- struct{}{}
				time.Sleep(workTime)
				<-worker
			})
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range latencies {
			calls.Go(func() {
				start := time.Now()
				if err := runPayment(i, solanaPayee, baseWorkTime*callCost/basePaymentCost); err != nil {
					t.Errorf("Solana payment %d was not admitted: %v", i, err)
				}
				latencies[i] = time.Since(start)
			})
			for j := range basePaymentsPerSolana {
				time.Sleep(arrivalInterval)
				calls.Go(func() { _ = runPayment(i*basePaymentsPerSolana+j, basePayee, baseWorkTime) }) // Most are shed.
			}
		}
	})
	return latencies
}

func TestBaseOverloadSparesSolanaOnStarvedCPUs(t *testing.T) {
	if latencies := measureSolanaLatencies(t); slices.Max(latencies[50:]) > 2*time.Second {
		t.Errorf("Solana payments took %v, expected at most 2s after the first 5 s", latencies)
	}
}

// The window is full before a completed payment can show the overload.
func TestOnsetOfABaseOverloadSparesSolanaOnStarvedCPUs(t *testing.T) {
	var violation error
	if latencies := measureSolanaLatencies(t); slices.Max(latencies[:]) > 2*time.Second {
		violation = fmt.Errorf("a Solana payment took %v, expected at most 2s", slices.Max(latencies[:]))
	}
	knownbug.ExpectFailure(t, violation)
}

// The load rises at once from nothing, and needs up to 90% of the whole window. With an odd seed it comes in periodic bursts.
func TestSuddenBaseLoadWithinTheWindowIsNotShed(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		latency, loadPercent := time.Duration(60+random.IntN(340))*time.Millisecond, 50+random.IntN(41)
		burstSize := 40 + random.IntN(160)
		synctest.Test(t, func(t *testing.T) {
			s, work := newOneCoreServer(), func() { time.Sleep(latency) }
			interval := latency * 100 / time.Duration(loadPercent*s.GetBasePaymentLimit())
			_ = s.runModelPayment(0, 0, solanaPayee, func() {})
			var calls sync.WaitGroup
			var shedCount atomic.Int64
			for i := range int(4 * time.Second / interval) {
				if seed%2 == 0 {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(interval)))
				} else if i%burstSize == 0 {
					time.Sleep(time.Duration(burstSize) * interval)
				}
				calls.Go(func() {
					if s.runModelPayment(i%10, i, basePayee, work) != nil {
						shedCount.Add(1)
					}
				})
			}
			if calls.Wait(); shedCount.Load() > 0 {
				t.Errorf("%d payments were shed at %d%% of the window and a latency of %v", shedCount.Load(), loadPercent, latency)
			}
		})
	}
}

// Waiting determines the latency, so a smaller window serves less. The steady load needs 60% of the whole window.
func TestBaseWindowShrinksOnlyWhileNewPaymentsOverloadIt(t *testing.T) {
	const latency, steadyRate, phaseSeconds = 120 * time.Millisecond, 660, 2
	synctest.Test(t, func(t *testing.T) {
		s, work := newOneCoreServer(), func() { time.Sleep(latency) }
		fullLimit := s.GetBasePaymentLimit()
		var calls sync.WaitGroup
		defer calls.Wait()
		var requestID int
		var retryingCount atomic.Int64
		for _, phase := range []struct {
			name                       string
			rate, businessCount        int
			usesSolana, expectsSmaller bool
		}{
			{"an overload of the only chain", 4 * steadyRate, 10, false, false},
			{"the steady load", steadyRate, 10, true, false},
			{"an overload beside Solana", 4 * steadyRate, 10, true, true},
			{"the steady load and retries", steadyRate, 10, true, false},
			{"one business's overload", 4 * steadyRate, 1, true, false},
		} {
			for i := range phaseSeconds * phase.rate {
				time.Sleep(time.Second / time.Duration(phase.rate))
				requestID++
				id := requestID
				if phase.usesSolana && i%100 == 0 {
					calls.Go(func() { _ = s.runModelPayment(0, id, solanaPayee, work) })
				}
				calls.Go(func() {
					for s.runModelPayment(i%phase.businessCount, id, basePayee, work) != nil {
						retryingCount.Add(1)
						time.Sleep(time.Second)
						retryingCount.Add(-1)
					}
				})
			}
			if limit := s.GetBasePaymentLimit(); (limit < fullLimit) != phase.expectsSmaller {
				t.Errorf("after %s, with %d calls retrying, the window holds %d of %d payments", phase.name, retryingCount.Load(), limit, fullLimit)
			}
		}
	})
}
