package server

import (
	"math/rand/v2"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// routeInterval is how often a waiting call looks for a new leader or a dropped link, and
	// holdRouteInterval how often a held long poll does.
	routeInterval     = 20 * time.Millisecond
	holdRouteInterval = 100 * time.Millisecond
	// Beyond pollingCallsPerCore waiting calls, the interval grows with their number, up to
	// maxRouteInterval. Otherwise their polls and copies would take the CPU that an election needs.
	pollingCallsPerCore = 256
	maxRouteInterval    = 400 * time.Millisecond
	// relayInterval is how long a call goes without a path to the leader before it asks another peer.
	relayInterval = 150 * time.Millisecond
	// silenceTimeout is how long a call waits for a peer before it also asks another. A link that has
	// died silently takes the transport longer to detect than a call can wait.
	silenceTimeout = 600 * time.Millisecond
	// resendTimePerByte spaces the copies of a large body to a node that refuses them, to about 50 MB/s.
	resendTimePerByte = 20 * time.Nanosecond
)

// dispatch runs a call on its shard's leader, wherever that is or moves to, or answers 503.
func (s *Server) dispatch(c *call) response {
	start := time.Now()
	c.deadline = start.Add(c.getTimeout())
	copyCount := 0
	if s.config.Backend.LocateLeader(c.shard) == s.config.Self {
		if answer := s.executeAsLeader(c); answer.status != statusNotLeader {
			return answer
		}
		copyCount++
	}
	search := leaderSearch{
		server: s, call: c, forward: s.forwards.open(), relayOffset: rand.IntN(1 << 16),
		giveUpAt: start.Add(callTimeout), relayAt: start.Add(relayInterval), copyCount: copyCount,
	}
	defer s.forwards.close(search.forward)
	s.forwards.searchCount.Add(1)
	defer s.forwards.searchCount.Add(-1)
	return search.run()
}

// leaderSearch sends copies of one call until one is answered. A signed call takes effect at most
// once, so an answer to any of the copies ends the search.
type leaderSearch struct {
	server  *Server
	call    *call
	forward *forward
	// direct is the link to the leader that holds a copy now. Its peer is 0 if there is none.
	direct link
	// lastLeader is the node that got the latest direct copy.
	lastLeader cluster.NodeID
	// resendAt and relayAt are the earliest times for the next direct copy and the next relayed one.
	resendAt, relayAt time.Time
	// giveUpAt ends the search unless a leader holds a copy; then the call's deadline ends it.
	giveUpAt    time.Time
	relayOffset int
	hasRelayed  bool
	// refusalCount is how often lastLeader has said that it is not the leader.
	refusalCount int
	// copyCount is the number of copies that a leader may have started.
	copyCount int
}

// selectAnswer returns the answer to the call, given that to one of its copies. The call gets a rejection
// of a single copy only if each copy does.
func (l *leaderSearch) selectAnswer(answer response) response {
	for ; l.copyCount > 1 && answer.rejectsOneCopy(); l.copyCount-- {
		other, _ := l.forward.awaitReply(min(callTimeout, time.Until(l.call.deadline)))
		if other.status != statusNotLeader {
			answer = other
		} else if !other.isUndelivered {
			return unavailableResponse
		}
	}
	return answer
}

func (l *leaderSearch) run() response {
	s, c := l.server, l.call
	for {
		now, leader := time.Now(), s.config.Backend.LocateLeader(c.shard)
		if l.direct.peer != 0 && (l.direct.peer != leader || !s.forwards.isUp(l.direct)) {
			l.direct, l.resendAt = link{}, time.Time{}
		}
		isReceiving := s.forwards.isReceiving(l.forward, c.deadline)
		if !isReceiving && (!now.Before(c.deadline) || l.direct.peer == 0 && !now.Before(l.giveUpAt)) {
			return unavailableResponse
		}
		if s.config.Backend.IsIsolated() {
			return isolatedResponse
		}
		switch {
		case isReceiving: // The reply to another copy would slow this one.
		case leader != s.config.Self:
			if leader != 0 && l.direct.peer == 0 && !s.hasRoomOnLink(leader, c.body) {
				return overloadedResponse
			}
			l.sendCopies(leader, now)
		default:
			l.copyCount++
			if answer := s.executeAsLeader(c); answer.status != statusNotLeader {
				return l.selectAnswer(answer)
			}
		}
		interval := s.forwards.getRouteInterval()
		if !isReceiving {
			interval = min(interval, c.deadline.Sub(now))
		}
		answer, hasReply := l.forward.awaitReply(interval)
		if !hasReply {
			continue
		}
		if answer.status != statusNotLeader {
			return l.selectAnswer(answer)
		}
		if answer.isUndelivered {
			l.copyCount--
		}
		if answer.via == l.direct.peer {
			l.direct = link{}
			l.refusalCount++
		}
		if next := time.Now().Add(relayInterval); l.direct.peer == 0 && next.Before(l.relayAt) {
			l.relayAt = next
		}
	}
}

func (l *leaderSearch) sendCopies(leader cluster.NodeID, now time.Time) {
	s, c := l.server, l.call
	transferTime, resendTime := c.getTransferTime(), time.Duration(len(c.body))*resendTimePerByte
	if leader != 0 && l.direct.peer == 0 && (leader != l.lastLeader || !now.Before(l.resendAt)) {
		if direct, isSent := s.sendCall(c, l.forward, leader, false); isSent {
			l.copyCount++
			if leader != l.lastLeader { // Otherwise a node that keeps saying "not the leader" would prevent relays.
				l.lastLeader, l.refusalCount, l.relayAt = leader, 0, now.Add(silenceTimeout+transferTime+c.getRoute().timeout)
			}
			l.direct, l.resendAt = direct, now.Add(min(routeInterval*time.Duration(1+l.refusalCount), relayInterval)+resendTime)
		} else if !l.hasRelayed {
			l.relayAt = now
		}
	}
	// A leader that answers other calls has this one in its queue, and a copy would only add to its load.
	if now.Before(l.relayAt) || l.direct.peer != 0 && l.refusalCount == 0 && !s.forwards.isSilent(l.direct.peer) {
		return
	}
	l.hasRelayed, l.relayAt = true, now.Add(relayInterval)
	nodes := s.listNodes()
	for range nodes {
		l.relayOffset++
		peer := nodes[l.relayOffset%len(nodes)].ID
		if peer == leader || peer == s.config.Self {
			continue
		}
		if _, isSent := s.sendCall(c, l.forward, peer, true); isSent {
			l.copyCount++
			l.relayAt = now.Add(silenceTimeout + transferTime)
			if leader != 0 && c.hasLargeBody() {
				l.giveUpAt = c.deadline
			}
			return
		}
	}
}

// forwardOnce sends one copy of a call to peer. It reports statusNotLeader as soon as the link drops,
// the leader changes or the call's deadline passes.
func (s *Server) forwardOnce(c *call, peer cluster.NodeID, mayRelay bool) response {
	pending := s.forwards.open()
	defer s.forwards.close(pending)
	interval := holdRouteInterval
	if c.hold == 0 {
		interval = s.forwards.getRouteInterval()
	}
	leader := s.config.Backend.LocateLeader(c.shard)
	path, isSent := s.sendCall(c, pending, peer, mayRelay)
	for isSent && s.forwards.isUp(path) && s.config.Backend.LocateLeader(c.shard) == leader &&
		(time.Now().Before(c.deadline) || s.forwards.isReceiving(pending, c.deadline)) {
		if answer, hasReply := pending.awaitReply(interval); hasReply {
			return answer
		}
		if c.hold > 0 && s.stopping.Err() != nil {
			break
		}
	}
	return response{status: statusNotLeader, isUndelivered: !isSent}
}

func (s *Server) sendCall(c *call, pending *forward, peer cluster.NodeID, mayRelay bool) (link, bool) {
	path := s.forwards.getLink(peer)
	if !s.hasRoomOnLink(peer, c.body) {
		return path, false
	}
	c.messageBuffer = appendCall(c.messageBuffer[:0], pending.id, mayRelay, time.Until(c.deadline), c)
	return path, s.config.Peers.Send(peer, c.messageBuffer)
}
