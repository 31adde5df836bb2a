package server_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestShutdownOutlastsEverySnapshot(t *testing.T) {
	slowtest.SkipIfShort(t)
	for entryIndex, name := range []string{"own list", "forwarded list"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			leader := f.Nodes[0].Server
			defer leader.FillPages()()
			var calls sync.WaitGroup
			defer calls.Wait()
			calls.Go(func() { f.send(f.newRequest(admin, "GET", businessPath+"/payments", nil)) })
			waitUntil(t, "the list holds a snapshot", func() bool { return leader.CountWaitingPages() > 0 })
			expired, cancel := context.WithCancel(t.Context())
			cancel()
			if _ = leader.Shutdown(expired); leader.CountWaitingPages() > 0 {
				t.Error("Shutdown returned while a list held its snapshot")
			}
		})
	}
}

func TestShutdownWaitsForForwardedCalls(t *testing.T) {
	f := newFixture(t, 1)
	submitCount, resume := blockSubmissions(f, func(*logformat.Request) bool { return true })
	var calls sync.WaitGroup
	calls.Go(func() {
		f.send(f.newRequest(agent, "PUT", walletPath+"/payments/order", f.newPayment("order", api.Dollar)))
	})
	waitUntil(t, "the leader runs the payment", func() bool { return submitCount.Load() > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := f.Nodes[0].Server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Shutdown = %v during a forwarded call, expected a timeout", err)
	}
	resume()
	if err := f.Nodes[0].Server.Shutdown(t.Context()); err != nil {
		t.Errorf("Shutdown = %v after the call", err)
	}
	calls.Wait()
}

// blockSubmissions makes the submissions for which shouldBlock is true wait until resume is called, and counts them.
func blockSubmissions(f *fixture, shouldBlock func(*logformat.Request) bool) (count *atomic.Int64, resume func()) {
	count = new(atomic.Int64)
	resumed, resume := context.WithCancel(f.t.Context())
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if shouldBlock(request) {
				count.Add(1)
				<-resumed.Done()
			}
			return submit(ctx, request)
		}
	})
	return count, resume
}
