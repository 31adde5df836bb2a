package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// minOutageDuration is how long every attempt to send must fail before preflights do.
	minOutageDuration = 3 * time.Second
	// maxOutageSilence ends an outage during which nothing is left to send.
	maxOutageSilence = 30 * time.Second
	// maxBaseHeadAge is how long Base may go without a block.
	maxBaseHeadAge = 30 * time.Second
)

// An outage is a period in which the relay can send no payment, whichever business it belongs to.
type outage struct {
	cause             error
	startedAt, seenAt time.Time
}

// selectServerFault returns nil if err is the server's verdict on one transaction, and otherwise err.
func selectServerFault(err error) error {
	if errors.Is(err, chainrpc.ErrNoResult) && !errors.Is(err, chainrpc.ErrServerFault) {
		return nil
	}
	return err
}

// reportOutage starts or extends the outage, or ends it if cause is nil.
func (q *queue) reportOutage(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	o, now := &q.outage, time.Now()
	if o.cause == nil || now.Sub(o.seenAt) > maxOutageSilence {
		o.startedAt = now
	}
	o.cause, o.seenAt = cause, now
}

// checkOutage requires the queue's mutex.
func (o *outage) checkOutage() error {
	if o.cause == nil || o.seenAt.Sub(o.startedAt) < minOutageDuration || time.Since(o.seenAt) > maxOutageSilence {
		return nil
	}
	return fmt.Errorf("the relay cannot send payments now: %s", o.cause.Error())
}

// headTracker finds a server, or a chain, that has stopped. An old block time alone does not show that: the local clock may
// be ahead, and a sequencer that catches up makes blocks with times in the past. It is not safe for concurrent use.
type headTracker struct{ newestBlockTime, readAt, advancedAt time.Time }

// checkHead takes the time of the server's latest block, and how old that may be.
func (t *headTracker) checkHead(blockTime time.Time, maxHeadAge time.Duration) error {
	now := time.Now()
	if now.Sub(t.readAt) > maxHeadAge {
		t.newestBlockTime, t.readAt = blockTime, now
	} else if blockTime.After(t.newestBlockTime) {
		t.newestBlockTime, t.readAt, t.advancedAt = blockTime, now, now
	}
	isAdvancing := now.Sub(t.advancedAt) <= maxHeadAge && t.newestBlockTime.Sub(blockTime) <= maxHeadAge
	if age := now.Sub(blockTime); age > maxHeadAge && !isAdvancing {
		return fmt.Errorf("the RPC server's latest block is %s old, and no newer one has followed", age.Round(time.Second))
	}
	return nil
}
