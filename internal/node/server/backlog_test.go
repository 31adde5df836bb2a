package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/node/admission"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/http2server"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// maxBacklogCount is the number of Solana payments that a node with one core holds.
const maxBacklogCount = int((pipelineDelay+maxBacklogTime)/time.Microsecond) / callCost

// leaderlessBackend is a node that knows no leader. Its calls wait until isolated is closed, and then get 503.
type leaderlessBackend struct {
	stockedBackend
	// waiting gets an element for each call that waits.
	waiting, isolated chan struct{}
}

func (leaderlessBackend) LocateLeader(cluster.Shard) cluster.NodeID { return 0 }

func (leaderlessBackend) GetClusterTime() (int64, bool) { return 0, true }

func (b leaderlessBackend) IsIsolated() bool {
	b.waiting <- struct{}{}
	<-b.isolated
	return true
}

func TestNodeWithoutALeaderHoldsABoundedBacklog(t *testing.T) {
	const target, solanaBody, baseBody = "/v1/businesses/acme/wallets/travel/payments/order", `{"intent":{"payee":"1"}}`, `{"intent":{"payee":"0x"}}`
	backend := leaderlessBackend{waiting: make(chan struct{}), isolated: make(chan struct{})}
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: cluster.NewNodeID(1, 1), Backend: backend, Logger: slog.New(slog.DiscardHandler)})
	s.queues.initialize(backend, 1)
	s.queues.shedding = newActivity(time.Hour)
	var calls sync.WaitGroup
	isHeld := func(method, target, body string) bool {
		statuses := make(chan int, 1)
		calls.Go(func() {
			statuses <- s.handle(new(call), &httpRequest{
				method: method, target: target, contentLength: len(body), body: strings.NewReader(body),
				key: []byte(strings.Repeat("0", 64)), signature: []byte(strings.Repeat("0", 128)), timestamp: []byte("0"),
			}).status
		})
		select {
		case <-backend.waiting:
			return true
		case status := <-statuses:
			if status != http.StatusTooManyRequests {
				t.Errorf("%s %s got %d at once, expected 429", method, target, status)
			}
			return false
		}
	}
	var heldCount int
	for heldCount <= maxBacklogCount && isHeld("PUT", target, solanaBody) {
		heldCount++
	}
	if heldCount > maxBacklogCount || heldCount < maxBacklogCount*8/10 {
		t.Errorf("the node holds %d payments, expected most of %d", heldCount, maxBacklogCount)
	}
	stream := &http2server.Stream{Method: "PUT", Target: target}
	if s.rejectHTTP2(stream, []byte(solanaBody)) == nil {
		t.Error("the reader of a connection did not shed a further payment")
	}
	for name, isAccepted := range map[string]bool{
		"a Base payment":             isHeld("PUT", target, baseBody),
		"another business's payment": isHeld("PUT", strings.Replace(target, "acme", "other", 1), solanaBody),
		"a freeze":                   isHeld("POST", "/v1/businesses/acme/wallets/travel/freeze", ""),
		"an authenticated payment":   !s.tryShed(&call{business: "acme", wallet: "travel", target: target, sender: admission.NewSender(1, 1)}),
	} {
		if !isAccepted {
			t.Errorf("%s was shed", name)
		}
	}
	close(backend.isolated)
	if calls.Wait(); !isHeld("PUT", target, solanaBody) {
		t.Error("a payment was shed after the backlog had ended")
	}
	calls.Wait()
}

func TestRolelessCallsHaveASmallBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newOneCoreServer()
		defer s.FillWindow()()
		var calls sync.WaitGroup
		defer calls.Wait()
		for tenant := range uint64(maxBacklogCount) {
			calls.Go(func() {
				s.queues.admitRoleless(s.queues.calls, admission.Request{Tenant: tenant, Cost: callCost}, time.Now().Add(callTimeout))
			})
		}
		synctest.Wait()
		if count, limit := s.CountWaitingCalls(), s.GetCallWindow()/callCost; count == 0 || count > limit {
			t.Errorf("%d calls wait, expected 1 to %d", count, limit)
		}
	})
}

type receiptBackend struct {
	stockedBackend
	handleCollection func()
}

func (b receiptBackend) CollectReceipt(context.Context, cluster.Shard, receipt.VerdictLeaf) (*api.Receipt, error) {
	b.handleCollection()
	return new(api.Receipt), nil
}

func TestPaymentLeavesTheWindowBeforeItWaitsForAReceipt(t *testing.T) {
	s, runningCost := newOneCoreServer(), -1
	s.config.Backend = receiptBackend{handleCollection: func() { runningCost = s.queues.calls.GetStatus().RunningCost }}
	c := &call{deadline: time.Now().Add(callTimeout)}
	if err := s.admit(c); err != nil {
		t.Fatal(err)
	}
	s.attachReceipt(c, &ledger.Outcome{Payment: &api.Payment{Status: api.StatusRefused, Reason: new(api.Reason)}}, response{})
	if runningCost != 0 {
		t.Errorf("the running cost during CollectReceipt is %d, expected 0", runningCost)
	}
}

// Admission does not know how long a payment will run, so it admits some that then time out with 503.
func TestOverloadOfSlowCPUsAdmitsNoPaymentThatTimesOut(t *testing.T) {
	const latency = 700 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, deadline := newOneCoreServer(), time.Now().Add(callTimeout)
		var calls sync.WaitGroup
		var timeoutCount atomic.Int64
		for i := range 4 * s.GetBasePaymentLimit() {
			calls.Go(func() {
				if s.runModelPayment(i%10, i, basePayee, func() { time.Sleep(latency) }) == nil && time.Now().After(deadline) {
					timeoutCount.Add(1)
				}
			})
		}
		var violation error
		if calls.Wait(); timeoutCount.Load() > 0 {
			violation = fmt.Errorf("%d admitted payments outlasted callTimeout", timeoutCount.Load())
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestForwardedBurstShedsNoOtherWallet(t *testing.T) {
	for _, isBurstAuthenticated := range []bool{true, false} {
		s := newOneCoreServer()
		s.config.Manifest.ShardCount = 1
		tryAcquire := func(c *call) bool {
			if err := c.resolve(s.config.Manifest); err != nil {
				t.Fatal(err)
			}
			limiter, request := s.chooseLimiter(c)
			_, isAcquired := limiter.TryAcquire(request)
			return isAcquired
		}
		newPayment := func(walletPath string, isAuthenticated bool) *call {
			c := &call{method: "PUT", target: "/v1/businesses/" + walletPath + "/payments/order"}
			if isAuthenticated {
				c.sender = admission.NewSender(1, 1)
			}
			return c
		}
		forwardCall := func(c *call) *call {
			decoder, received := codec.NewDecoder(appendCall(nil, 1, false, callTimeout, c)), new(call)
			readMessageHeader(&decoder)
			if readCall(&decoder, received); received.sender != c.sender {
				t.Fatalf("the forwarded sender is %d, expected %d", received.sender, c.sender)
			}
			return received
		}
		for index := range 2 * maxBacklogCount {
			c := newPayment("acme/wallets/busy", isBurstAuthenticated)
			if index < maxBacklogCount {
				c = forwardCall(c)
			}
			tryAcquire(c)
		}
		// An unauthenticated burst must not count against the wallet that it names.
		for walletPath, expected := range map[string]bool{"acme/wallets/sibling": true, "other/wallets/busy": true, "acme/wallets/busy": !isBurstAuthenticated} {
			if isAcquired := tryAcquire(forwardCall(newPayment(walletPath, true))); isAcquired != expected {
				t.Errorf("isBurstAuthenticated = %t: TryAcquire of %s returned %t, expected %t", isBurstAuthenticated, walletPath, isAcquired, expected)
			}
		}
	}
}

// acceptAuthenticatedConnection returns a connection in the state that completed leaves.
func acceptAuthenticatedConnection(t *testing.T, completed *call) net.Conn {
	listener, err := connlimit.Listen("127.0.0.1:0", 1, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	authenticateConnection(accepted, completed)
	return accepted
}

// checkPaymentsAfterFlood fills a node's backlog from flooding with payments of getWalletPath(index). It returns
// an error unless the node then accepts 20 payments of acme/wallets/travel from connection.
func checkPaymentsAfterFlood(flooding, connection net.Conn, getWalletPath func(index int) string) error {
	const body = `{"intent":{"payee":"1"}}`
	backend := leaderlessBackend{waiting: make(chan struct{}), isolated: make(chan struct{})}
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: cluster.NewNodeID(1, 1), Backend: backend, Logger: slog.New(slog.DiscardHandler)})
	s.queues.initialize(backend, 1)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(backend.isolated)
	isHeld := func(connection net.Conn, walletPath string) bool {
		answered := make(chan struct{})
		calls.Go(func() {
			defer close(answered)
			s.handle(new(call), &httpRequest{
				method: "PUT", target: "/v1/businesses/" + walletPath + "/payments/order", contentLength: len(body), body: strings.NewReader(body),
				key: []byte(strings.Repeat("0", 64)), signature: []byte(strings.Repeat("0", 128)), timestamp: []byte("0"), connection: connection,
			})
		})
		select {
		case <-backend.waiting:
			return true
		case <-answered:
			return false
		}
	}
	for index := range 2 * maxBacklogCount {
		isHeld(flooding, getWalletPath(index))
	}
	for index := range 20 {
		if !isHeld(connection, getTravelWalletPath(index)) {
			return fmt.Errorf("the wallet's payment %d was shed", index)
		}
	}
	return nil
}

func getTravelWalletPath(int) string { return "acme/wallets/travel" }

func getUnknownBusinessPath(index int) string { return fmt.Sprint(index, "/wallets/travel") }

// A node charges a payment to its backlog before any node has checked the payment's signature or role.
func TestRolelessCallsUseNoBacklogOfTheNamedWallet(t *testing.T) {
	connection := acceptAuthenticatedConnection(t, &call{business: "acme", wallet: "travel"})
	for _, sender := range []*call{{business: "other", wallet: "travel"}, {business: "acme", wallet: "sibling"}} {
		for name, getWalletPath := range map[string]func(int) string{
			"the wallet":   getTravelWalletPath,
			"many wallets": func(index int) string { return fmt.Sprint("acme/wallets/", index) },
		} {
			if err := checkPaymentsAfterFlood(acceptAuthenticatedConnection(t, sender), connection, getWalletPath); err != nil {
				t.Errorf("a key of %s/%s names %s: %v", sender.business, sender.wallet, name, err)
			}
		}
	}
}

// A proxy's connection has one sender for all its clients.
func TestFloodOnASharedConnectionShedsNoPaymentOfTheNamedWallet(t *testing.T) {
	connection := acceptAuthenticatedConnection(t, &call{business: "acme", wallet: "travel"})
	knownbug.ExpectFailure(t, checkPaymentsAfterFlood(connection, connection, getTravelWalletPath))
}

// The second half of the flood takes the room that the first has left, while the node still holds the first.
func TestFloodThatChangesItsTargetsShedsNoPaymentOfTheNamedWallet(t *testing.T) {
	flooding, connection := acceptAuthenticatedConnection(t, &call{business: "other"}), acceptAuthenticatedConnection(t, &call{business: "acme"})
	knownbug.ExpectFailure(t, checkPaymentsAfterFlood(flooding, connection, func(index int) string {
		if index < maxBacklogCount {
			return getTravelWalletPath(index)
		}
		return getUnknownBusinessPath(index)
	}))
}

// floodBusinessCount businesses leave a denial bucket empty with a probability below 1e-28.
const floodBusinessCount = 1000

// checkLightPaymentsAfterBursts fills a node's backlog with a burst from shared and bursts from four other senders.
// It returns an error unless the node then accepts 30 payments of light businesses from shared.
func checkLightPaymentsAfterBursts(t *testing.T, shared net.Conn) error {
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: cluster.NewNodeID(1, 1), Backend: leaderlessBackend{}, Logger: slog.New(slog.DiscardHandler)})
	s.queues.initialize(leaderlessBackend{}, 1)
	tryAcquire := func(connection net.Conn, business string) bool {
		limiter, request := s.chooseLimiter(&call{routeIndex: paymentRoute, business: business, sender: admission.Sender(connlimit.GetSender(connection))})
		_, isAcquired := limiter.TryAcquire(request)
		return isAcquired
	}
	for range maxBacklogCount / 2 {
		tryAcquire(shared, "heavy")
	}
	others := make([]net.Conn, 4)
	for index := range others {
		others[index] = acceptAuthenticatedConnection(t, &call{business: fmt.Sprint(index)})
	}
	for index := range maxBacklogCount {
		tryAcquire(others[index%len(others)], fmt.Sprint(index%len(others)))
	}
	for index := range 30 {
		if !tryAcquire(shared, fmt.Sprint("light-", index%10)) {
			return fmt.Errorf("light payment %d was shed", index)
		}
	}
	return nil
}

func TestBurstOnASharedConnectionShedsNoLightBusiness(t *testing.T) {
	const retryCount = 50
	for _, deniedBusinessCount := range []int{0, 1, admission.DenialBucketCount - 1} {
		shared := acceptAuthenticatedConnection(t, &call{business: "heavy"})
		sendDeniedPayments(t, shared, floodBusinessCount, getUnknownBusinessPath)
		authenticateConnection(shared, &call{business: "heavy"})
		sendDeniedPayments(t, shared, retryCount*deniedBusinessCount, func(index int) string { return fmt.Sprint(index%deniedBusinessCount, "/wallets/", index) })
		if err := checkLightPaymentsAfterBursts(t, shared); err != nil {
			t.Errorf("deniedBusinessCount = %d: %v", deniedBusinessCount, err)
		}
	}
}

// A removed key that served many businesses gets the same denials as a flood.
func TestBurstAfterDenialsOfManyBusinessesShedsNoLightBusiness(t *testing.T) {
	shared := acceptAuthenticatedConnection(t, &call{business: "heavy"})
	sendDeniedPayments(t, shared, floodBusinessCount, getUnknownBusinessPath)
	knownbug.ExpectFailure(t, checkLightPaymentsAfterBursts(t, shared))
}

// sendDeniedPayments sends count payments of getWalletPath(index) without a signature on connection.
func sendDeniedPayments(t *testing.T, connection net.Conn, count int, getWalletPath func(index int) string) {
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: cluster.NewNodeID(1, 1), Backend: leaderlessBackend{}, Logger: slog.New(slog.DiscardHandler)})
	for index := range count {
		request := &httpRequest{method: "PUT", target: "/v1/businesses/" + getWalletPath(index) + "/payments/order", connection: connection}
		if status := s.handle(new(call), request).status; status != http.StatusUnauthorized {
			t.Fatalf("status = %d, expected 401", status)
		}
	}
}

func TestDeniedFloodOfEightBusinessesShedsNoOtherSender(t *testing.T) {
	flooding, connection := acceptAuthenticatedConnection(t, &call{business: "other"}), acceptAuthenticatedConnection(t, &call{business: "acme"})
	getWalletPath := func(index int) string {
		if index%8 == 0 {
			return getTravelWalletPath(index)
		}
		return getUnknownBusinessPath(index % 8)
	}
	sendDeniedPayments(t, flooding, 100, getWalletPath)
	knownbug.ExpectFailure(t, checkPaymentsAfterFlood(flooding, connection, getWalletPath))
}

// findPathInDenialBucket returns a wallet path whose denial sets the bit index modulo DenialBucketCount.
func findPathInDenialBucket(index int) string {
	for number := 0; ; number++ {
		tenant := newAdmissionRequest(&call{business: fmt.Sprint(number)}, 0).Tenant
		if int(tenant%admission.DenialBucketCount) == index%admission.DenialBucketCount {
			return getUnknownBusinessPath(number)
		}
	}
}

func TestDeniedFloodOfManyBusinessesShedsNoOtherSender(t *testing.T) {
	connection := acceptAuthenticatedConnection(t, &call{business: "acme", wallet: "travel"})
	for _, sender := range []*call{{business: "other", wallet: "travel"}, {business: "acme", wallet: "sibling"}} {
		flooding := acceptAuthenticatedConnection(t, sender)
		sendDeniedPayments(t, flooding, 16, findPathInDenialBucket)
		if err := checkPaymentsAfterFlood(flooding, connection, getUnknownBusinessPath); err != nil {
			t.Errorf("a key of %s/%s: %v", sender.business, sender.wallet, err)
		}
	}
	if sender := admission.Sender(0).AddDenial(1); sender != 0 {
		t.Errorf("an unauthenticated connection has sender %d after a denial, expected 0", sender)
	}
}

// 16 denials set all 15 bits for one hash seed in 40,000, so they name at most 14 businesses.
func TestFloodWithSixteenDenialsShedsNoOtherSender(t *testing.T) {
	connection := acceptAuthenticatedConnection(t, &call{business: "acme", wallet: "travel"})
	for _, sender := range []*call{{business: "other", wallet: "travel"}, {business: "acme", wallet: "sibling"}} {
		for _, businessCount := range []int{1, admission.DenialBucketCount - 1} {
			flooding := acceptAuthenticatedConnection(t, sender)
			sendDeniedPayments(t, flooding, 16, func(index int) string {
				if index%businessCount == 0 {
					return getTravelWalletPath(index)
				}
				return getUnknownBusinessPath(index % businessCount)
			})
			knownbug.ExpectFailure(t, checkPaymentsAfterFlood(flooding, connection, getUnknownBusinessPath))
		}
	}
}

// Until its payments are denied, nothing tells this flood from a connection that serves many light businesses.
func TestUndeniedFloodOfManyBusinessesShedsNoOtherSender(t *testing.T) {
	flooding, connection := acceptAuthenticatedConnection(t, &call{business: "other"}), acceptAuthenticatedConnection(t, &call{business: "acme"})
	knownbug.ExpectFailure(t, checkPaymentsAfterFlood(flooding, connection, getUnknownBusinessPath))
}

func TestOnlyMissingRolesAndInvalidSignaturesCountAsDenials(t *testing.T) {
	connection := acceptAuthenticatedConnection(t, &call{business: "acme"})
	newUnrecordedRejection := func(code api.ProblemCode) *response {
		return new(newProblemResponse(api.NewProblem(api.ProblemQuotaExceeded, ledger.UnrecordedRejectionPrefix+"%s", code)))
	}
	for answer, expected := range map[*response]bool{
		{status: 401}: true, {status: 403}: true, newUnrecordedRejection(api.ProblemForbidden): true,
		{status: 409}: false, &overloadedResponse: false, &unavailableResponse: false, newUnrecordedRejection(api.ProblemNotFound): false,
	} {
		c := &call{business: "acme"}
		authenticateConnection(connection, c)
		previous := connlimit.GetSender(connection)
		countDenial(connection, c, answer)
		if isCounted := connlimit.GetSender(connection) != previous; isCounted != expected {
			t.Errorf("status %d: isCounted = %t, expected %t", answer.status, isCounted, expected)
		}
	}
}

// The later bursts take the room that the first has left to its share. All unauthenticated connections have one share.
func TestSeveralBurstsShedNoLightWalletInTheShareOfTheFirst(t *testing.T) {
	sender := admission.NewSender(0, 1)
	for name, calls := range map[string][2]*call{
		"one business":    {{business: "acme", wallet: "busy", sender: sender}, {business: "acme", wallet: "light", sender: admission.NewSender(0, 2)}},
		"new connections": {{business: "acme"}, {business: "light"}},
	} {
		s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: cluster.NewNodeID(1, 1), Backend: leaderlessBackend{}, Logger: slog.New(slog.DiscardHandler)})
		s.queues.initialize(leaderlessBackend{}, 1)
		tryAcquire := func(c *call) bool {
			c.routeIndex = paymentRoute
			limiter, request := s.chooseLimiter(c)
			_, isAcquired := limiter.TryAcquire(request)
			return isAcquired
		}
		for range maxBacklogCount / 2 {
			tryAcquire(calls[0])
		}
		if !tryAcquire(calls[1]) {
			t.Fatalf("%s: one burst shed the light payment", name)
		}
		for index := range maxBacklogCount {
			tryAcquire(&call{business: fmt.Sprint(index % 4), sender: admission.NewSender(uint64(2+2*(index%4)), 1)})
		}
		var violation error
		if !tryAcquire(calls[1]) {
			violation = fmt.Errorf("%s: the light payment was shed", name)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
