package dkls

import (
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/secp"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// Sessions take their correlations from the pool of package supply, which its own protocol and OT fill. OT needs no
// third node, but moves 180 times the bytes. So it runs only while the correlation pool is empty, and in the idle time of an outage.

// exhaustionMargin is how long before its end a correlation pool counts as exhausted. All coordinators must have learned
// of it by then, and have stopped admitting more payments than OT can serve.
const exhaustionMargin = 300 * time.Millisecond

// lowCover is enough to go on with a rolling restart. The full target takes hours.
const lowCover = 10 * time.Minute

// supplyHost is an Engine as its supply.Supplier sees it.
type supplyHost struct{ *Engine }

func (h supplyHost) Send(to party.NodeID, message []byte) {
	if h.peers[to] != nil {
		h.sendPacket(to, message)
	}
}

func (h supplyHost) StartJob(peer party.NodeID, run, complete func()) {
	h.output.Jobs = append(h.output.Jobs, &Job{Owner: peer.Operator(), run: run, complete: complete})
}

func (h supplyHost) HandleNewCorrelations(node party.NodeID) { h.serveWaitingSessions(h.peers[node]) }

func (h supplyHost) ReportFailedCheck(err error) {
	h.output.FailedChecks = append(h.output.FailedChecks, err)
}

func (p *peer) takeBobCorrelation(keyEpoch api.KeyEpoch) (bobCorrelation, bool) {
	//guard:effect K5 TestBobUsesInheritedCorrelationPoolOnlyWithEarlierShares
	p.supplier.DropPoolBefore(p.node, keyEpoch)
	supplied, isPresent := p.supplier.TakeAsBob(p.node)
	return bobCorrelation{id: digest(supplied.ID), b: supplied.B, d: supplied.D}, isPresent
}

// takeAliceCorrelation removes the correlation, so that a second request for it fails.
func (p *peer) takeAliceCorrelation(id digest, keyEpoch api.KeyEpoch) (aliceCorrelation, bool) {
	supplied, isPresent := p.supplier.TakeAsAlice(p.node, supply.ID(id))
	//guard:reject K5 TestAliceRefusesInheritedCorrelationPoolForNewShares
	if supplied.KeyEpoch < keyEpoch {
		return aliceCorrelation{}, false
	}
	return aliceCorrelation{id: id, a: supplied.A, c: supplied.C}, isPresent
}

// countWaitingMembers returns the number of correlations that the sessions in p.waiting lack.
func (p *peer) countWaitingMembers() (count int) {
	for _, s := range p.waiting {
		count += len(s.members) - s.exchanges[s.findExchange(p)].servedCount
	}
	return count
}

// buildCommits is step 6 for the counterparty at index j. It returns nil until each member has a correlation.
func (s *Session) buildCommits(j int) packet {
	for x := &s.exchanges[j]; x.servedCount < len(s.members); x.servedCount++ {
		party, isPresent := &s.members[x.servedCount].counterparties[j], false
		if party.bob, isPresent = x.peer.takeBobCorrelation(s.members[x.servedCount].keyEpoch); !isPresent {
			return nil
		}
		party.sentCommit.CorrelationID = party.bob.id
	}
	commits := newSessionPacket(kindCommit, s)
	for i := range s.members {
		commits = append(commits, encodeBody(&s.members[i].counterparties[j].sentCommit)...)
	}
	return commits
}

// serveWaitingSessions gives the waiting sessions their correlations, as far as there are any.
func (e *Engine) serveWaitingSessions(p *peer) {
	for len(p.waiting) > 0 {
		s := p.waiting[0]
		commits := s.buildCommits(s.findExchange(p))
		if commits == nil {
			break
		}
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		e.sendPacket(p.node, commits)
		e.advanceSession(s)
	}
	e.refillPool(p)
}

// InheritCorrelationPool disconnects previous, the Engine of an earlier key epoch, and takes its correlation pool for the sessions that still
// use earlier shares and seeds. Call it before Connect.
func (e *Engine) InheritCorrelationPool(previous *Engine) {
	for _, node := range slices.Sorted(maps.Keys(previous.peers)) {
		previous.Disconnect(node)
	}
	e.supplier.InheritCorrelationPool(previous.supplier)
}

// AddDemand counts payments that this node and peer could have signed together. The correlation pool follows that demand.
func (e *Engine) AddDemand(peer party.NodeID, paymentCount int) {
	e.supplier.AddDemand(peer, paymentCount)
}

// SetCosigners takes the nodes that vote in a shard in which this node votes. No other node has demand.
func (e *Engine) SetCosigners(nodes []party.NodeID) { e.supplier.SetCosigners(nodes) }

// CorrelationPoolStatus describes a node's correlation pool.
type CorrelationPoolStatus struct {
	// Bytes is the memory, and Disk describes the files.
	Bytes int
	Disk  supply.DiskStatus
	// Cover is how long the smallest correlation pool for a connected peer lasts at the recent peak of demand, up to
	// supply.Settings.TargetCover. MaxCover is what it can reach within the memory and the disk.
	Cover, MaxCover time.Duration
	// IsStalled says that the correlation pool for a peer with demand is replenished at most by OT.
	IsStalled bool
	// IsLow says that the correlation pool for a peer with demand is below half of its target, and below lowCover.
	IsLow bool
	// Peers holds the connected peers, in ascending order.
	Peers []PeerPool
}

// PeerPool describes the correlation pool for one peer.
type PeerPool struct {
	Node party.NodeID
	// Cover and IsStalled are as in CorrelationPoolStatus.
	Cover     time.Duration
	IsStalled bool
	// IsExhausted says that signing with the peer is limited to the rate of OT.
	IsExhausted bool
	// PooledCount is the number of correlations that this node has as Bob, or zero if those are only the reserve of OT.
	PooledCount int
	// OTRate is the number of correlations a second that OT has lately delivered while it ran.
	OTRate float64
	// MinRoundTrip is the round trip without queueing, or zero if it is unknown.
	MinRoundTrip time.Duration
}

// GetCorrelationPoolStatus returns the present state of the correlation pool.
func (e *Engine) GetCorrelationPoolStatus() CorrelationPoolStatus {
	targetCover := e.supplier.GetTargetCover()
	result := CorrelationPoolStatus{Bytes: e.supplier.CountPoolBytes(), Disk: e.supplier.GetDiskStatus(), Cover: targetCover, MaxCover: targetCover}
	for _, status := range e.supplier.ListPeers() {
		p := e.peers[status.Node]
		waitingCount := p.countWaitingMembers()
		result.Peers = append(result.Peers, PeerPool{Node: p.node, Cover: status.Cover, OTRate: p.pool.rate, MinRoundTrip: p.minRoundTrip})
		correlationPool := &result.Peers[len(result.Peers)-1]
		hasOnlyReserve := status.CorrelationCount < p.computeReserve()+batchSize || !e.supplier.HasBatch(p.node) && status.CorrelationCount < maxPoolSize+batchSize
		if !hasOnlyReserve {
			correlationPool.PooledCount = status.CorrelationCount
		}
		if status.PeakRate == 0 && waitingCount == 0 {
			correlationPool.IsExhausted = hasOnlyReserve && !e.supplier.HasContributors(p.node) // The first burst must be limited too.
			continue
		}
		isNearlyEmpty := correlationPool.Cover <= exhaustionMargin || hasOnlyReserve
		// A long queue shows a supply that runs, but more slowly than the demand.
		correlationPool.IsExhausted = isNearlyEmpty && (status.IsStalled || waitingCount > supply.BatchSize)
		correlationPool.IsStalled, result.Cover = status.IsStalled, min(result.Cover, correlationPool.Cover)
		result.IsStalled = result.IsStalled || status.IsStalled
		result.IsLow = result.IsLow || 2*status.CorrelationCount < status.TargetCount && status.Cover < lowCover
		result.MaxCover = min(result.MaxCover, status.MaxCover)
	}
	return result
}

// IdentifyCorrelations returns a public fingerprint of each half of a correlation that the sender of message
// has used for it. The simulation checks that no fingerprint occurs twice.
func IdentifyCorrelations(message []byte) (fingerprints []string) {
	switch p, err := parsePacket(message); {
	case err == nil && p.getKind() == kindCommit:
		for _, commit := range decodeBodies[commitBody](p) {
			fingerprints = append(fingerprints, string(commit.CorrelationID[:]))
		}
	case err == nil && p.getKind() == kindReveal:
		for _, point := range recoverRandomInputs(decodeBodies[revealBody](p)) {
			fingerprints = append(fingerprints, string(new(point.Encode())[:]))
		}
	}
	return fingerprints
}

// recoverRandomInputs returns a·G for the sender's random VOLE input a of each nonce.
func recoverRandomInputs(reveals []revealBody) []secp.Point {
	offsets, points, terms := make([]secp.Scalar, len(reveals)), make([]secp.Point, len(reveals)), []secp.Point(nil)
	for i := range reveals {
		offsets[i] = curve.Zero().Subtract(curve.MapToScalar(reveals[i].InputOffsets[nonceInput]))
	}
	secp.MultiplyBase(points, offsets)
	for i := range reveals {
		noncePoint, _ := secp.Decode(&reveals[i].Points[nonceInput]) // An invalid point counts as the identity.
		terms = append(terms, noncePoint, points[i])
	}
	secp.Sum(points, terms)
	return points
}
