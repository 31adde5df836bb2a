package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestFreezeIsRepeatedAfterItsPageHasClosed(t *testing.T) {
	admin, stranger := api.Key{1}, api.Key{2}
	unanswered := fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, context.Canceled)
	for name, test := range map[string]struct {
		caller        api.Key
		outage        time.Duration
		err           error
		callCount     int
		expectedCount int32
	}{
		"outage of an hour":    {admin, time.Hour, unanswered, 1, 1},
		"unreachable cluster":  {admin, time.Minute, client.ErrUnavailable, 1, 1},
		"rejected copy":        {admin, time.Minute, client.ErrOutcomeUnknown, 1, 0},
		"too many calls":       {admin, time.Minute, unanswered, maxRetriesPerCaller + 1, maxRetriesPerCaller},
		"outage beyond limit":  {admin, passkey.MaxRenewalAge + time.Minute, unanswered, 1, 0},
		"rejection":            {admin, time.Minute, api.NewProblem(api.ProblemForbidden, "no role"), 1, 0},
		"missing assertion":    {admin, time.Minute, &challengeError{}, 1, 0},
		"keys of unknown role": {stranger, time.Minute, unanswered, maxRetriesPerCaller + 1, maxRetriesPerCaller},
	} {
		synctest.Test(t, func(t *testing.T) {
			retrier, outageEnd := newFreezeRetrier(t.Context()), time.Now().Add(test.outage)
			retrier.addCaller(admin)
			var executedCount atomic.Int32
			send := func(ctx context.Context) error {
				if time.Now().Before(outageEnd) || ctx.Err() != nil {
					return test.err
				}
				executedCount.Add(1)
				return nil
			}
			closedPage, cancel := context.WithCancel(t.Context())
			cancel()
			for attempt := range 2 * test.callCount {
				if retrier.sendFreeze(closedPage, test.caller, freezeCall{id: fmt.Sprint(attempt / 2)}, send) == nil {
					t.Errorf("%s: an attempt during the outage succeeded", name)
				}
			}
			time.Sleep(test.outage + time.Minute)
			if count := executedCount.Load(); count != test.expectedCount {
				t.Errorf("%s: %d freezes followed the outage, expected %d", name, count, test.expectedCount)
			}
		})
	}
}

func TestKeysOfUnknownRoleShareTheirRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retrier, admin, outageEnd := newFreezeRetrier(t.Context()), api.Key{255, 255}, time.Now().Add(time.Minute)
		retrier.addCaller(admin)
		var executedCount atomic.Int32
		send := func(context.Context) error {
			if time.Now().Before(outageEnd) {
				return client.ErrUnavailable
			}
			executedCount.Add(1)
			return nil
		}
		for i := range 2 * maxRetriesPerCaller {
			_ = retrier.sendFreeze(t.Context(), api.Key{byte(i)}, freezeCall{id: fmt.Sprint(i)}, send)
		}
		_ = retrier.sendFreeze(t.Context(), admin, freezeCall{id: "admin"}, send)
		time.Sleep(2 * time.Minute)
		if count := executedCount.Load(); count != maxRetriesPerCaller+1 {
			t.Errorf("%d freezes followed the outage, expected %d and the admin's", count, maxRetriesPerCaller)
		}
	})
}

// startFreezeConsole returns an admin of the business "acme", and a function that sends the page's freeze with a call ID.
func startFreezeConsole(t *testing.T) (*client.Client, func(context.Context, string) *httptest.ResponseRecorder) {
	nodes, ctx := servertest.Start(t), t.Context()
	admin := must(client.Connect(ctx, client.Config{URLs: []string{nodes.Nodes[0].URL}, ClusterID: nodes.ID, RootCAs: nodes.RootCAs, Key: client.GenerateKey()}))
	t.Cleanup(admin.Close)
	must(admin.WithKey(client.PrivateKey(nodes.PlatformKey)).PutBusiness(ctx, "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{admin.PublicKey()}}))
	router := must(newRouter(ctx, pageSettings{}, func(*http.Request) (*caller, error) { return &caller{Client: admin, Business: "acme"}, nil }))
	router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/session", nil))
	return admin, func(ctx context.Context, callID string) *httptest.ResponseRecorder {
		response, target := httptest.NewRecorder(), fmt.Sprintf("/api/freeze?call_id=%s&deadline=%d", callID, time.Now().Add(time.Minute).UnixMilli())
		router.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, target, nil))
		return response
	}
}

func TestRepetitionOfALiftedFreezeEndsItsDialog(t *testing.T) {
	admin, sendFreeze := startFreezeConsole(t)
	sendFreeze(t.Context(), "first")
	document := must(admin.GetBusiness(t.Context(), "acme"))
	document.Version, document.Frozen = 3, false
	must(admin.PutBusiness(t.Context(), "acme", *document))
	if body := sendFreeze(t.Context(), "first").Body.String(); !strings.Contains(body, string(problemCopyRejected)) || must(admin.GetBusiness(t.Context(), "acme")).Frozen {
		t.Errorf("the repetition got %s, expected %s and no freeze", body, problemCopyRejected)
	}
	if body := sendFreeze(t.Context(), "second").Body.String(); !must(admin.GetBusiness(t.Context(), "acme")).Frozen {
		t.Errorf("a new call ID got %s, expected a freeze", body)
	}
}

func TestConsoleFreezesAfterTheOnlyCallOfItsPageHasFailed(t *testing.T) {
	slowtest.SkipIfShort(t)
	admin, sendFreeze := startFreezeConsole(t)
	closedPage, cancel := context.WithCancel(t.Context())
	cancel()
	sendFreeze(closedPage, "first")
	for start := time.Now(); !must(admin.GetBusiness(t.Context(), "acme")).Frozen; time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the business is not frozen a minute after the call")
		}
	}
}
