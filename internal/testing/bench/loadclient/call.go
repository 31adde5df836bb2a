package loadclient

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// maxConcurrentAttempts lets a call pass two nodes that hang.
	maxConcurrentAttempts = 3
	attemptTimeout        = 5 * time.Second
	minBackoff            = 20 * time.Millisecond
	maxBackoff            = 320 * time.Millisecond
	callsPerHedge         = 20
	maxHedgeCredit        = 500 * callsPerHedge
	// overtakenCredit is what a node's hedge budget earns when a hedge is answered before the attempt on that
	// node. As in the SDK, it pays for eight more hedges.
	overtakenCredit = 8 * callsPerHedge
)

// Route says where the first attempts of a call go.
type Route uint8

// The routes of a call.
const (
	RouteLeader Route = iota
	RouteAnyNode
	// RouteTwoNodes sends the call to two random operators at once.
	RouteTwoNodes
)

// Call is one signed request. It must be idempotent.
type Call struct {
	Method, Target string
	Body           []byte
	Key            *Key
	Shard          cluster.Shard
	Route          Route
	// Timeout bounds all attempts together. It must be well below api.MaxClockSkew.
	Timeout time.Duration
	// IsSlow turns hedging off, and gives each attempt the whole Timeout.
	IsSlow bool
	// Sender selects one of Config.ClientCount connection pools, modulo their number.
	Sender int
	// IsIsolated selects a further connection pool, so that such calls cannot take the others' connections.
	IsIsolated bool
	// Observe, if set, is called with each response, on any goroutine, and possibly after Do returns.
	Observe func(Response)
}

// Response is the answer to one attempt.
type Response struct {
	Status         int
	Body           []byte
	Sent, Received time.Time
}

// ParseProblem returns the problem document in the body, or else one that quotes the body.
func (r Response) ParseProblem() *api.Problem {
	problem := new(api.Problem)
	if err := json.Unmarshal(r.Body, problem); err != nil || problem.Code == "" {
		return &api.Problem{Status: r.Status, Code: "unexpected_response", Detail: fmt.Sprintf("status %d, body %.300q", r.Status, r.Body)}
	}
	return problem
}

type attemptResult struct {
	operator cluster.Operator
	response Response
	err      error
}

// execution is the state of one call.
type execution struct {
	client              *Client
	call                Call
	request             request
	startedAt, deadline time.Time
	results             chan attemptResult
	// finished is closed when Do returns, which ends the attempts that still wait for a connection.
	finished chan struct{}
	running  cluster.OperatorSet
	// nextOperator is where the search for an operator without a running attempt starts.
	nextOperator int
	// firstOperator got the first attempt that ran on another goroutine.
	firstOperator cluster.Operator
	lastNode      *node
	// nodes holds the node of each operator's latest attempt.
	nodes [cluster.OperatorCount]*node
}

// Do sends call until a node answers with a status below 500. After a 429 it waits only for
// attempts on nodes that still answer other calls. After an error, the call's outcome is unknown.
func (c *Client) Do(ctx context.Context, call Call) (Response, error) {
	now := time.Now()
	e := &execution{client: c, call: call, startedAt: now, deadline: now.Add(call.Timeout), nextOperator: rand.IntN(cluster.OperatorCount)}
	e.request = c.signRequest(&e.call, now.Add(c.config.ClockOffset))
	if e.request.timeout = call.Timeout; !call.IsSlow {
		e.request.timeout = min(call.Timeout, attemptTimeout)
	}
	leader := int(c.leaders[call.Shard].Load())
	var conn *connection
	var first attemptResult
	// Most calls end within the hedge delay, and so need no second goroutine, no channel and no timer.
	if call.Route == RouteLeader && !call.IsSlow && len(call.Body) <= api.MaxPaymentBodySize {
		var hasResponse bool
		if conn, hasResponse = e.getNode(leader).sendOnIdle(&e.request, min(c.config.HedgeDelay, e.request.timeout)); hasResponse {
			if first = e.runAttempt(leader, conn); first.err == nil {
				return first.response, nil
			}
		}
	}
	e.results, e.finished = make(chan attemptResult, maxConcurrentAttempts), make(chan struct{})
	defer close(e.finished)
	switch {
	case first.err != nil:
		e.results <- first
	case call.Route == RouteLeader:
		e.startAttempt(leader, conn)
	default:
		e.startNextAttempt()
	}
	if call.Route == RouteTwoNodes {
		e.startNextAttempt()
	}
	return e.awaitAnswer(ctx)
}

func (e *execution) awaitAnswer(ctx context.Context) (Response, error) {
	hedgeDelay := e.client.config.HedgeDelay
	if e.call.IsSlow {
		hedgeDelay = e.call.Timeout
	}
	timer := time.NewTimer(min(hedgeDelay, e.call.Timeout) - time.Since(e.startedAt))
	defer timer.Stop()
	var overloaded Response
	var lastError error
	// Thousands of calls would contend for the lock of ctx.Done, so a short call checks ctx at its timer.
	var canceled <-chan struct{}
	if e.call.IsSlow {
		canceled = ctx.Done()
	}
	for failureCount := 0; overloaded.Status == 0 || e.awaitsResponsiveNode(); {
		select {
		case <-canceled:
			return Response{}, ctx.Err()
		case <-timer.C:
			if err := ctx.Err(); err != nil {
				return Response{}, err
			}
			if overloaded.Status != 0 {
				timer.Reset(e.client.config.HedgeDelay / 2)
				continue
			}
			if !time.Now().Before(e.deadline) {
				return Response{}, fmt.Errorf("%s %s: no answer in %s: %w",
					e.call.Method, e.call.Target, e.call.Timeout, cmp.Or(lastError, context.DeadlineExceeded))
			}
			if isHedge := e.running != 0; (!isHedge || e.mayHedge()) && e.startNextAttempt() && isHedge {
				e.client.hedgeCount.Add(1)
			}
			timer.Reset(min(hedgeDelay, time.Until(e.deadline)))
		case result := <-e.results:
			e.running = e.running.Without(result.operator)
			switch {
			case result.err != nil:
				failureCount++
				if e.nextOperator == int(result.operator-1) { // Another operator is tried before this one again.
					e.nextOperator = (e.nextOperator + 1) % cluster.OperatorCount
				}
				lastError = result.err
				e.client.failureCount.Add(1)
				timer.Reset(min(computeBackoff(failureCount), time.Until(e.deadline)))
			case result.response.Status == http.StatusTooManyRequests:
				overloaded = result.response
			default:
				if e.running.Contains(e.firstOperator) && e.call.Route != RouteTwoNodes {
					e.nodes[e.firstOperator-1].addHedgeCredit(overtakenCredit)
				}
				return result.response, nil
			}
		}
	}
	return overloaded, nil
}

// mayHedge keeps hedges from multiplying an overload: a node that answers other calls is only slow,
// and it gets one hedge for each callsPerHedge answers, unless hedges prove quicker.
func (e *execution) mayHedge() bool {
	n := e.lastNode
	return e.isSilent(n) || n.hedgeCredit.Load() >= callsPerHedge && n.hedgeCredit.Add(-callsPerHedge) >= 0
}

func (e *execution) isSilent(n *node) bool {
	return time.Since(time.Unix(0, n.lastAnswerTime.Load())) >= e.client.config.HedgeDelay/2
}

func (e *execution) awaitsResponsiveNode() bool {
	for operator := range e.running.All() {
		if !e.isSilent(e.nodes[operator-1]) {
			return true
		}
	}
	return false
}

// computeBackoff returns no delay until a call can have failed on each operator.
func computeBackoff(failureCount int) time.Duration {
	if failureCount < cluster.OperatorCount {
		return 0
	}
	backoff := min(minBackoff<<min(failureCount-cluster.OperatorCount, 16), maxBackoff)
	return backoff/2 + rand.N(backoff/2)
}

// startNextAttempt tries the next operator that has no running attempt, and reports whether it did.
func (e *execution) startNextAttempt() bool {
	for i := 0; i < cluster.OperatorCount && e.running.Len() < maxConcurrentAttempts; i++ {
		operator, nodes := cluster.Operator(e.nextOperator+1), e.client.byOperator[e.nextOperator]
		e.nextOperator = (e.nextOperator + 1) % cluster.OperatorCount
		if len(nodes) > 0 && !e.running.Contains(operator) {
			e.startAttempt(nodes[rand.IntN(len(nodes))], nil)
			return true
		}
	}
	return false
}

func (e *execution) getNode(nodeIndex int) *node {
	if e.call.IsIsolated {
		return e.client.pools[e.client.config.ClientCount][nodeIndex]
	}
	return e.client.pools[e.call.Sender%e.client.config.ClientCount][nodeIndex]
}

// startAttempt is runAttempt on another goroutine. An attempt that loses a race after it was sent runs
// to its end, so that the caller sees its answer and the connection survives.
func (e *execution) startAttempt(nodeIndex int, conn *connection) {
	operator, n := cluster.Operator(e.client.config.Nodes[nodeIndex].Operator), e.getNode(nodeIndex)
	e.running, e.lastNode, e.nodes[operator-1] = e.running.With(operator), n, n
	e.firstOperator = cmp.Or(e.firstOperator, operator)
	e.client.attempts.Go(func() { e.results <- e.runAttempt(nodeIndex, conn) })
}

// runAttempt sends the call to one node, unless conn already carries it, and reads the response.
func (e *execution) runAttempt(nodeIndex int, conn *connection) attemptResult {
	n := e.getNode(nodeIndex)
	response, leaderURL, err := n.exchange(&e.request, conn, e.finished)
	if err == nil && e.call.Observe != nil {
		e.call.Observe(response)
	}
	switch {
	case err != nil:
	case response.Status >= http.StatusInternalServerError:
		err = fmt.Errorf("%s: %w", n.url, response.ParseProblem())
	case leaderURL != "" || response.Status < http.StatusBadRequest:
		e.client.recordLeader(e.call.Shard, cmp.Or(leaderURL, n.url))
	}
	return attemptResult{cluster.Operator(e.client.config.Nodes[nodeIndex].Operator), response, err}
}

func (c *Client) signRequest(call *Call, now time.Time) request {
	var text [512]byte
	signature := call.Key.Sign(api.AppendSigningText(text[:0], c.config.ClusterID, call.Method, call.Target, now.UnixMilli(), call.Body))
	return request{method: call.Method, target: call.Target, body: call.Body, headers: []header{
		{api.HeaderKey, call.Key.Public.String()},
		{api.HeaderTimestamp, strconv.FormatInt(now.UnixMilli(), 10)},
		{api.HeaderSignature, hex.EncodeToString(signature[:])},
		{"Content-Type", "application/json"},
	}}
}
