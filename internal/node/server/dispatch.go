package server

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

const (
	// relayInterval is how long a call goes without a path to the leader before it asks another peer.
	relayInterval = 150 * time.Millisecond
	// silenceTimeout is how long a call waits for a peer before it also asks another. A link that has
	// died silently takes the transport longer to detect than a call can wait.
	silenceTimeout = 600 * time.Millisecond
	// maxRetryInterval bounds the time until a call that could send no copy tries again.
	maxRetryInterval = 100 * time.Millisecond
	// resendTimePerByte spaces the copies of a large body to a node that refuses them, to about 50 MB/s.
	resendTimePerByte = 20 * time.Nanosecond
)

// A responder takes the answer to a call, from any goroutine. It must not block.
type responder interface{ respond(answer response) }

// responseChannel is the responder of a goroutine that waits. It drops the answers that exceed its capacity.
type responseChannel chan response

func (r responseChannel) respond(answer response) {
	select {
	case r <- answer:
	default:
	}
}

// dispatch runs a call on its shard's leader, wherever that is or moves to, or answers 503.
func (s *Server) dispatch(c *call) response {
	now, search := time.Now(), new(leaderSearch)
	c.deadline = now.Add(c.getTimeout())
	if c.routeIndex != paymentRoute && s.config.Backend.LocateLeader(c.shard) == s.config.Self {
		if answer := s.executeAsLeader(c); answer.status != statusNotLeader {
			return answer
		}
		search.copyCount++
	}
	return search.run(s, c, now)
}

// leaderSearch sends copies of one call until one is answered. A signed call takes effect at most once, so an answer to
// any of the copies ends the search. It has no goroutine: replies, changes of leaders or links, and the forwardTable's
// timer drive it.
type leaderSearch struct {
	// fixedPeer, if set, gets the only copy. The answer is statusNotLeader as soon as its link drops, the leader changes or
	// the call's deadline passes.
	fixedPeer cluster.NodeID
	mayRelay  bool

	server    *Server
	call      *call
	responder responder
	forward   forward
	startedAt time.Time

	// mutex guards the fields below.
	mutex      sync.Mutex
	isFinished bool
	// direct is the link to the leader that holds a copy now, which may be this node. Its peer is 0 if there is none.
	direct link
	// lastLeader is the leader at the time of the latest direct copy.
	lastLeader cluster.NodeID
	// resendAt and relayAt are the earliest times for the next direct copy and the next relayed one.
	resendAt, relayAt time.Time
	// giveUpAt ends the search unless a leader holds a copy; then the call's deadline ends it.
	giveUpAt    time.Time
	relayOffset int
	hasRelayed  bool
	// refusalCount is how often lastLeader has said that it is not the leader.
	refusalCount int
	// copyCount is the number of unanswered copies that a leader may have started.
	copyCount int
	// rejection holds for only one copy, so the call gets it only if each copy does.
	rejection *response
	// offered is set once the call has been shown to the watchdog, which is repeated at offerAt.
	offered *watchdog.Call
	offerAt time.Time
	// chargedLinks has the peer of each copy that counts in forwardTable.linkBudgets.
	chargedLinks []cluster.NodeID
	// isWaitingForLink says that the latest direct copy was not sent, because its connection had used its share of the link.
	isWaitingForLink bool
	// stopWatching is set in a hold, and detaches the search from call.holdContext.
	stopWatching func() bool
}

// run is start for a goroutine that waits, and may then change c.
func (l *leaderSearch) run(s *Server, c *call, now time.Time) response {
	answers := make(responseChannel, 1)
	l.start(s, new(*c), answers, now)
	return <-answers
}

// start makes the search call r once. c must not change any more.
func (l *leaderSearch) start(s *Server, c *call, r responder, now time.Time) {
	if !s.memory.reserveCall(c, s.config.Self) {
		r.respond(overloadedResponse)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.server, l.call, l.responder, l.forward.responder, l.forward.search, l.startedAt = s, c, r, l, l, now
	l.giveUpAt, l.relayAt, l.relayOffset = now.Add(callTimeout), now.Add(relayInterval), rand.IntN(1<<16)
	l.offerAt = l.getFirstOfferTime(now)
	s.forwards.open(&l.forward)
	if c.hold > 0 {
		l.stopWatching = context.AfterFunc(c.holdContext, l.handleEvent)
	}
	if l.fixedPeer != 0 {
		l.lastLeader, l.direct = s.config.Backend.LocateLeader(c.shard), s.forwards.getLink(l.fixedPeer)
		if !l.sendCopy(l.fixedPeer, l.mayRelay) {
			l.finish(undeliveredResponse)
		}
	}
	l.advance(now)
}

func (l *leaderSearch) finish(answer response) {
	if l.isFinished = true; l.offered != nil {
		l.offered.Finish(answer.status != statusNotLeader && answer.status != http.StatusServiceUnavailable)
	}
	if l.stopWatching != nil {
		l.stopWatching()
	}
	for _, peer := range l.chargedLinks {
		l.server.forwards.linkBudgets[peer].release(l.call.getMessageSize(), l.call.source.GetID())
	}
	l.server.forwards.close(&l.forward)
	l.server.memory.releaseCall(l.call)
	l.responder.respond(answer)
}

// respond takes the answer to one copy.
func (l *leaderSearch) respond(answer response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.isFinished:
		return
	case answer.status != statusNotLeader:
		if l.handleAnswer(answer); !l.isFinished {
			l.advance(time.Now())
		}
		return
	case answer.isUndelivered:
		if l.copyCount--; l.rejection != nil && l.copyCount <= 0 {
			l.finish(*l.rejection)
		}
	case l.rejection != nil:
		l.finish(unavailableResponse)
	}
	if answer.via == l.direct.peer {
		l.direct = link{}
		l.refusalCount++
	}
	if l.fixedPeer != 0 {
		l.finish(answer)
	}
	now := time.Now()
	if next := now.Add(relayInterval); l.direct.peer == 0 && next.Before(l.relayAt) {
		l.relayAt = next
	}
	l.advance(now)
}

func (l *leaderSearch) handleAnswer(answer response) {
	if l.copyCount--; l.copyCount > 0 && answer.rejectsOneCopy() {
		// The other copy may be at a leader that has died. The caller's retry is then a single copy, and gets the rejection.
		l.rejection, l.direct, l.giveUpAt = new(answer), link{}, time.Now().Add(silenceTimeout)
	} else {
		l.finish(answer)
	}
}

func (l *leaderSearch) handleEvent() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advance(time.Now())
}

// advance sends the copies that are due, or ends a search that has failed.
func (l *leaderSearch) advance(now time.Time) {
	if l.isFinished {
		return
	}
	s, c := l.server, l.call
	leader := s.config.Backend.LocateLeader(c.shard)
	if l.direct.peer != 0 && (leader != l.lastLeader || !s.forwards.isUp(l.direct)) {
		l.direct, l.resendAt = link{}, time.Time{}
	}
	isReceiving := s.forwards.isReceiving(&l.forward, c.deadline)
	hasExpired := !isReceiving && (!now.Before(c.deadline) || l.direct.peer == 0 && !now.Before(l.giveUpAt))
	switch {
	case l.fixedPeer != 0:
		if hasExpired || l.direct.peer == 0 || c.isHoldCanceled() {
			if c.hold > 0 {
				s.config.Peers.Send(l.fixedPeer, appendMessageHeader(nil, messageCancel, l.forward.id))
			}
			l.finish(response{status: statusNotLeader})
		}
	case hasExpired && l.isWaitingForLink && l.copyCount <= 0:
		l.finish(overloadedResponse)
	case hasExpired:
		l.finish(unavailableResponse)
	case s.config.Backend.IsRefusingCalls():
		l.finish(refusingResponse)
	case !isReceiving && l.rejection == nil: // The reply to another copy would slow the one that is arriving.
		if leader != 0 && l.direct.peer == 0 && (leader != l.lastLeader || !now.Before(l.resendAt)) {
			l.sendToLeader(leader, now)
		}
		if !l.isFinished && leader != s.config.Self && !now.Before(l.relayAt) {
			l.relay(leader, now)
		}
	}
	if l.isFinished {
		return
	}
	if leader != s.config.Self && l.offerAt.Before(c.deadline) && !now.Before(l.offerAt) {
		l.offerCall(now)
	}
	s.forwards.scheduleWakeup(&l.forward, l.computeWakeTime(leader, now), leader)
}

// computeWakeTime returns the next time at which advance has something to do, unless an event precedes it. A step that is
// due and has failed, such as a copy without a link, is tried again after a part of the search's age. So the work for a
// backlog does not grow with the time for which it waits.
func (l *leaderSearch) computeWakeTime(leader cluster.NodeID, now time.Time) time.Time {
	wakeAt, retryAt := l.call.deadline, now.Add(min(now.Sub(l.startedAt)/4, maxRetryInterval))
	if l.isWaitingForLink { // The link would be idle meanwhile.
		retryAt = now
	}
	wakeBy := func(stepAt time.Time) {
		if !stepAt.After(now) {
			stepAt = retryAt
		}
		if stepAt.Before(wakeAt) {
			wakeAt = stepAt
		}
	}
	if l.direct.peer == 0 {
		wakeBy(l.giveUpAt)
		wakeBy(l.resendAt)
	}
	if leader != l.server.config.Self {
		if wakeBy(l.offerAt); l.fixedPeer == 0 {
			wakeBy(l.relayAt)
		}
	}
	return wakeAt
}

// hasRouteChanged needs no mutex.
func (l *leaderSearch) hasRouteChanged(routedLeader cluster.NodeID) bool {
	return l.server.config.Backend.LocateLeader(l.call.shard) != routedLeader
}

func (l *leaderSearch) sendToLeader(leader cluster.NodeID, now time.Time) {
	s, c, direct := l.server, l.call, l.server.forwards.getLink(leader)
	l.isWaitingForLink = leader != s.config.Self && !l.reserveLink(leader)
	switch {
	case l.isWaitingForLink: // A relay would only move the connection's excess to another link.
		l.relayAt = now.Add(relayInterval)
		return
	case leader == s.config.Self:
		l.copyCount++
		if rejection := s.startAsLeader(c, l); rejection != nil {
			l.handleAnswer(s.markAsOwn(*rejection))
			return
		}
	case !s.hasRoomOnLink(leader, c.body):
		l.finish(overloadedResponse)
		return
	case !l.sendReservedCopy(leader, false):
		if !l.hasRelayed {
			l.relayAt = now
		}
		return
	}
	if leader != l.lastLeader { // Otherwise a node that keeps saying "not the leader" would prevent relays.
		l.lastLeader, l.refusalCount, l.relayAt = leader, 0, now.Add(silenceTimeout+c.getTransferTime()+c.getRoute().timeout)
	}
	resendTime := min(timerInterval*time.Duration(1+l.refusalCount), relayInterval) + time.Duration(len(c.body))*resendTimePerByte
	l.direct, l.resendAt = direct, now.Add(resendTime)
}

// relay sends a copy through another peer.
func (l *leaderSearch) relay(leader cluster.NodeID, now time.Time) {
	s, c := l.server, l.call
	// A leader that answers other calls has this one in its queue, and a copy would only add to its load.
	if silentAt := s.forwards.getSilenceTime(l.direct.peer); l.direct.peer != 0 && l.refusalCount == 0 && now.Before(silentAt) {
		l.relayAt = silentAt
		return
	}
	if leader == 0 && s.forwards.leaderlessRelayCount.Add(1) > maxLeaderlessRelays {
		return
	}
	l.hasRelayed, l.relayAt = true, now.Add(relayInterval)
	nodes := s.listNodes()
	for range nodes {
		l.relayOffset++
		if peer := nodes[l.relayOffset%len(nodes)].ID; peer != leader && peer != s.config.Self && l.sendCopy(peer, true) {
			if l.relayAt = now.Add(silenceTimeout + c.getTransferTime()); leader != 0 && c.hasLargeBody() {
				l.giveUpAt = c.deadline
			}
			return
		}
	}
}

// reserveLink reports whether the call's connection may add a copy to the link to peer. A follower does not verify small
// calls, so without it the forged ones of one connection could delay all others in the link's queue.
func (l *leaderSearch) reserveLink(peer cluster.NodeID) bool {
	s, c := l.server, l.call
	if c.hasLargeBody() || s.config.Peers.CountQueuedBytes(peer) < congestedLinkBacklog {
		return true
	}
	isReserved := s.forwards.linkBudgets[peer].tryReserve(c.getMessageSize(), maxLinkBacklog, linkShare, c.source.GetID())
	if isReserved {
		l.chargedLinks = append(l.chargedLinks, peer)
	}
	return isReserved
}

func (l *leaderSearch) sendCopy(peer cluster.NodeID, mayRelay bool) (isSent bool) {
	return l.server.hasRoomOnLink(peer, l.call.body) && l.reserveLink(peer) && l.sendReservedCopy(peer, mayRelay)
}

func (l *leaderSearch) sendReservedCopy(peer cluster.NodeID, mayRelay bool) (isSent bool) {
	s, c := l.server, l.call
	buffer := make([]byte, 0, c.getMessageSize())
	if isSent = s.config.Peers.Send(peer, appendCall(buffer, l.forward.id, mayRelay, time.Until(c.deadline), c)); isSent {
		l.copyCount++
	}
	return isSent
}
