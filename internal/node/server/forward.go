package server

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// maxPeerCalls bounds the forwarded calls that this node executes, and those that it relays.
const maxPeerCalls = 1 << 16

// maxLinkBacklog is the number of queued bytes from which a link takes no large message. Small messages
// wait behind those bytes, and the transport closes a link whose queue overflows.
const maxLinkBacklog = 4 << 20

// forwardTable matches replies to the calls that wait for them.
type forwardTable struct {
	mutex   sync.Mutex
	nextID  uint64
	waiting map[uint64]*forward
	// fragmentBytes sums, for each peer, the sizes of its partial replies to all waiting calls.
	fragmentBytes map[cluster.NodeID]int

	// These have one element for each valid cluster.NodeID. A reply time is a duration since createdAt.
	replyTimes       [(cluster.OperatorCount + 1) << 8]atomic.Int64
	disconnectCounts [(cluster.OperatorCount + 1) << 8]atomic.Uint32
	createdAt        time.Time
	// searchCount and relayCount are the calls that look for a leader and that this node relays.
	searchCount, relayCount atomic.Int64
	// executionCount is the number of other nodes' calls that this node runs as their leader.
	executionCount   atomic.Int64
	pollingCallCount int64
	pool             sync.Pool
}

// forward receives the replies to all copies of one call.
type forward struct {
	id      uint64
	replies chan response
	timer   *time.Timer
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

func newForward() any {
	const maxQueuedReplies = 4
	return &forward{replies: make(chan response, maxQueuedReplies), timer: time.NewTimer(0), partialReplies: make(map[cluster.NodeID]partialReply)}
}

// initialize starts the IDs at random, so a reply to the node's previous process matches no call.
func (t *forwardTable) initialize(coreCount int) {
	t.pollingCallCount, t.createdAt = int64(coreCount*pollingCallsPerCore), time.Now()
	t.nextID, t.waiting = rand.Uint64(), make(map[uint64]*forward)
	t.fragmentBytes, t.pool.New = make(map[cluster.NodeID]int), newForward
}

func (t *forwardTable) open() *forward {
	f := t.pool.Get().(*forward)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextID++
	f.id, t.waiting[t.nextID] = t.nextID, f
	return f
}

func (t *forwardTable) close(f *forward) {
	t.mutex.Lock()
	delete(t.waiting, f.id)
	for peer := range f.partialReplies {
		t.removePartialReply(f, peer)
	}
	t.mutex.Unlock()
	f.timer.Stop()
	f.fragmentDeadline.Store(0)
	for len(f.replies) > 0 {
		<-f.replies
	}
	t.pool.Put(f)
}

// deliver holds the mutex while it sends, so no reply can reach a forward that is reused.
func (t *forwardTable) deliver(id uint64, answer response) {
	t.replyTimes[answer.via].Store(int64(time.Since(t.createdAt)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if f := t.waiting[id]; f != nil {
		select {
		case f.replies <- answer:
		default:
		}
	}
}

func (t *forwardTable) getRouteInterval() time.Duration {
	callCount := max(t.searchCount.Load()+t.relayCount.Load(), t.pollingCallCount)
	return min(routeInterval*time.Duration(callCount)/time.Duration(t.pollingCallCount), maxRouteInterval)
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

func (f *forward) awaitReply(timeout time.Duration) (response, bool) {
	f.timer.Reset(timeout)
	select {
	case answer := <-f.replies:
		return answer, true
	case <-f.timer.C:
		return response{}, false
	}
}

// HandlePeerDisconnect makes the calls that wait for peer look for another path.
func (s *Server) HandlePeerDisconnect(peer cluster.NodeID) { s.forwards.disconnectCounts[peer].Add(1) }

// HandlePeerMessage takes a forwarded call, a ruleQuery or a reply. It does not block, it retains message,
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
	c := acquireCall()
	mayRelay := readCall(&decoder, c)
	if decoder.Finish() != nil || c.resolve(s.config.Manifest) != nil || c.routeIndex == unknownRoute || c.getRoute().serve != nil || len(c.body) > c.getRoute().maxBodySize {
		c.release()
		return
	}
	s.startPeerCall(from, id, c, mayRelay)
}

// startPeerCall starts a goroutine only for a call that is within a limit.
func (s *Server) startPeerCall(from cluster.NodeID, id uint64, c *call, mayRelay bool) {
	leader := s.config.Backend.LocateLeader(c.shard)
	isLeader := leader == s.config.Self
	switch {
	case !isLeader && (!mayRelay || leader == 0 || leader == from):
		s.reply(from, id, c, undeliveredResponse)
	case isLeader && (s.forwards.executionCount.Load() >= maxPeerCalls || s.tryShed(c)):
		s.reply(from, id, c, s.newShedResponse(c.retryAfter))
	case isLeader && !s.peerCalls.tryEnter():
		s.reply(from, id, c, undeliveredResponse)
	case isLeader:
		s.forwards.executionCount.Add(1)
		go func() {
			defer s.peerCalls.leave()
			defer s.forwards.executionCount.Add(-1)
			s.reply(from, id, c, s.runWithinBacklog(c, s.executeAsLeader))
		}()
	case s.forwards.relayCount.Load() >= maxPeerCalls:
		s.reply(from, id, c, undeliveredResponse)
	default:
		s.forwards.relayCount.Add(1)
		go func() {
			defer s.forwards.relayCount.Add(-1)
			s.reply(from, id, c, s.forwardOnce(c, leader, false))
		}()
	}
}

// reply releases c. A lost reply needs no handling, because the sender routes its call again.
func (s *Server) reply(to cluster.NodeID, id uint64, c *call, answer response) {
	defer c.release()
	if !s.hasRoomOnLink(to, answer.body) {
		answer = s.markAsOwn(overloadedResponse)
	}
	c.messageBuffer = appendReply(c.messageBuffer[:0], id, &answer)
	if len(c.messageBuffer) > fragmentSize {
		s.sendFragments(to, id, c.messageBuffer, c.deadline.Add(maxTransferTime))
		return
	}
	s.config.Peers.Send(to, c.messageBuffer)
}
