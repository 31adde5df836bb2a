package relay

import (
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// maxSendDelay is how long a delivery may wait for its first attempt before preflights fail.
	maxSendDelay = 10 * time.Second
	// maxPollRate bounds the requests a second for the deliveries that are in no block, so that those leave time to send.
	maxPollRate = 300
)

// A backlog describes the deliveries that are in no block.
type backlog struct {
	count uint64
	// sendDelay is the longest wait of one that has had no attempt.
	sendDelay time.Duration
}

func (b *backlog) addDelivery(d *delivery, now time.Time) {
	if d.TransactionID != "" {
		return
	}
	if b.count++; d.nextSendAt.IsZero() && !d.isInBatch {
		b.sendDelay = max(b.sendDelay, now.Sub(d.acceptedAt))
	}
}

func (b *backlog) checkBacklog() error {
	if b.sendDelay > maxSendDelay {
		return api.NewProblem(api.ProblemOverloaded, "%d payments are in no block, and one has waited %s to be sent", b.count, b.sendDelay.Round(time.Second))
	}
	return nil
}
