package server

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// timerInterval is the resolution of the timeouts of all calls that wait for a leader.
	timerInterval = 20 * time.Millisecond
	// maxLeaderlessRelays bounds the copies that are relayed in one timerInterval although no leader is known. More would
	// take the CPU and the links that an election needs.
	maxLeaderlessRelays = 128
	// wheelSize is the number of timerIntervals after which the timing wheel wraps around.
	wheelSize = 128
)

// forwardTable matches replies to the calls that wait for them.
type forwardTable struct {
	mutex   sync.Mutex
	nextID  uint64
	waiting map[uint64]*forward
	// fragmentBytes sums, for each peer, the sizes of its partial replies to all waiting calls.
	fragmentBytes map[cluster.NodeID]int

	// These have one element for each valid cluster.NodeID. A reply time is a duration since createdAt.
	replyTimes           [(cluster.OperatorCount + 1) << 8]atomic.Int64
	disconnectCounts     [(cluster.OperatorCount + 1) << 8]atomic.Uint32
	linkBudgets          [(cluster.OperatorCount + 1) << 8]budget[uint64]
	createdAt            time.Time
	leaderlessRelayCount atomic.Int64

	// timer calls handleTimer while a call waits. mutex guards the fields after it.
	timer *time.Timer
	// hasRouteChanged wakes the searches whose leader has changed, or all with wakesAll.
	isTimerSet, hasRouteChanged, wakesAll bool
	// wheel holds a list of the searches for each forward.wakeTick, so that the timer visits only those that are due.
	wheel [wheelSize]*forward
	// handledTick is the latest tick whose searches have been woken. A tick counts timerIntervals since createdAt.
	handledTick int64
}

// forward receives the replies to all copies of one call.
type forward struct {
	id        uint64
	responder responder
	// search, if set, is woken at wakeTick, and once its shard has another leader than routedLeader. The table's mutex guards
	// the fields from wakeTick to partialReplies.
	search       *leaderSearch
	wakeTick     int64
	routedLeader cluster.NodeID
	// next and previous link the list of the wheel. previous is the pointer to this element, and nil outside the wheel.
	next           *forward
	previous       **forward
	partialReplies map[cluster.NodeID]partialReply
	// fragmentDeadline is silenceTimeout after the latest fragment, as a duration since the table's createdAt, or zero.
	fragmentDeadline atomic.Int64
}

// link names one connection to a peer.
type link struct {
	peer            cluster.NodeID
	disconnectCount uint32
}

// initialize starts the IDs at random, so a reply to the node's previous process matches no call.
func (t *forwardTable) initialize() {
	t.nextID, t.waiting, t.fragmentBytes = rand.Uint64(), make(map[uint64]*forward), make(map[cluster.NodeID]int)
	t.createdAt, t.timer = time.Now(), time.AfterFunc(time.Hour, t.handleTimer)
	t.timer.Stop()
}

func (t *forwardTable) open(f *forward) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextID++
	if f.id, t.waiting[t.nextID] = t.nextID, f; !t.isTimerSet {
		t.isTimerSet = true
		t.resetTimer()
	}
}

func (t *forwardTable) close(f *forward) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.waiting, f.id)
	f.leaveWheel()
	for peer := range f.partialReplies {
		t.removePartialReply(f, peer)
	}
}

func (t *forwardTable) deliver(id uint64, answer response) {
	t.replyTimes[answer.via].Store(int64(time.Since(t.createdAt)))
	t.mutex.Lock()
	f := t.waiting[id]
	if t.mutex.Unlock(); f != nil {
		f.responder.respond(answer)
	}
}

// scheduleWakeup replaces the wakeup of f, which must be open. Its search has last seen leader.
func (t *forwardTable) scheduleWakeup(f *forward, wakeAt time.Time, leader cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.leaveWheel()
	f.wakeTick, f.routedLeader = max(int64((wakeAt.Sub(t.createdAt)+timerInterval-1)/timerInterval), t.handledTick+1), leader
	f.previous = &t.wheel[f.wakeTick%wheelSize]
	if f.next, *f.previous = *f.previous, f; f.next != nil {
		f.next.previous = &f.next
	}
}

func (f *forward) leaveWheel() {
	if f.previous == nil {
		return
	}
	if *f.previous = f.next; f.next != nil {
		f.next.previous = f.previous
	}
	f.next, f.previous = nil, nil
}

// takeDue removes the searches that must be woken from the wheel.
func (t *forwardTable) takeDue() (due []*forward) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tick, slotCount := int64(time.Since(t.createdAt)/timerInterval), int64(wheelSize)
	if tick > t.handledTick {
		t.leaderlessRelayCount.Store(0)
	}
	if !t.hasRouteChanged {
		slotCount = min(tick-t.handledTick, wheelSize)
	}
	for offset := range slotCount {
		for f := t.wheel[(t.handledTick+1+offset)%wheelSize]; f != nil; f = f.next {
			if f.wakeTick <= tick || t.hasRouteChanged && (t.wakesAll || f.search.hasRouteChanged(f.routedLeader)) {
				due = append(due, f)
			}
		}
	}
	for _, f := range due {
		f.leaveWheel()
	}
	t.handledTick, t.hasRouteChanged, t.wakesAll = tick, false, false
	return due
}

// handleTimer wakes the searches that are due, oldest first.
func (t *forwardTable) handleTimer() {
	due := t.takeDue()
	slices.SortFunc(due, func(a, b *forward) int { return cmp.Compare(a.id, b.id) })
	for _, f := range due {
		f.search.handleEvent()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isTimerSet = len(t.waiting) > 0; !t.isTimerSet {
		t.waiting = make(map[uint64]*forward) // A map does not shrink.
	} else if t.hasRouteChanged {
		t.timer.Reset(0)
	} else {
		t.resetTimer()
	}
}

func (t *forwardTable) resetTimer() {
	t.timer.Reset(timerInterval - time.Since(t.createdAt)%timerInterval)
}

// reroute runs the timer at once.
func (t *forwardTable) reroute(wakesAll bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasRouteChanged, t.wakesAll = true, t.wakesAll || wakesAll; t.timer.Stop() {
		t.timer.Reset(0)
	}
}

// HandleLeaderChange routes the waiting calls again. It must follow each change of Backend.LocateLeader or IsRefusingCalls.
func (s *Server) HandleLeaderChange() { s.forwards.reroute(s.config.Backend.IsRefusingCalls()) }

func (t *forwardTable) getLink(peer cluster.NodeID) link {
	return link{peer, t.disconnectCounts[peer].Load()}
}

func (t *forwardTable) isUp(l link) bool { return t.getLink(l.peer) == l }

// getSilenceTime returns when peer will have answered no call for silenceTimeout.
func (t *forwardTable) getSilenceTime(peer cluster.NodeID) time.Time {
	return t.createdAt.Add(time.Duration(t.replyTimes[peer].Load()) + silenceTimeout)
}
