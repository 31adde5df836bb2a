package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/intake"
)

func TestPenaltyDelaysOnlyItsBusiness(t *testing.T) {
	const penalty = 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, start := &semaphore{window: businessesPerWindow}, time.Now()
		acquireTicket := func(business int) (ticket, bool) {
			return s.acquire(&waiter{Path: intake.Path{1: uint64(business)}, Cost: 1}, start.Add(time.Minute))
		}
		for business := 1; business <= 2*businessesPerWindow; business++ {
			penalized, _ := acquireTicket(business)
			penalized.releaseWithPenalty(penalty)
		}
		for business, expected := range []time.Duration{0, penalty} {
			held, isAcquired := acquireTicket(business)
			if held.release(); !isAcquired || time.Since(start) != expected {
				t.Errorf("business %d: isAcquired = %t after %v, expected true after %v", business, isAcquired, time.Since(start), expected)
			}
		}
	})
}
