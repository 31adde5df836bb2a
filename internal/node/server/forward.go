package server

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/intake"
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

func (s *Server) hasRoomOnLink(peer cluster.NodeID, body []byte) bool {
	return len(body) <= api.MaxPaymentBodySize || s.config.Peers.CountQueuedBytes(peer) < maxLinkBacklog
}

// HandlePeerDisconnect makes the calls that wait for peer look for another path.
func (s *Server) HandlePeerDisconnect(peer cluster.NodeID) {
	s.forwards.disconnectCounts[peer].Add(1)
	s.forwards.reroute(true)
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
