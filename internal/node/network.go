package node

import (
	"sync"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/peers"
	"github.com/cuvane/cuvane/internal/transport"
	"github.com/cuvane/cuvane/internal/wire"
)

// peerProtocol names the version of the messages in packages wire, replica and server.
const peerProtocol = "node/1"

var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// coreNetwork is the transport as the deterministic core sees it.
type coreNetwork struct{ node *Node }

func (n coreNetwork) Send(to cluster.NodeID, shard cluster.Shard, message wire.Message) {
	lane := transport.LaneConsensus
	if wire.IsBulk(message) {
		lane = transport.LaneBulk
	}
	buffer := messageBuffers.Get().(*[]byte)
	*buffer = wire.AppendMessage((*buffer)[:0], shard, message)
	n.node.transport.Send(to, lane, *buffer)
	messageBuffers.Put(buffer)
}

// forwardingNetwork is the transport as the HTTP server sees it.
type forwardingNetwork struct{ node *Node }

func (n forwardingNetwork) Send(to cluster.NodeID, message []byte) bool {
	isSent := n.node.transport.Send(to, transport.LaneForward, message)
	n.node.scheduler.ScheduleWork() // each pass flushes the transport
	return isSent
}

func (n forwardingNetwork) ListNodes() []transport.NodeInfo { return n.node.transport.ListNodes() }

// linkHandler passes the transport's events to the core and to the server.
type linkHandler struct{ node *Node }

func convertLink(link transport.Link) peers.Link {
	return peers.Link{Peer: link.Peer, Epoch: link.Epoch}
}

func (h linkHandler) HandleConnect(link transport.Link) {
	<-h.node.hasTransport // a link's first event; the handlers below may send
	switch link.Lane {
	case transport.LaneConsensus:
		h.node.set.HandleConnect(convertLink(link))
	case transport.LaneBulk:
		h.node.set.HandleBulkConnect(convertLink(link))
	}
}

func (h linkHandler) HandleDisconnect(link transport.Link) {
	switch link.Lane {
	case transport.LaneConsensus:
		h.node.set.HandleDisconnect(convertLink(link))
	case transport.LaneBulk:
		h.node.set.HandleBulkDisconnect(convertLink(link))
	case transport.LaneForward:
		h.node.server.HandlePeerDisconnect(link.Peer)
	}
}

func (h linkHandler) HandleMessages(link transport.Link, messages [][]byte) {
	for _, encoded := range messages {
		if link.Lane == transport.LaneForward {
			h.node.server.HandlePeerMessage(link.Peer, encoded)
			continue
		}
		shard, message, err := wire.DecodeMessage(encoded)
		if err != nil {
			h.node.logger.Debug("dropped a peer message", "peer", link.Peer, "error", err)
			continue
		}
		h.node.set.HandleMessage(convertLink(link), shard, message)
	}
}
