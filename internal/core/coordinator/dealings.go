package coordinator

import (
	"maps"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// dealingTimeout is the time after which the dealings proposed for a batch are forgotten.
	dealingTimeout = time.Second
	// Every replica verifies a dealing on the shard's event loop, in a time proportional to its size.
	// dealingPacePerByte is about twice that time, so payments pass between the dealings of a large
	// creation (journal/other-calls.md).
	dealingPacePerByte = 300 * time.Nanosecond
	// maxDealingBurst bounds the credit that the queue accumulates while it proposes no dealing. It is one
	// tick, because an otherwise idle shard runs only once in each tick.
	maxDealingBurst = 20 * time.Millisecond
	// maxQueuedDealings is several times what five operators compute at once for one shard.
	maxQueuedDealings = 128
)

// dealerCount holds the operators whose dealings for one key batch were proposed lately.
type dealerCount struct {
	dealers  cluster.OperatorSet
	deadline time.Duration
}

// dealingQueue paces the commands that carry dealings.
type dealingQueue struct {
	commands [][]byte
	nextTime time.Duration
}

// take returns the next command if it is due at now, and nil otherwise.
func (q *dealingQueue) take(now time.Duration) []byte {
	if len(q.commands) == 0 || now < q.nextTime {
		return nil
	}
	command := q.commands[0]
	q.commands[0], q.commands = nil, q.commands[1:]
	q.nextTime = max(q.nextTime, now-maxDealingBurst) + time.Duration(len(command))*dealingPacePerByte
	return command
}

// queueDealing drops a dealing that its batch does not need, or that the queue has no room for.
func (c *Coordinator) queueDealing(message logformat.KeyMessage) {
	count := c.dealers[message.Batch]
	if count == nil {
		count = &dealerCount{deadline: c.now + dealingTimeout}
		c.dealers[message.Batch] = count
	}
	queue := &c.proposer.dealings
	if count.dealers.Len() < cluster.Threshold && !count.dealers.Contains(message.Operator) && len(queue.commands) < maxQueuedDealings {
		count.dealers = count.dealers.With(message.Operator)
		queue.commands = append(queue.commands, logformat.AppendKeyMessage(nil, message))
	}
}

func (c *Coordinator) expireDealers() {
	maps.DeleteFunc(c.dealers, func(_ logformat.KeyBatchID, count *dealerCount) bool { return c.now >= count.deadline })
}
