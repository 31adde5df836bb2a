package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func (r *Relay) CountAbandonedHolds() int {
	r.abandonedHolds.mutex.Lock()
	defer r.abandonedHolds.mutex.Unlock()
	return len(r.abandonedHolds.stopByKey)
}

func TestAbandonedHoldsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, _ := NewRelay("http://relay")
		running := make(chan struct{}, 4*maxAbandonedHolds)
		for index := range 4 * maxAbandonedHolds {
			relay.abandonedHolds.startRenewal(t.Context(), holdKey{requestID: fmt.Sprint(index / 2)}, time.Minute, func(ctx context.Context) {
				running <- struct{}{}
				<-ctx.Done()
				<-running
			})
		}
		for _, expected := range []int{maxAbandonedHolds, 0} {
			if synctest.Wait(); len(running) != expected || relay.CountAbandonedHolds() != expected {
				t.Errorf("%d renewals run for %d holds, expected %d", len(running), relay.CountAbandonedHolds(), expected)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}
