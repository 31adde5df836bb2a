package dkls

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// In these tests, operator 2 misbehaves toward operator 1.

func (n *network) editMessages(kind messageKind, edit func(p packet)) {
	n.intercept = func(from, to party.Operator, p packet) bool {
		if from == 2 && to == 1 && p.getKind() == kind {
			edit(p)
		}
		return true
	}
}

func (n *network) editReveals(edit func(*revealBody)) {
	n.editMessages(kindReveal, func(p packet) {
		reveal := decodeBody[revealBody](p)
		edit(reveal)
		copy(p.getBody(), encodeBody(reveal))
	})
}

func (n *network) assertBanned(cause error) {
	n.Helper()
	if faults := n.faults[1]; len(faults) != 1 || faults[0].Peer != getNode(2) || !errors.Is(faults[0], cause) {
		n.Fatalf("got faults %v, expected %q from node 2.1", faults, cause)
	}
	for _, node := range []party.NodeID{getNode(2), party.NewNodeID(2, 2)} {
		n.engines[1].Connect(node)
		request := n.newRound(firstThree).requests[1]
		request.Signers[1] = node
		if err := n.engines[1].startSession(request); !errors.Is(err, ErrBanned) {
			n.Errorf("session with node %v: got %v, expected ErrBanned", node, err)
		}
	}
}

func TestPrecomputationChecksBanThePeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		kind     messageKind
		offset   int
		expected error
	}{
		"offer point":     {kindBaseOffer, 3, ErrInvalidElement},
		"reply point":     {kindBaseReply, baseReplySize - 1, ErrInvalidElement},
		"first tree tags": {kindTrees, levelSumsSize, ErrPPRFCheck},
		"last tree hash":  {kindTrees, setupMessageSize - 1, ErrPPRFCheck},
		"correction":      {kindExtension, batchIndexSize, ErrExtensionCheck},
		"choices hash":    {kindExtension, batchIndexSize + correctionsSize, ErrExtensionCheck},
		"column hash":     {kindExtension, batchIndexSize + extensionMessageSize - 1, ErrExtensionCheck},
		"masked row":      {kindMultiply, batchIndexSize, ErrVOLECheck},
		"eta":             {kindMultiply, batchIndexSize + maskedRowsSize, ErrVOLECheck},
		"last mu":         {kindMultiply, batchIndexSize + batchSize*voleMessageSize - 1, ErrVOLECheck},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 0b00011)
			if test.kind > kindTrees {
				n.skipBaseOTs()
			}
			n.editMessages(test.kind, func(p packet) { p.getBody()[test.offset] ^= 1 })
			n.runUntilIdle()
			n.assertBanned(test.expected)
		})
	}
}

func TestSigningChecksBanThePeer(t *testing.T) {
	t.Parallel()
	otherPoint, order := curve.ConvertInteger(5).Commit(), group.Scalar(groupOrder.Bytes())
	tests := []struct {
		edit     func(*revealBody, packet)
		expected error
	}{
		{func(r *revealBody, _ packet) { r.Salt[0] ^= 1 }, ErrCommitmentCheck},
		{func(r *revealBody, _ packet) { r.Points[nonceInput] = otherPoint }, ErrCommitmentCheck},
		{func(_ *revealBody, p packet) { *p.getGamma(nonceInput) = otherPoint }, ErrInputCheck},
		{func(_ *revealBody, p packet) { *p.getGamma(keyInput) = otherPoint }, ErrInputCheck},
		{func(r *revealBody, _ packet) { r.InputOffsets[nonceInput][31] ^= 1 }, ErrInputCheck},
		{func(r *revealBody, _ packet) { r.Points[keyInput] = otherPoint }, ErrInputCheck},
		{func(r *revealBody, _ packet) { r.InputOffsets[keyInput][31] ^= 1 }, ErrInputCheck},
		{func(r *revealBody, _ packet) { r.Points[keyInput][0] ^= 1 }, ErrInvalidElement},
		{func(_ *revealBody, p packet) { *p.getGamma(nonceInput) = group.Commitment{} }, ErrInvalidElement},
		{func(r *revealBody, _ packet) { r.InputOffsets[keyInput] = order }, ErrInvalidElement},
		{func(r *revealBody, _ packet) { r.Psi = order }, ErrInvalidElement},
	}
	for index, test := range tests {
		t.Log("case", index)
		n := newNetwork(t, firstThree).skipBaseOTs()
		n.editMessages(kindReveal, func(p packet) { test.edit(&decodeBodies[revealBody](p)[0], p) })
		r := n.startRound(firstThree)
		n.runUntilIdle()
		n.assertFailed(r, 1, test.expected)
		n.assertBanned(test.expected)
	}
}

func TestChannelAnswersNothingAfterFailedCheck(t *testing.T) {
	random := &generator{}
	var alice aliceChannel
	var bob bobChannel
	alice.random, bob.random = random, random
	alice.sender, bob.receiver = newExtensionPair(random)
	var extensions, replies [4]packet
	for i := range extensions {
		extensions[i] = bob.requestBatch().packets[0]
	}
	replies[0], replies[1] = alice.handlePacket(extensions[0]).multiply().reply, alice.handlePacket(extensions[1]).multiply().reply

	extensions[2][len(extensions[2])-1] ^= 1
	replies[0][len(replies[0])-1] ^= 1
	if !errors.Is(alice.handlePacket(extensions[2]).err, ErrExtensionCheck) || !errors.Is(bob.handlePacket(replies[0]).multiply().err, ErrVOLECheck) {
		t.Fatal("a wrong message was accepted")
	}
	if bob.handlePacket(replies[1]).multiply != nil {
		t.Error("Bob accepted a batch after a failed check")
	}
	if alice.handlePacket(extensions[3]).multiply != nil {
		t.Error("Alice answered a batch after a failed check")
	}
}

func TestFaultFailsConcurrentSessionWhoseJobHasRun(t *testing.T) {
	n := newConnectedNetwork(t)
	rounds := []*round{n.startRound(firstThree), n.startRound(firstThree), n.startRound(firstThree)}
	var reveals []packet
	n.intercept = func(from, to party.Operator, p packet) bool {
		if from == 2 && to == 1 && p.getKind() == kindReveal {
			reveals = append(reveals, p)
			return false
		}
		return true
	}
	n.runUntilIdle()
	decodeBodies[revealBody](reveals[0])[0].Salt[0] ^= 1
	for _, p := range reveals[:2] {
		if err := n.engines[1].HandleMessage(getNode(2), p); err != nil {
			t.Fatal(err)
		}
	}
	var jobs [2]*Job
	for i := range jobs {
		jobs[i], _ = n.engines[1].TakeSessionJob(1)
	}
	jobs[1].Run()
	jobs[0].Run()
	// Canceling the faulty session must not hide the fault.
	n.engines[1].Cancel(SessionID(reveals[0].getID()))
	n.engines[1].CompleteJob(jobs[0])
	n.engines[1].CompleteJob(jobs[1])
	n.runUntilIdle()
	n.assertBanned(ErrCommitmentCheck)
	for _, r := range rounds {
		if r.requests[1].SessionID != SessionID(reveals[0].getID()) {
			n.assertFailed(r, 1, ErrCommitmentCheck)
		}
	}
}

func TestBanEndsSessionsAndSparesOtherOperators(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b01111).skipBaseOTs()
	r := n.startRound(firstThree)
	n.engines[1].Ban(2)
	n.signOnce(0b01101)
	n.assertFailed(r, 1, ErrBanned)
	n.assertNoFaults()
}

func TestFailuresWithoutCulpritBanNobody(t *testing.T) {
	n := newConnectedNetwork(t)

	t.Log("wrong key share")
	r := n.newRound(firstThree)
	r.requests[2].KeyShare[31] ^= 1
	n.startSigners(r, firstThree)
	n.runUntilIdle()
	for signer := range firstThree.All() {
		n.assertFailed(r, signer, ErrPublicKeyCheck)
	}

	t.Log("wrong ψ")
	n.editReveals(func(reveal *revealBody) { reveal.Psi[31] ^= 1 })
	r = n.startRound(firstThree)
	n.runUntilIdle()
	request, sealed := n.sealRound(r)
	if _, err := openSeal(request, sealed, firstThree); !errors.Is(err, ErrInvalidSignature) {
		t.Errorf("got %v, expected ErrInvalidSignature", err)
	}

	t.Log("reused correlation")
	var firstCommit *commitBody
	n.editMessages(kindCommit, func(p packet) {
		commit := decodeBody[commitBody](p)
		if firstCommit == nil {
			firstCommit = commit
		}
		commit.CorrelationID = firstCommit.CorrelationID
		copy(p.getBody(), encodeBody(commit))
	})
	n.signOnce(firstThree)
	r = n.startRound(firstThree)
	n.runUntilIdle()
	n.assertFailed(r, 1, ErrStaleMessage)

	t.Log("reveal from an earlier session with the same ID")
	var earlierReveal packet
	n.editMessages(kindReveal, func(p packet) {
		if earlierReveal == nil {
			earlierReveal = slices.Clone(p)
		}
		copy(p, earlierReveal)
	})
	r = n.newRound(firstThree)
	for range 2 {
		clear(r.results[:])
		n.startSigners(r, firstThree)
		n.runUntilIdle()
	}
	n.assertFailed(r, 1, ErrStaleMessage)
	n.assertNoFaults()
}

func TestReplayedBatchIsIgnored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b00011)
	multiplyCount := 0
	n.intercept = func(from, to party.Operator, p packet) bool {
		if p.getKind() != kindBaseOffer {
			n.links[from][to] = append(n.links[from][to], p)
		}
		if p.getKind() == kindMultiply {
			multiplyCount++
		}
		return true
	}
	n.runUntilIdle()
	if poolSize := n.engines[1].supplier.CountCorrelations(getNode(2)); multiplyCount != 2 || poolSize != batchSize {
		t.Errorf("two channels answered %d batches, and the pool has %d correlations", multiplyCount, poolSize)
	}
	n.assertNoFaults()
}
