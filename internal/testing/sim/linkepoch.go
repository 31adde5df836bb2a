package sim

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// This file models what package transport does about key epochs.

// proofTimeout is the time after an activation within which a peer must prove its new key.
const proofTimeout = 2 * time.Second

// listMachines returns the nodes of the current and of the departed operators.
func (w *world) listMachines() []*node {
	if len(w.departedNodes) == 0 {
		return w.nodes
	}
	return slices.Concat(w.nodes, w.departedNodes)
}

func (l *link) isToDeparted() bool {
	return l.owner.credentials.Manifests.HasDeparted(l.Peer.Operator(), l.KeyEpoch)
}

// acceptsKey reports whether p keeps a link to the peer that has proved the key in link.
func (p *process) acceptsKey(link peers.Link) bool {
	manifests := p.credentials.Manifests
	return link.KeyEpoch == manifests.GetNewest().Epoch ||
		link.KeyEpoch+1 == manifests.GetNewest().Epoch && link.Peer.Operator() == manifests.GetDepartedOperator() && p.set != nil && p.set.NeedsDeparted()
}

// runHandshake reports whether p accepts a new link to peer. If peer has another chain, p learns of it instead.
func (p *process) runHandshake(peer *process) bool {
	if offered := peer.credentials.Manifests; offered.GetNewestHash() != p.credentials.Manifests.GetNewestHash() {
		if p.set != nil {
			p.schedule(p.world.latency, func() { p.set.Activate(offered) })
		}
		return false
	}
	return p.acceptsKey(peers.Link{Peer: peer.id, KeyEpoch: peer.credentials.Manifest.Epoch})
}

// SetCredentials implements shard.Network.
func (p *process) SetCredentials(credentials *secrets.Credentials) {
	p.credentials, p.proofDeadline = credentials, p.world.now+proofTimeout
	for _, to := range p.world.listMachines() {
		for _, isBulk := range []bool{false, true} {
			if l := p.links[to]; l != nil && !p.isStopped {
				p.world.network.sendOnLink(l, &packet{to: to.id, isBulk: isBulk, needsStream: true, credentials: credentials})
			}
		}
	}
}

// handleCredentials takes the peer's certificates and the proof of its key.
func (l *link) handleCredentials(received *packet) {
	p, lane := l.owner, l.getLane(received.isBulk)
	if p.set == nil {
		return
	}
	p.set.Activate(received.credentials.Manifests)
	if proved := received.credentials.Manifest; proved.Epoch > lane.KeyEpoch && proved.ComputeHash() == p.credentials.Manifests.GetNewestHash() && !l.isClosed {
		p.lastConnectionID++
		if lane.ConnectionID, lane.KeyEpoch = p.lastConnectionID, proved.Epoch; !received.isBulk {
			p.program.HandleConnect(*lane)
		} else if p.world.hasBaseWallets {
			p.set.HandleBulkConnect(*lane)
		}
	}
}

func (l *link) getLane(isBulk bool) *peers.Link {
	if isBulk {
		return &l.bulk
	}
	return &l.Link
}

// SendToDeparted implements shard.Network.
func (p *process) SendToDeparted(id cluster.Shard, message peerproto.Message) {
	for _, to := range p.world.listMachines() {
		if l := p.links[to]; l != nil && l.isToDeparted() && !p.isStopped {
			p.world.network.sendOnLink(l, &packet{to: to.id, data: peerproto.AppendMessage(nil, id, message)})
		}
	}
}
