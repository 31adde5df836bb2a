package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

const (
	// refillTimeout is the time without a delivery after which requested commitments count as lost.
	refillTimeout = 500 * time.Millisecond
	// initialRequestWindow bounds the pending commitments of a new connection, so that they fit TCP's initial window of
	// 14 KB. A whole pool would hold the votes and appends behind it for three round trips of slow start.
	initialRequestWindow = (12 << 10) / len(frost.Commitment{})
)

type pooledCommitment struct {
	nonceID    uint64
	commitment frost.Commitment
}

// source holds the commitments from one signer's current connection.
type source struct {
	link        peers.Link
	commitments []pooledCommitment // oldest first
	// buffer has length zero and points to the start of the array that backs commitments. When commitments
	// reaches the end of the array, it is copied back to the start.
	buffer []pooledCommitment
	// nextID is above every nonce ID received. A commitment that was pooled twice would fail a round.
	nextID uint64
	// requestedCount is the number of commitments that were requested and have not arrived. They count as lost
	// at deadline.
	requestedCount int
	deadline       time.Duration
	// requestedTotal is the number of commitments requested on this connection.
	requestedTotal uint64
	// requestWindow bounds requestedCount until it reaches Pool.size. It doubles in each round trip, as TCP's window does.
	requestWindow int
	// missCount is the number of payments that have found no commitment since the last tick.
	missCount int
}

// Pool holds precomputed nonce commitments from each connected signer, for all the shards that a
// node leads (I7). It is safe for concurrent use.
type Pool struct {
	size    int
	clock   peers.Clock
	network peers.Network

	mutex   sync.Mutex
	sources []*source
}

// NewPool returns a pool that keeps size commitments from each signer.
func NewPool(size int, clock peers.Clock, network peers.Network) *Pool {
	return &Pool{size: size, clock: clock, network: network}
}

func (p *Pool) findSource(node cluster.NodeID) *source {
	for _, source := range p.sources {
		if source.link.Peer == node {
			return source
		}
	}
	return nil
}

// HandleConnect starts to fill the pool from a new connection.
func (p *Pool) HandleConnect(link peers.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sources = slices.DeleteFunc(p.sources, func(s *source) bool { return s.link.Peer == link.Peer })
	p.sources = append(p.sources, &source{link: link, requestWindow: initialRequestWindow})
	p.refill(p.sources[len(p.sources)-1])
}

// HandleDisconnect drops the commitments of link, whose nonces the signer has erased.
func (p *Pool) HandleDisconnect(link peers.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	//guard:effect I6 TestPoolTakesEachCommitmentOfALinkOnce
	p.sources = slices.DeleteFunc(p.sources, func(s *source) bool { return s.link == link })
}

// HandleCommitments adds a signer's commitments. A full pool keeps the newest.
func (p *Pool) HandleCommitments(link peers.Link, message *peerproto.Commitments) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source := p.findSource(link.Peer)
	//guard:reject I7 TestPoolTakesEachCommitmentOfALinkOnce
	if source == nil || source.link != link || len(message.Commitments) > signer.MaxNoncesPerRequest || message.FirstID < source.nextID {
		return
	}
	source.nextID = message.FirstID + uint64(len(message.Commitments))
	if count := len(source.commitments) + len(message.Commitments); count > cap(source.commitments) {
		source.buffer = slices.Grow(source.buffer, 2*count)
		source.commitments = append(source.buffer, source.commitments...)
	}
	for i, commitment := range message.Commitments {
		source.commitments = append(source.commitments, pooledCommitment{message.FirstID + uint64(i), commitment})
	}
	//guard:effect I7 TestPoolTakesEachCommitmentOfALinkOnce
	source.commitments = source.commitments[max(0, len(source.commitments)-p.size-signer.MaxNonceBurst):]
	// Only the requests after the one that message answers are still pending. If an earlier, lost request
	// stayed in requestedCount, every refill would ask for too few commitments.
	source.requestedCount = int(min(uint64(source.requestedCount), source.requestedTotal-message.Total))
	source.deadline = p.clock.GetMonotonicTime() + refillTimeout
	if source.requestWindow < p.size {
		source.requestWindow += len(message.Commitments)
		p.refill(source)
	}
}

// Tick repeats the requests that got no answer.
func (p *Pool) Tick(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, source := range p.sources {
		source.missCount = 0
		if source.requestedCount > 0 && now >= source.deadline {
			source.requestedCount = 0
			p.refill(source)
		}
	}
}

// GetSizes returns the number of commitments held from each signer.
func (p *Pool) GetSizes() map[cluster.NodeID]int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sizes := make(map[cluster.NodeID]int, len(p.sources))
	for _, source := range p.sources {
		sizes[source.link.Peer] = len(source.commitments)
	}
	return sizes
}

// refill requests replacements in whole batches, which the signer generates at full vector width.
// It adds one for each waiting payment, or else a backlog would drain at one pool per round trip.
func (p *Pool) refill(source *source) {
	batchSize := min(signer.MaxNoncesPerRequest, (p.size+1)/2)
	maxRequestedCount := p.size + min(source.missCount, signer.MaxNonceBurst) - len(source.commitments)
	if source.requestWindow < p.size {
		maxRequestedCount = min(maxRequestedCount, source.requestWindow)
		batchSize = min(batchSize, initialRequestWindow/3) // Whole batches fill the window.
	}
	for source.requestedCount+batchSize <= maxRequestedCount {
		if source.requestedCount == 0 {
			source.deadline = p.clock.GetMonotonicTime() + refillTimeout
		}
		source.requestedCount += batchSize
		source.requestedTotal += uint64(batchSize)
		p.network.Send(source.link.Peer, 0, &peerproto.NonceRequest{Count: uint16(batchSize), Total: source.requestedTotal})
	}
}

// take removes count commitments of each signer, and passes them to use, which must not retain them. If some
// signers have fewer, it removes nothing and returns those.
func (p *Pool) take(signers *[cluster.Threshold]cluster.NodeID, count int, use func(rank int, taken []pooledCommitment)) (empty cluster.OperatorSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var sources [cluster.Threshold]*source
	for i, node := range signers {
		if sources[i] = p.findSource(node); sources[i] == nil || len(sources[i].commitments) < count {
			empty = empty.With(node.Operator())
		}
		if source := sources[i]; source != nil && len(source.commitments) < count {
			//guard:effect I7 sim.TestBacklogAndRetriesDoNotStarveSigning
			source.missCount += count
			p.refill(source)
		}
	}
	//guard:reject I7 sim.TestBacklogAndRetriesDoNotStarveSigning
	if empty != 0 {
		return empty
	}
	for i, source := range sources {
		use(i, source.commitments[:count])
		source.commitments = source.commitments[count:]
		p.refill(source)
	}
	return 0
}
