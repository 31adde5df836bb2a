package shard

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// loopbackNetwork delivers a node's messages to itself, so that its own signer is one like any other.
type loopbackNetwork struct{ set *Set }

func (n loopbackNetwork) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	if to == n.set.config.Self {
		n.set.HandleMessage(n.set.getLoopbackLink(), shard, message)
	} else if to.IsValid() {
		n.set.config.Network.Send(to, shard, message)
	}
}

// HandleMessage takes a message from the authenticated peer of link. It may retain any message but a
// peerproto.ECDSAMessage.
func (s *Set) HandleMessage(link peers.Link, shard cluster.Shard, message peerproto.Message) {
	//guard:reject K7 sim.TestDepartedOperatorGetsOnlyHeads
	if s.HasDeparted(link) {
		s.links.departedSilentTicks.Store(0)
		if _, isHeads := message.(*peerproto.Heads); !isHeads {
			return
		}
	}
	switch message := message.(type) {
	case *peerproto.NodeStatus:
		s.Peers.HandleStatus(link.Peer, message)
		if own := s.config.Self.Operator(); link.Peer.Operator() == own {
			// A node that has banned its own signer says nothing about the operator's other nodes.
			s.config.Bans.AddAll(message.Banned.Without(own), message.BanEpoch)
		}
	case *peerproto.NodeHeartbeat:
		s.Peers.HandleHeartbeat(link.Peer)
	case *peerproto.NonceRequest:
		s.signer.HandleNonceRequest(link, message)
	case *peerproto.ECDSAMessage:
		if s.awaitActivation(); s.isCurrent(link) {
			s.signer.HandleECDSAMessage(link.Peer, message)
		}
	case *peerproto.CancelRequest:
		s.signer.HandleCancelRequest(link.Peer, shard, message)
	case *peerproto.SegmentRequest:
		s.History.HandleRequest(link.Peer, shard, message)
	case *peerproto.SegmentReply:
		s.History.HandleReply(link.Peer, message)
	case *peerproto.RecordPreview:
		s.handleRecordPreview(link.Peer, shard, message)
	case *peerproto.Commitments:
		s.Pool.HandleCommitments(link, message)
	default:
		if int(shard) < len(s.shards) {
			s.shards[shard].deliver(link, message)
		}
	}
}
