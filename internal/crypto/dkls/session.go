package dkls

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// session schedules the rounds of one signing.
type session struct {
	id        SessionID
	startTick uint64
	signing   *signing
	// peers is parallel to signing.counterparties.
	peers [counterpartyCount]*peer

	// While isBusy, a queued or running step owns signing. The Engine may then only read the message
	// pointers and set a receivedReveal that is still nil, which no running job reads.
	isBusy, hasRevealed, isClosed bool
}

// Start begins a session. Unless it returns an error, exactly one Result follows. An empty pool
// delays the session and does not fail it.
func (e *Engine) Start(request Request) error {
	s, err := e.newSession(request)
	if err != nil {
		return err
	}
	e.sessions[s.id] = s
	for _, p := range s.peers {
		p.waiting = append(p.waiting, s)
		e.serveWaitingSessions(p)
	}
	for _, p := range s.peers {
		if commit, isPresent := p.earlyCommits.Peek(s.id); isPresent {
			p.earlyCommits.Remove(s.id)
			e.acceptCommit(s, p, commit)
		}
	}
	return nil
}

// Cancel fails a session with ErrCanceled. If the session is not open yet, Start will return that error.
func (e *Engine) Cancel(id SessionID) {
	if s := e.sessions[id]; s != nil {
		e.finishSession(s, Share{}, ErrCanceled)
	} else {
		e.earlyCancellations.Add(id, struct{}{})
	}
}

// FindAwaitedSigners returns the operators whose message the next step of a session lacks, or none if it is not open.
func (e *Engine) FindAwaitedSigners(id SessionID) (awaited cluster.OperatorSet) {
	s := e.sessions[id]
	if s == nil || s.isBusy {
		return 0
	}
	for j, p := range s.peers {
		if party := &s.signing.counterparties[j]; !party.hasCommits() || s.hasRevealed && party.receivedReveal == nil {
			awaited = awaited.With(p.node.Operator())
		}
	}
	return awaited
}

// newEarlyStore returns a store of input for sessions that have not started. Some never will, so a full
// store drops its oldest entry: refusing the newest would let those block every later session.
func newEarlyStore[Input any]() *simplelru.LRU[SessionID, Input] {
	store, err := simplelru.NewLRU[SessionID, Input](MaxSessions, nil)
	if err != nil {
		panic(err) // MaxSessions is positive.
	}
	return store
}

func (e *Engine) newSession(request Request) (*session, error) {
	if err := request.validateSigners(e.self); err != nil {
		return nil, err
	}
	keyShare, err := curve.DecodeScalar(request.KeyShare)
	if err != nil {
		return nil, fmt.Errorf("dkls: key share: %w", err)
	}
	if e.sessions[request.SessionID] != nil {
		return nil, fmt.Errorf("dkls: session %x is already open", request.SessionID)
	}
	if e.earlyCancellations.Remove(request.SessionID) {
		return nil, ErrCanceled
	}
	// A session that closes while it is ready stays in readySessions until a job takes it.
	if count := max(len(e.sessions), len(e.readySessions)); count >= MaxSessions {
		return nil, fmt.Errorf("dkls: %d sessions are open: %w", count, ErrOverloaded)
	}
	s := &session{id: request.SessionID, startTick: e.tickCount}
	s.signing = newSigning(e.random, e.self, request, keyShare, e.nonces.takeNonce(e.random))
	for j := range s.peers {
		if s.peers[j], err = e.findPeer(s.signing.counterparties[j].node); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// findCounterparty returns nil if p is not a signer of the session or the session does not exist.
func (s *session) findCounterparty(p *peer) *counterparty {
	if s == nil || s.isClosed || !slices.Contains(s.peers[:], p) {
		return nil
	}
	return &s.signing.counterparties[slices.Index(s.peers[:], p)]
}

func (e *Engine) handleCommit(from *peer, id SessionID, commit *commitBody) {
	if s := e.sessions[id]; s != nil {
		e.acceptCommit(s, from, commit)
	} else {
		from.earlyCommits.Add(id, commit)
	}
}

func (e *Engine) acceptCommit(s *session, from *peer, commit *commitBody) {
	party := s.findCounterparty(from)
	if party == nil || party.receivedCommit != nil {
		return
	}
	correlation, isPresent := from.takeAliceCorrelation(commit.CorrelationID)
	switch {
	case commit.RequestHash != s.signing.requestHash:
		e.finishSession(s, Share{}, wrapPeerError(from.node, ErrRequestMismatch))
	case !isPresent:
		e.finishSession(s, Share{}, wrapPeerError(from.node, ErrStaleMessage))
	default:
		party.receivedCommit, party.alice = commit, correlation
		e.advanceSession(s)
	}
}

// handleReveal accepts a reveal only if it follows the commits that this session sent and received.
// Otherwise a coordinator that repeats a session ID could make an honest signer fail a check.
func (e *Engine) handleReveal(from *peer, id SessionID, reveal *revealBody) {
	s := e.sessions[id]
	party := s.findCounterparty(from)
	if party == nil || !party.hasCommits() || party.receivedReveal != nil {
		return
	}
	if reveal.CommitsHash != hashCommits(party.receivedCommit, party.sentCommit) {
		e.finishSession(s, Share{}, wrapPeerError(from.node, ErrStaleMessage))
		return
	}
	party.receivedReveal = reveal
	e.advanceSession(s)
}

func (c *counterparty) hasCommits() bool { return c.sentCommit != nil && c.receivedCommit != nil }

func (e *Engine) finishSession(s *session, share Share, err error) {
	e.closeSession(s)
	e.output.Results = append(e.output.Results, Result{SessionID: s.id, Share: share, Err: err})
}

// closeSession erases the session's secrets, or leaves that to its running job.
func (e *Engine) closeSession(s *session) {
	delete(e.sessions, s.id)
	s.isClosed = true
	for _, p := range s.peers {
		if index := slices.Index(p.waiting, s); index >= 0 {
			p.waiting = slices.Delete(p.waiting, index, index+1)
		}
	}
	if !s.isBusy {
		*s.signing = signing{}
	}
}

// failSessions fails the selected sessions in the order of their IDs.
func (e *Engine) failSessions(cause error, isSelected func(*session) bool) {
	var selected []*session
	for _, s := range e.sessions {
		if isSelected(s) {
			selected = append(selected, s)
		}
	}
	slices.SortFunc(selected, func(a, b *session) int { return bytes.Compare(a.id[:], b.id[:]) })
	for _, s := range selected {
		e.finishSession(s, Share{}, cause)
	}
}
