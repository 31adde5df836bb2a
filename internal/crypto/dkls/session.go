package dkls

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// Session schedules the rounds of up to MaxMembers independent signings, which share their messages.
type Session struct {
	id        SessionID
	seeds     *mask.Seeds
	startTick uint64
	// While isBusy, a queued or running step owns the elements of members and errors.
	members []signing
	// errors holds the reason, if any, why each counterparty's reveal has failed the session.
	errors [counterpartyCount]error
	// checkFactors holds the secret factor of each equation in an inputCheck.
	checkFactors [counterpartyCount][inputCount]group.FieldElement
	// exchanges is parallel to signing.counterparties.
	exchanges [counterpartyCount]exchange

	// order is set if the session only runs round 1, for later ones. claim is set if it is such a later one.
	order *storedOrder
	claim *nonceClaim

	isDirect, isBusy, hasRevealed, isClosed bool
}

var (
	memberPool bufferpool.SlicePool[signing]
	revealPool bufferpool.SlicePool[revealBody]
)

// exchange is the state of a session's messages to and from one other signer.
type exchange struct {
	peer *peer
	// servedCount is the number of members that have a correlation in which this node is Bob. The commit is
	// sent once all have.
	servedCount       int
	hasReceivedCommit bool
	// reveals is nil until the signer's message of round 2 arrives.
	reveals *revealMessage
}

// NewSession draws the nonces of node self for request from 32 bytes of random, which must never repeat. It
// needs no Engine, so it may run on any goroutine.
func NewSession(self party.NodeID, request *Request, random io.Reader) (*Session, error) {
	if err := request.validate(self); err != nil {
		return nil, err
	}
	batch := stepBatches.Get().(*stepBatch)
	defer stepBatches.Put(batch)
	defer func() { batch.random = generator{} }()
	if _, err := io.ReadFull(random, batch.random.key[:]); err != nil {
		return nil, fmt.Errorf("dkls: read randomness: %w", err)
	}
	s := &Session{id: request.SessionID, seeds: request.Seeds, isDirect: request.IsDirect}
	if err := s.setMembers(self, request); err != nil {
		s.eraseMembers()
		return nil, err
	}
	for j := range s.checkFactors {
		for i := range inputCount {
			//guard:effect I2 TestErrorsOfTwoSignersDoNotCancel
			s.checkFactors[j][i] = batch.random.generateScalar()
		}
	}
	if len(request.NonceIDs) > 0 {
		s.claim = &nonceClaim{nonceTerms{request.Coordinator, request.Signers, request.KeyEpoch}, slices.Clone(request.NonceIDs)}
		return s, nil
	}
	for i := range s.members {
		s.members[i].drawNonce(&batch.random)
	}
	batch.commitToNonces(s.members)
	return s, nil
}

// setMembers adds the members of request, and an omitted one for each other position that has a NonceID.
func (s *Session) setMembers(self party.NodeID, request *Request) error {
	listed := request.Members
	s.members = memberPool.Acquire(max(len(listed), len(request.NonceIDs)))
	for i := range s.members {
		member := &Member{Position: uint8(i)}
		if len(request.NonceIDs) == 0 || len(listed) > 0 && listed[0].Position == member.Position {
			member, listed = &listed[0], listed[1:]
		} else {
			s.members[i].isOmitted, s.members[i].result.Err = true, ErrMemberOmitted
		}
		if err := s.members[i].setMember(self, request, member); err != nil {
			return err
		}
	}
	return nil
}

// Start begins a session, at most once. Unless it returns an error, exactly one Result follows. An empty pool
// delays the session and does not fail it.
func (e *Engine) Start(s *Session) error {
	if err := e.admitSession(s); err != nil {
		s.eraseMembers()
		return err
	}
	e.sessions[s.id], s.startTick = s, e.tickCount
	e.memberCount += s.countOpenMembers()
	for j := range s.exchanges {
		if x := &s.exchanges[j]; s.claim != nil {
			x.servedCount, x.hasReceivedCommit = len(s.members), true
		} else {
			x.peer.waiting = append(x.peer.waiting, s)
			e.serveWaitingSessions(x.peer)
		}
	}
	e.advanceSession(s)
	for j := range s.exchanges {
		p := s.exchanges[j].peer
		if early, isPresent := p.earlyPackets.Peek(s.id); isPresent {
			p.earlyPackets.Remove(s.id)
			e.handleSessionPacket(p, early)
		}
	}
	return nil
}

// countOpenMembers leaves out the members of an order, which count against its coordinator's nonceStore. Otherwise orders that
// never finish would block all sessions.
func (s *Session) countOpenMembers() int {
	//guard:reject I7 TestUnfinishedOrdersBlockNoSession
	if s.order != nil {
		return 0
	}
	return len(s.members)
}

// Cancel fails a session with ErrCanceled. If the session is not open yet, Start will return that error.
func (e *Engine) Cancel(id SessionID) {
	if s := e.sessions[id]; s != nil {
		e.closeSession(s, ErrCanceled)
	} else {
		e.earlyCancellations.Add(id, struct{}{})
	}
}

// FindAwaitedSigners returns the operators whose message the next step of a session lacks, or none if it is not open.
func (e *Engine) FindAwaitedSigners(id SessionID) party.OperatorSet {
	if s := e.sessions[id]; s != nil && !s.isBusy {
		return s.findAwaitedSigners()
	}
	return 0
}

func (s *Session) findAwaitedSigners() (awaited party.OperatorSet) {
	for j := range s.exchanges {
		if x := &s.exchanges[j]; !s.hasCommits(x) || s.hasRevealed && x.reveals == nil {
			awaited = awaited.With(x.peer.node.Operator())
		}
	}
	return awaited
}

func (s *Session) hasCommits(x *exchange) bool {
	return x.servedCount == len(s.members) && x.hasReceivedCommit
}

// newEarlyStore returns a store of input for sessions that have not started. Some never will, so a full
// store drops its oldest entry: refusing the newest would let those block every later session.
func newEarlyStore[Input any](onRemove func(SessionID, Input)) *simplelru.LRU[SessionID, Input] {
	store, err := simplelru.NewLRU(maxEarlySessions, onRemove)
	if err != nil {
		panic(err) // maxEarlySessions is positive.
	}
	return store
}

// admitSession consumes the session's stored nonces even if it refuses the session, because no other will name them.
func (e *Engine) admitSession(s *Session) (err error) {
	if s.claim != nil {
		if err := e.takeNonces(s); err != nil {
			return err
		}
	}
	if e.sessions[s.id] != nil {
		return fmt.Errorf("dkls: session %x is already open", s.id)
	}
	if e.earlyCancellations.Remove(s.id) {
		return ErrCanceled
	}
	if e.memberCount+s.countOpenMembers() > MaxOpenMembers {
		return fmt.Errorf("dkls: %d signatures are in progress: %w", e.memberCount, ErrOverloaded)
	}
	for j := range s.exchanges {
		if s.exchanges[j].peer, err = e.findPeer(s.members[0].counterparties[j].node); err != nil {
			return err
		}
		if p := s.exchanges[j].peer; s.claim == nil && p.isBacklogged() || s.order != nil && len(p.waiting) > 0 {
			return wrapPeerError(p.node, ErrOverloaded)
		}
	}
	return nil
}

// findExchange returns the index of p in s.exchanges, or -1 if p is no signer of s or s is not open.
func (s *Session) findExchange(p *peer) int {
	if s == nil || s.isClosed {
		return -1
	}
	return slices.IndexFunc(s.exchanges[:], func(x exchange) bool { return x.peer == p })
}

// handleSessionPacket takes a commit or a reveal, and does not retain it.
func (e *Engine) handleSessionPacket(from *peer, p packet) {
	switch id := SessionID(p.getID()); {
	case e.sessions[id] == nil:
		from.storeEarlyPacket(id, slices.Clone(p))
	case p.getKind() == kindCommit:
		e.acceptCommits(e.sessions[id], from, decodeBodies[commitBody](p))
	default:
		e.acceptReveals(e.sessions[id], from, p)
	}
}

func (p *peer) storeEarlyPacket(id SessionID, early packet) {
	p.earlyPackets.Remove(id) // Add would replace it without the callback.
	p.earlyPackets.Add(id, early)
	//guard:effect I7 TestEarlyCommitsAreBoundedByTheirMembers
	p.earlyMemberCount += early.countMembers()
	for p.earlyMemberCount > MaxOpenMembers {
		p.earlyPackets.RemoveOldest()
	}
}

func (e *Engine) acceptCommits(s *Session, from *peer, commits []commitBody) {
	j := s.findExchange(from)
	//guard:reject I6 TestSecondCommitIsIgnored only=hasReceivedCommit
	if j < 0 || s.exchanges[j].hasReceivedCommit {
		return
	}
	s.exchanges[j].hasReceivedCommit = true
	hasMember := false
	for i := range s.members {
		member := &s.members[i] // Even a failed member needs the commit, to check the signer's reveal.
		member.fail(member.acceptCommit(j, from, takeBody(&commits, member.position)))
		hasMember = hasMember || member.result.Err == nil
	}
	if hasMember {
		e.advanceSession(s)
	} else {
		e.closeSession(s, nil)
	}
}

func (s *signing) acceptCommit(j int, from *peer, commit *commitBody) error {
	if commit == nil {
		return wrapPeerError(from.node, ErrMemberOmitted)
	}
	s.counterparties[j].receivedCommit = *commit
	correlation, isPresent := from.takeAliceCorrelation(commit.CorrelationID, s.keyEpoch)
	switch {
	case commit.RequestHash != s.requestHash:
		return wrapPeerError(from.node, ErrRequestMismatch)
	case !isPresent:
		return wrapPeerError(from.node, ErrStaleMessage)
	}
	s.counterparties[j].alice = correlation
	return nil
}

func (e *Engine) acceptReveals(s *Session, from *peer, p packet) {
	if j := s.findExchange(from); j >= 0 && s.hasCommits(&s.exchanges[j]) && s.exchanges[j].reveals == nil {
		bodies := decodeBodies[revealBody](p)
		s.exchanges[j].reveals = &revealMessage{
			bodies: append(revealPool.Acquire(len(bodies))[:0], bodies...), gammas: [...]group.Commitment{*p.getGamma(nonceInput), *p.getGamma(keyInput)},
		}
		e.advanceSession(s)
	}
}

// closeSession ends the session with each member's own result if cause is nil. It erases the session's secrets, or leaves
// that to its running job.
func (e *Engine) closeSession(s *Session, cause error) {
	if s.order != nil {
		e.finishOrder(s, cause)
	} else {
		e.output.Results = append(e.output.Results, Result{SessionID: s.id, Members: s.listResults(cause)})
	}
	delete(e.sessions, s.id)
	s.isClosed = true
	for j := range s.exchanges {
		p := s.exchanges[j].peer
		if index := slices.Index(p.waiting, s); index >= 0 {
			p.waiting = slices.Delete(p.waiting, index, index+1)
		}
	}
	if !s.isBusy {
		e.eraseSession(s)
	}
}

// listResults reads no member's result unless cause is nil, because a job may be writing it.
func (s *Session) listResults(cause error) []MemberResult {
	results := make([]MemberResult, 0, len(s.members))
	for i := range s.members {
		switch member := &s.members[i]; {
		case member.isOmitted:
		case cause != nil:
			results = append(results, MemberResult{Err: cause})
		default:
			results = append(results, member.result)
		}
	}
	return results
}

func (e *Engine) eraseSession(s *Session) {
	e.memberCount -= s.countOpenMembers()
	s.eraseMembers()
}

func (s *Session) eraseMembers() {
	memberPool.Release(s.members)
	s.members = nil // Another session gets their memory.
	for j := range s.exchanges {
		if x := &s.exchanges[j]; x.reveals != nil {
			revealPool.Release(x.reveals.bodies)
			x.reveals = nil
		}
	}
}

// failSessions fails the selected sessions in the order of their IDs.
func (e *Engine) failSessions(cause error, isSelected func(*Session) bool) {
	var selected []*Session
	for _, s := range e.sessions {
		if isSelected(s) {
			selected = append(selected, s)
		}
	}
	slices.SortFunc(selected, func(a, b *Session) int { return bytes.Compare(a.id[:], b.id[:]) })
	for _, s := range selected {
		e.closeSession(s, cause)
	}
}
