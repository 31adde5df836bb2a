package client_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func editReply[T any](answer reply, edit func(*T)) reply {
	value := new(T)
	edit(must(value, json.Unmarshal([]byte(answer.body), value)))
	answer.body = string(must(api.Encode(value)))
	return answer
}

func getTimestamp(request *http.Request) int64 {
	return must(strconv.ParseInt(request.Header.Get(api.HeaderTimestamp), 10, 64))
}

func TestQuotaEndsCallWithoutRetry(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int32
	f.intercept(func(int, *http.Request, func() reply) reply {
		if requestCount.Add(1) == 2 {
			return reply{status: http.StatusBadGateway}
		}
		answer := newProblemReply(api.ProblemQuotaExceeded)
		answer.header.Set("Retry-After", "86400")
		return answer
	})
	_, err := f.wallet.Pay(t.Context(), "order", newIntent(1), transfer)
	if quota, ok := errors.AsType[*client.QuotaError](err); !ok || quota.RetryAfter != 24*time.Hour || requestCount.Load() != 1 {
		t.Errorf("Pay = %v after %d requests, expected a QuotaError of 24 hours after one", err, requestCount.Load())
	}
	_, err = f.wallet.Pay(t.Context(), "order", newIntent(1), transfer)
	expectOnlyUnknownOutcome(t, "after a lost answer", err)
}

func TestFailoverPassesOtherWaitingCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	const callCount = 500
	for name, test := range map[string]struct {
		answer reply
		wait   time.Duration
	}{
		"429":       {answer: newProblemReply(api.ProblemOverloaded)},
		"503":       {answer: newProblemReply(api.ProblemUnavailable)},
		"long poll": {reply{status: http.StatusBadGateway}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var readCount, freezeCount atomic.Int32
			test.answer.header = nil
			f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
				if request.Method == http.MethodGet {
					readCount.Add(1)
					return test.answer
				}
				if freezeCount.Add(1) == 1 {
					return reply{status: http.StatusBadGateway}
				}
				return forward()
			})
			var calls sync.WaitGroup
			t.Cleanup(calls.Wait)
			for range callCount {
				calls.Go(func() { _, _ = f.wallet.GetPayment(t.Context(), "order", test.wait) })
			}
			for readCount.Load() < callCount+40 {
				time.Sleep(10 * time.Millisecond)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if _, err := f.admin.FreezeWallet(ctx, "acme", "travel"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestLongPollLeavesHungNodeAndKeepsWaiting(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.config.HedgeDelay = 0
	wallet := must(must(client.Connect(t.Context(), f.config)).WithKey(f.agentKey).OpenWallet(t.Context(), "acme", "travel"))
	pending := must(wallet.StartPayment(t.Context(), "order", newIntent(200), transfer))
	ctx, cancel := context.WithTimeout(t.Context(), api.MaxWait/2)
	defer cancel()
	var approval sync.Once
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if node == 0 && request.Method == http.MethodGet {
			<-ctx.Done()
		}
		answer := forward()
		if node != 0 && strings.HasSuffix(request.RequestURI, "/order") { // The retry has no wait.
			approval.Do(func() {
				must(f.approver.DecidePayment(ctx, "acme", "travel", "order", api.DecisionApprove, pending.Intent))
			})
		}
		return answer
	})
	if payment, err := wallet.GetPayment(ctx, "order", api.MaxWait); err != nil || payment.Status != api.StatusApproved {
		t.Errorf("GetPayment = %+v, %v, expected an approved payment", payment, err)
	}
	approval.Do(func() {}) // This waits for the decision's answer.
}

func TestSlowResponseIsNotCutOff(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.paddingCount.Store(60)
	if _, err := f.admin.GetBusiness(t.Context(), "acme"); err != nil {
		t.Error(err)
	}
}

func TestLearnsNodesThatTheFirstAnswerOmits(t *testing.T) {
	f := newFixture(t)
	var isDescribed atomic.Bool
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if node == 0 && request.URL.Path != "/v1/cluster" {
			return reply{status: http.StatusBadGateway}
		}
		if isDescribed.Swap(true) {
			return forward()
		}
		return editReply(forward(), func(description *api.Cluster) { description.Nodes = description.Nodes[:1] })
	})
	admin := must(client.Connect(t.Context(), f.config))
	defer admin.Close()
	if _, err := admin.GetBusiness(t.Context(), "acme"); err != nil {
		t.Error(err)
	}
}

func TestApprovedPaymentFollowsClockThatIsAhead(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pending := must(f.wallet.StartPayment(ctx, "order", newIntent(200), transfer))
	approved := must(f.approver.DecidePayment(ctx, "acme", "travel", "order", api.DecisionApprove, pending.Intent))
	approved.LatestTimestamp = time.Now().Add(4 * time.Minute).UnixMilli()
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if getTimestamp(request) <= approved.LatestTimestamp {
			return reply{status: http.StatusAccepted, body: string(must(api.Encode(approved)))}
		}
		return forward()
	})
	if payment := must(f.wallet.StartPayment(ctx, "order", pending.Intent, transfer)); payment.Status != api.StatusSigned {
		t.Errorf("status is %s, expected signed", payment.Status)
	}
}

// The first signed request meets an outage that outlasts its authorization.
func TestOutageDoesNotResendExpiredBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	f, ctx := newFixture(t), t.Context()
	intent := newIntent(200)
	intent.Payee = must(api.ParseAddress("0x" + strings.Repeat("22", 20)))
	wallet := f.wallet.WithAddress(must(api.ParseAddress("0x" + strings.Repeat("11", 20))))
	pending := string(must(api.Encode(api.Payment{RequestID: "order", Status: api.StatusPendingApproval, Intent: intent})))
	var firstTimestamp atomic.Int64
	f.intercept(func(_ int, request *http.Request, _ func() reply) reply {
		switch firstTimestamp.CompareAndSwap(0, getTimestamp(request)); {
		case firstTimestamp.Load() != getTimestamp(request):
			return reply{status: http.StatusOK, body: pending}
		case time.Now().Before(parseTime(request.URL.Query().Get(api.ValidUntilParameter))):
			return newProblemReply(api.ProblemUnavailable)
		}
		problem := api.NewProblem(api.ProblemTransactionRejected, "injected")
		problem.ClusterTime, problem.Reason, problem.Limits = time.Now().UnixMilli(), &api.Reason{Code: api.ReasonTransactionInvalid}, new(api.TransactionLimits)
		return reply{status: problem.Status, body: string(must(api.Encode(problem)))}
	})
	if _, err := wallet.StartPayment(ctx, "order", intent, f.agent.NewBaseAuthorizationBuilder(3*time.Second)); err != nil {
		t.Error(err)
	}
}

func TestAttestationAsksEveryKnownNode(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.URL.Path != "/v1/cluster" {
			return forward()
		}
		return editReply(forward(), func(description *api.Cluster) { description.Nodes = description.Nodes[:1] })
	})
	if _, err := f.admin.AttestHistory(ctx, "acme", must(f.admin.GetAuditRecords(ctx, "acme", 0, 1)).Head); err != nil {
		t.Error(err)
	}
}

func TestEndlessResponsesAreHedged(t *testing.T) {
	f := newFixture(t)
	f.config.HedgeDelay = 0
	admin := must(client.Connect(t.Context(), f.config))
	defer admin.Close()
	f.paddingNodeCount.Store(2)
	if _, err := admin.FreezeWallet(t.Context(), "acme", "travel"); err != nil {
		t.Error(err)
	}
}

func TestEventAndAuditPagesStartSmall(t *testing.T) {
	f := newFixture(t)
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if query := request.URL.Query(); query.Has("limit") && query.Get("limit") != strconv.Itoa(api.DefaultPageSize) {
			t.Errorf("target is %s, expected limit=%d", request.RequestURI, api.DefaultPageSize)
		}
		return forward()
	})
	must(f.admin.GetAuditRecords(t.Context(), "acme", 0, api.MaxPageSize))
	if _, _, err := f.admin.GetEvents(t.Context(), "acme", 0, 0); err != nil {
		t.Error(err)
	}
}

func TestListSizesEachPageByThePreviousDuration(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	var secondLimit atomic.Int64
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		query := request.URL.Query()
		if !query.Has("limit") {
			return forward()
		}
		if query.Get("cursor") == "" {
			time.Sleep(time.Second)
			return reply{status: http.StatusOK, body: `{"items":[],"next_cursor":"second"}`}
		}
		secondLimit.Store(must(strconv.ParseInt(query.Get("limit"), 10, 64)))
		return reply{status: http.StatusOK, body: `{"items":[]}`}
	})
	collect(f.admin.ListWallets("acme", "").All(t.Context()))
	// A loaded machine only lowers the limit.
	if limit := secondLimit.Load(); limit < api.DefaultPageSize || limit > 5*api.DefaultPageSize {
		t.Errorf("limit is %d after a page of at least 1 s, expected %d to %d", limit, api.DefaultPageSize, 5*api.DefaultPageSize)
	}
}
