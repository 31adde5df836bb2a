package sim

import (
	"encoding/binary"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

const (
	// dialInterval is the period at which nodes connect, and look for dead links.
	dialInterval = 50 * time.Millisecond
	// deadLinkTimeout is the time after which a node closes a link that carries nothing.
	deadLinkTimeout = time.Second
	// retransmissionTimeout is Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
)

// packet is an encoded message.
type packet struct {
	to     cluster.NodeID
	isBulk bool
	// needsStream gives the packet the guarantees of TCP, on which ECDSA precomputation relies for
	// progress: it arrives once and in order, or the connection closes.
	needsStream bool
	data        []byte
	// credentials, if set, replaces data. It stands for the certificates and the proof of a key.
	credentials *secrets.Credentials
}

// route is one direction between two nodes.
type route struct{ from, to *node }

// impairment is what is wrong with a route. It can be worse than TCP allows: a connection survives the
// loss, duplication and reordering of single messages.
type impairment struct {
	isCut                         bool
	lossPercent, duplicatePercent int
	// retransmissionPercent is the packet loss that TCP hides, by stalling the lane for a timeout.
	retransmissionPercent int
	// orderedJitter is the bound of a random delay that also holds back the later messages of the lane.
	orderedJitter time.Duration
	// jitter is the bound of a random delay, by which messages also overtake each other.
	delay, jitter time.Duration
}

// link is one process's end of a connection.
type link struct {
	peers.Link
	bulk  peers.Link
	owner *process
	other *link
	// isClosed says that owner has been told of the disconnection.
	isClosed bool
	// aliveAt is the last time at which the connection worked in both directions.
	aliveAt time.Duration
	// lastArrival keeps the messages of each lane in order.
	lastArrival [2]time.Duration
}

type network struct {
	world       *world
	impairments map[route]impairment
}

func newNetwork(w *world) *network {
	n := &network{world: w, impairments: map[route]impairment{}}
	w.schedule(0, n.maintainLinks)
	return n
}

// impair sets the impairment of the routes from each of senders to each of recipients.
func (n *network) impair(senders, recipients []*node, value impairment) {
	for _, from := range senders {
		for _, to := range recipients {
			n.impairments[route{from, to}] = value
		}
	}
}

// partition cuts all routes between nodes of different sides.
func (n *network) partition(sides ...[]*node) {
	for i, side := range sides {
		for _, other := range sides[:i] {
			n.impair(side, other, impairment{isCut: true})
			n.impair(other, side, impairment{isCut: true})
		}
	}
}

func (n *network) heal() { clear(n.impairments) }

func (n *network) maintainLinks() {
	w := n.world
	machines := w.listMachines()
	for i, a := range machines {
		for _, b := range machines[:i] {
			isReachable := a.process != nil && b.process != nil && a.id != b.id &&
				!n.impairments[route{a, b}].isCut && !n.impairments[route{b, a}].isCut
			isOpenAtA, isOpenAtB := n.reviewLink(a, b, isReachable), n.reviewLink(b, a, isReachable)
			if !isReachable || isOpenAtA || isOpenAtB {
				continue
			}
			if isAcceptedByA, isAcceptedByB := a.process.runHandshake(b.process), b.process.runHandshake(a.process); isAcceptedByA && isAcceptedByB {
				first, second := a.process.openLink(b), b.process.openLink(a)
				first.other, second.other = second, first
			}
		}
	}
	w.schedule(dialInterval, n.maintainLinks)
}

// reviewLink closes from's link to a peer if it is dead, or if the peer has closed it and can be heard.
func (n *network) reviewLink(from, to *node, isReachable bool) (isOpen bool) {
	if from.process == nil || from.process.links[to] == nil {
		return false
	}
	l := from.process.links[to]
	isAccepted := n.world.now < from.process.proofDeadline || from.process.acceptsKey(l.Link)
	if isReachable && l.other.owner == to.process && !l.other.isClosed && isAccepted {
		l.aliveAt = n.world.now
	} else if isReachable || n.world.now-l.aliveAt >= deadLinkTimeout {
		l.close()
	}
	return !l.isClosed
}

// openLink first closes a link to another node of the same ID, because the transport keeps one for each ID.
func (p *process) openLink(to *node) *link {
	p.lastConnectionID++
	opened := peers.Link{Peer: to.id, ConnectionID: p.lastConnectionID, KeyEpoch: to.process.credentials.Manifest.Epoch}
	l := &link{Link: opened, bulk: opened, owner: p, aliveAt: p.world.now}
	for _, other := range p.world.listMachines() {
		if replaced := p.links[other]; replaced != nil && other.id == to.id && replaced.isToDeparted() == l.isToDeparted() {
			replaced.close()
		}
	}
	p.links[to] = l
	p.schedule(0, func() {
		p.program.HandleConnect(l.Link)
		if p.set != nil && p.world.hasBaseWallets {
			p.set.HandleBulkConnect(l.bulk)
		}
	})
	return l
}

func (l *link) close() {
	if !l.isClosed {
		l.isClosed = true
		delete(l.owner.links, l.other.owner.node)
		l.owner.schedule(0, func() {
			l.owner.program.HandleDisconnect(l.Link)
			if l.owner.set != nil && l.owner.world.hasBaseWallets {
				l.owner.set.HandleBulkDisconnect(l.bulk)
			}
		})
	}
}

// closeLinks closes p's connections, and tells the peers that it can reach.
func (n *network) closeLinks(p *process) {
	for _, to := range n.world.listMachines() {
		if l := p.links[to]; l != nil {
			l.close()
			if !n.impairments[route{p.node, to}].isCut {
				n.world.schedule(n.world.latency, l.other.close)
			}
		}
	}
}

func (n *network) send(from *process, sent *packet) {
	for _, to := range n.world.listMachines() {
		if l := from.links[to]; to.id == sent.to && l != nil && !l.isToDeparted() {
			n.sendOnLink(l, sent)
		}
	}
}

func (n *network) sendOnLink(l *link, sent *packet) {
	w, faults := n.world, n.impairments[route{l.owner.node, l.other.owner.node}]
	if sent.needsStream {
		if faults = (impairment{isCut: faults.isCut, delay: faults.delay}); faults.isCut {
			l.close()
		}
	}
	if faults.isCut || faults.lossPercent > 0 && w.drawPercent(faults.lossPercent) {
		return
	}
	n.transmit(l, sent, faults)
	if faults.duplicatePercent > 0 && w.drawPercent(faults.duplicatePercent) {
		n.transmit(l, sent, faults)
	}
}

func (n *network) transmit(l *link, sent *packet, faults impairment) {
	w := n.world
	lastArrival := &l.lastArrival[0]
	if sent.isBulk {
		lastArrival = &l.lastArrival[1]
	}
	delay := w.latency + w.drawDuration(w.latency/8+faults.orderedJitter) + faults.delay
	if faults.retransmissionPercent > 0 && w.drawPercent(faults.retransmissionPercent) {
		delay += retransmissionTimeout
	}
	*lastArrival = max(*lastArrival, w.now+delay)
	receiver := l.other
	receiver.owner.schedule(*lastArrival-w.now+w.drawDuration(faults.jitter), func() {
		if !receiver.isClosed {
			n.deliver(receiver, sent)
		}
	})
}

func (n *network) deliver(receiver *link, received *packet) {
	w, sender := n.world, receiver.other.owner.node
	if received.credentials != nil {
		receiver.handleCredentials(received)
		return
	}
	var record [16]byte
	binary.LittleEndian.PutUint64(record[:], uint64(w.now))
	binary.LittleEndian.PutUint64(record[8:], uint64(sender.id)<<48|uint64(received.to)<<32|uint64(len(received.data)))
	w.trace.Write(record[:])

	id, message, err := peerproto.DecodeMessage(received.data)
	if err != nil {
		if !sender.isDishonest {
			w.fail("node %v sent a message that does not decode: %v", sender.id, err)
		}
		return
	}
	w.monitor.noteDelivery(sender.id, receiver.owner, id, message)
	receiver.owner.program.HandleMessage(*receiver.getLane(received.isBulk), id, message)
}
