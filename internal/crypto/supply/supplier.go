package supply

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// TickInterval is the period at which the caller must call Supplier.Tick.
	TickInterval = 20 * time.Millisecond

	// retentionTicks is how long the pool for a disconnected peer is kept.
	retentionTicks = uint64(DefaultTargetCover / TickInterval)
)

// Host is the owner of a Supplier.
type Host interface {
	// Send sends a message in order, over a link that is authenticated and private to the two nodes.
	Send(to party.NodeID, message []byte)
	// StartJob calls run later on any goroutine, and then complete like a method of the Supplier.
	// The work counts against peer.
	StartJob(peer party.NodeID, run, complete func())
	// HandleNewCorrelations says that TakeAsBob may now succeed for peer. It may call that method.
	HandleNewCorrelations(peer party.NodeID)
	// ReportFailedCheck reports a wrong batch. Any of four operators may be the cause, so none is banned (S8).
	ReportFailedCheck(err error)
}

// Config holds all that a Supplier uses.
type Config struct {
	Self party.NodeID
	// KeyEpoch is the one in which the Supplier makes its batches.
	KeyEpoch api.KeyEpoch
	Host     Host
	// GenerateSeed returns secret random bytes that never repeat, even after a restart (S6).
	GenerateSeed func() [32]byte
	Settings
}

// Settings sizes a node's pool. Nodes may differ in them.
type Settings struct {
	// MaxCorrelationPoolBytes bounds the batches that this node holds in memory as Bob or from OT.
	MaxCorrelationPoolBytes int
	// TargetCover is how long the pool should last at the recent peak of demand, without any supply. Zero means DefaultTargetCover.
	TargetCover time.Duration
	// Disk, if set, takes the batches that Bob does not need soon.
	Disk Disk
	// GetSpareFraction, if set, returns the part of its full rate at which the pool may grow without delaying payments.
	GetSpareFraction func() float64
	// AllowsDigitVOLE lets package dkls refill the pool by the digit VOLE, with the peers that allow it too. config.Node.DigitVOLE
	// says why it is off by default.
	AllowsDigitVOLE bool
}

// Supplier is one node's Alice, Bob and contributor for all its peers. Only its tasks do I/O. It is not safe
// for concurrent use.
type Supplier struct {
	config    Config
	tickCount uint64
	timeout   adaptiveTimeout
	// growthDebt is the number of batches by which the pool must grow less than it could.
	growthDebt int
	// peers is in ascending order of node.
	peers  []*peer
	orders map[orderKey]*order
	disk   diskState
}

// peer is what this node shares with another. It outlives their connections (S7).
type peer struct {
	node party.NodeID
	// isSynchronized says that the peer's inventory has arrived on the current connection.
	isConnected, isSynchronized bool
	disconnectTick              uint64
	// sharesNoShard says that the latest call to SetCosigners did not list the peer.
	sharesNoShard bool

	alice  aliceSide
	bob    bobSide
	demand demand
	// orderCount counts the peer's orders that this node, as a contributor, has not finished.
	orderCount int
}

// New returns a Supplier that has no correlations.
func New(config Config) *Supplier {
	config.TargetCover = cmp.Or(config.TargetCover, DefaultTargetCover)
	return &Supplier{config: config, timeout: newAdaptiveTimeout(), orders: map[orderKey]*order{}}
}

func (s *Supplier) locatePeer(node party.NodeID) (index int, isPresent bool) {
	return slices.BinarySearchFunc(s.peers, node, func(p *peer, node party.NodeID) int { return cmp.Compare(p.node, node) })
}

// findConnectedPeer returns nil if node is not connected.
func (s *Supplier) findConnectedPeer(node party.NodeID) *peer {
	if index, isPresent := s.locatePeer(node); isPresent && s.peers[index].isConnected {
		return s.peers[index]
	}
	return nil
}

// Connect takes a new connection to a node of another operator.
func (s *Supplier) Connect(node party.NodeID) {
	s.Disconnect(node)
	index, isPresent := s.locatePeer(node)
	if !isPresent {
		s.peers = slices.Insert(s.peers, index, &peer{node: node, alice: newAliceSide(), bob: newBobSide(), demand: demand{reportedAllowance: maxBatches}})
	}
	p := s.peers[index]
	p.isConnected, p.bob.pacer = true, growthPacer{shortestTicks: timeoutTicks}
	s.updateTargets()
	s.sendDemand(p)
	s.sendInventory(p)
}

// Disconnect ends the unfinished batches with node, and keeps the finished ones.
func (s *Supplier) Disconnect(node party.NodeID) {
	if p := s.findConnectedPeer(node); p != nil {
		p.isConnected, p.isSynchronized, p.disconnectTick = false, false, s.tickCount
		p.abortRuns()
	}
}

// DropOperator disconnects the nodes of a banned operator, and erases the pool for them.
func (s *Supplier) DropOperator(operator party.Operator) {
	s.dropPeers(func(p *peer) bool { return p.node.Operator() == operator })
}

func (s *Supplier) dropPeers(isSelected func(*peer) bool) {
	s.peers = slices.DeleteFunc(s.peers, func(p *peer) bool {
		if !isSelected(p) {
			return false
		}
		p.abortRuns()
		p.isSynchronized = false
		s.retainBatches(p, inventory{})
		return true
	})
}

func (p *peer) abortRuns() {
	p.alice.removeRuns(func(*aliceRun) bool { return true })
	p.bob.abortRuns()
	p.alice.dropPartialBatch()
	p.bob.dropPartialBatch()
}

// HandleMessage takes a message from node, and does not retain it. An error means that the message was
// malformed or that node is not connected. A message that fits no run in progress is ignored.
func (s *Supplier) HandleMessage(node party.NodeID, message []byte) error {
	from := s.findConnectedPeer(node)
	if from == nil {
		return fmt.Errorf("supply: node %v is not connected", node)
	}
	kind, content, err := parseMessage(message)
	if err != nil {
		return fmt.Errorf("supply: node %v: %w", node, err)
	}
	switch kind {
	case kindInventory:
		s.handleInventory(from, content)
	case kindRequest:
		s.handleRequest(from, content)
	case kindBobOrder:
		s.handleBobOrder(from, content)
	case kindAliceOrder:
		s.handleAliceOrder(from, content)
	case kindContribution:
		s.handleContribution(from, content)
	case kindAcknowledgement:
		s.handleAcknowledgement(from, content)
	case kindProof:
		s.handleProof(from, content)
	case kindDemand:
		from.demand.handleReport(content)
	case kindAbort:
		from.alice.handleAbort(content.readSequence())
	case kindEviction:
		s.handleEviction(from, content.readSequence())
	}
	return nil
}

// Tick advances the Supplier's time by TickInterval.
func (s *Supplier) Tick() {
	s.tickCount++
	s.dropPeers(func(p *peer) bool { return !p.isConnected && s.tickCount-p.disconnectTick > retentionTicks })
	s.decayTimeout()
	s.expireOrders()
	for _, p := range s.peers {
		p.alice.removeRuns(func(run *aliceRun) bool { return s.hasExpired(run.startTick) })
		if runs := p.bob.runs; len(runs) > 0 && s.hasExpired(runs[0].startTick) {
			s.failRuns(p)
		} else if len(runs) > 0 && s.tickCount-runs[0].startTick > timeoutTicks {
			p.bob.contributors = contributorNodes{} // Their operators may have faster nodes for the next runs.
		}
	}
	s.maintainFiles()
	s.maintainPool()
}

func (s *Supplier) generateSharedSeeds() (seeds sharedSeeds) {
	for k := range seeds {
		//guard:effect S6 TestSeedsAreFresh
		seeds[k] = s.config.GenerateSeed()
	}
	return seeds
}

func (s *Supplier) sendMessage(to party.NodeID, kind messageKind, fields ...[]byte) {
	message, _ := newMessage(kind, fields...)
	s.config.Host.Send(to, message)
}

// contributorNodes holds one node of each contributor, in ascending order of operator.
type contributorNodes [contributorCount]party.NodeID

// getContributors returns the operators other than those of two nodes.
func getContributors(alice, bob party.NodeID) party.OperatorSet {
	return party.AllOperators.Without(alice.Operator()).Without(bob.Operator())
}

// acceptSender removes node from the contributors whose message is awaited. It reports false if node is
// not among them, so each message counts once, and only from its named node (S2).
func (c *contributorNodes) acceptSender(node party.NodeID) bool {
	index := slices.Index(c[:], node)
	if index >= 0 {
		c[index] = 0
	}
	return index >= 0
}

func (c *contributorNodes) isEmpty() bool { return *c == contributorNodes{} }
