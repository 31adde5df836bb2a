package dkls

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	curves "github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/secp"
)

// stepBatch gathers the curve arithmetic of several signings into single calls of package secp. A signing
// fails only by its own exact checks.
type stepBatch struct {
	random        generator
	scalars       []group.FieldElement
	equations     []secp.Equation
	isValid       []bool
	terms, points []secp.Point
}

var stepBatches = sync.Pool{New: func() any { return new(stepBatch) }}

// listLiveMembers returns the members of steps that have not failed.
func listLiveMembers(steps []step) iter.Seq2[*step, *signing] {
	return func(yield func(*step, *signing) bool) {
		for i := range steps {
			for k := range steps[i].session.members {
				if s := &steps[i].session.members[k]; s.result.Err == nil && !yield(&steps[i], s) {
					return
				}
			}
		}
	}
}

// multiplyScalars returns the multiples of G by b.scalars, which it erases.
func (b *stepBatch) multiplyScalars() []secp.Point {
	b.points = curves.Resize(b.points, len(b.scalars))
	secp.MultiplyBase(b.points, b.scalars)
	clear(b.scalars)
	b.scalars = b.scalars[:0]
	return b.points
}

// commitToNonces ends step 5, and prepares step 6.
func (b *stepBatch) commitToNonces(members []signing) {
	for i := range members {
		b.scalars = append(b.scalars, members[i].inputs[nonceInput])
	}
	for i, point := range b.multiplyScalars() {
		members[i].setNoncePoint(point)
	}
}

// buildReveals is step 7. Each session requires the commitments of both counterparties.
func (b *stepBatch) buildReveals(steps []step) {
	for _, s := range listLiveMembers(steps) {
		s.addZeroShare()
		b.scalars = s.appendRevealScalars(b.scalars)
	}
	points := b.multiplyScalars()
	for i := range steps {
		for j := range steps[i].reveals {
			steps[i].reveals[j] = newSessionPacket(kindReveal, steps[i].session)
		}
	}
	for step, s := range listLiveMembers(steps) {
		points = s.appendReveals(&step.reveals, points)
	}
}

// computeShares is step 8. A member's error is a *Fault if a counterparty fails a check.
func (b *stepBatch) computeShares(steps []step) {
	const equationCount = counterpartyCount * inputCount // of one signing
	b.equations, b.terms = b.equations[:0], b.terms[:0]
	for step, s := range listLiveMembers(steps) {
		var equations [counterpartyCount][inputCount]secp.Equation
		if s.result.Err = s.openReveals(&step.received, &equations); s.result.Err != nil {
			continue
		}
		b.equations = append(append(b.equations, equations[0][:]...), equations[1][:]...)
		for input, own := range s.points {
			b.terms = append(b.terms, own, equations[0][input].Point, equations[1][input].Point)
		}
	}
	b.isValid, b.points = curves.Resize(b.isValid, len(b.equations)), curves.Resize(b.points, len(b.equations)/counterpartyCount)
	secp.VerifyEquations(b.isValid, b.equations)
	clear(b.equations)
	secp.Sum(b.points, b.terms)

	checkErrors := [inputCount]error{nonceInput: ErrNonceCheck, keyInput: ErrKeyShareCheck}
	isValid, sums := b.isValid, b.points
	for step, s := range listLiveMembers(steps) {
		switch failed := slices.Index(isValid[:equationCount], false); {
		case failed >= 0:
			s.result.Err = &Fault{Peer: s.counterparties[failed/inputCount].node, Err: checkErrors[failed%inputCount]}
		case sums[keyInput].IsIdentity() || sums[keyInput].Compress() != s.publicKey: // Σ pk_k = pk
			s.result.Err = fmt.Errorf("dkls: %w", ErrPublicKeyCheck)
		default:
			s.result.Share = s.computeShare(sums[nonceInput], step.session.seeds)
		}
		isValid, sums = isValid[equationCount:], sums[inputCount:]
	}
}
