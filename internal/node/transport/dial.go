package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

var errUnknownAddress = errors.New("no address is configured or announced")

// peer holds the connections to one other node.
type peer struct {
	// dialing starts the peer's goroutines, which run until the Transport closes or its operator departs.
	dialing  sync.Once
	lanes    [laneCount]laneState
	instance instanceLock
}

type laneState struct {
	// current is the link that Send uses, or nil.
	current atomic.Pointer[link]
	// wake makes the lane's dialer try again at once.
	wake chan struct{}

	// latest is the link that started last. It may have ended, or be waiting for its predecessor.
	latest atomic.Pointer[link]
}

// isDialer reports whether from, and not to, dials the links between them.
func isDialer(from, to cluster.NodeID) bool { return from > to }

func (p *peer) wakeDialers() {
	for i := range p.lanes {
		signal(p.lanes[i].wake)
	}
}

// signal sends on a channel of capacity 1 unless a signal is pending.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// learnNode records an announcement and connects to the node if it is new or has moved.
func (t *Transport) learnNode(message announcement) error {
	isNew, err := t.directory.record(message)
	if isNew {
		t.startDialing(message.Node).wakeDialers()
	}
	return err
}

func (t *Transport) startDialing(id cluster.NodeID) *peer {
	state := t.getPeer(id)
	state.dialing.Do(func() {
		for lane := range Lane(laneCount) {
			state.lanes[lane].wake = make(chan struct{}, 1)
			if isDialer(t.config.Self.ID, id) {
				t.waitGroup.Go(func() { t.maintainLink(state, id, lane) })
			}
		}
		if isDialer(id, t.config.Self.ID) {
			t.waitGroup.Go(func() { t.introduceSelf(state, id) })
		}
	})
	return state
}

// maintainLink keeps one lane to a peer connected.
func (t *Transport) maintainLink(state *peer, peer cluster.NodeID, lane Lane) {
	for {
		tcp := t.connectPersistently(state, peer, lane)
		if tcp == nil {
			return
		}
		// The pause bounds the rate of handshakes with a peer that drops each connection.
		pause := time.After(fastDialInterval)
		if !t.epoch.Load().IsCurrent() {
			pause = time.After(introductionInterval)
		}
		if c, err := t.greetPeer(t.ctx, tcp, peer, hello{Purpose: purposeLink, Lane: lane}); err == nil {
			t.runLink(c, peer, lane)
		}
		select {
		case <-pause:
		case <-t.ctx.Done():
			return
		}
	}
}

// connectPersistently returns a TCP connection to the peer, or nil once the Transport closes or the peer departs.
// Attempts overlap: the kernel repeats a lost SYN only after a second, which would be the time that
// a healed partition goes unnoticed.
func (t *Transport) connectPersistently(state *peer, peer cluster.NodeID, lane Lane) net.Conn {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	connections := make(chan net.Conn)
	attempt := func() {
		tcp, err := t.connect(ctx, peer)
		if err != nil {
			return
		}
		select {
		case connections <- tcp:
		case <-ctx.Done():
			tcp.Close()
		}
	}
	for start := time.Now(); t.getPeer(peer) == state; {
		t.waitGroup.Go(attempt)
		interval := fastDialInterval
		if time.Since(start) > fastDialDuration {
			interval = slowDialInterval
		}
		select {
		case tcp := <-connections:
			return tcp
		case <-time.After(interval):
		case <-state.lanes[lane].wake:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// introduceSelf tells a peer that should have dialed this node, but has not, where to find it. Nobody
// dials a departed operator, which opens its one link itself.
func (t *Transport) introduceSelf(state *peer, peer cluster.NodeID) {
	for t.getPeer(peer) == state {
		switch {
		case state.lanes[LaneConsensus].current.Load() != nil:
		case t.epoch.Load().HasDeparted():
			if c, err := t.dialOnce(t.ctx, peer, hello{Purpose: purposeLink, Lane: LaneConsensus}); err == nil {
				t.runLink(c, peer, LaneConsensus)
			}
		default:
			if c, err := t.dialOnce(t.ctx, peer, hello{Purpose: purposeIntroduction}); err == nil {
				c.socket.Close()
			}
		}
		if ctxtime.Sleep(t.ctx, introductionInterval) != nil {
			return
		}
	}
}

func (t *Transport) dialOnce(ctx context.Context, peer cluster.NodeID, request hello) (connection, error) {
	tcp, err := t.connect(ctx, peer)
	if err != nil {
		return connection{}, err
	}
	return t.greetPeer(ctx, tcp, peer, request)
}

// connect makes one attempt at a TCP connection to the peer's current address.
func (t *Transport) connect(ctx context.Context, peer cluster.NodeID) (net.Conn, error) {
	address := t.directory.getAddress(peer)
	if address == "" {
		return nil, errUnknownAddress
	}
	dialer := net.Dialer{Timeout: handshakeTimeout}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil && ctx.Err() == nil {
		t.directory.recordFailure(peer)
		t.problems.report(peer, "peer is unreachable", err)
	}
	return tcp, err
}
