package dkls

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// Sessions take their correlations from two suppliers: the stock of package supply, and the OT pools.
// OT needs no third node, but moves 180 times the bytes. Even a little of it delays all other
// traffic (journal/ecdsa-supply.md), so it runs only while the stock is empty.

// exhaustionMargin is how long before its end a stock counts as exhausted. All coordinators must have learned
// of it by then, and have stopped admitting more payments than OT can serve.
const exhaustionMargin = 300 * time.Millisecond

// supplyHost is an Engine as its supply.Supplier sees it.
type supplyHost struct{ *Engine }

func (h supplyHost) Send(to cluster.NodeID, message []byte) {
	if h.peers[to] != nil {
		h.sendPacket(to, message)
	}
}

func (h supplyHost) StartJob(peer cluster.NodeID, run, complete func()) {
	h.output.Jobs = append(h.output.Jobs, &Job{Owner: peer.Operator(), run: run, complete: complete})
}

func (h supplyHost) HandleStock(node cluster.NodeID) { h.serveWaitingSessions(h.peers[node]) }

func (h supplyHost) ReportFailedCheck(err error) {
	h.output.FailedChecks = append(h.output.FailedChecks, err)
}

// takeBobCorrelation prefers the OT pool, because what is there has been paid for.
func (p *peer) takeBobCorrelation() (bobCorrelation, bool) {
	if pool := p.pool; len(pool.correlations) > 0 {
		correlation := pool.correlations[0]
		pool.correlations[0] = bobCorrelation{}
		pool.correlations = pool.correlations[1:]
		pool.useCount++
		return correlation, true
	}
	stocked, isPresent := p.supplier.TakeAsBob(p.node)
	return bobCorrelation{id: digest(stocked.ID), b: stocked.B, d: stocked.D}, isPresent
}

// takeAliceCorrelation removes the correlation, so that a second request for it fails.
func (p *peer) takeAliceCorrelation(id digest) (aliceCorrelation, bool) {
	if stocked, isPresent := p.supplier.TakeAsAlice(p.node, supply.ID(id)); isPresent {
		return aliceCorrelation{id: id, a: stocked.A, c: stocked.C}, true
	}
	correlation, isPresent := p.aliceCorrelations[id]
	//guard:effect S4 TestAliceUsesACorrelationFromOTOnce
	delete(p.aliceCorrelations, id)
	return correlation, isPresent
}

// serveWaitingSessions gives each waiting session a correlation, as far as there are any.
func (e *Engine) serveWaitingSessions(p *peer) {
	for len(p.waiting) > 0 {
		correlation, isPresent := p.takeBobCorrelation()
		if !isPresent {
			break
		}
		s := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		e.sendPacket(p.node, s.signing.buildCommit(s.findCounterparty(p), correlation))
		e.advanceSession(s)
	}
	if e.supplier.CountCorrelations(p.node) == 0 {
		e.refillPool(p)
	}
}

// AddDemand counts payments that this node and peer could have signed together. The stock follows that demand.
func (e *Engine) AddDemand(peer cluster.NodeID, paymentCount int) {
	e.supplier.AddDemand(peer, paymentCount)
}

// SetCosigners takes the nodes that vote in a shard in which this node votes. No other node has demand.
func (e *Engine) SetCosigners(nodes []cluster.NodeID) { e.supplier.SetCosigners(nodes) }

// StockStatus describes a node's stock of correlations.
type StockStatus struct {
	Bytes int
	// Cover is how long the smallest stock for a connected peer lasts at the recent peak of demand, up to
	// supply.TargetCover.
	Cover time.Duration
	// IsStalled says that the stock for a peer with demand is not being replenished.
	IsStalled bool
	// IsLow says that the stock for a peer with demand is below half of its target.
	IsLow bool
	// Exhausted holds the peers with demand with which signing is limited to the rate of OT.
	Exhausted []cluster.NodeID
}

// GetStockStatus returns the present state of the stock.
func (e *Engine) GetStockStatus() StockStatus {
	result := StockStatus{Bytes: e.supplier.CountStockBytes(), Cover: supply.TargetCover}
	for _, status := range e.supplier.ListPeers() {
		waitingCount := len(e.peers[status.Node].waiting)
		if status.PeakRate == 0 && waitingCount == 0 {
			continue
		}
		if count := float64(status.CorrelationCount); count < result.Cover.Seconds()*status.PeakRate {
			result.Cover = time.Duration(count / status.PeakRate * float64(time.Second))
		}
		result.IsStalled = result.IsStalled || status.IsStalled
		result.IsLow = result.IsLow || 2*status.CorrelationCount < status.TargetCount
		isNearlyEmpty := float64(status.CorrelationCount) <= status.PeakRate*exhaustionMargin.Seconds()
		// A long queue shows a supply that runs, but more slowly than the demand.
		if isNearlyEmpty && (status.IsStalled || waitingCount > supply.BatchSize) {
			result.Exhausted = append(result.Exhausted, status.Node)
		}
	}
	return result
}

// IdentifyCorrelation returns a public fingerprint of the half of a correlation that the sender of message
// has used for it, or nil if there is none. The simulation checks that no fingerprint occurs twice.
func IdentifyCorrelation(message []byte) []byte {
	switch p, err := parsePacket(message); {
	case err == nil && p.getKind() == kindCommit:
		return decodeBody[commitBody](p).CorrelationID[:]
	case err == nil && p.getKind() == kindReveal:
		return decodeBody[revealBody](p).Gammas[nonceInput][:]
	}
	return nil
}
