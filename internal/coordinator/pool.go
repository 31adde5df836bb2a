package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/peers"
	"github.com/cuvane/cuvane/internal/signer"
	"github.com/cuvane/cuvane/internal/wire"
)

// refillTimeout is the time without a delivery after which requested commitments count as lost.
const refillTimeout = 500 * time.Millisecond

type pooledCommitment struct {
	nonceID    uint64
	commitment frost.Commitment
}

// supply is the pool's stock from one signer's current connection.
type supply struct {
	link        peers.Link
	commitments []pooledCommitment // oldest first
	// buffer is empty, and starts the array in which commitments slides forward.
	buffer []pooledCommitment
	// nextID is above every nonce ID received. A commitment that was pooled twice would fail a round.
	nextID uint64
	// requestedCount commitments are on their way until deadline.
	requestedCount int
	deadline       time.Duration
	// requestedTotal is the number of commitments requested on this connection.
	requestedTotal uint64
	// missCount is the number of rounds that have found no commitment since the last tick.
	missCount int
}

// Pool holds precomputed nonce commitments from each connected signer, for all the shards that a
// node leads (I7). It is safe for concurrent use.
type Pool struct {
	size    int
	clock   peers.Clock
	network peers.Network

	mutex    sync.Mutex
	supplies []*supply
}

// NewPool returns a pool that keeps size commitments from each signer.
func NewPool(size int, clock peers.Clock, network peers.Network) *Pool {
	return &Pool{size: size, clock: clock, network: network}
}

func (p *Pool) findSupply(node cluster.NodeID) *supply {
	for _, supply := range p.supplies {
		if supply.link.Peer == node {
			return supply
		}
	}
	return nil
}

// HandleConnect starts to fill the pool from a new connection.
func (p *Pool) HandleConnect(link peers.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.supplies = slices.DeleteFunc(p.supplies, func(s *supply) bool { return s.link.Peer == link.Peer })
	p.supplies = append(p.supplies, &supply{link: link})
	p.refill(p.supplies[len(p.supplies)-1])
}

// HandleDisconnect drops the commitments of link, whose nonces the signer has erased.
func (p *Pool) HandleDisconnect(link peers.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.supplies = slices.DeleteFunc(p.supplies, func(s *supply) bool { return s.link == link })
}

// HandleCommitments adds a signer's commitments. A full pool keeps the newest.
func (p *Pool) HandleCommitments(link peers.Link, message *wire.Commitments) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	supply := p.findSupply(link.Peer)
	if supply == nil || supply.link != link || len(message.Commitments) > signer.MaxNoncesPerRequest || message.FirstID < supply.nextID {
		return
	}
	supply.nextID = message.FirstID + uint64(len(message.Commitments))
	if count := len(supply.commitments) + len(message.Commitments); count > cap(supply.commitments) {
		supply.buffer = slices.Grow(supply.buffer, 2*count)
		supply.commitments = append(supply.buffer, supply.commitments...)
	}
	for i, commitment := range message.Commitments {
		supply.commitments = append(supply.commitments, pooledCommitment{message.FirstID + uint64(i), commitment})
	}
	supply.commitments = supply.commitments[max(0, len(supply.commitments)-p.size-signer.MaxNonceBurst):]
	// Only later requests are still pending. A lost one that kept counting would throttle every refill.
	supply.requestedCount = int(min(uint64(supply.requestedCount), supply.requestedTotal-message.Total))
	supply.deadline = p.clock.GetMonotonicTime() + refillTimeout
}

// Tick repeats the requests that got no answer.
func (p *Pool) Tick(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, supply := range p.supplies {
		supply.missCount = 0
		if supply.requestedCount > 0 && now >= supply.deadline {
			supply.requestedCount = 0
			p.refill(supply)
		}
	}
}

// GetSizes returns the number of commitments held from each signer.
func (p *Pool) GetSizes() map[cluster.NodeID]int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sizes := make(map[cluster.NodeID]int, len(p.supplies))
	for _, supply := range p.supplies {
		sizes[supply.link.Peer] = len(supply.commitments)
	}
	return sizes
}

// refill requests replacements in whole batches, which the signer generates at full vector width.
// It adds one for each waiting round, or else a backlog would drain at one pool per round trip.
func (p *Pool) refill(supply *supply) {
	batchSize := min(signer.MaxNoncesPerRequest, (p.size+1)/2)
	for len(supply.commitments)+supply.requestedCount+batchSize <= p.size+min(supply.missCount, signer.MaxNonceBurst) {
		if supply.requestedCount == 0 {
			supply.deadline = p.clock.GetMonotonicTime() + refillTimeout
		}
		supply.requestedCount += batchSize
		supply.requestedTotal += uint64(batchSize)
		p.network.Send(supply.link.Peer, 0, &wire.NonceRequest{Count: uint16(batchSize), Total: supply.requestedTotal})
	}
}

// take removes one commitment of each signer. If some have none, it removes nothing and returns them.
func (p *Pool) take(signers *[cluster.Threshold]cluster.NodeID) (taken [cluster.Threshold]pooledCommitment, empty cluster.OperatorSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var supplies [cluster.Threshold]*supply
	for i, node := range signers {
		if supplies[i] = p.findSupply(node); supplies[i] == nil || len(supplies[i].commitments) == 0 {
			empty = empty.With(node.Operator())
		}
		if supply := supplies[i]; supply != nil && len(supply.commitments) == 0 {
			supply.missCount++
			p.refill(supply)
		}
	}
	if empty != 0 {
		return taken, empty
	}
	for i, supply := range supplies {
		taken[i], supply.commitments = supply.commitments[0], supply.commitments[1:]
		p.refill(supply)
	}
	return taken, 0
}
