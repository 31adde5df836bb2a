package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/server"
)

func TestWaitingPaymentIsVerifiedOnceAndItsRoleIsCached(t *testing.T) {
	const paymentCount, paymentsPerLifetime = 8, 4
	f := newFixture(t, 0)
	initialReadCount, startTime := f.entry.ReplicaReadCount.Load(), time.Now().UnixMilli()
	f.pay(200, "immediate", api.Dollar)
	for index := range int64(paymentCount) {
		lifetimeIndex := index / paymentsPerLifetime
		f.entry.FixedClusterTime.Store(startTime + lifetimeIndex*server.RoleLifetime.Milliseconds())
		release := f.entry.Server.FillWindow()
		go func() {
			defer release()
			waitUntil(t, "the payment waits", func() bool { return f.entry.Server.CountWaitingCalls() > 0 })
		}()
		f.pay(200, fmt.Sprint("waiting-", index), api.Dollar)
		if count := f.entry.ReplicaReadCount.Load() - initialReadCount; count != lifetimeIndex+1 {
			t.Errorf("the role was read %d times for %d payments, expected %d, once in each lifetime", count, index+1, lifetimeIndex+1)
		}
	}
	if count := f.entry.VerifiedSubmitCount.Load(); count != paymentCount {
		t.Errorf("%d payments were submitted as verified, expected the %d that waited", count, paymentCount)
	}
}
