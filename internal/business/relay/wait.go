package relay

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// deliveryWait is the longest time for which a request waits for a change of its delivery.
	deliveryWait = 10 * time.Second
	// maxWaitingRequests bounds the connections that the clients which honor retry_after_seconds occupy by waiting.
	maxWaitingRequests   = 128
	minRetryAfterSeconds = 2
	maxRetryAfterSeconds = 120
)

// reportState answers at once if the client will ask again by itself, and either the outcome is not imminent or many requests wait.
func (r *Relay) reportState(ctx context.Context, q *queue, d *delivery, honorsRetryAfter bool) api.Settlement {
	if honorsRetryAfter {
		state, finalitySeconds, backlogSeconds := q.describeProgress(d)
		if finalitySeconds > minRetryAfterSeconds || !r.waitingRequests.TryAcquire(1) {
			if state.Outcome == api.OutcomeOpen {
				state.RetryAfterSeconds = uint32(min(max(finalitySeconds, backlogSeconds, minRetryAfterSeconds), maxRetryAfterSeconds))
			}
			return state
		}
		defer r.waitingRequests.Release(1)
	}
	ctx, cancel := context.WithTimeout(ctx, deliveryWait)
	defer cancel()
	return q.waitForChange(ctx, d)
}

// describeProgress also returns half the time until Base finalizes the block of d and, if d is in no
// block, the interval that keeps the backlog's polls within maxPollRate.
func (q *queue) describeProgress(d *delivery) (_ api.Settlement, finalitySeconds, backlogSeconds uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d.TransactionID == "" {
		backlogSeconds = q.backlog.count / maxPollRate
	} else if !d.isBlockFinalized && !q.finalizedBlockTime.IsZero() { // The block is no older than the delivery.
		finalitySeconds = uint64(max(d.Payment.DecidedAt.Sub(q.finalizedBlockTime), 0) / 2 / time.Second)
	}
	return d.describeState(), finalitySeconds, backlogSeconds
}

// waitForChange returns the delivery's state once that is not open, has changed, or ctx has ended.
func (q *queue) waitForChange(ctx context.Context, d *delivery) api.Settlement {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if changed := d.changed; d.describeState().Outcome == api.OutcomeOpen {
		q.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		q.mutex.Lock()
	}
	return d.describeState()
}

func (d *delivery) describeState() api.Settlement {
	state := api.Settlement{Outcome: api.OutcomeOpen, TransactionID: d.TransactionID, Detail: "the payment is in no block yet"}
	switch {
	case d.result.Outcome.IsFinal() || d.unknownCount >= minUnknownCount:
		return d.result
	case d.TransactionID != "":
		state.Detail = "the transaction is in a block that is not finalized yet"
	case d.rejectionCount > 0:
		state.Detail = "the chain does not accept the payment now: " + d.rejection
	}
	return state
}

func (d *delivery) notifyWaiters() {
	close(d.changed)
	d.changed = make(chan struct{})
}
