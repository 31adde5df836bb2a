package loadclient

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

// attempt is one copy of a call at one node.
type attempt struct {
	*execution
	ticket    retry.Ticket
	response  Response
	leaderURL string
	err       error
	// previous is the call's attempt before this one, or nil.
	previous *attempt
	// endCount counts the end of the attempt and that of its call. The later of the two observes the response,
	// unless isObserved.
	endCount   atomic.Int32
	isObserved bool
}

// Send implements retry.Sender. An attempt that loses a race after it was sent runs to its end, so that
// the caller sees its answer and the connection survives.
func (e *execution) Send(ticket retry.Ticket) {
	a, n := &attempt{execution: e, ticket: ticket, previous: e.latest}, e.sender.nodes[ticket.Node]
	if e.latest = a; ticket.IsHedge {
		e.client.hedgeCount.Add(1)
	}
	a.response.Sent = time.Now()
	if e.call.IsPayment && n.payments != nil && n.payments.TrySend(&api.StreamRequest{
		Timestamp: e.timestamp, Key: e.call.Key.Public, Signature: e.signature, Target: []byte(e.call.Target), Body: e.call.Body,
	}, a) {
		return
	}
	single := e.newRequest()
	// Most HTTP/1.1 calls end within the hedge delay, and so need no second goroutine.
	var conn *connection
	if ticket.IsFirst && e.call.Route != RouteTwoNodes && len(e.call.Body) <= api.MaxPaymentBodySize {
		var hasResponse bool
		if conn, hasResponse = n.sendOnIdle(single, min(e.client.config.HedgeDelay, single.timeout)); hasResponse {
			a.exchange(single, conn, nil)
			return
		}
	}
	if e.finished == nil {
		e.finished = make(chan struct{})
	}
	e.client.workers.Go(func() { a.exchange(single, conn, e.finished) })
}

func (e *execution) newRequest() *request {
	r := &request{method: e.call.Method, target: e.call.Target, body: e.call.Body, timeout: e.call.Timeout, headers: []header{
		{api.HeaderKey, e.call.Key.Public.String()},
		{api.HeaderTimestamp, strconv.FormatInt(e.timestamp, 10)},
		{api.HeaderSignature, hex.EncodeToString(e.signature[:])},
		{"Content-Type", "application/json"},
	}}
	if !e.call.IsSlow {
		r.timeout = min(r.timeout, retry.AttemptTimeout)
	}
	return r
}

func (a *attempt) exchange(single *request, conn *connection, abandoned <-chan struct{}) {
	a.response, a.leaderURL, a.err = a.sender.nodes[a.ticket.Node].exchange(single, conn, abandoned)
	a.finish()
}

// ReceiveAnswer implements httppool.PaymentReceiver.
func (a *attempt) ReceiveAnswer(answer *api.StreamAnswer, err error) {
	if err != nil {
		a.err = fmt.Errorf("%s: %w", a.sender.nodes[a.ticket.Node].url, err)
	} else {
		a.response.Status, a.response.Body, a.response.Received = int(answer.Status), bytes.Clone(answer.Body), time.Now()
		a.leaderURL = string(answer.Leader)
	}
	a.finish()
}

func (a *attempt) finish() {
	if a.endCount.Add(1) == 1 {
		a.ticket.Finish(a)
		return
	}
	a.observe()
	a.client.lateAttempts.Done()
}

// abandon follows the end of the call.
func (a *attempt) abandon() {
	if a.isObserved {
		return
	}
	if a.client.lateAttempts.Add(1); a.endCount.Add(1) == 2 {
		a.observe()
		a.client.lateAttempts.Done()
	}
}

func (a *attempt) observe() {
	if a.isObserved = true; a.err == nil && a.call.Observe != nil {
		a.call.Observe(a.response)
	}
}

// Evaluate implements retry.Attempt.
func (a *attempt) Evaluate() retry.Result {
	a.observe()
	switch status := a.response.Status; {
	case a.ctx.Err() != nil:
		return retry.Result{Status: retry.StatusRejected}
	case a.err != nil:
		a.lastError = a.err
		a.client.failureCount.Add(1)
		return retry.Result{Status: retry.StatusFailed}
	case status >= http.StatusInternalServerError:
		a.lastError = fmt.Errorf("%s: %w", a.sender.nodes[a.ticket.Node].url, a.response.ParseProblem())
		a.client.failureCount.Add(1)
		return retry.Result{Status: retry.StatusUnavailable}
	}
	switch a.result = a.response; {
	case a.response.Status == http.StatusTooManyRequests:
		return retry.Result{Status: retry.StatusOverloaded}
	case a.response.Status >= http.StatusBadRequest && a.response.Status != http.StatusUnprocessableEntity:
		return retry.Result{Status: retry.StatusRejected}
	}
	leader, isNamed := a.client.nodeIndexes[a.leaderURL]
	if !isNamed {
		leader = a.ticket.Node
	}
	return retry.Result{Status: retry.StatusAnswered, Leader: leader}
}
