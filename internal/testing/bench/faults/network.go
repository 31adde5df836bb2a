package faults

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

const (
	readSize = 64 << 10
	// maxQueuedBytes and maxQueuedChunks bound each direction of a connection, like a TCP window.
	maxQueuedBytes  = 16 << 20
	maxQueuedChunks = 16 << 10

	packetSize = 1448
	// retransmissionTimeout is Linux's minimum. It doubles with each further loss of a packet.
	retransmissionTimeout  = 200 * time.Millisecond
	maxRetransmissionDelay = 2 * time.Minute
)

// Network carries the connections between nodes through one TCP proxy for each ordered pair.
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
}

// NewNetwork returns a network without proxies, partition or delay.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, cancel: cancel, isCut: func(_, _ cluster.NodeID) bool { return false }, changed: make(chan struct{}),
		lossRates: map[cluster.NodeID]float64{}, delays: map[cluster.NodeID]time.Duration{},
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

// drawDelay returns the time until all packets of size bytes from node have arrived.
func (n *Network) drawDelay(node cluster.NodeID, size int) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var longest time.Duration
	for ; size > 0 && n.lossRates[node] > 0; size -= packetSize {
		var delay time.Duration
		for delay < maxRetransmissionDelay && rand.Float64() < n.lossRates[node] {
			delay = 2*delay + retransmissionTimeout
		}
		longest = max(longest, delay)
	}
	return n.delays[node] + longest
}

// waitUntilConnected returns false if ctx ends first.
func (n *Network) waitUntilConnected(ctx context.Context, from, to cluster.NodeID) bool {
	for {
		n.mutex.Lock()
		isConnected, changed := !n.isCut(from, to), n.changed
		n.mutex.Unlock()
		if isConnected {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// AddProxy returns the loopback address that node from must dial to reach node to at targetAddress.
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
			n.workers.Go(func() { n.serve(conn, from, to, targetAddress) })
		}
	})
}

func (n *Network) serve(source net.Conn, from, to cluster.NodeID, targetAddress string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = source.Close() })
	if !n.waitUntilConnected(ctx, from, to) || !n.waitUntilConnected(ctx, to, from) {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	n.workers.Go(func() {
		defer cancel()
		n.relay(ctx, source, target, to, from)
	})
	n.relay(ctx, target, source, from, to)
}

// chunk is data in transit. One without data is the end of the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// relay copies one direction of a connection, until the end of the stream has arrived.
func (n *Network) relay(ctx context.Context, destination, source net.Conn, from, to cluster.NodeID) {
	chunks := make(chan chunk, maxQueuedChunks)
	window := semaphore.NewWeighted(maxQueuedBytes)
	n.workers.Go(func() {
		defer close(chunks)
		buffer := make([]byte, readSize)
		for size := 1; size > 0; {
			size, _ = source.Read(buffer) // A TCP read returns data or an error, never both.
			if window.Acquire(ctx, int64(size)) != nil {
				return
			}
			select {
			case chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(n.drawDelay(from, size))}:
			case <-ctx.Done():
				return
			}
		}
	})
	for next := range chunks {
		if SleepUntil(ctx, next.arrival) != nil || !n.waitUntilConnected(ctx, from, to) || len(next.data) == 0 {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
		window.Release(int64(len(next.data)))
	}
}
