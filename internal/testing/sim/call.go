package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	// hedgeInterval is the time after which a client without an answer tries another node.
	hedgeInterval = 250 * time.Millisecond
	// forwardTimeout is how long a node holds a call that it has forwarded.
	forwardTimeout = 1800 * time.Millisecond
	// retryDelay is the time after which a call that reached no leader is routed again.
	retryDelay = 20 * time.Millisecond
)

// response is the answer to one attempt of a call.
type response struct {
	ledger.Outcome
	sent, received history.Time
	// isFirst is false for the answers to hedged attempts that lost the race.
	isFirst bool
}

// call stands in for the SDK and the HTTP server: it asks a random node for the shard's leader, sends
// there, and repeats that until it has an answer. Clients reach every node.
type call struct {
	world *world
	shard cluster.Shard
	// request is nil in a read.
	request *logformat.Request
	// run starts one attempt on a node, which must call done at most once.
	run     func(set *shard.Set, done func(ledger.Outcome, error))
	handle  func(response)
	hasDone bool
	// attemptCount identifies the latest attempt, which alone may start another.
	attemptCount int
	// held holds the copies that wait at the nodes that have forwarded them.
	held map[*process]*watchdog.Call
}

// submit sends a command, and passes every answer to handle.
func (w *world) submit(request *logformat.Request, handle func(response)) {
	id := w.locateShard(request)
	w.startCall(id, request, handle, func(set *shard.Set, done func(ledger.Outcome, error)) { w.submitWithReceipt(set, request, done) })
}

// read makes a linearizable read, and passes every answer to handle.
func (w *world) read(id cluster.Shard, query func(state *ledger.Ledger, now int64) (ledger.Outcome, error), handle func(response)) {
	w.readBusiness(id, coordinator.AllBusinesses, query, handle)
}

// readBusiness is read for a query that shows no payment of another business.
func (w *world) readBusiness(id cluster.Shard, business string, query func(state *ledger.Ledger, now int64) (ledger.Outcome, error), handle func(response)) {
	w.startCall(id, nil, handle, func(set *shard.Set, done func(ledger.Outcome, error)) {
		set.GetShards()[id].Read(business, func(state *ledger.Ledger, err error) {
			var outcome ledger.Outcome
			if err == nil {
				now, _ := set.Peers.GetClusterTime()
				outcome, err = query(state, now)
			}
			if errors.As(err, &outcome.Problem) {
				err = nil
			}
			done(outcome, err)
		})
	})
}

func (w *world) startCall(id cluster.Shard, request *logformat.Request, handle func(response), run func(*shard.Set, func(ledger.Outcome, error))) {
	w.openCallCount++
	(&call{world: w, shard: id, request: request, run: run, handle: handle, held: map[*process]*watchdog.Call{}}).startAttempt()
}

func (c *call) startAttempt() {
	w := c.world
	c.attemptCount++
	attempt, sent := c.attemptCount, w.getTime()
	retryAfter := func(delay time.Duration) {
		w.schedule(delay, func() {
			if !c.hasDone && attempt == c.attemptCount {
				c.startAttempt()
			}
		})
	}
	entry := drawItem(w, w.nodes...).process
	leader := w.locateLeader(entry, c.shard)
	c.holdAtNode(entry, false)
	if leader == nil {
		w.coverage["call that found no leader"]++
		retryAfter(retryDelay)
		return
	}
	retryAfter(hedgeInterval)
	leader.schedule(w.drawClientLatency(), func() {
		if leader.ignoresRequest != nil && leader.ignoresRequest(c.request) {
			return
		}
		c.run(leader.set, func(outcome ledger.Outcome, err error) {
			switch {
			case leader.isStopped:
			case errors.Is(err, coordinator.ErrNotLeader), errors.Is(err, disk.ErrCorrupt), errors.Is(err, disk.ErrNotLoaded), errors.Is(err, errDiskFull),
				outcome.Problem != nil && outcome.Problem.Code == api.ProblemUnavailable:
				retryAfter(retryDelay)
			case errors.Is(err, intake.ErrOverloaded), errors.Is(err, intake.ErrTimeout):
				w.coverage["call that did not start"]++
				c.answerHeldCopies()
				retryAfter(retryDelay)
			case err != nil:
				w.fail("node %v answered a valid call with: %v", leader.id, err)
			default:
				c.answerHeldCopies()
				answeredAt := w.now
				w.schedule(w.drawClientLatency(), func() {
					if leader.hasFailed && answeredAt == leader.lastPassAt {
						w.coverage["answer of a pass whose disk failed"]++
					}
					c.finish(outcome, sent)
				})
			}
		})
	})
}

// holdAtNode offers a command to the watchdog of a node that forwards it, as the HTTP server does.
func (c *call) holdAtNode(holder *process, isRelayed bool) {
	if c.request == nil || holder == nil || holder.set == nil || c.held[holder] != nil || c.hasDone {
		return
	}
	w, held, firstOffer := c.world, &watchdog.Call{Request: c.request}, time.Duration(0)
	if c.held[holder] = held; !isRelayed {
		firstOffer = watchdog.OfferInterval
		held.Relay = func(followers []cluster.NodeID) {
			for _, n := range w.nodes {
				if slices.Contains(followers, n.id) && !w.network.impairments[route{holder.node, n}].isCut {
					w.schedule(w.latency, func() { c.holdAtNode(n.process, true) })
				}
			}
		}
	}
	for delay := firstOffer; delay <= forwardTimeout-watchdog.MinCallTimeout; delay += watchdog.OfferInterval {
		holder.schedule(delay, func() {
			if c.held[holder] == held {
				holder.set.GetShards()[c.shard].OfferCall(held)
			}
		})
	}
	holder.schedule(forwardTimeout, func() {
		if c.held[holder] == held {
			held.Finish(false)
			delete(c.held, holder)
		}
	})
}

func (c *call) answerHeldCopies() {
	for _, held := range c.held {
		held.Finish(true)
	}
	clear(c.held)
}

func (c *call) finish(outcome ledger.Outcome, sent history.Time) {
	isFirst := !c.hasDone
	if c.hasDone = true; isFirst {
		c.world.openCallCount--
	}
	c.handle(response{Outcome: outcome, sent: sent, received: c.world.getTime(), isFirst: isFirst})
}

func (w *world) drawClientLatency() time.Duration {
	return 50*time.Microsecond + w.drawDuration(w.latency)
}

// locateLeader returns the process that entry takes for the leader, or nil.
func (w *world) locateLeader(entry *process, id cluster.Shard) *process {
	if entry == nil || entry.set == nil {
		return nil
	}
	leader := entry.set.LocateLeader(id)
	for _, n := range w.nodes {
		if n.id == leader && n.process != nil && n.process.set != nil {
			return n.process
		}
	}
	return nil
}

// waitForCalls runs the world until every call has an answer.
func (w *world) waitForCalls(timeout time.Duration) {
	w.waitUntil(timeout, "every call has an answer", func() bool { return w.openCallCount == 0 })
}
