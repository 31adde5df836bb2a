package dkls

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

func TestBodiesAreEncodedFieldByField(t *testing.T) {
	data := make(packet, 1000)
	for i := range data {
		data[i] = byte(i % 251)
	}
	commit, reveal := decodeBody[commitBody](data), decodeBody[revealBody](data)
	for body, actual := range map[any][]byte{commit: encodeBody(commit), reveal: encodeBody(reveal)} {
		if expected := requireValue(binary.Append(nil, binary.BigEndian, body)); !bytes.Equal(actual, expected) {
			t.Errorf("%T is encoded as %x, expected %x", body, actual, expected)
		}
	}
}

// runInOneJob withholds the reveals of operator 2 to operator 1. It then delivers all of them after
// edit, so that operator 1's next job holds every round.
func (n *network) runInOneJob(edit func(*round, packet)) {
	var withheld []packet
	n.intercept = func(from, to party.Operator, p packet) bool {
		if from == 2 && to == 1 && p.getKind() == kindReveal {
			withheld = append(withheld, p)
			return false
		}
		return true
	}
	n.runUntilIdle()
	n.intercept = nil
	for _, p := range withheld {
		edit(n.rounds[SessionID(p.getID())], p)
		if err := n.engines[1].HandleMessage(getNode(2), p); err != nil {
			n.Fatal(err)
		}
	}
	if count := n.engines[1].CountReadySessions(); count != len(n.rounds) {
		n.Fatalf("%d sessions are ready, expected %d", count, len(n.rounds))
	}
	n.runUntilIdle()
}

func TestWrongKeyShareFailsOnlyItsSessionOfAJob(t *testing.T) {
	n := newConnectedNetwork(t)
	var rounds []*round
	for i := range 9 {
		r := n.newRound(firstThree)
		r.requests[3].KeyShare[31] ^= byte(i % 2)
		rounds = append(rounds, n.startSigners(r, firstThree))
	}
	n.runInOneJob(func(*round, packet) {})
	for i, r := range rounds {
		if i%2 == 0 {
			n.assertSigned(r)
		} else {
			n.assertFailed(r, 1, ErrPublicKeyCheck)
		}
	}
	n.assertNoFaults()
}

func TestFaultWithholdsEveryShareOfItsJob(t *testing.T) {
	for faultyIndex := range 5 {
		n := newNetwork(t, firstThree).skipBaseOTs()
		var rounds []*round
		for range 5 {
			rounds = append(rounds, n.startRound(firstThree))
		}
		n.runInOneJob(func(r *round, p packet) {
			if r == rounds[faultyIndex] {
				*p.getGamma(keyInput) = *p.getGamma(nonceInput)
			}
		})
		n.assertBanned(ErrInputCheck)
		for _, r := range rounds {
			n.assertFailed(r, 1, ErrInputCheck)
		}
	}
}

// newBlock returns the members of one session.
func (n *network) newBlock(size int) (members []*round) {
	for position := range size {
		members = append(members, n.newRound(firstThree))
		for signer := range firstThree.All() {
			request := &members[position].requests[signer]
			request.SessionID, request.Position = members[0].requests[signer].SessionID, uint8(position)
		}
	}
	return members
}

// signBlock runs a session in which each signer lists the members whose round.signers contains it.
func (n *network) signBlock(members []*round) {
	var listed [party.OperatorCount + 1][]*round
	for signer := range firstThree.All() {
		var requests []singleRequest
		for _, r := range members {
			if r.signers.Contains(signer) {
				requests, listed[signer] = append(requests, r.requests[signer]), append(listed[signer], r)
			}
		}
		if err := n.engines[signer].startSession(requests...); err != nil {
			n.Fatal(err)
		}
	}
	n.runUntilIdle()
	for signer, results := range members[0].results {
		for i, r := range listed[signer] {
			r.results[signer] = results[i : i+1]
		}
	}
}

func TestMembersOfASessionFailIndependently(t *testing.T) {
	n := newConnectedNetwork(t)
	for _, size := range []int{2, 7, 20, MaxMembers} {
		members, expected := n.newBlock(size), make([]error, size)
		for i := range members {
			switch other := party.Operator(2 + n.scheduler.IntN(2)); n.scheduler.IntN(6) * min(1, i^1) { // Member 1 always signs.
			case 1:
				members[i].signers, expected[i] = firstThree.Without(other), ErrMemberOmitted
			case 2:
				members[i].requests[other].Digest[0]++
				expected[i] = ErrRequestMismatch
			case 3:
				members[i].requests[other].KeyShare[31] ^= 1
				expected[i] = ErrPublicKeyCheck
			}
		}
		n.signBlock(members)
		for i, r := range members {
			if expected[i] == nil {
				n.assertSigned(r)
			} else {
				n.assertFailed(r, 1, expected[i])
			}
		}
	}
	if n.assertNoFaults(); n.engines[1].memberCount != 0 {
		t.Errorf("%d members still count as open", n.engines[1].memberCount)
	}
}

func TestFaultInOneMemberWithholdsEveryShareOfItsSession(t *testing.T) {
	for _, size := range []int{3, MaxMembers} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			n := newConnectedNetwork(t)
			members := n.newBlock(size)
			n.editMessages(kindReveal, func(p packet) { decodeBodies[revealBody](p)[size-2].InputOffsets[keyInput][31] ^= 1 })
			n.signBlock(members)
			n.assertBanned(ErrInputCheck)
			for _, r := range members {
				n.assertFailed(r, 1, ErrInputCheck)
			}
		})
	}
}

func TestCorrelationThatAMessageNamesTwiceServesOneMember(t *testing.T) {
	n := newConnectedNetwork(t)
	members := n.newBlock(3)
	n.editMessages(kindCommit, func(p packet) {
		commits := decodeBodies[commitBody](p)
		commits[1].CorrelationID = commits[0].CorrelationID
		n.engines[2].sessions[SessionID(p.getID())].members[1].counterparties[0].sentCommit = commits[1]
	})
	n.signBlock(members)
	n.assertSigned(members[0])
	n.assertFailed(members[1], 1, ErrStaleMessage)
	n.assertSigned(members[2])
	n.assertNoFaults()
}

func TestEarlyCommitsAreBoundedByTheirMembers(t *testing.T) {
	n := newConnectedNetwork(t)
	const expected = MaxOpenMembers / MaxMembers
	for range 2 * expected {
		p := newPacket(kindCommit, n.random.generateBytes(), nil)
		for _, size := range []int{2, MaxMembers} { // The second message replaces the first.
			if err := n.engines[3].HandleMessage(getNode(1), slices.Concat(p[:headerSize], slices.Repeat(p.getBody(), size))); err != nil {
				t.Fatal(err)
			}
		}
	}
	if count := n.engines[3].peers[getNode(1)].earlyPackets.Len(); count != expected {
		t.Errorf("the commits of %d full sessions are stored, expected %d", count, expected)
	}
}

// BenchmarkSession measures the three signers of one signature, and its correlation pool, in sessions of the given size.
func BenchmarkSession(b *testing.B) {
	for _, size := range []int{1, 4, 16, MaxMembers} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			n := newNetworkWithPool(b, party.AllOperators, 16*supply.BatchBytes).skipBaseOTs()
			n.runUntilIdle()
			n.runTicks(2)
			members := n.newBlock(size)
			b.ReportAllocs()
			b.ResetTimer()
			for range (b.N + size - 1) / size {
				clear(members[0].results[:])
				n.signBlock(members)
			}
			n.assertSigned(members[size-1])
		})
	}
}

func TestNoNonceOrCorrelationServesTwoMembers(t *testing.T) {
	n := newConnectedNetwork(t)
	noncePoints, fingerprints, memberCount := map[group.Commitment]bool{}, map[string]bool{}, 0
	n.intercept = func(from, _ party.Operator, p packet) bool {
		for _, fingerprint := range IdentifyCorrelations(p) {
			fingerprints[fingerprint] = true
		}
		if from == 1 && p.getKind() == kindReveal {
			for _, reveal := range decodeBodies[revealBody](p) {
				noncePoints[reveal.Points[nonceInput]] = true
			}
		}
		return true
	}
	for _, size := range []int{1, 9, 17} {
		n.signBlock(n.newBlock(size))
		memberCount += size
	}
	if len(noncePoints) != memberCount || len(fingerprints) != 12*memberCount {
		t.Errorf("%d members used %d different nonce points and %d halves of correlations", memberCount, len(noncePoints), len(fingerprints))
	}
}
