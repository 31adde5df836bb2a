package node

import (
	"bytes"
	"slices"
	"strconv"
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/transport"
)

// peerProtocol is the name that the transport's handshake compares.
var peerProtocol = "node/" + strconv.Itoa(peerproto.Version)

var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// coreNetwork is the transport as the deterministic core sees it.
type coreNetwork struct{ node *Node }

func (n coreNetwork) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	lane := transport.LaneConsensus
	if peerproto.IsBulk(message) {
		lane = transport.LaneBulk
	}
	if chunk, isChunk := message.(*peerproto.Chunk); isChunk && chunk.IsRedundant(n.node.transport.CountQueuedBytes(to, lane)) {
		return
	}
	buffer := messageBuffers.Get().(*[]byte)
	*buffer = peerproto.AppendMessage((*buffer)[:0], shard, message)
	n.node.transport.Send(to, lane, *buffer)
	messageBuffers.Put(buffer)
}

func (n coreNetwork) MeasureLossRate() float64 { return n.node.transport.MeasureLossRate() }

func (n coreNetwork) SendToDeparted(shard cluster.Shard, message peerproto.Message) {
	n.node.transport.SendToDeparted(peerproto.AppendMessage(nil, shard, message))
}

func (n coreNetwork) SetCredentials(credentials *secrets.Credentials) {
	if err := n.node.transport.SetCredentials(credentials); err != nil {
		n.node.fail(err)
	}
}

// forwardingNetwork is the transport as the HTTP server sees it.
type forwardingNetwork struct{ node *Node }

func (n forwardingNetwork) Send(to cluster.NodeID, message []byte) bool {
	isSent := n.node.transport.Send(to, transport.LaneForward, message)
	n.node.scheduler.scheduleFlush()
	return isSent
}

func (n forwardingNetwork) CountQueuedBytes(to cluster.NodeID) int {
	return n.node.transport.CountQueuedBytes(to, transport.LaneForward)
}

// ListNodes omits a node that was stopped after its drain, which neither a client nor an operator's command should wait for.
func (n forwardingNetwork) ListNodes() []transport.NodeInfo {
	return slices.DeleteFunc(n.node.transport.ListNodes(), func(info transport.NodeInfo) bool { return n.node.set.Peers.HasLeftDrained(info.ID) })
}

// linkHandler passes the transport's events to the core and to the server.
type linkHandler struct{ node *Node }

func convertLink(link transport.Link) peers.Link {
	return peers.Link{Peer: link.Peer, ConnectionID: link.ConnectionID, KeyEpoch: link.KeyEpoch}
}

func (h linkHandler) Activate(manifests *cluster.ManifestChain) {
	<-h.node.hasTransport
	h.node.set.Activate(manifests)
}

func (h linkHandler) NeedsDeparted() bool { return h.node.set.NeedsDeparted() }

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
			h.node.server.HandlePeerMessage(link.Peer, bytes.Clone(encoded))
			continue
		}
		shard, message, err := peerproto.DecodeMessage(encoded)
		if err != nil {
			h.reportMalformedMessage(link, err)
			continue
		}
		h.node.set.HandleMessage(convertLink(link), shard, message)
	}
}

// reportMalformedMessage warns at most once for each connection, so that no peer can flood the log.
func (h linkHandler) reportMalformedMessage(link transport.Link, err error) {
	reported := &h.node.reportedConnections[link.Peer.Operator()-1]
	if previous := reported.Load(); link.ConnectionID > previous && reported.CompareAndSwap(previous, link.ConnectionID) {
		h.node.logger.Warn("dropped a peer message that cannot be decoded", "peer", link.Peer.String(), "error", err)
	}
}
