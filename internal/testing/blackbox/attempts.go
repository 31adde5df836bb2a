package main

// This file sends a call to the nodes, with hedging and retries.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	hedgeDelay      = 400 * time.Millisecond
	callTimeout     = 60 * time.Second
	attemptTimeout  = 5 * time.Second
	creationTimeout = 15 * time.Second // For an attempt that creates wallets.
	redialDelay     = 50 * time.Millisecond
	// maxStartingCalls limits the calls that poll the nodes for the slot of their first attempt.
	// The others wait without a timer, so that a backlog does not consume the recorder's CPU.
	maxStartingCalls = 1024
)

// A link limits the attempts in flight to one node. Calls wait here, not in the HTTP transport, where the wait
// would use up their attempts' timeouts, and where an attempt would still be sent after its call's answer.
type link struct {
	slots        chan struct{}
	refusedUntil atomic.Int64 // A time.Duration before which no call tries the node, because it refused a connection.

	mutex       sync.Mutex
	multiplexed *multiplexedCall // Guarded by mutex.
}

func newLinks(nodeCount, slotCount int) []link {
	links := make([]link, nodeCount)
	for index := range links {
		links[index].slots = make(chan struct{}, slotCount)
		links[index].refusedUntil.Store(int64(-never))
	}
	return links
}

// sendSigned returns the first answer to a signed call, or a zero attempt after callTimeout. It asks
// the next node when one fails or is silent for hedgeDelay. It waits before that only after a 429, and
// after as many failures as there are nodes. No attempt is canceled, so late answers are recorded too.
func (c *client) sendSigned(request call) *attempt {
	c.startingCalls <- struct{}{}
	idleNodes := c.orderNodes(request.Business)
	results := make(chan *attempt, len(c.Nodes))
	defer c.unwritten.Go(func() {
		for range len(c.Nodes) - len(idleNodes) {
			<-results
		}
		c.output.writeLine(recordLine{Call: &request})
	})
	timer := time.NewTimer(0)
	defer timer.Stop()
	var nodeIndex int
	var slots chan struct{} // Those of nodeIndex while an attempt is due, and otherwise nil.
	for failureCount := 0; len(request.Attempts) == 0 || c.getTime() < request.Scheduled+callTimeout; {
		select {
		case <-timer.C:
			timer.Reset(hedgeDelay)
			nodeIndex, slots = c.selectNode(idleNodes)
		case slots <- struct{}{}:
			if len(request.Attempts) == 0 {
				<-c.startingCalls
			}
			timer.Reset(hedgeDelay)
			slots, idleNodes = nil, slices.DeleteFunc(idleNodes, func(index int) bool { return index == nodeIndex })
			next := &attempt{Node: nodeIndex, Start: c.getTime()}
			request.Attempts = append(request.Attempts, next)
			go func() {
				c.runAttempt(&request, next)
				results <- next
			}()
		case result := <-results:
			slots, idleNodes = nil, append(idleNodes, result.Node)
			if result.isAnswer() {
				return result
			}
			failureCount++
			if result.Status == http.StatusTooManyRequests || failureCount%len(c.Nodes) == 0 {
				timer.Reset(c.getRetryDelay(result))
			} else {
				timer.Reset(0)
			}
		}
	}
	return &attempt{}
}

// selectNode returns the first candidate that has a free slot, or else any that accepts connections. Without one, slots is nil.
func (c *client) selectNode(candidates []int) (nodeIndex int, slots chan struct{}) {
	fullCount := 0
	for _, index := range candidates {
		l := &c.links[index]
		if int64(c.getTime()) < l.refusedUntil.Load() {
			continue
		}
		if len(l.slots) < cap(l.slots) {
			return index, l.slots
		}
		if fullCount++; rand.IntN(fullCount) == 0 {
			nodeIndex, slots = index, l.slots
		}
	}
	return nodeIndex, slots
}

func (c *client) getRetryDelay(failure *attempt) time.Duration {
	if c.Plan.RetryDelayMillis > 0 {
		return time.Duration(c.Plan.RetryDelayMillis) * time.Millisecond
	}
	return max(hedgeDelay, time.Duration(failure.RetryAfter)*time.Second)
}

// orderNodes returns the indexes of all nodes, in the order in which a call tries them.
func (c *client) orderNodes(business string) []int {
	order := rand.Perm(len(c.Nodes))
	info := c.routing.Load()
	if leader := info.Leaders[c.Manifest.getShard(business)]; c.Plan.RouteToLeader && leader >= 0 {
		index := max(0, slices.IndexFunc(order, func(n int) bool { return c.Nodes[n].URL == info.Nodes[leader].URL }))
		order[0], order[index] = order[index], order[0]
	}
	return order
}

// runAttempt completes result, and releases the slot that the caller acquired.
func (c *client) runAttempt(source *call, result *attempt) {
	err := c.exchangeMessages(source, result)
	result.End = c.getTime()
	if err != nil {
		result.Error = err.Error()
	}
	if epoch, ok := result.getProofEpoch(source.Kind); ok {
		result.IsOutdated = int64(epoch) < c.advanceEpoch(int64(epoch))
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		c.links[result.Node].refusedUntil.Store(int64(result.End + redialDelay))
	}
	<-c.links[result.Node].slots
}

// advanceEpoch raises newestEpoch to epoch, and returns its previous value.
func (c *client) advanceEpoch(epoch int64) int64 {
	for {
		if previous := c.newestEpoch.Load(); previous >= epoch || c.newestEpoch.CompareAndSwap(previous, epoch) {
			return previous
		}
	}
}

func (c *client) exchangeMessages(source *call, result *attempt) (err error) {
	var answer reply
	if c.Multiplexed && source.Kind == putPayment {
		answer, err = c.getMultiplexedCall(result.Node).exchangeItem(source)
	} else {
		answer, err = c.makeSingleCall(source, result.Node)
	}
	if err != nil {
		return err
	}
	result.Status, result.Receipt, result.RetryAfter = answer.status, answer.receipt, answer.retryAfter
	if !json.Valid(answer.body) {
		return fmt.Errorf("the body %q is not JSON", answer.body)
	}
	result.Body = answer.body
	return nil
}

func (c *client) makeSingleCall(source *call, nodeIndex int) (reply, error) {
	method, path := source.getRoute()
	request, err := http.NewRequest(method, c.Nodes[nodeIndex].URL+path, bytes.NewReader(source.Body))
	if err != nil {
		return reply{}, err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Cuvane-Key": {source.Key},
		"Cuvane-Timestamp": {source.Timestamp}, "Cuvane-Signature": {source.Signature},
	}
	httpClient := http.Client{
		Transport: c.transport, Timeout: attemptTimeout,
		// The API documents no redirect, so the record must show one.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if source.Kind == createWallets {
		httpClient.Timeout = creationTimeout
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return reply{}, errors.Unwrap(err) // The wrapper only repeats the URL.
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	retryAfter, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	return reply{response.StatusCode, retryAfter, response.Header.Get("Cuvane-Receipt"), body}, err
}
