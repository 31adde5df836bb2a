package signer

import (
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// demandCounter counts, for each node, the ECDSA payments since the last tick that it could have signed.
// It has its own mutex, so that no shard waits for the engine.
type demandCounter struct {
	mutex  sync.Mutex
	counts map[cluster.NodeID]int
}

func (d *demandCounter) takeCounts() (counts map[cluster.NodeID]int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counts, d.counts = d.counts, nil
	return counts
}

// RecordDemand takes the payments that the latest entry of state has sealed, and the voters of their shard. Any three of those may
// have to sign all such payments, and those that it has pinned. So the correlation pool is sized for that, whoever signs them today.
func (s *Signer) RecordDemand(state *ledger.Ledger, sealed []*ledger.Payment, voters []cluster.NodeID) {
	count := 0
	for _, payment := range sealed {
		if scheme.GetByChain(payment.Evaluation.Chain) == scheme.ECDSA && payment.Seal != nil && payment.Seal.Direct == nil {
			count++
		}
	}
	for _, round := range state.ListChangedRounds() {
		if round.ID.Index != state.GetHead().Index {
			continue
		}
		for position := range round.GetUndecided().All() {
			if scheme.GetByChain(round.GetPin(position).GetEvaluation().Chain) == scheme.ECDSA {
				count++
			}
		}
	}
	if count == 0 {
		return
	}
	d := &s.ecdsa.demand
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.counts == nil {
		d.counts = make(map[cluster.NodeID]int)
	}
	for _, node := range voters {
		d.counts[node] += count
	}
}

// Tick must be called every dkls.TickInterval. listCosigners returns the voters of the shards in which this node votes.
// isIdle says that the node has CPU time to spare.
func (s *Signer) Tick(listCosigners func() []cluster.NodeID, view *peers.View, isIdle bool) {
	p := s.ecdsa
	counts := p.demand.takeCounts()
	if counts == nil && p.correlationPool.Load() == nil && !p.isNeeded.Load() {
		return
	}
	cosigners := listCosigners()
	p.useEngine(func(engine *dkls.Engine) {
		for node, count := range counts {
			engine.AddDemand(node, count)
		}
		engine.SetCosigners(cosigners)
		for i := range view.Peers {
			engine.RecordRoundTrip(view.Peers[i].ID, view.Peers[i].RoundTrip)
		}
		engine.Tick()
		engine.RefillCorrelationPool(isIdle)
		p.correlationPool.Store(new(engine.GetCorrelationPoolStatus()))
	})
}

// GetCorrelationPoolStatus returns the state of the correlation pool as of the last tick, or nil if the node has had no use for
// ECDSA. The caller must not modify it.
func (s *Signer) GetCorrelationPoolStatus() *dkls.CorrelationPoolStatus {
	return s.ecdsa.correlationPool.Load()
}
