package coordinator

import (
	"slices"
	"time"
)

const (
	// sealOverdueDelay is how long a seal without a record delays the reads of other businesses.
	sealOverdueDelay = 250 * time.Millisecond
	// overdueReadTimeout is how long a read waits for an overdue seal. Its caller then repeats it or has given up.
	overdueReadTimeout = 2 * time.Second
)

// AllBusinesses is the business of a read that shows the payments of the whole shard. It is no valid ID.
const AllBusinesses = "*"

// awaitedSeal is a sealed or undecided payment whose signature a client may hold.
type awaitedSeal struct {
	payment *payment
	// number is the count of earlier seals in this term.
	number    uint64
	overdueAt time.Duration
}

func (s *awaitedSeal) isSettled() bool {
	p := s.payment
	return p.phase == phaseFinal || p.hasFailedToOpen() || p.open.Seal == nil && !p.open.Pin.IsUndecided()
}

// overdueRead is a read that has passed its barrier, and waits for the overdue seals with a number below sealCount.
type overdueRead struct {
	done      func(error)
	sealCount uint64
	deadline  time.Duration
}

// overdueQueue holds the overdue seals of one business, and the reads that wait for them, both oldest first.
type overdueQueue struct {
	business string
	seals    []awaitedSeal
	reads    []overdueRead
}

// overdueSeals keeps a seal that cannot open yet, as while too few holders of its seeds run, from stopping other businesses' reads.
type overdueSeals struct {
	// queues holds the values of byBusiness, in a deterministic order.
	queues     []*overdueQueue
	byBusiness map[string]*overdueQueue
	readCount  int
}

func (o *overdueSeals) addSeal(seal awaitedSeal) {
	if o.byBusiness == nil {
		o.byBusiness = make(map[string]*overdueQueue)
	}
	for _, business := range [...]string{seal.payment.open.Business.ID, AllBusinesses} {
		queue := o.byBusiness[business]
		if queue == nil {
			queue = &overdueQueue{business: business}
			o.queues, o.byBusiness[business] = append(o.queues, queue), queue
		}
		queue.seals = append(queue.seals, seal)
	}
}

// addRead calls done at once unless business has an overdue seal with a number below sealCount.
func (o *overdueSeals) addRead(now time.Duration, business string, sealCount uint64, done func(error)) {
	switch queue := o.byBusiness[business]; {
	case queue == nil || queue.seals[0].number >= sealCount:
		done(nil)
	case o.readCount >= maxWaitingSubmissions:
		done(ErrNotLeader)
	default:
		queue.reads, o.readCount = append(queue.reads, overdueRead{done, sealCount, now + overdueReadTimeout}), o.readCount+1
	}
}

// releaseReads removes the settled seals, and ends the reads that wait for no other or have timed out.
func (o *overdueSeals) releaseReads(now time.Duration) {
	o.queues = slices.DeleteFunc(o.queues, func(queue *overdueQueue) bool {
		queue.seals = slices.DeleteFunc(queue.seals, func(seal awaitedSeal) bool { return seal.isSettled() })
		for ; len(queue.reads) > 0; queue.reads, o.readCount = queue.reads[1:], o.readCount-1 {
			if read := &queue.reads[0]; len(queue.seals) == 0 || queue.seals[0].number >= read.sealCount {
				read.done(nil)
			} else if now >= read.deadline {
				read.done(ErrNotLeader)
			} else {
				break
			}
		}
		if len(queue.seals) == 0 {
			delete(o.byBusiness, queue.business)
		}
		return len(queue.seals) == 0
	})
}

func (o *overdueSeals) failReads() {
	for _, queue := range o.queues {
		for _, read := range queue.reads {
			read.done(ErrNotLeader)
		}
	}
}
