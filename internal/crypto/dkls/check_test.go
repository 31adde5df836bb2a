package dkls

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/secp"
)

func addToScalar(encoding *group.Scalar, addend group.FieldElement) {
	*encoding = curve.MapToScalar(*encoding).Add(addend).Encode()
}

func TestOppositeErrorsInOneRevealDoNotCancel(t *testing.T) {
	for name, other := range map[string]struct{ member, input int }{"other input": {0, keyInput}, "other member": {2, nonceInput}} {
		t.Run(name, func(t *testing.T) {
			n := newConnectedNetwork(t)
			n.editMessages(kindReveal, func(p packet) {
				bodies := decodeBodies[revealBody](p)
				addToScalar(&bodies[0].InputOffsets[nonceInput], curve.ConvertInteger(1))
				addToScalar(&bodies[other.member].InputOffsets[other.input], curve.ConvertInteger(-1))
			})
			n.signBlock(n.newBlock(3))
			n.assertBanned(ErrInputCheck)
		})
	}
}

func TestErrorsOfTwoSignersDoNotCancel(t *testing.T) {
	n := newConnectedNetwork(t)
	n.intercept = func(from, to party.Operator, p packet) bool {
		if to == 1 && p.getKind() == kindReveal {
			sum, addend := make([]secp.Point, 1), curve.ConvertInteger(2*int(from)-5).Commit() // −G and G
			secp.Sum(sum, []secp.Point{requireValue(secp.Decode(p.getGamma(keyInput))), requireValue(secp.Decode(&addend))})
			*p.getGamma(keyInput) = sum[0].Encode()
		}
		return true
	}
	r := n.startRound(firstThree)
	if n.runUntilIdle(); n.engines[1].banned != party.NewOperatorSet(2, 3) {
		t.Errorf("the banned operators are %v, expected 2 and 3", n.engines[1].banned.ListNumbers())
	}
	n.assertFailed(r, 1, ErrInputCheck)
}

// Operator 3 reveals a member that has failed only at operator 1.
func TestOmissionTowardOneSignerFramesNobody(t *testing.T) {
	n := newConnectedNetwork(t)
	n.intercept = func(from, to party.Operator, p packet) bool {
		if from != 2 || to != 1 || p.getKind() != kindCommit {
			return true
		}
		n.engines[2].sessions[SessionID(p.getID())].members[2].fail(ErrCanceled)
		n.links[from][to] = append(n.links[from][to], slices.Clone(p[:len(p)-bodySizes[kindCommit]]))
		return false
	}
	for range 8 { // The commits arrive in either order.
		members := n.newBlock(3)
		n.signBlock(members)
		n.assertSigned(members[0])
		n.assertSigned(members[1])
		n.assertFailed(members[2], 1, ErrMemberOmitted)
	}
	n.assertNoFaults()
}

func TestStaleRevealYieldsNoShare(t *testing.T) {
	n := newConnectedNetwork(t)
	for _, edit := range []func([]revealBody){
		func(bodies []revealBody) { bodies[1].CommitsHash[0] ^= 1 },
		func(bodies []revealBody) { bodies[1].Position = MaxMembers },
		func(bodies []revealBody) { bodies[1] = bodies[0] },
	} {
		n.editMessages(kindReveal, func(p packet) { edit(decodeBodies[revealBody](p)) })
		members := n.newBlock(2)
		n.signBlock(members)
		n.assertFailed(members[0], 1, ErrStaleMessage)
	}
	n.assertNoFaults()
}
