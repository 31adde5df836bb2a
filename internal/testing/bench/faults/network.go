package faults

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

const (
	packetSize = 1448
	// retransmissionTimeout is Linux's minimum. It doubles with each further loss of a packet.
	retransmissionTimeout  = 200 * time.Millisecond
	maxRetransmissionDelay = 2 * time.Minute
)

// Clients stands for all clients at one end of a link. No fault applies to their links.
const Clients cluster.NodeID = 0

// Link holds the constant properties of the path between two ends.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond limits each direction, over all its connections. 0 means no limit.
	BytesPerSecond float64
}

// route is one direction of a link.
type route struct{ from, to cluster.NodeID }

func (r route) isBetweenNodes() bool { return r.from != Clients && r.to != Clients }

// routeState is guarded by Network.mutex.
type routeState struct {
	Link
	// idleAt is when the link has transmitted all that it has accepted.
	idleAt    time.Time
	byteCount int64
}

// Network carries connections through one TCP proxy for each ordered pair of ends.
//
// A partition is silent, as one between machines is: nothing arrives, not even the end of a
// connection, and whatever TCP would still retransmit arrives once the partition heals.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex     sync.Mutex
	isCut     func(from, to cluster.NodeID) bool
	lossRates map[cluster.NodeID]float64
	delays    map[cluster.NodeID]time.Duration
	changed   chan struct{} // closed and replaced when isCut changes
	routes    map[route]*routeState
	lateness  map[uint64]int
}

// NewNetwork returns a network without proxies, partition or delay.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, cancel: cancel, isCut: func(_, _ cluster.NodeID) bool { return false }, changed: make(chan struct{}),
		lossRates: map[cluster.NodeID]float64{}, delays: map[cluster.NodeID]time.Duration{},
		routes: map[route]*routeState{}, lateness: map[uint64]int{},
	}
}

// Close stops all proxies and closes their connections.
func (n *Network) Close() {
	n.cancel()
	n.workers.Wait()
}

// Partition separates the given nodes from all others, and replaces the last partition.
func (n *Network) Partition(nodes []cluster.NodeID) {
	n.CutRoutes(func(from, to cluster.NodeID) bool { return slices.Contains(nodes, from) != slices.Contains(nodes, to) })
}

// CutRoutes holds back the data of each direction for which isCut is true, and replaces the last partition.
// A new connection needs both directions. The results of isCut must not change.
func (n *Network) CutRoutes(isCut func(from, to cluster.NodeID) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCut = isCut
	close(n.changed)
	n.changed = make(chan struct{})
}

// SetDelay delays all that a node sends to its peers from now on.
func (n *Network) SetDelay(node cluster.NodeID, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays[node] = delay
}

// SetLossRate delays what a node sends as TCP does if that fraction of the packets is lost. rate must be below 1.
func (n *Network) SetLossRate(node cluster.NodeID, rate float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lossRates[node] = rate
}

// SetLink applies to both directions between two ends. It must precede their first connection.
func (n *Network) SetLink(first, second cluster.NodeID, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getRoute(route{first, second}).Link, n.getRoute(route{second, first}).Link = link, link
}

func (n *Network) getLink(r route) Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getRoute(r).Link
}

// getRoute requires mutex.
func (n *Network) getRoute(r route) *routeState {
	if n.routes[r] == nil {
		n.routes[r] = new(routeState)
	}
	return n.routes[r]
}

// scheduleTransfer accepts size bytes, and returns when their transmission starts and when all have arrived.
func (n *Network) scheduleTransfer(r route, size int) (start, arrival time.Time) {
	start = time.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := n.getRoute(r)
	state.byteCount += int64(size)
	if arrival = start; state.BytesPerSecond > 0 {
		if state.idleAt.After(start) {
			start = state.idleAt
		}
		arrival = start.Add(time.Duration(float64(size) / state.BytesPerSecond * float64(time.Second)))
		state.idleAt = arrival
	}
	if r.isBetweenNodes() {
		arrival = arrival.Add(n.delays[r.from] + drawRetransmissionDelay(size, n.lossRates[r.from]))
	}
	return start, arrival.Add(state.RoundTrip / 2)
}

// drawRetransmissionDelay returns the extra time until all packets of size bytes have arrived.
func drawRetransmissionDelay(size int, lossRate float64) (longest time.Duration) {
	for ; size > 0 && lossRate > 0; size -= packetSize {
		var delay time.Duration
		for delay < maxRetransmissionDelay && rand.Float64() < lossRate {
			delay = 2*delay + retransmissionTimeout
		}
		longest = max(longest, delay)
	}
	return longest
}

// NetworkStatistics show how well a Network kept its schedule.
type NetworkStatistics struct {
	// Lateness counts the deliveries by how many microseconds, rounded up, the proxy added to their delay.
	Lateness map[uint64]int
	// MaxLinkBytes is the most that one node sent to one other.
	MaxLinkBytes int64
}

// TakeStatistics returns the statistics since its last call.
func (n *Network) TakeStatistics() NetworkStatistics {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	statistics := NetworkStatistics{Lateness: n.lateness}
	n.lateness = map[uint64]int{}
	for r, state := range n.routes {
		if r.isBetweenNodes() {
			statistics.MaxLinkBytes = max(statistics.MaxLinkBytes, state.byteCount)
		}
		state.byteCount = 0
	}
	return statistics
}

func (n *Network) recordLateness(lateness time.Duration) {
	const resolution = 10 * time.Microsecond
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lateness[uint64((lateness.Truncate(resolution)+resolution).Microseconds())]++
}

// waitUntilConnected returns once r is not cut, or ctx has ended.
func (n *Network) waitUntilConnected(ctx context.Context, r route) (hasWaited, isConnected bool) {
	for ; ; hasWaited = true {
		n.mutex.Lock()
		isConnected, changed := !r.isBetweenNodes() || !n.isCut(r.from, r.to), n.changed
		n.mutex.Unlock()
		if isConnected {
			return hasWaited, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return true, false
		}
	}
}

// AddProxy returns the loopback address that from must dial to reach to at targetAddress.
func (n *Network) AddProxy(from, to cluster.NodeID, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.startProxy(listener, from, to, targetAddress)
	return listener.Addr().String(), nil
}

// startProxy accepts connections until Close. A proxy that ended sooner would be an unscheduled partition.
func (n *Network) startProxy(tcp net.Listener, from, to cluster.NodeID, targetAddress string) {
	listener := connlimit.RetryAccept(tcp, slog.Default())
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.workers.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.workers.Go(func() { n.serve(conn, route{from, to}, targetAddress) })
		}
	})
}
