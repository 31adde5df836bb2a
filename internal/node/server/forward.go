package server

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/intake"
)

const (
	// timerInterval is the resolution of the timeouts of all calls that wait for a leader.
	timerInterval = 20 * time.Millisecond
	// maxLeaderlessRelays bounds the copies that are relayed in one timerInterval although no leader is known. More would
	// take the CPU and the links that an election needs.
	maxLeaderlessRelays = 128
)

// maxLinkBacklog is the number of queued bytes from which a link takes no large message. Small messages
// wait behind those bytes, and the transport closes a link whose queue overflows.
const maxLinkBacklog = 4 << 20

const (
	// From congestedLinkBacklog queued bytes on, the small calls that a link takes count against their connections until they
	// end. Each may have linkShare times the free part of maxLinkBacklog.
	congestedLinkBacklog = 256 << 10
	linkShare            = 1.0 / 8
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

	// timer calls handleTimer while a call waits. mutex guards the flags.
	timer                       *time.Timer
	isTimerSet, hasRouteChanged bool
}

// forward receives the replies to all copies of one call.
type forward struct {
	id        uint64
	responder responder
	// search, if set, is woken when a route changes, and from wakeAt on, which is a duration since the table's createdAt.
	search *leaderSearch
	wakeAt atomic.Int64
	// partialReplies is guarded by the table's mutex.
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
		t.timer.Reset(timerInterval)
	}
}

func (t *forwardTable) close(f *forward) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.waiting, f.id)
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

// handleTimer wakes the searches that are due, oldest first.
func (t *forwardTable) handleTimer() {
	var due []*forward
	t.leaderlessRelayCount.Store(0)
	t.mutex.Lock()
	now := int64(time.Since(t.createdAt))
	for _, f := range t.waiting {
		if f.search != nil && (t.hasRouteChanged || now >= f.wakeAt.Load()) {
			due = append(due, f)
		}
	}
	t.hasRouteChanged = false
	t.mutex.Unlock()
	slices.SortFunc(due, func(a, b *forward) int { return cmp.Compare(a.id, b.id) })
	for _, f := range due {
		f.search.handleEvent()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isTimerSet = len(t.waiting) > 0; !t.isTimerSet {
		t.waiting = make(map[uint64]*forward) // A map does not shrink, and each pass visits all its slots.
	} else if t.hasRouteChanged {
		t.timer.Reset(0)
	} else {
		t.timer.Reset(timerInterval)
	}
}

// HandleLeaderChange routes the waiting calls again. It must follow each change of Backend.LocateLeader or IsRefusingCalls.
func (s *Server) HandleLeaderChange() {
	t := &s.forwards
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasRouteChanged = true; t.timer.Stop() {
		t.timer.Reset(0)
	}
}

func (t *forwardTable) getLink(peer cluster.NodeID) link {
	return link{peer, t.disconnectCounts[peer].Load()}
}

func (t *forwardTable) isUp(l link) bool { return t.getLink(l.peer) == l }

// isSilent reports whether peer has answered no call for silenceTimeout.
func (t *forwardTable) isSilent(peer cluster.NodeID) bool {
	return time.Since(t.createdAt)-time.Duration(t.replyTimes[peer].Load()) >= silenceTimeout
}

func (s *Server) hasRoomOnLink(peer cluster.NodeID, body []byte) bool {
	return len(body) <= api.MaxPaymentBodySize || s.config.Peers.CountQueuedBytes(peer) < maxLinkBacklog
}

// HandlePeerDisconnect makes the calls that wait for peer look for another path.
func (s *Server) HandlePeerDisconnect(peer cluster.NodeID) {
	s.forwards.disconnectCounts[peer].Add(1)
	s.HandleLeaderChange()
}

// HandlePeerMessage takes a forwarded call, its cancellation, a ruleQuery or a reply. It does not block, it retains message,
// and it drops a malformed message.
func (s *Server) HandlePeerMessage(from cluster.NodeID, message []byte) {
	decoder := codec.NewDecoder(message)
	kind, id := readMessageHeader(&decoder)
	if kind == messageFragment {
		part := readFragment(&decoder)
		if decoder.Finish() != nil {
			return
		}
		decoder = codec.NewDecoder(slices.Concat(s.forwards.addFragment(from, id, part)...))
		if kind, id = readMessageHeader(&decoder); kind != messageReply {
			return
		}
	}
	if kind == messageCancel {
		if decoder.Finish() == nil {
			s.peerHolds.cancelHold(peerCallID{from, id})
		}
		return
	}
	if kind == messageRuleQuery {
		if query := readRuleQuery(&decoder); decoder.Finish() == nil {
			s.config.Peers.Send(from, appendReply(nil, id, s.answerRuleQuery(query)))
		}
		return
	}
	if kind == messageReply {
		if answer := readReply(&decoder); decoder.Finish() == nil {
			answer.via = from
			s.forwards.deliver(id, answer)
		}
		return
	}
	c := &call{source: intake.Source{Node: from}}
	mayRelay := readCall(&decoder, c)
	if decoder.Finish() != nil || c.resolve(s.config.Manifest) != nil || c.routeIndex == unknownRoute || c.getRoute().serve != nil || len(c.body) > c.getRoute().maxBodySize ||
		c.parsePayment() != nil {
		return
	}
	s.startPeerCall(from, id, c, mayRelay)
}

// peerCall is another node's call, which this node executes or relays.
type peerCall struct {
	server     *Server
	call       *call
	id         uint64
	isExecuted bool
}

func (s *Server) startPeerCall(from cluster.NodeID, id uint64, c *call, mayRelay bool) {
	p, leader := &peerCall{server: s, call: c, id: id}, s.config.Backend.LocateLeader(c.shard)
	if c.hold > 0 {
		c.holdContext = s.peerHolds.openHold(s.stopping, peerCallID{from, id})
	}
	switch {
	case leader != s.config.Self && mayRelay && leader != 0 && leader != from:
		(&leaderSearch{fixedPeer: leader}).start(s, c, p, time.Now())
	case leader != s.config.Self || !s.peerCalls.tryEnter():
		p.respond(undeliveredResponse)
	case !s.memory.reserveCall(c, s.config.Self):
		s.peerCalls.leave()
		p.respond(s.markAsOwn(overloadedResponse))
	default:
		p.isExecuted = true
		if rejection := s.startAsLeader(c, p); rejection != nil {
			p.respond(s.markAsOwn(*rejection))
		}
	}
}

// respond needs no handling of a lost reply, because the sender routes its call again.
func (p *peerCall) respond(answer response) {
	s, to := p.server, p.call.source.Node
	if p.call.hold > 0 {
		s.peerHolds.cancelHold(peerCallID{to, p.id})
	}
	if !s.hasRoomOnLink(to, answer.body) {
		answer = s.markAsOwn(overloadedResponse)
	}
	if message := appendReply(make([]byte, 0, messageOverhead+len(answer.body)), p.id, &answer); len(message) > fragmentSize {
		go func() {
			defer p.finish()
			s.sendFragments(to, p.id, message, p.call.deadline.Add(maxTransferTime))
		}()
	} else {
		defer p.finish()
		s.config.Peers.Send(to, message)
	}
}

func (p *peerCall) finish() {
	if p.isExecuted {
		p.server.memory.releaseCall(p.call)
		p.server.peerCalls.leave()
	}
}
