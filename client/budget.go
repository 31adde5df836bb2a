package client

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxBudget is the number of extra attempts that can be saved up.
	maxBudget = 32
	// probeInterval is the time that earns one extra attempt. It is all that an outage earns.
	probeInterval = 100 * time.Millisecond
	// firstAnswerCredit is what an answer to a first attempt earns. It bounds the load that useless hedges add.
	firstAnswerCredit = 0.1
	// extraAnswerCredit is what an answer to an extra attempt earns. Such an answer shows that retrying
	// works, so the calls that have waited through an outage follow within a few round trips.
	extraAnswerCredit = 8
)

// attemptClass is the cause of an extra attempt. Each class has its own budget, so that a failover never waits
// behind calls that a working node has turned away, or behind long polls.
type attemptClass int

const (
	classFailover    attemptClass = iota // a node gave no valid answer
	classOverloaded                      // after a 429
	classUnavailable                     // after a 503
	classLongPoll
	classCount
)

// shardBudgets holds the budgets of all calls to one shard.
type shardBudgets [classCount]retryBudget

// retryBudget paces the extra attempts of one class.
type retryBudget struct {
	mutex     sync.Mutex
	balance   float64
	updatedAt time.Time
	// waiters holds the channel of each call that waits for an attempt, oldest first.
	waiters  list.List
	hasTimer bool
	// grantsNewest alternates. The oldest waiter may be about to time out, and would then earn no credit, but
	// serving only the newest could starve it.
	grantsNewest bool
}

// requestAttempt returns a channel that is closed when the caller may make an extra attempt, and a
// function that withdraws the request.
func (b *retryBudget) requestAttempt() (granted <-chan struct{}, withdraw func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	channel := make(chan struct{})
	waiter := b.waiters.PushBack(channel)
	b.grantLocked(0)
	return channel, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.waiters.Remove(waiter)
	}
}

func (b *retryBudget) addCredit(credit float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.grantLocked(credit)
}

func (b *retryBudget) grantLocked(credit float64) {
	now := time.Now()
	b.balance, b.updatedAt = min(b.balance+credit+float64(now.Sub(b.updatedAt))/float64(probeInterval), maxBudget), now
	for ; b.balance >= 1 && b.waiters.Len() > 0; b.balance-- {
		next := b.waiters.Front()
		if b.grantsNewest = !b.grantsNewest; b.grantsNewest {
			next = b.waiters.Back()
		}
		close(b.waiters.Remove(next).(chan struct{}))
	}
	if b.waiters.Len() > 0 && !b.hasTimer {
		b.hasTimer = true
		time.AfterFunc(probeInterval, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.hasTimer = false
			b.grantLocked(0)
		})
	}
}
