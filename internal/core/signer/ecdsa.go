package signer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// ecdsaProtocol drives the node's dkls.Engine. The engine starts its precomputation on every bulk connection
// once the node sees its first Base wallet, payment or message, so a cluster without Base wallets does none.
type ecdsaProtocol struct {
	signer *Signer
	// jobs holds the jobs of the precomputation.
	jobs *work.FairQueue[func()]
	// slowJobs keeps an operator's base OTs from filling the background queue, where complaints are checked.
	slowJobs *keygen.CheckQueues
	demand   demandCounter
	inbox    ecdsaInbox
	// isNeeded has the next tick create the engine.
	isNeeded atomic.Bool
	// These are copies of the engine's state. The pointers are nil while engine is.
	stock           atomic.Pointer[dkls.Stock]
	readyCount      atomic.Int64
	correlationPool atomic.Pointer[dkls.CorrelationPoolStatus]

	// mutex guards the fields below. The engine's jobs run without it.
	mutex  sync.Mutex
	engine *dkls.Engine
	banned cluster.OperatorSet
	links  map[cluster.NodeID]peers.Link
	rounds map[dkls.SessionID]*Round
}

func newECDSAProtocol(signer *Signer) *ecdsaProtocol {
	return &ecdsaProtocol{
		signer: signer, links: make(map[cluster.NodeID]peers.Link), rounds: make(map[dkls.SessionID]*Round),
		slowJobs: keygen.NewCheckQueues(signer.config.Background),
		jobs:     work.NewFairTaskQueue(math.MaxInt, signer.config.Notify), // The engine bounds its jobs, and must get every one back.
	}
}

// runEngine gives the engine its input and acts on its output. The caller holds mutex.
func (p *ecdsaProtocol) runEngine() {
	if p.engine == nil {
		p.createEngine()
	}
	p.applyBans()
	p.inbox.deliverEvents(p.engine)
	p.handleOutput()
}

func (p *ecdsaProtocol) createEngine() {
	config := &p.signer.config
	engine, err := dkls.NewEngine(config.Self, p.signer.getEpoch(), config.Random, config.CorrelationPool)
	if err != nil {
		panic(err) // Self is valid, and crypto/rand never returns an error.
	}
	if p.engine != nil {
		engine.InheritCorrelationPool(p.engine)
		p.handleOutput()
	}
	p.engine, p.banned = engine, 0
	p.stock.Store(engine.GetStock())
	p.correlationPool.Store(new(engine.GetCorrelationPoolStatus()))
	p.applyBans()
	for _, node := range slices.Sorted(maps.Keys(p.links)) {
		engine.Connect(node)
	}
}

func (p *ecdsaProtocol) applyBans() {
	for operator := range (p.signer.config.Bans.Get() &^ p.banned).All() {
		p.banned = p.banned.With(operator)
		p.engine.Ban(operator)
	}
}

// prepare asks for the engine to be created. It only sets a flag, because its caller runs on a background
// worker, which must not hold the mutex.
func (p *ecdsaProtocol) prepare() { p.isNeeded.Store(true) }

// finishInput keeps the messages of one connection from reaching the engine during the next.
func (p *ecdsaProtocol) finishInput() {
	if p.inbox.length.Load() > 0 {
		p.runEngine()
	}
}

// DiscardPrecomputation drops the ECDSA channels, limits the correlation pool to rounds with earlier shares and seeds, and lets the signer
// use those of epoch. Whoever has stolen an earlier correlation or nonce could compute the share that it is used with (K5).
// The caller first disconnects every link, which erases the nonces.
func (s *Signer) DiscardPrecomputation(epoch api.KeyEpoch) {
	p := s.ecdsa
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishInput()
	if s.epoch.Store(uint32(epoch)); p.engine != nil {
		//guard:effect K5 sim.TestCorrelationPoolEndsWithItsKeyEpoch
		p.createEngine()
		p.handleOutput()
	}
}

// HandleBulkConnect takes a new bulk connection.
func (s *Signer) HandleBulkConnect(link peers.Link) {
	p := s.ecdsa
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishInput()
	if p.links[link.Peer] = link; p.engine != nil {
		p.applyBans()
		p.engine.Connect(link.Peer)
		p.handleOutput()
	}
}

// HandleBulkDisconnect discards what OT has precomputed over link, and ends the rounds with its peer (I6).
func (s *Signer) HandleBulkDisconnect(link peers.Link) {
	p := s.ecdsa
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.links[link.Peer] != link {
		return
	}
	p.finishInput()
	if delete(p.links, link.Peer); p.engine != nil {
		p.engine.Disconnect(link.Peer)
		p.handleOutput()
	}
}

// HandleCancelRequest ends the session of a round that from coordinates.
func (s *Signer) HandleCancelRequest(from cluster.NodeID, shard cluster.Shard, request *peerproto.CancelRequest) {
	id := deriveSessionID(from, shard, request.Index, request.Round)
	s.ecdsa.useEngine(func(engine *dkls.Engine) { engine.Cancel(id) })
}

// FindAwaitedSigners returns the operators for which this node's session waits, in an ECDSA round that it
// coordinates. It returns none while the engine is busy, because its caller runs on an event loop.
func (s *Signer) FindAwaitedSigners(shard cluster.Shard, request *peerproto.SignRequest) cluster.OperatorSet {
	if !s.ecdsa.mutex.TryLock() {
		return 0
	}
	defer s.ecdsa.mutex.Unlock()
	if s.ecdsa.engine == nil {
		return 0
	}
	return s.ecdsa.engine.FindAwaitedSigners(deriveSessionID(s.config.Self, shard, request.Index, request.Round))
}

func (p *ecdsaProtocol) sign(rounds []*Round) {
	for _, round := range rounds {
		id := deriveSessionID(round.Link.Peer, round.Shard, round.Request.Index, round.Request.Round)
		session := p.newSession(id, round)
		if session == nil {
			p.signer.sendReply(round)
			continue
		}
		p.useEngine(func(engine *dkls.Engine) {
			// The engine forgets a session before its result is taken.
			if p.rounds[id] != nil || engine.Start(session) != nil {
				p.signer.sendReply(round)
			} else {
				p.rounds[id] = round
			}
		})
	}
}

func (p *ecdsaProtocol) completeJob(owner *dkls.Engine, job *dkls.Job) {
	p.useEngine(func(engine *dkls.Engine) {
		if engine == owner {
			engine.CompleteJob(job)
		}
	})
}

// queueJob runs a slow job on a background worker if there is room, and completes it on another. The caller holds mutex.
func (p *ecdsaProtocol) queueJob(job *dkls.Job) {
	owner := p.engine
	isQueued := job.IsSlow && p.slowJobs.AddCheck(job.Owner, func() {
		job.Run()
		p.jobs.Push(job.Owner, func() { p.completeJob(owner, job) })
	})
	if !isQueued {
		p.jobs.Push(job.Owner, func() {
			job.Run()
			p.completeJob(owner, job)
		})
	}
}

// GetStock returns the IDs of the ECDSA nonces that signers store for this node's rounds, or nil.
func (s *Signer) GetStock() *dkls.Stock { return s.ecdsa.stock.Load() }

// EncodeECDSAParameters returns the peerproto.SignRequest.Parameters of an ECDSA round. nonceIDs is empty, or parallel to its members.
func EncodeECDSAParameters(signers [cluster.Threshold]cluster.NodeID, nonceIDs []dkls.NonceID) []byte {
	parameters := make([]byte, 0, len(signers)+len(nonceIDs)*len(dkls.NonceID{}))
	for _, node := range signers {
		parameters = append(parameters, node.Number())
	}
	for i := range nonceIDs {
		parameters = append(parameters, nonceIDs[i][:]...)
	}
	return parameters
}

// newSession takes the hashes and the digests from this replica's own evaluations (I1). From the
// coordinator it takes only the choice of nodes, keys and stored nonces. It returns nil if that is invalid.
func (p *ecdsaProtocol) newSession(id dkls.SessionID, round *Round) *dkls.Session {
	parameters, signers := round.Request.Parameters, round.Request.Signers
	//guard:reject I1 TestECDSARoundWithoutThreeNodesIsAnAbstention
	if size := len(parameters) - cluster.Threshold; size != 0 && size != len(round.Request.Members)*len(dkls.NonceID{}) {
		return nil
	}
	request := dkls.Request{
		SessionID: id, Seeds: round.seeds, KeyEpoch: round.Request.Seeds.Epoch, Members: make([]dkls.Member, len(round.approved)),
		Coordinator: round.Link.Peer, IsDirect: round.Request.IsDirect,
	}
	defer clear(request.Members)
	for nonceID := range slices.Chunk(parameters[cluster.Threshold:], len(dkls.NonceID{})) {
		request.NonceIDs = append(request.NonceIDs, dkls.NonceID(nonceID))
	}
	for operator := range signers.All() {
		rank := signers.Rank(operator)
		request.Signers[rank] = cluster.NewNodeID(operator, parameters[rank])
	}
	for i := range round.approved {
		member := &round.approved[i]
		request.KeyEpoch = max(request.KeyEpoch, member.keys.KeyEpoch)
		request.Members[i] = dkls.Member{
			Position: uint8(member.position), PublicKey: [33]byte(member.keys.PublicKeys[member.keyIndex]), KeyShare: member.getKeyShare(),
			Hash: [32]byte(member.evaluation.Payload), Digest: round.deriveMaskDigest(member),
		}
	}
	session, _ := dkls.NewSession(p.signer.config.Self, &request, p.signer.config.Random)
	return session
}

// deriveSessionID includes the coordinator, so that no node can disturb the sessions of another's rounds.
func deriveSessionID(coordinator cluster.NodeID, shard cluster.Shard, index, round uint64) dkls.SessionID {
	input := []byte("cuvane-ecdsa-session-v1\n")
	for _, value := range [...]uint64{uint64(coordinator), uint64(shard), index, round} {
		input = binary.BigEndian.AppendUint64(input, value)
	}
	return sha256.Sum256(input)
}

// handleOutput makes each ban durable before it sends anything that could tell the peer of the failure.
func (p *ecdsaProtocol) handleOutput() {
	config, output := &p.signer.config, p.engine.TakeOutput()
	for _, fault := range output.Faults {
		config.Bans.Add(fault.Peer.Operator(), p.signer.getEpoch())
		config.Alarms.Raise(alarm.FaultySigner, 0, fmt.Sprintf("operator %d is banned: %v", fault.Peer.Operator(), fault))
	}
	for _, err := range output.FailedChecks {
		config.Alarms.Raise(alarm.BadCorrelations, 0, err.Error())
	}
	for _, job := range output.Jobs {
		p.queueJob(job)
	}
	if count := int64(p.engine.CountReadySessions()); p.readyCount.Swap(count) == 0 && count > 0 {
		config.Notify()
	}
	for _, message := range output.Messages {
		config.Network.Send(message.To, 0, &peerproto.ECDSAMessage{Data: message.Data, IsBulk: message.IsPrecomputation()})
		dkls.ReleaseMessage(message.Data)
	}
	for _, result := range output.Results {
		round := p.rounds[result.SessionID]
		delete(p.rounds, result.SessionID)
		for i := range result.Members {
			if member, outcome := &round.approved[i], &result.Members[i]; outcome.Err == nil {
				var nonceData [len(dkls.Share{}.R) + len(dkls.Share{}.U)]byte
				round.setShare(member, append(append(nonceData[:0], outcome.Share.R[:]...), outcome.Share.U[:]...), outcome.Share.MaskedW)
			} else { // After dkls.ErrRequestMismatch, the digest shows who disagrees.
				round.replies[member.position] = peerproto.MemberReply{Verdict: peerproto.VerdictFail, Digest: member.evaluation.Digest}
			}
		}
		p.signer.sendReply(round)
	}
}
