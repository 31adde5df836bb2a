package dkls

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const (
	// TickInterval is the period at which the caller must call Engine.Tick.
	TickInterval = supply.TickInterval
	// Timeout ends an unfinished session, and restarts a channel that makes no progress.
	Timeout = 5 * time.Second

	// MaxOpenMembers bounds the members of all sessions of an Engine.
	MaxOpenMembers = 8192
	// maxEarlySessions bounds the sessions that have not started, and for which one store holds input.
	maxEarlySessions = 4096

	timeoutTicks = uint64(Timeout / TickInterval)
	// Each restart without progress doubles a channel's timeout, up to maxTimeoutDoublings times.
	// Otherwise a peer that needs more than Timeout for its base OTs would never finish them.
	maxTimeoutDoublings = 3
)

// Message is a message for another node's Engine.
type Message struct {
	To   party.NodeID
	Data []byte
}

// IsPrecomputation distinguishes the large messages of the suppliers, which must arrive in order, from the
// small ones of sessions, which may overtake those on another connection between the same two nodes.
func (m Message) IsPrecomputation() bool {
	return supply.IsMessage(m.Data) || packet(m.Data).getKind() < kindCommit || packet(m.Data).getKind() >= kindDigitOffer
}

// Result ends a session.
type Result struct {
	SessionID SessionID
	// Members is parallel to Request.Members.
	Members []MemberResult
}

// MemberResult is the outcome of one member. Err is nil, a *Fault, or wraps an error that bans nobody.
type MemberResult struct {
	Share Share
	Err   error
}

// Output is the work that an Engine hands to its caller.
type Output struct {
	// Faults has one entry for each newly banned operator.
	Faults []*Fault
	// FailedChecks has one entry for each wrong batch of package supply, which bans nobody.
	FailedChecks []error
	Messages     []Message
	Jobs         []*Job
	Results      []Result
}

// Job is a computation of at most a few milliseconds, unless it is slow. The Engine bounds their number.
type Job struct {
	// IsSlow marks the base OTs of a new connection, which take about 50 ms.
	IsSlow bool
	// Owner is the operator of the peer that the job is for, or zero if it is for several.
	Owner party.Operator
	// run touches only state that the Engine leaves alone until complete is called.
	run, complete func()
}

// Run performs the computation. Different jobs may run concurrently with each other and with the
// Engine's methods. Call it exactly once.
func (j *Job) Run() { j.run() }

// Engine is one node's signer for all wallets. It is not safe for concurrent use.
type Engine struct {
	self     party.NodeID
	keyEpoch api.KeyEpoch
	random   *generator
	supplier *supply.Supplier
	// allowsDigits is supply.Settings.AllowsDigitVOLE.
	allowsDigits bool

	// refillRate is the number of batches a tick that RefillCorrelationPool may request, and refillCredit those that it has not.
	refillRate, refillCredit float64

	tickCount uint64
	banned    party.OperatorSet
	peers     map[party.NodeID]*peer
	sessions  map[SessionID]*Session
	// readySessions holds the sessions whose next step has all its inputs, oldest first.
	readySessions []*Session
	// memberCount counts the members of the sessions that are open or busy, except those of orders.
	memberCount int
	// earlyCancellations holds the IDs that were canceled while they had no session.
	earlyCancellations *simplelru.LRU[SessionID, struct{}]
	// stock holds the IDs of the nonces that this node has ordered, and stores the nonces that it keeps for each operator's orders.
	stock  Stock
	stores [party.OperatorCount + 1]nonceStore
	output Output
}

// NewEngine returns the Engine of node self for one key epoch. It derives all its secrets
// from 32 bytes of random, which must never repeat. pool sizes its correlation pool.
func NewEngine(self party.NodeID, keyEpoch api.KeyEpoch, random io.Reader, pool supply.Settings) (*Engine, error) {
	if !self.IsValid() {
		return nil, fmt.Errorf("dkls: node ID %v is not valid", self)
	}
	e := &Engine{
		self: self, keyEpoch: keyEpoch, random: new(generator), allowsDigits: pool.AllowsDigitVOLE,
		peers: map[party.NodeID]*peer{}, sessions: map[SessionID]*Session{}, earlyCancellations: newEarlyStore[struct{}](nil),
	}
	if _, err := io.ReadFull(random, e.random.key[:]); err != nil {
		return nil, fmt.Errorf("dkls: read randomness: %w", err)
	}
	e.supplier = supply.New(supply.Config{Self: self, KeyEpoch: keyEpoch, Host: supplyHost{e}, GenerateSeed: e.random.fork().generateBytes, Settings: pool})
	return e, nil
}

// TakeOutput returns the output that has accumulated since the last call.
func (e *Engine) TakeOutput() Output {
	output := e.output
	e.output = Output{}
	return output
}

// CompleteJob applies the result of a job whose Run has returned. Call it exactly once for each job.
func (e *Engine) CompleteJob(job *Job) { job.complete() }

// Connect replaces any earlier connection to node and starts precomputation with it. The other node
// must call Connect before it handles a message from this connection. Nodes of this operator and of
// banned operators are ignored.
func (e *Engine) Connect(node party.NodeID) {
	e.Disconnect(node)
	if !node.IsValid() || node.Operator() == e.self.Operator() || e.banned.Contains(node.Operator()) {
		return
	}
	e.peers[node] = e.newPeer(node)
	e.supplier.Connect(node)
	e.restartPool(e.peers[node])
}

// Disconnect discards all but the correlation pool that this node shares with node, and fails the sessions that include it.
func (e *Engine) Disconnect(node party.NodeID) {
	e.removePeer(node, wrapPeerError(node, ErrNotConnected))
}

// Ban fails every session with a node of operator, and refuses those nodes from now on.
func (e *Engine) Ban(operator party.Operator) {
	e.banOperator(operator, fmt.Errorf("dkls: operator %d: %w", operator, ErrBanned))
}

// HandleMessage takes the Data of a Message from node, and does not retain it. An error means
// that the message was dropped and nothing changed. A failed check appears later, in Output.Faults.
func (e *Engine) HandleMessage(node party.NodeID, data []byte) error {
	from, err := e.findPeer(node)
	if err != nil {
		return err
	}
	if supply.IsMessage(data) {
		return e.supplier.HandleMessage(node, data)
	}
	p, err := parsePacket(data)
	if err != nil {
		return wrapPeerError(node, err)
	}
	switch p.getKind() {
	case kindCommit, kindReveal:
		e.handleSessionPacket(from, p)
	case kindOrder, kindToken, kindWithdrawal:
		return e.handleStockPacket(node, p)
	case kindGadget:
		e.handleGadget(from, p)
	case kindAcknowledgement:
		e.handleAcknowledgement(from, p)
	default:
		return e.handleChannelPacket(from, p)
	}
	return nil
}

// Tick advances the Engine's time by TickInterval.
func (e *Engine) Tick() {
	e.tickCount++
	e.supplier.Tick()
	e.orderNonces()
	e.failSessions(fmt.Errorf("dkls: %w", ErrTimeout), func(s *Session) bool { return e.tickCount-s.startTick > timeoutTicks })
	for _, node := range slices.Sorted(maps.Keys(e.peers)) {
		p := e.peers[node]
		// While steps are queued, the delay is local and a restart would only add work.
		if len(p.pool.requests) > 0 && p.bobQueue.countJobs() == 0 && e.tickCount-p.pool.progressTick > timeoutTicks<<p.restartCount {
			p.restartCount = min(p.restartCount+1, maxTimeoutDoublings)
			e.restartPool(p)
		}
	}
}

func (e *Engine) findPeer(node party.NodeID) (*peer, error) {
	if p := e.peers[node]; p != nil {
		return p, nil
	}
	if e.banned.Contains(node.Operator()) {
		return nil, wrapPeerError(node, ErrBanned)
	}
	return nil, wrapPeerError(node, ErrNotConnected)
}

func (e *Engine) removePeer(node party.NodeID, cause error) {
	if p := e.peers[node]; p != nil {
		delete(e.peers, node)
		e.supplier.Disconnect(node)
		p.waiting = nil
		for len(p.withoutGadget) > 0 {
			p.eraseOldestShares()
		}
		e.failSessions(cause, func(s *Session) bool { return s.findExchange(p) >= 0 })
		e.stock.removeSigner(node)
		//guard:effect I6 TestDisconnectErasesStoredNonces
		e.eraseNoncesWith(node)
	}
}

func (e *Engine) banOperator(operator party.Operator, cause error) {
	e.banned = e.banned.With(operator)
	//guard:effect S7 TestBanDropsTheCorrelationPool
	e.supplier.DropOperator(operator)
	for _, node := range slices.Sorted(maps.Keys(e.peers)) {
		if node.Operator() == operator {
			e.removePeer(node, cause)
		}
	}
}

// reportFault bans the operator that err blames, if any. As step 8 requires, that also fails all
// concurrent sessions with the operator, including those whose last job has already run.
func (e *Engine) reportFault(err error) {
	if fault, ok := errors.AsType[*Fault](err); ok && !e.banned.Contains(fault.Peer.Operator()) {
		e.output.Faults = append(e.output.Faults, fault)
		e.banOperator(fault.Peer.Operator(), fault)
	}
}

func (e *Engine) sendPacket(to party.NodeID, p packet) {
	e.output.Messages = append(e.output.Messages, Message{To: to, Data: p})
}
