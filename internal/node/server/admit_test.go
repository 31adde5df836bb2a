package server_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestShedPaymentGets429(t *testing.T) {
	for entryIndex, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
				return func(context.Context, *logformat.Request) (ledger.Outcome, error) {
					return ledger.Outcome{}, intake.ErrOverloaded
				}
			})
			f.pay(429, "order", api.Dollar, "overloaded")
			f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc { return submit })
			f.pay(200, "order", api.Dollar)

			metrics := f.entry.Server.GetMetrics()
			shed := server.ResponseCount{Route: server.ListRoutes()[0], Status: 429, Count: 1}
			if latency := metrics.PaymentLatency; !slices.Contains(metrics.Responses, shed) || latency.Count != 1 || latency.Sum <= 0 {
				t.Errorf("metrics = %+v, expected one signed payment and %+v", metrics, shed)
			}
		})
	}
}

// A call that waited in the full queue would get a 429.
func TestForgedReadIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	defer f.entry.Server.FillReads()()
	var group sync.WaitGroup
	for i := range 20 {
		key, expectedStatus := unauthorized, 401
		if i%2 == 0 {
			key, expectedStatus = agent, 429
		}
		request := f.newRequest(key, "GET", walletPath, nil)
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

func TestLeaderThatAnswersOtherCallsGetsOneCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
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
