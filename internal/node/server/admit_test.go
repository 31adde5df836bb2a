package server_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func TestCallIsShedAfterItsMaximumDelay(t *testing.T) {
	for entryIndex, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			release := f.Nodes[0].Server.FillWindow()
			f.pay(429, "order", api.Dollar, "overloaded")
			release()
			f.pay(200, "order", api.Dollar)

			metrics := f.entry.Server.GetMetrics()
			shed := server.ResponseCount{Route: server.ListRoutes()[0], Status: 429, Count: 1}
			if latency := metrics.PaymentLatency; !slices.Contains(metrics.Responses, shed) || latency.Count != 1 || latency.Sum <= 0 {
				t.Errorf("metrics = %+v, expected one signed payment and %+v", metrics, shed)
			}
		})
	}
}

func TestClearingPaymentsEnlargeTheWindowUpToABound(t *testing.T) {
	f := newFixture(t, 0)
	idleWindow := f.entry.Server.GetCallWindow()
	for count, expected := range map[int64][2]int{
		0:       {idleWindow, idleWindow / 750},
		10:      {idleWindow + 10*300, idleWindow/750 + 10},
		1 << 20: {5 * idleWindow, 5 * idleWindow / 750},
	} {
		f.entry.ClearingCount.Store(count)
		if actual := [2]int{f.entry.Server.GetCallWindow(), f.entry.Server.GetBasePaymentLimit()}; actual != expected {
			t.Errorf("with %d clearing payments on each chain the window and the Base limit are %v, expected %v", count, actual, expected)
		}
	}
}

// A call that waited in the full queue would get a 429.
func TestForgedCallsDoNotEnterTheQueue(t *testing.T) {
	f := newFixture(t, 0)
	defer f.entry.Server.FillWindow()()
	var group sync.WaitGroup
	for i := range 20 {
		key, expectedStatus := roleless, 401
		if i%2 == 0 {
			key, expectedStatus = agent, 429
		}
		request := f.newRequest(key, "PUT", walletPath+"/payments/order", f.newPayment("order", api.Dollar))
		request.Header.Set(api.HeaderKey, listPublicKeys(agent)[0].String())
		group.Go(func() { f.expectAnswer(expectedStatus, request) })
	}
	group.Wait()
}

// stallPayment makes each submission of requestID wait for its deadline, and counts those submissions.
func stallPayment(f *fixture, requestID string) *atomic.Int64 {
	count := new(atomic.Int64)
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if request.RequestID != requestID {
				return submit(ctx, request)
			}
			count.Add(1)
			<-ctx.Done()
			return ledger.Outcome{}, ctx.Err()
		}
	})
	return count
}

func TestEmptyStockLimitsOnlyBasePayments(t *testing.T) {
	f := newFixture(t, 0)
	f.entry.IsStockEmpty.Store(true)
	if actual, expected := f.entry.Server.GetBasePaymentLimit(), f.entry.GetPaymentLimit(api.ChainBase); actual != expected {
		t.Errorf("the window holds %d Base payments, expected %d", actual, expected)
	}
	defer f.entry.Server.FillBasePayments()()
	payment := f.newPayment("base", api.Dollar)
	payment.Intent.Payee = api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}
	f.expect(429, agent, "PUT", walletPath+"/payments/base", payment)
	f.pay(200, "solana", api.Dollar)
}

func TestLeaderThatAnswersOtherCallsGetsOneCopy(t *testing.T) {
	f := newFixture(t, 1)
	count := stallPayment(f, "slow")
	var isFinished atomic.Bool
	go func() {
		f.pay(503, "slow", api.Dollar)
		isFinished.Store(true)
	}()
	for ; !isFinished.Load(); time.Sleep(10 * time.Millisecond) {
		f.entry.Server.HandlePeerMessage(f.Nodes[0].ID, server.ListSeedMessages()[0])
	}
	if count.Load() != 1 {
		t.Errorf("the leader got %d copies, expected 1", count.Load())
	}
}
