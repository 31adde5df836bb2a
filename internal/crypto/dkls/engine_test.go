package dkls

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const firstThree party.OperatorSet = 0b00111

func newConnectedNetwork(t *testing.T) *network {
	t.Parallel()
	n := newNetwork(t, firstThree).skipBaseOTs()
	n.runUntilIdle()
	return n
}

func (n *network) signOnce(signers party.OperatorSet) [65]byte {
	n.Helper()
	r := n.startRound(signers)
	n.runUntilIdle()
	return n.assertSigned(r)
}

func TestAnySignersSignAndAnyOpenersOpen(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, party.AllOperators).skipBaseOTs()
	var rounds []*round
	for _, signers := range listQuorums() {
		rounds = append(rounds, n.startRound(signers))
	}
	n.runUntilIdle()
	for _, r := range rounds {
		expected := n.assertSigned(r)
		request, sealed := n.sealRound(r)
		for _, openers := range listQuorums() {
			if signature, err := openSeal(request, sealed, openers); signature != expected {
				t.Errorf("signers %05b, openers %05b: another signature, error %v", r.signers, openers, err)
			}
		}
		if _, err := assembleSignature(request.PublicKey, request.Hash, sealed.R, sealed.U, sealed.MaskedW); err == nil {
			t.Errorf("signers %05b: the shares gave a signature without opening", r.signers)
		}
	}
}

func TestSessionWaitsForBaseOTsAndEachChannelHasItsOwnDelta(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, firstThree)
	n.signOnce(firstThree)
	deltas := map[block]bool{}
	for _, engine := range n.engines[1:] {
		for _, p := range engine.peers {
			deltas[p.aliceChannel.sender.delta] = true
		}
	}
	if len(deltas) != 6 {
		t.Errorf("6 channels have %d distinct values of Δ", len(deltas))
	}
}

func TestSignersStartInDifferentOrdersAndOutlastThePool(t *testing.T) {
	n := newConnectedNetwork(t)
	correlationIDs := map[digest]bool{}
	n.intercept = func(_, _ party.Operator, p packet) bool {
		if p.getKind() == kindCommit {
			correlationIDs[decodeBody[commitBody](p).CorrelationID] = true
		}
		return true
	}
	rounds := make([]*round, 2*batchSize+3)
	for i := range rounds {
		rounds[i] = n.newRound(firstThree)
	}
	for _, choice := range n.scheduler.Perm(3 * len(rounds)) {
		n.startSigners(rounds[choice/3], 1<<(choice%3))
		for range n.scheduler.IntN(4) {
			n.runStep()
		}
	}
	n.runUntilIdle()
	for _, r := range rounds {
		n.assertSigned(r)
	}
	if len(correlationIDs) != 6*len(rounds) {
		t.Errorf("%d sessions used %d distinct correlations", len(rounds), len(correlationIDs))
	}
	for _, engine := range n.engines[1:4] {
		for node, p := range engine.peers {
			if len(engine.sessions)+p.earlyPackets.Len()+len(p.waiting)+len(p.pool.requests) != 0 {
				t.Errorf("node %v retains session state for node %v", engine.self, node)
			}
			for id := range correlationIDs {
				if _, isPresent := p.takeAliceCorrelation(id, 0); isPresent {
					t.Errorf("node %v retains the used correlation %x", engine.self, id)
				}
			}
		}
	}
}

func TestJobsRunConcurrentlyWithTheEngine(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, firstThree).skipBaseOTs()
	kept, canceled := n.startRound(firstThree), n.startRound(firstThree)
	for isActive := true; isActive; {
		n.collectOutput()
		jobs := n.jobs
		n.jobs = [len(jobs)][]*Job{}
		var running sync.WaitGroup
		for _, job := range slices.Concat(jobs[:]...) {
			running.Go(job.Run)
		}
		isActive = n.runStep() || len(slices.Concat(jobs[:]...)) > 0
		if s := n.engines[1].sessions[canceled.requests[1].SessionID]; s != nil && s.isBusy {
			n.engines[1].Cancel(s.id)
		}
		running.Wait()
		for operator := range jobs {
			for _, job := range jobs[operator] {
				n.engines[operator].CompleteJob(job)
			}
		}
	}
	n.assertSigned(kept)
	n.collectOutput()
	n.assertFailed(canceled, 1, ErrCanceled)
}

func TestCancelBeforeStartOpensNoSession(t *testing.T) {
	n := newConnectedNetwork(t)
	engine, request := n.engines[1], n.newRound(firstThree).requests[1]
	engine.Cancel(request.SessionID)
	if err := engine.startSession(request); !errors.Is(err, ErrCanceled) || len(engine.sessions) != 0 {
		t.Errorf("got error %v and %d sessions, expected ErrCanceled and none", err, len(engine.sessions))
	}
}

func TestCommitsOfSessionsThatNeverStartBlockNoLaterOne(t *testing.T) {
	n := newConnectedNetwork(t)
	for range maxEarlySessions + 1 {
		if err := n.engines[3].HandleMessage(getNode(1), newPacket(kindCommit, n.random.generateBytes(), nil)); err != nil {
			t.Fatal(err)
		}
	}
	if count := n.engines[3].peers[getNode(1)].earlyPackets.Len(); count != maxEarlySessions {
		t.Errorf("%d commits are stored, expected %d", count, maxEarlySessions)
	}
	r := n.startSigners(n.newRound(firstThree), 0b00011)
	n.runUntilIdle()
	n.startSigners(r, 0b00100)
	n.runUntilIdle()
	n.assertSigned(r)
}

func TestEqualSeedsGiveEqualSignatures(t *testing.T) {
	t.Parallel()
	signInNewNetwork := func() [65]byte { return newNetwork(t, firstThree).skipBaseOTs().signOnce(firstThree) }
	if first, second := signInNewNetwork(), signInNewNetwork(); first != second {
		t.Errorf("got %x and %x", first, second)
	}
}

func TestNonceIsRevealedOnlyAfterAllSignersCommit(t *testing.T) {
	n := newConnectedNetwork(t)
	n.intercept = func(from, _ party.Operator, p packet) bool {
		if p.getKind() == kindReveal {
			t.Errorf("signer %d revealed its nonce point", from)
		}
		return true
	}
	r := n.startSigners(n.newRound(firstThree), 0b00011)
	n.runUntilIdle()
	members := n.engines[1].sessions[r.requests[1].SessionID].members
	n.advancePastTimeout()
	n.assertFailed(r, 1, ErrTimeout)
	n.assertFailed(r, 2, ErrTimeout)
	if members[0].inputs[nonceInput].Encode() != (group.Scalar{}) {
		t.Error("the timeout left a nonce")
	}

	for name, edit := range map[string]func(*singleRequest){
		"hash":       func(r *singleRequest) { r.Hash[0] ^= 1 },
		"digest":     func(r *singleRequest) { r.Digest[0] ^= 1 },
		"public key": func(r *singleRequest) { r.PublicKey[0] ^= 1 },
	} {
		t.Log("signer 3 has another", name)
		r := n.newRound(firstThree)
		edit(&r.requests[3])
		n.startSigners(r, firstThree)
		n.runUntilIdle()
		for signer := range firstThree.All() {
			n.assertFailed(r, signer, ErrRequestMismatch)
		}
	}
	n.assertNoFaults()
}

func TestPublicKeySharesAreRerandomized(t *testing.T) {
	n := newConnectedNetwork(t)
	points := map[group.Commitment]bool{}
	n.intercept = func(_, _ party.Operator, p packet) bool {
		if p.getKind() == kindReveal {
			for _, point := range decodeBody[revealBody](p).Points {
				points[point] = true
			}
		}
		return true
	}
	r := n.newRound(firstThree)
	for range 2 {
		clear(r.results[:])
		n.startSigners(r, firstThree)
		n.runUntilIdle()
		n.assertSigned(r)
	}
	if len(points) != 12 {
		t.Errorf("two runs of one request have %d distinct points, expected 12", len(points))
	}
}

func TestRestartedNodeSignsAgain(t *testing.T) {
	n := newConnectedNetwork(t)
	r := n.startRound(firstThree)
	for range 12 {
		n.runStep()
	}
	// Messages in flight stay in the links, and so arrive on the new connections.
	n.replaceEngine(3)
	for _, other := range []party.Operator{1, 2} {
		n.engines[other].Connect(getNode(3))
		n.engines[3].Connect(getNode(other))
	}
	n.signOnce(firstThree)
	n.assertFailed(r, 1, ErrNotConnected)
	n.assertNoFaults()
}

func TestChannelRecoversFromLostMessage(t *testing.T) {
	for kind := kindBaseOffer; kind <= kindMultiply; kind++ {
		t.Run(fmt.Sprint("kind ", kind), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 0b00011)
			if kind > kindTrees {
				n.skipBaseOTs()
			}
			n.engines[1].requestBatches(n.engines[1].peers[getNode(2)], 2*batchSize, 2)
			isLost := false
			n.intercept = func(from, _ party.Operator, p packet) bool {
				isFromBob := p.getKind() != kindBaseReply && p.getKind() != kindMultiply
				if isFromBob != (from == 1) { // Only node 1 is Bob.
					return false
				}
				isDelivered := isLost || p.getKind() != kind
				isLost = isLost || !isDelivered
				return isDelivered
			}
			for _, expected := range []int{0, batchSize} {
				n.runUntilIdle()
				if actual := n.engines[1].supplier.CountCorrelations(getNode(2)); actual != expected {
					t.Errorf("the pool has %d correlations, expected %d", actual, expected)
				}
				n.advancePastTimeout()
			}
			n.assertNoFaults()
		})
	}
}

func TestStartRejectsInvalidRequests(t *testing.T) {
	n := newNetwork(t, firstThree)
	open := n.startRound(firstThree).requests[1]
	for expected, edit := range map[string]func(*singleRequest){
		"[1.1 3.1 2.1]":              func(r *singleRequest) { r.Signers[1], r.Signers[2] = r.Signers[2], r.Signers[1] },
		"[1.1 2.1 2.2]":              func(r *singleRequest) { r.Signers[2] = party.NewNodeID(2, 2) },
		"[1.2 2.1 3.1]":              func(r *singleRequest) { r.Signers[0] = party.NewNodeID(1, 2) },
		"[1.1 2.1 9.1]":              func(r *singleRequest) { r.Signers[2] = getNode(9) },
		"4.1: signer is not connect": func(r *singleRequest) { r.Signers[2] = getNode(4) },
		"key share":                  func(r *singleRequest) { r.KeyShare = group.Scalar(groupOrder.Bytes()) },
		"already open":               func(r *singleRequest) { r.SessionID = open.SessionID },
	} {
		request := n.newRound(firstThree).requests[1]
		edit(&request)
		if err := n.engines[1].startSession(request); !strings.Contains(fmt.Sprint(err), expected) || len(n.engines[1].sessions) != 1 {
			t.Errorf("got %v, expected an error with %q and no new session", err, expected)
		}
	}
	if _, err := NewEngine(0, 0, bytes.NewReader(make([]byte, 32)), supply.Settings{}); err == nil {
		t.Error("node ID 0 was accepted")
	}
	if _, err := NewEngine(getNode(1), 0, bytes.NewReader(make([]byte, 31)), supply.Settings{}); err == nil {
		t.Error("31 bytes of randomness were accepted")
	}
}

func TestHandleMessageRejectsMalformedMessages(t *testing.T) {
	engine := newNetwork(t, 0b00011).engines[1]
	valid := newPacket(kindCommit, digest{}, nil)
	for expected, data := range map[string][]byte{
		"length is 0":       nil,
		"version is 1":      slices.Concat([]byte{1}, valid[1:]),
		"kind 0 is unknown": slices.Concat([]byte{formatVersion, 0}, valid[2:]),
		"has 128 bytes":     valid[:len(valid)-1],
		"has 130 bytes":     slices.Concat(valid, []byte{0}),
		"has 0 bytes":       valid[:headerSize],
		"has 8385 bytes":    slices.Concat(valid, bytes.Repeat(valid.getBody(), MaxMembers)),
	} {
		if err := engine.HandleMessage(getNode(2), data); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
	if err := engine.HandleMessage(getNode(3), valid); !errors.Is(err, ErrNotConnected) || engine.banned != 0 {
		t.Errorf("got %v and bans %05b, expected ErrNotConnected and none", err, engine.banned)
	}
}

func TestQueuesAreBounded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, firstThree)
	engine, request := n.engines[1], n.newRound(firstThree).requests[1]
	assertBound := func(bound int, submit func() error) {
		for count := range bound + 1 {
			if err := submit(); errors.Is(err, ErrOverloaded) != (count == bound) {
				t.Fatalf("item %d with bound %d: error %v", count, bound, err)
			}
		}
	}
	assertBound(maxQueuedSteps, func() error { return engine.HandleMessage(getNode(2), newPacket(kindTrees, digest{}, nil)) })
	assertBound(MaxOpenMembers, func() error {
		request.SessionID = n.random.generateBytes()
		return engine.startSession(request)
	})
	if count := len(engine.peers[getNode(2)].pool.requests); count != baseWindowSize {
		t.Errorf("%d batches are outstanding, expected %d", count, baseWindowSize)
	}
}

func FuzzHandleMessage(f *testing.F) {
	for kind := range bodySizes {
		f.Add([]byte{formatVersion, byte(kind)}, true)
	}
	f.Add([]byte{formatVersion, byte(kindCommit)}, false)
	f.Add([]byte(newPacket(kindReveal, digest{}, nil))[1:], false)
	f.Fuzz(func(t *testing.T, data []byte, isPadded bool) {
		if isPadded && len(data) >= 2 {
			data = append(slices.Clone(data), make([]byte, max(0, headerSize+bodySizes[messageKind(data[1])]-len(data)))...)
		}
		n := newNetwork(t, firstThree)
		engine, request := n.engines[1], n.newRound(firstThree).requests[1]
		request.SessionID = SessionID{}
		if err := engine.startSession(request); err != nil {
			t.Fatal(err)
		}
		initialJobs := engine.TakeOutput().Jobs
		err := engine.HandleMessage(getNode(2), data)
		output := engine.TakeOutput()
		if err != nil && len(output.Jobs)+len(output.Messages)+len(output.Results) > 0 {
			t.Errorf("a rejected message produced output: %v", err)
		}
		for jobs := append(initialJobs, output.Jobs...); len(jobs) > 0; jobs = append(jobs[1:], engine.TakeOutput().Jobs...) {
			jobs[0].Run()
			engine.CompleteJob(jobs[0])
		}
		if engine.banned.Without(2) != 0 {
			t.Errorf("a message from operator 2 banned operators %05b", engine.banned)
		}
	})
}

// Node 2 handles its messages only once for each Timeout and a tick.
func TestChannelWithASlowPeerIsEstablished(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b00011)
	var delayed []packet
	n.intercept = func(from, _ party.Operator, p packet) bool {
		if from == 1 {
			delayed = append(delayed, p)
		}
		return from != 1
	}
	for range 6 {
		n.runUntilIdle()
		for range timeoutTicks + 1 {
			n.engines[1].Tick()
		}
		n.links[1][2], delayed = delayed, nil
	}
	n.runUntilIdle()
	n.assertNoFaults()
	if poolSize := n.engines[1].supplier.CountCorrelations(getNode(2)); poolSize != batchSize {
		t.Errorf("the pool has %d correlations, expected %d", poolSize, batchSize)
	}
}
