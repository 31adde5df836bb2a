package intake

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// maxBlockSize bounds what one slow signer delays, and what one hedge repeats.
	maxBlockSize = 2048
	// batchSize is the number of signatures from which a larger batch is no cheaper for each.
	batchSize = 64
	// maxFreeCopies bounds what a sender can make a coordinator hold for each running payment.
	maxFreeCopies = 64
)

// unlockAndSchedule ends a change, and asks for a block if one could have a command.
func (in *Intake) unlockAndSchedule() {
	count, _ := in.unverified.GetCosts()
	for i := 0; i < len(in.classes) && in.hasChanged && count == 0; i++ {
		count, _ = in.classes[i].queue.GetCosts()
	}
	if count == 0 || in.isBlockPending {
		in.mutex.Unlock()
		return
	}
	in.isBlockPending = true
	interval := in.pacer.getNextInterval(in.config.GetMonotonicTime())
	in.mutex.Unlock()
	in.config.ScheduleBlock(interval)
}

// CutBlock verifies the commands that have arrived, and then submits all that the windows allow.
func (in *Intake) CutBlock() {
	in.mutex.Lock()
	count, _ := in.unverified.GetCosts()
	arrivals := make([]*submission, min(count, maxBlockSize))
	for i := range arrivals {
		item := in.unverified.Take(math.MaxInt, Shares{1, 1, 1})
		in.unverified.Release(item)
		arrivals[i] = item.Value
	}
	in.mutex.Unlock()

	batchCount := max(1, (len(arrivals)+batchSize-1)/batchSize)
	var verifiedCount atomic.Int64
	verify := func(batchIndex int) {
		in.verifyBatch(arrivals[batchIndex*len(arrivals)/batchCount : (batchIndex+1)*len(arrivals)/batchCount])
		if verifiedCount.Add(1) == int64(batchCount) {
			in.submitBlock(arrivals)
		}
	}
	for batchIndex := 1; batchIndex < batchCount; batchIndex++ {
		in.Verifications.Push(func() { verify(batchIndex) })
	}
	verify(0)
}

func (in *Intake) verifyBatch(batch []*submission) {
	requests := make([]*logformat.Request, len(batch))
	for i, s := range batch {
		requests[i] = s.Request
	}
	for i, isValid := range in.config.VerifyRequests(requests) {
		if batch[i].isAuthentic = isValid; !isValid {
			batch[i].receiver.HandleResult(ledger.Outcome{}, ErrBadSignature)
		}
	}
}

func (in *Intake) submitBlock(arrivals []*submission) {
	now := in.config.GetMonotonicTime()
	block, rejected := in.takeBlock(arrivals, now)
	slices.SortStableFunc(block, func(a, b *submission) int { return cmp.Compare(a.shard, b.shard) })
	requests := make([]*coordinator.SubmittedRequest, 0, len(block))
	for i, s := range block {
		if requests = append(requests, &s.SubmittedRequest); i+1 == len(block) || block[i+1].shard != s.shard {
			in.config.SubmitBlock(s.shard, slices.Clip(requests))
			requests = requests[len(requests):]
		}
	}
	for _, s := range rejected {
		s.reject(now)
	}
	in.mutex.Lock()
	in.isBlockPending = false
	in.unlockAndSchedule()
}

// takeBlock queues arrivals, and returns the commands that start and those that never will.
func (in *Intake) takeBlock(arrivals []*submission, now time.Duration) (block, rejected []*submission) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	block = make([]*submission, 0, len(arrivals))
	for _, s := range arrivals {
		if s.unverifiedItem != nil {
			s.class.unverified.remove(s.unverifiedItem)
		}
		switch {
		//guard:reject I1 sim.TestLeaderAppendsNoForgedRequest
		case !s.isAuthentic:
		case now < s.deadline && in.joinRunningPayment(s):
			block = append(block, s)
		case !s.class.enqueue(s, now):
			in.recordShedding(s.class, ShedWhenVerified, now)
			rejected = append(rejected, s)
		}
	}
	for i := range in.classes {
		c := &in.classes[i]
		for len(block) < maxBlockSize {
			s := c.startNext(now)
			if s == nil {
				break
			}
			if now >= s.deadline {
				c.release(s)
				rejected = append(rejected, s)
			} else if block = append(block, s); in.joinRunningPayment(s) {
				c.release(s)
			} else if c.chain != 0 {
				in.copyCounts[s.paymentHash]++
			}
		}
	}
	for _, s := range arrivals {
		s.class.trackAge(s)
	}
	in.hasChanged, in.pacer.lastBlockAt = len(block) == maxBlockSize, now
	return block, rejected
}

// joinRunningPayment reports whether s only waits for an earlier copy. It then needs no window, and its latency means nothing.
func (in *Intake) joinRunningPayment(s *submission) bool {
	count := in.copyCounts[s.paymentHash]
	if s.class.chain == 0 || count == 0 || count >= maxFreeCopies {
		return false
	}
	in.copyCounts[s.paymentHash], s.Receiver = count+1, s.receiver
	return true
}

// isCopy reports whether a payment with paymentHash waits or runs, and may have another copy.
func (in *Intake) isCopy(paymentHash uint64) bool {
	count := in.copyCounts[paymentHash] + in.waitingCounts[paymentHash]
	return count > 0 && count < maxFreeCopies
}
