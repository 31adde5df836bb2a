package dkls

import (
	"cmp"
	"fmt"
	"iter"
	"sync"

	curves "github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/secp"
)

// stepBatch gathers the curve arithmetic of several signings into single calls of package secp. A session
// fails only by its own exact checks.
type stepBatch struct {
	random        generator
	scalars       []group.FieldElement
	checks        []inputCheck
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
		b.scalars = append(b.scalars, s.inputs[keyInput])
	}
	for i := range steps {
		for j, session := 0, steps[i].session; j < counterpartyCount; j++ {
			steps[i].reveals[j] = newSessionPacket(kindReveal, session)
			b.scalars = append(b.scalars, session.sumOutputs(j, nonceInput), session.sumOutputs(j, keyInput))
		}
	}
	points := b.multiplyScalars()
	for step, s := range listLiveMembers(steps) {
		s.points[keyInput], points = points[0], points[1:]
		s.appendReveals(&step.reveals)
	}
	for i := range steps {
		for j := range counterpartyCount {
			for range inputCount {
				steps[i].reveals[j], points = append(steps[i].reveals[j], new(points[0].Encode())[:]...), points[1:]
			}
		}
	}
}

// computeShares is step 8.
func (b *stepBatch) computeShares(steps []step) {
	for _, step := range steps {
		for j, message := range step.received {
			step.session.errors[j] = b.addInputCheck(step.session, j, message)
		}
	}
	b.runInputChecks()
	for step, s := range listLiveMembers(steps) {
		//guard:effect I2 TestStaleRevealYieldsNoShare
		s.fail(cmp.Or(step.session.errors[:]...))
	}
	for _, s := range listLiveMembers(steps) {
		for input, own := range s.points {
			b.terms = append(b.terms, own, s.counterparties[0].points[input], s.counterparties[1].points[input])
		}
	}
	b.points = curves.Resize(b.points, len(b.terms)/party.Threshold)
	secp.Sum(b.points, b.terms)
	b.terms = b.terms[:0]
	sums := b.points
	for step, s := range listLiveMembers(steps) {
		if sums[keyInput].IsIdentity() || sums[keyInput].Compress() != s.publicKey { // Σ pk_k = pk
			s.fail(fmt.Errorf("dkls: %w", ErrPublicKeyCheck))
		} else {
			s.result.Share = s.computeShare(sums[nonceInput], step.session.seeds, step.session.isDirect)
		}
		sums = sums[inputCount:]
	}
}
