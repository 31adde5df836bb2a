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
		n.set.HandleMessage(peers.Link{Peer: to}, shard, message)
	} else if to.IsValid() {
		n.set.config.Network.Send(to, shard, message)
	}
}

// HandleConnect takes a new consensus connection.
func (s *Set) HandleConnect(link peers.Link) {
	s.Peers.HandleConnect(link.Peer)
	s.signer.HandleConnect(link)
	s.Pool.HandleConnect(link)
	s.isStatusStale.Store(true)
	if link.Peer != s.config.Self {
		for _, shard := range s.shards {
			shard.postToMember(func(m *member) { m.releaser.HandleConnect(link.Peer.Operator()) })
		}
	}
}

// HandleDisconnect takes the end of a consensus connection.
func (s *Set) HandleDisconnect(link peers.Link) {
	s.Peers.HandleDisconnect(link.Peer)
	s.signer.HandleDisconnect(link)
	s.Pool.HandleDisconnect(link)
	for _, shard := range s.shards {
		shard.deliverDisconnect(link)
	}
}

// HandleBulkConnect takes a new bulk connection, before any of its messages.
func (s *Set) HandleBulkConnect(link peers.Link) { s.signer.HandleBulkConnect(link) }

// HandleBulkDisconnect takes the end of a bulk connection, before the next one to the same peer.
func (s *Set) HandleBulkDisconnect(link peers.Link) { s.signer.HandleBulkDisconnect(link) }

// HandleMessage takes a message from the authenticated peer of link. It may retain any message but a
// peerproto.ECDSAMessage.
func (s *Set) HandleMessage(link peers.Link, shard cluster.Shard, message peerproto.Message) {
	switch message := message.(type) {
	case *peerproto.NodeStatus:
		s.Peers.HandleStatus(link.Peer, message)
		if own := s.config.Self.Operator(); link.Peer.Operator() == own {
			// A node that has banned its own signer says nothing about the operator's other nodes.
			s.config.Bans.AddAll(message.Banned.Without(own), message.BanEpoch)
		}
	case *peerproto.NonceRequest:
		s.signer.HandleNonceRequest(link, message)
	case *peerproto.ECDSAMessage:
		s.signer.HandleECDSAMessage(link.Peer, message)
	case *peerproto.CancelRequest:
		s.signer.HandleCancelRequest(link.Peer, shard, message)
	case *peerproto.Commitments:
		s.Pool.HandleCommitments(link, message)
	default:
		if int(shard) < len(s.shards) {
			s.shards[shard].deliver(link, message)
		}
	}
}
