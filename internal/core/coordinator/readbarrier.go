package coordinator

import "time"

const (
	// maxReadIndexRequests bounds the read index requests in flight. Further reads join the next one.
	maxReadIndexRequests = 16
	// readIndexTimeout is the time after which a read index request is repeated.
	readIndexTimeout = 200 * time.Millisecond
)

// barrier is a group of reads that share one Raft read index.
//
// A signature is returned before the log records it, so a current ledger may still show a returned
// payment as signing. A barrier therefore also waits for the records of all earlier seals. For one that is
// overdue, only the reads of its business go on waiting.
type barrier struct {
	id    uint64
	reads []waitingRead
	// deadline is when to request the read index, or to repeat that.
	deadline time.Duration
	// index is the read index once hasIndex is set.
	index    uint64
	hasIndex bool
	// sealCount is the number of seals to wait for once isApplied is set.
	sealCount uint64
	isApplied bool
}

type waitingRead struct {
	business string
	done     func(error)
}

type barriers struct {
	next    []waitingRead
	pending []*barrier
	// readCount is the number of reads in next and pending.
	readCount int
	// sealed holds the sealed payments in the order of their seals. removedCount payments have left its front,
	// because they are settled or have moved to overdue.
	sealed       []awaitedSeal
	removedCount uint64
	overdue      overdueSeals
}

func (b *barriers) countSeals() uint64 { return b.removedCount + uint64(len(b.sealed)) }

func (b *barriers) addSeal(now time.Duration, p *payment) {
	b.sealed = append(b.sealed, awaitedSeal{p, b.countSeals(), now + sealOverdueDelay})
}

func (b *barriers) awaitsRecords() bool {
	return len(b.pending) > 0 && len(b.sealed) > 0 || b.overdue.readCount > 0
}

// Read calls read on the shard's event loop, with nil once the ledger reflects every answer that
// any client had received before this call, or with ErrNotLeader. Of the answers to payments, that holds for those of business,
// which may also be AllBusinesses or empty.
func (c *Coordinator) Read(business string, read func(error)) {
	c.entryClock.hasAgreeingClient = true // The node has checked the caller's timestamp.
	c.queueRead(business, read)
}

// ReadAfterExpiry is Read for a call whose timestamp has expired at expiredAt by the cluster's time. The clocks may be the ones
// that are wrong, so it confirms no later time.
func (c *Coordinator) ReadAfterExpiry(business string, expiredAt int64, read func(error)) {
	c.ConfirmTime(expiredAt)
	c.queueRead(business, read)
}

func (c *Coordinator) queueRead(business string, read func(error)) {
	//guard:reject I7 TestCoordinatorBoundsWaitingCalls
	if c.barriers.readCount >= maxWaitingSubmissions {
		read(ErrNotLeader)
		return
	}
	c.barriers.next, c.barriers.readCount = append(c.barriers.next, waitingRead{business, read}), c.barriers.readCount+1
}

func (c *Coordinator) requestBarriers() {
	b := &c.barriers
	// A barrier that has its index does not count, or a read would wait for slow openings twice.
	if oldest := len(b.pending) - maxReadIndexRequests; len(b.next) > 0 && (oldest < 0 || b.pending[oldest].hasIndex) {
		c.lastID++
		b.pending, b.next = append(b.pending, &barrier{id: c.lastID, index: c.scheduleLateExpiries(), reads: b.next}), nil
	}
	if len(b.pending) == 0 {
		return
	}
	if latest := b.pending[len(b.pending)-1]; !latest.hasIndex && c.now >= latest.deadline {
		latest.deadline = c.now + readIndexTimeout
		c.config.Replica.RequestReadIndex(latest.id)
	}
}

// HandleReadIndex takes the replica's answer to a read index request. It also serves all earlier ones.
func (c *Coordinator) HandleReadIndex(id, index uint64) {
	pending := c.barriers.pending
	if len(pending) == 0 || id > pending[len(pending)-1].id {
		return
	}
	for _, barrier := range pending {
		if barrier.id <= id && !barrier.hasIndex {
			barrier.index, barrier.hasIndex = max(barrier.index, index), true
		}
	}
}

func (c *Coordinator) releaseBarriers() {
	b := &c.barriers
	for len(b.sealed) > 0 && (b.sealed[0].isSettled() || c.now >= b.sealed[0].overdueAt) {
		if !b.sealed[0].isSettled() {
			//guard:effect I8 sim.TestReadWaitsForTheSealOfARetiredEpoch
			b.overdue.addSeal(b.sealed[0])
		}
		b.sealed[0], b.sealed = awaitedSeal{}, b.sealed[1:]
		b.removedCount++
	}
	b.overdue.releaseReads(c.now)
	for _, barrier := range b.pending {
		//guard:require I5 sim.TestDeposedLeaderDoesNotAnswerFromItsOldState only=hasIndex
		//guard:require I8 TestReadWaitsUntilItsIndexIsApplied only=status.Applied
		if barrier.hasIndex && !barrier.isApplied && barrier.index <= c.status.Applied {
			barrier.isApplied, barrier.sealCount = true, b.countSeals()
		}
	}
	//guard:require I5 sim.TestDeposedLeaderDoesNotAnswerFromItsOldState only=isApplied
	//guard:require I8 sim.TestReadAfterASignatureShowsIt only=sealCount
	for len(b.pending) > 0 && b.pending[0].isApplied && b.pending[0].sealCount <= b.removedCount {
		for _, read := range b.pending[0].reads {
			b.overdue.addRead(c.now, read.business, b.pending[0].sealCount, read.done)
		}
		b.readCount -= len(b.pending[0].reads)
		b.pending[0], b.pending = nil, b.pending[1:]
	}
}

func (c *Coordinator) failBarriers() {
	for _, barrier := range append(c.barriers.pending, &barrier{reads: c.barriers.next}) {
		for _, read := range barrier.reads {
			read.done(ErrNotLeader)
		}
	}
	c.barriers.overdue.failReads()
	c.barriers = barriers{}
}

func (p *payment) hasFailedToOpen() bool {
	//guard:require I8 sim.TestReadWaitsForTheSealOfARetiredEpoch only=hasFailed
	return p.stall != nil && p.stall.hasFailed
}
