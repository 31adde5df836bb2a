package server

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Admitted payments of both chains share one FIFO worker, which models a leader that gets far less CPU time than
// basePaymentCost assumes. A Solana payment then waits for Base's whole window.
func TestBaseOverloadDelaysSolanaOnStarvedCPUs(t *testing.T) {
	const baseWorkTime, arrivalInterval, latencyLimit = 20 * time.Millisecond, 5 * time.Millisecond, 2 * time.Second
	const callCount = 2000
	synctest.Test(t, func(t *testing.T) {
		// The zero key is a platform key, so that no ledger is needed.
		s := &Server{config: Config{Manifest: &cluster.Manifest{PlatformKeys: make([][32]byte, 1)}}}
		s.queues.initialize(stockedBackend{}, 1)
		worker := make(chan struct{}, 1)
		runPayment := func(index int, payee string, workTime time.Duration) error {
			c := &call{
				business: fmt.Sprint(index % 10), target: fmt.Sprint(index), body: fmt.Appendf(nil, `{"intent":{"payee":%q}}`, payee),
				isVerified: true, deadline: time.Now().Add(callTimeout),
			}
			if err := s.admit(c); err != nil {
				return err
			}
			defer c.ticket.Release()
			worker <- struct{}{}
			time.Sleep(workTime)
			<-worker
			return nil
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range callCount {
			calls.Go(func() {
				time.Sleep(time.Duration(i) * arrivalInterval)
				_ = runPayment(i, "0x", baseWorkTime) // Most are shed.
			})
		}
		var violation error
		for i, end := 0, time.Now().Add(callCount*arrivalInterval); time.Now().Before(end); i++ {
			start := time.Now()
			if err := runPayment(callCount+i, "1", baseWorkTime*callCost/basePaymentCost); err != nil {
				t.Fatalf("Solana payment %d was not admitted: %v", i, err)
			}
			if latency := time.Since(start); latency > latencyLimit {
				violation = fmt.Errorf("a Solana payment took %v, expected at most %v", latency, latencyLimit)
			}
		}
		knownbug.ExpectFailure(t, violation)
	})
}
