package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// recorder collects the nodes that got requests, and the requests' signatures.
type recorder struct {
	mutex      sync.Mutex
	nodes      []int
	signatures []string
}

// record returns the number of requests since the last take.
func (r *recorder) record(node int, request *http.Request) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nodes, r.signatures = append(r.nodes, node), append(r.signatures, request.Header.Get(api.HeaderSignature))
	return len(r.nodes)
}

func (r *recorder) take() (nodes []int, signatures []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes, signatures, r.nodes, r.signatures = r.nodes, r.signatures, nil, nil
	return nodes, signatures
}

func TestFollowsLeader(t *testing.T) {
	f := newFixture(t)
	var requests recorder
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		requests.record(node, request)
		return forward()
	})
	f.nodes.SetLeader(f.nodes.Nodes[3])
	for i := range 3 {
		must(f.wallet.Pay(t.Context(), fmt.Sprint("order-", i), newIntent(1), transfer))
	}
	if nodes, _ := requests.take(); !slices.Equal(nodes, []int{0, 3, 3}) {
		t.Errorf("requests went to nodes %v, expected the old leader once and then the new one", nodes)
	}
}

func TestHedgesPastHungNodesAndAvoidsThem(t *testing.T) {
	f := newFixture(t)
	f.config.HedgeDelay = 100 * time.Millisecond
	agent := must(client.Connect(t.Context(), f.config)).WithKey(f.agentKey)
	wallet := must(agent.OpenWallet(t.Context(), "acme", "travel"))
	var requests recorder
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if !strings.HasSuffix(request.URL.Path, "/order") {
			return forward() // A hedged copy of OpenWallet can still arrive.
		}
		isHung := requests.record(node, request) <= 2 && request.Method == http.MethodPut
		answer := forward()
		if isHung {
			<-request.Context().Done()
		}
		// The copies can arrive in any order, and the client avoids a node only after the hedge delay.
		time.Sleep(2 * f.config.HedgeDelay)
		return answer
	})
	must(wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	nodes, signatures := requests.take()
	if len(nodes) != 3 || len(slices.Compact(signatures)) != 1 {
		t.Fatalf("requests went to nodes %v with signatures %q, expected three copies of one request", nodes, signatures)
	}
	if budget := must(f.agent.GetWallet(t.Context(), "acme", "travel")).Budget; budget.Signed != api.Dollar {
		t.Errorf("budget = %+v, expected one payment", budget)
	}
	must(wallet.GetPayment(t.Context(), "order", 0))
	if next, _ := requests.take(); slices.Contains(nodes[:2], next[0]) {
		t.Errorf("the next call went to node %d, one of the hung nodes %v", next[0], nodes[:2])
	}
}

func TestHonorsRetryAfter(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	var retryAt atomic.Pointer[time.Time]
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		if retryAt.CompareAndSwap(nil, new(time.Now().Add(time.Second))) {
			return newProblemReply(api.ProblemOverloaded)
		}
		if early := time.Until(*retryAt.Load()); early > 0 {
			t.Errorf("the retry came %v before Retry-After", early)
		}
		return forward()
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
}

// The first node hangs until a hedge has been shed, and then fails.
func TestFailureDoesNotShortenRetryAfter(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.config.HedgeDelay = 100 * time.Millisecond
	wallet := must(must(client.Connect(t.Context(), f.config)).WithKey(f.agentKey).OpenWallet(t.Context(), "acme", "travel"))
	var requestCount atomic.Int32
	var retryAt atomic.Pointer[time.Time]
	shed := make(chan struct{})
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method != http.MethodPut {
			return forward()
		}
		// With three attempts running, the client starts no further hedge, however late the 429 arrives.
		switch requestCount.Add(1) {
		case 1, 2:
			<-shed
			time.Sleep(5 * f.config.HedgeDelay)
			return reply{status: http.StatusBadGateway}
		case 3:
			retryAt.Store(new(time.Now().Add(time.Second)))
			close(shed)
			return newProblemReply(api.ProblemOverloaded)
		}
		<-shed
		if early := time.Until(*retryAt.Load()); early > 0 {
			t.Errorf("the retry came %v before Retry-After", early)
		}
		return forward()
	})
	must(wallet.Pay(t.Context(), "order", newIntent(1), transfer))
}

func TestUnknownOutcomeIsNoFailure(t *testing.T) {
	for name, laterProblem := range map[string]api.ProblemCode{"outage": api.ProblemUnavailable, "revoked key": api.ProblemForbidden} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var requestCount atomic.Int32
			f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
				switch requestCount.Add(1) {
				case 1:
					forward() // The payment is signed, and its answer is lost.
					return reply{status: http.StatusBadGateway}
				case 5:
					cancel()
				}
				return newProblemReply(laterProblem)
			})
			_, err := f.wallet.Pay(ctx, "order", newIntent(1), transfer)
			if _, isProblem := errors.AsType[*api.Problem](err); isProblem || !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("Pay = %v, expected only ErrOutcomeUnknown", err)
			}

			f.intercept(func(_ int, _ *http.Request, forward func() reply) reply { return forward() })
			stored := must(f.wallet.GetPayment(t.Context(), "order", 0))
			if resumed := must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer)); !slices.Equal(resumed.Signature, stored.Signature) {
				t.Errorf("the second Pay returned signature %x, expected %x", resumed.Signature, stored.Signature)
			}
		})
	}
}

// Each case alters the first answer as a dishonest node might. The SDK must ask another node.
func TestRejectsForgedAnswers(t *testing.T) {
	pay := func(ctx context.Context, f *fixture) { must(f.wallet.Pay(ctx, "order", newIntent(1), transfer)) }
	getWallet := func(ctx context.Context, f *fixture) { must(f.agent.GetWallet(ctx, "acme", "travel")) }
	for name, test := range map[string]struct {
		run                  func(context.Context, *fixture)
		pattern, replacement string
	}{
		"signature":          {pay, `"signature":".{8}`, `"signature":"AAAAAAAA`},
		"amount":             {pay, `"amount":"1`, `"amount":"2`},
		"refusal, no reason": {pay, `"status":"signed"`, `"status":"refused"`},
		"address":            {getWallet, `"address":"\w+"`, `"address":"` + payee.String() + `"`},
		"two operators":      {getWallet, `\{"operator":1,[^}]*\},`, ``},
		"one operator twice": {getWallet, `\{"operator":1,[^}]*\},(\{[^}]*\},)`, `$1$1`},
		"unknown operator":   {getWallet, `"operator":1,`, `"operator":257,`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var requestCount atomic.Int32
			f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
				answer := forward()
				if requestCount.Add(1) == 1 {
					answer.body = regexp.MustCompile(test.pattern).ReplaceAllString(answer.body, test.replacement)
				}
				return answer
			})
			if test.run(t.Context(), f); requestCount.Load() != 2 {
				t.Errorf("the SDK sent %d requests, expected 2", requestCount.Load())
			}
		})
	}
}

func TestConnectChecksConfig(t *testing.T) {
	f := newFixture(t)
	for expectedError, edit := range map[string]func(*client.Config){
		"ClusterID is zero":             func(config *client.Config) { config.ClusterID = api.Hash{} },
		"manifest has cluster ID":       func(config *client.Config) { config.ClusterID[0] ^= 1 },
		"URLs is empty":                 func(config *client.Config) { config.URLs = nil },
		"must have the form https://":   func(config *client.Config) { config.URLs = []string{"http://127.0.0.1"} },
		"certificate signed by unknown": func(config *client.Config) { config.RootCAs = f.nodes.RootCAs },
	} {
		config := f.config
		edit(&config)
		if _, err := client.Connect(t.Context(), config); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Connect = %v, expected an error that contains %q", err, expectedError)
		}
	}
}

// The nodes ask for a long pause, which the SDK must not take literally after a 503.
func TestOutageCostsFewAttemptsAndEndsForAllCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	const callCount, savedAttemptCount, probeInterval = 200, 32, 100 * time.Millisecond
	f := newFixture(t)
	// Signing 200 payments takes as long as the CPUs need. A test in package retry bounds the SDK's own wait.
	f.agent.SetTimeout(5 * time.Minute)
	var attemptCount atomic.Int32
	f.intercept(func(int, *http.Request, func() reply) reply {
		attemptCount.Add(1)
		answer := newProblemReply(api.ProblemUnavailable)
		answer.header.Set("Retry-After", "3600")
		return answer
	})
	start := time.Now()
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range callCount {
		calls.Go(func() {
			if _, err := f.wallet.Pay(t.Context(), fmt.Sprint("order-", i), newIntent(1), transfer); err != nil {
				t.Error(err)
			}
		})
	}
	for attemptCount.Load() < callCount {
		time.Sleep(probeInterval)
	}
	time.Sleep(5 * probeInterval)
	if actual, limit := attemptCount.Load(), callCount+savedAttemptCount+int32(time.Since(start)/probeInterval); actual > limit {
		t.Errorf("%d calls made %d attempts, expected at most %d", callCount, actual, limit)
	}
	outageEnd := time.Now()
	checkFirstRetry := sync.OnceFunc(func() {
		if actual, limit := time.Since(outageEnd), 29*time.Second; actual > limit {
			t.Errorf("the first retry came %v after the outage, expected at most %v", actual, limit)
		}
	})
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		checkFirstRetry()
		return forward()
	})
}
