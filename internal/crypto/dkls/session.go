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

	isBusy, hasRevealed, isClosed bool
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
	s := &Session{id: request.SessionID, seeds: request.Seeds, members: memberPool.Acquire(len(request.Members))}
	for i := range s.members {
		if err := s.members[i].initialize(&batch.random, self, request, &request.Members[i]); err != nil {
			s.eraseMembers()
			return nil, err
		}
	}
	for j := range s.checkFactors {
		for i := range inputCount {
			//guard:effect I2 TestErrorsOfTwoSignersDoNotCancel
			s.checkFactors[j][i] = batch.random.generateScalar()
		}
	}
	batch.commitToNonces(s.members)
	return s, nil
}

// Start begins a session, at most once. Unless it returns an error, exactly one Result follows. An empty pool
// delays the session and does not fail it.
func (e *Engine) Start(s *Session) error {
	if err := e.admitSession(s); err != nil {
		s.eraseMembers()
		return err
	}
	e.sessions[s.id], s.startTick = s, e.tickCount
	e.memberCount += len(s.members)
	for j := range s.exchanges {
		p := s.exchanges[j].peer
		p.waiting = append(p.waiting, s)
		e.serveWaitingSessions(p)
	}
	for j := range s.exchanges {
		p := s.exchanges[j].peer
		if commits, isPresent := p.earlyCommits.Peek(s.id); isPresent {
			p.earlyCommits.Remove(s.id)
			e.acceptCommits(s, p, commits)
		}
	}
	return nil
}

// Cancel fails a session with ErrCanceled. If the session is not open yet, Start will return that error.
func (e *Engine) Cancel(id SessionID) {
	if s := e.sessions[id]; s != nil {
		e.failSession(s, ErrCanceled)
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

func (e *Engine) admitSession(s *Session) (err error) {
	if e.sessions[s.id] != nil {
		return fmt.Errorf("dkls: session %x is already open", s.id)
	}
	if e.earlyCancellations.Remove(s.id) {
		return ErrCanceled
	}
	if e.memberCount+len(s.members) > MaxOpenMembers {
		return fmt.Errorf("dkls: %d signatures are in progress: %w", e.memberCount, ErrOverloaded)
	}
	for j := range s.exchanges {
		if s.exchanges[j].peer, err = e.findPeer(s.members[0].counterparties[j].node); err != nil {
			return err
		}
		if p := s.exchanges[j].peer; p.isBacklogged() {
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

func (e *Engine) handleCommits(from *peer, id SessionID, commits []commitBody) {
	if s := e.sessions[id]; s != nil {
		e.acceptCommits(s, from, commits)
		return
	}
	from.earlyCommits.Remove(id) // Add would replace it without the callback.
	from.earlyCommits.Add(id, slices.Clone(commits))
	//guard:effect I7 TestEarlyCommitsAreBoundedByTheirMembers
	from.earlyCommitCount += len(commits)
	for from.earlyCommitCount > MaxOpenMembers {
		from.earlyCommits.RemoveOldest()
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
		e.finishSession(s)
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

func (e *Engine) handleReveals(from *peer, p packet) {
	s := e.sessions[SessionID(p.getID())]
	if j := s.findExchange(from); j >= 0 && s.hasCommits(&s.exchanges[j]) && s.exchanges[j].reveals == nil {
		bodies := decodeBodies[revealBody](p)
		s.exchanges[j].reveals = &revealMessage{
			bodies: append(revealPool.Acquire(len(bodies))[:0], bodies...), gammas: [...]group.Commitment{*p.getGamma(nonceInput), *p.getGamma(keyInput)},
		}
		e.advanceSession(s)
	}
}

// finishSession outputs each member's own result.
func (e *Engine) finishSession(s *Session) {
	results := make([]MemberResult, len(s.members))
	for i := range results {
		results[i] = s.members[i].result
	}
	e.closeSession(s, results)
}

func (e *Engine) failSession(s *Session, cause error) {
	e.closeSession(s, slices.Repeat([]MemberResult{{Err: cause}}, len(s.members)))
}

// closeSession erases the session's secrets, or leaves that to its running job.
func (e *Engine) closeSession(s *Session, results []MemberResult) {
	e.output.Results = append(e.output.Results, Result{SessionID: s.id, Members: results})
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

func (e *Engine) eraseSession(s *Session) {
	e.memberCount -= len(s.members)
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
		e.failSession(s, cause)
	}
}
