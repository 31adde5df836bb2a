package dkls

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/secp"
)

// Step 8 checks χ·P − d·G = Γ for both points P of each counterparty, where Γ = c·G. A session instead checks the sum of
// that equation over its members, once for the nonce points and once for the public key shares. A counterparty thus sends
// only two sums of its points Γ, which reveal no more than those do. With one member, this is the paper's check.
//
// Let E_k be member k's P minus the counterparty's VOLE input times G. The check passes only if the counterparty has added
// Σ χ_k·E_k to its sum. Each χ_k is uniform to it and independent of the others until a share leaves, and no share of a session
// leaves before the check. So if any E_k is not the identity, it must guess a uniform point, as in the paper.

// revealMessage is a counterparty's message of round 2.
type revealMessage struct {
	bodies []revealBody
	gammas [inputCount]group.Commitment
}

// sumOutputs returns Σ c_ij of one input over the live members, for the counterparty at index j.
func (s *Session) sumOutputs(j, input int) group.FieldElement {
	var sum residue
	for k := range s.members {
		if member := &s.members[k]; member.result.Err == nil {
			sum = sum.Add(member.counterparties[j].alice.c[input])
		}
	}
	return group.ImportResidue(sum)
}

// inputCheck is the claim that baseScalar·G and the terms from start to end of a stepBatch sum to the identity.
type inputCheck struct {
	session           *Session
	counterpartyIndex int
	baseScalar        group.FieldElement
	start, end        int
}

// matchReveals gives each member its body of message, or nil. It reports false unless every body follows the commits that
// this session sent and received. Otherwise a coordinator that repeats a session ID could make an honest signer fail a check.
func (s *Session) matchReveals(j int, message *revealMessage) bool {
	bodies, matchCount := message.bodies, 0
	for k := range s.members {
		party := &s.members[k].counterparties[j]
		party.receivedReveal = takeBody(&bodies, s.members[k].position)
		if party.receivedReveal != nil && party.receivedReveal.CommitsHash == hashCommits(&party.receivedCommit, &party.sentCommit) {
			matchCount++
		}
	}
	return matchCount == len(message.bodies)
}

// addInputCheck opens the reveal of the counterparty at index j. It includes the members that have failed here, because
// the counterparty may not know of that. An error fails the whole session.
func (b *stepBatch) addInputCheck(s *Session, j int, message *revealMessage) error {
	node := s.members[0].counterparties[j].node
	if !s.matchReveals(j, message) {
		return wrapPeerError(node, ErrStaleMessage)
	}
	check := inputCheck{session: s, counterpartyIndex: j, baseScalar: curve.Zero(), start: len(b.scalars)}
	defer func() { b.truncateTerms(max(check.start, check.end)) }()
	factors := &s.checkFactors[j]
	for i := range inputCount {
		gamma, err := secp.Decode(&message.gammas[i])
		if err != nil {
			return &Fault{Peer: node, Err: fmt.Errorf("%w: Γ %d: %w", ErrInvalidElement, i, err)}
		}
		b.appendTerm(curve.Zero().Subtract(factors[i]), gamma)
	}
	for k := range s.members {
		member := &s.members[k]
		party := &member.counterparties[j]
		if party.receivedReveal == nil {
			member.fail(wrapPeerError(node, ErrMemberOmitted))
			continue
		}
		//guard:reject I1 TestStockedSignersCompareTheRequestBeforeTheirShares
		if party.receivedReveal.RequestHash != member.requestHash {
			member.fail(wrapPeerError(node, ErrRequestMismatch))
		}
		outputs, err := member.openReveal(party)
		if err != nil {
			return &Fault{Peer: node, Err: err}
		}
		for i, d := range outputs {
			b.appendTerm(factors[i].Multiply(group.ImportResidue(party.bob.b)), party.points[i])
			check.baseScalar = check.baseScalar.Subtract(factors[i].Multiply(d))
		}
	}
	check.end = len(b.scalars)
	b.checks = append(b.checks, check)
	return nil
}

// runInputChecks fails the session of each false check. Each equation has a secret random factor, so a sum holds only if all its
// equations do. A counterparty is blamed only by its own two.
func (b *stepBatch) runInputChecks() {
	if len(b.checks) == 0 {
		return
	}
	baseScalar := curve.Zero()
	for i := range b.checks {
		baseScalar = baseScalar.Add(b.checks[i].baseScalar)
	}
	//guard:reject I2 TestSigningChecksBanThePeer
	if !secp.IsSumIdentity(baseScalar, b.scalars, b.terms) {
		for _, c := range b.checks {
			if !secp.IsSumIdentity(c.baseScalar, b.scalars[c.start:c.end], b.terms[c.start:c.end]) {
				c.session.errors[c.counterpartyIndex] = &Fault{Peer: c.session.members[0].counterparties[c.counterpartyIndex].node, Err: ErrInputCheck}
			}
		}
	}
	b.truncateTerms(0)
	clear(b.checks)
	b.checks = b.checks[:0]
}

func (b *stepBatch) appendTerm(scalar group.FieldElement, point secp.Point) {
	b.scalars, b.terms = append(b.scalars, scalar), append(b.terms, point)
}

func (b *stepBatch) truncateTerms(length int) {
	clear(b.scalars[length:])
	b.scalars, b.terms = b.scalars[:length], b.terms[:length]
}
