package dkls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var firstThreeNodes = [...]party.NodeID{getNode(1), getNode(2), getNode(3)}

// takeNonces asks the stock of coordinator, once in each tick, until it has count nonces of the first three operators.
func (n *network) takeNonces(coordinator party.Operator, count int) []NonceID {
	n.Helper()
	for range 2 * orderTimeoutTicks {
		if ids := n.engines[coordinator].GetStock().Take(firstThreeNodes, n.keyEpoch, count); ids != nil {
			return ids
		}
		n.runTicks(1)
	}
	n.Fatalf("operator %d has no stock of %d nonces", coordinator, count)
	return nil
}

// newDirectBlock returns one member for each of ids, which the stock of coordinator has given.
func (n *network) newDirectBlock(coordinator party.Operator, ids []NonceID) []*round {
	members := n.newBlock(len(ids))
	for _, r := range members {
		for signer := range firstThree.All() {
			request := &r.requests[signer]
			request.NonceIDs, request.Coordinator, request.IsDirect, request.KeyEpoch = ids, getNode(coordinator), true, n.keyEpoch
		}
	}
	return members
}

func (n *network) assertUnknownNonce(signer party.Operator, request singleRequest) {
	n.Helper()
	if err := n.engines[signer].startSession(request); !errors.Is(err, ErrUnknownNonce) {
		n.Errorf("signer %d: got %v, expected ErrUnknownNonce", signer, err)
	}
}

func newOrderPacket(id digest, keyEpoch api.KeyEpoch, count uint8) packet {
	return newPacket(kindOrder, id, requireValue(binary.Append(nil, binary.BigEndian, orderBody{firstThreeNodes, keyEpoch, count})))
}

func TestStockedSessionSendsOnlyReveals(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b01111).skipBaseOTs()
	for _, coordinator := range []party.Operator{1, 4} {
		for _, isDirect := range []bool{false, true} {
			n.intercept = nil
			members, revealCount := n.newDirectBlock(coordinator, n.takeNonces(coordinator, 2)), 0
			for _, r := range members {
				for signer := range firstThree.All() {
					r.requests[signer].IsDirect = isDirect
				}
			}
			n.intercept = func(_, _ party.Operator, p packet) bool {
				if revealCount++; p.getKind() != kindReveal {
					t.Errorf("a message has kind %d, expected only reveals", p.getKind())
				}
				return true
			}
			n.signBlock(members)
			n.assertSigned(members[0])
			n.assertSigned(members[1])
			if revealCount != 6 {
				t.Errorf("the signers sent %d messages, expected 6", revealCount)
			}
			request, sealed := n.sealRound(members[0])
			request.IsDirect = !isDirect
			if _, err := openSeal(request, sealed, firstThree); err == nil {
				t.Errorf("IsDirect is %v, but the other mask opened the signature", isDirect)
			}
		}
	}
	n.assertNoFaults()
}

func TestOrderRevealsNoNonce(t *testing.T) {
	n := newConnectedNetwork(t)
	n.intercept = func(from, _ party.Operator, p packet) bool {
		if p.getKind() == kindReveal {
			t.Errorf("signer %d revealed a nonce point without a message", from)
		}
		return true
	}
	n.takeNonces(1, 1)
}

func TestRevealsWaitForALateSigner(t *testing.T) {
	n := newConnectedNetwork(t)
	r := n.startSigners(n.newDirectBlock(1, n.takeNonces(1, 1))[0], 0b00011)
	n.runUntilIdle()
	if awaited := n.engines[1].FindAwaitedSigners(r.requests[1].SessionID); awaited != 0b00100 {
		t.Errorf("signer 1 awaits operators %05b, expected only 3", awaited)
	}
	n.startSigners(r, 0b00100)
	n.runUntilIdle()
	n.assertSigned(r)
}

func TestStockedSignersCompareTheRequestBeforeTheirShares(t *testing.T) {
	n := newConnectedNetwork(t)
	members := n.newDirectBlock(1, n.takeNonces(1, 7))
	members[0].signers = 0b00011
	members[1].requests[3].Hash[0] ^= 1
	members[2].requests[3].Digest[0] ^= 1
	members[3].requests[3].PublicKey[0] ^= 1
	members[5].signers, members[6].signers = 0, 0b00001
	n.signBlock(members)
	for _, r := range []*round{members[0], members[6]} {
		n.assertFailed(r, 1, ErrMemberOmitted)
	}
	for _, r := range members[1:4] {
		for signer := range firstThree.All() {
			n.assertFailed(r, signer, ErrRequestMismatch)
		}
	}
	n.assertSigned(members[4])
	n.assertNoFaults()
}

// A dishonest coordinator must not get an honest signer banned.
func TestDifferentNoncesAtOnePositionBanNobody(t *testing.T) {
	n := newConnectedNetwork(t)
	ids := n.takeNonces(1, 2)
	r := n.newDirectBlock(1, ids[:1])[0]
	r.requests[3].NonceIDs = ids[1:]
	n.startSigners(r, firstThree)
	n.runUntilIdle()
	for signer := range firstThree.All() {
		n.assertFailed(r, signer, ErrStaleMessage)
	}
	n.assertNoFaults()
}

func TestWrongRevealOfAStockedSessionBansThePeer(t *testing.T) {
	n := newConnectedNetwork(t)
	ids := n.takeNonces(1, 2)
	n.editReveals(func(r *revealBody) { r.Points[nonceInput] = curve.ConvertInteger(5).Commit() })
	r := n.startSigners(n.newDirectBlock(1, ids[:1])[0], firstThree)
	n.runUntilIdle()
	n.assertFailed(r, 1, ErrCommitmentCheck)
	n.assertBanned(ErrCommitmentCheck)
	n.assertUnknownNonce(1, n.newDirectBlock(1, ids[1:])[0].requests[1])
}

func TestStoredNonceSignsOnce(t *testing.T) {
	n := newConnectedNetwork(t)
	ids := n.takeNonces(1, 4)
	members := n.newDirectBlock(1, ids[:2])
	members[0].signers = 0
	n.signBlock(members[:2:2])
	n.assertUnknownNonce(2, n.newDirectBlock(1, ids[:1])[0].requests[2])
	n.assertUnknownNonce(2, n.newDirectBlock(1, ids[1:2])[0].requests[2])
	n.assertUnknownNonce(2, n.newDirectBlock(1, []NonceID{ids[2], ids[2]})[0].requests[2])

	t.Log("a canceled session consumes its nonce")
	canceled := n.newDirectBlock(1, ids[3:])[0].requests[2]
	n.engines[2].Cancel(canceled.SessionID)
	if err := n.engines[2].startSession(canceled); !errors.Is(err, ErrCanceled) {
		t.Errorf("got %v, expected ErrCanceled", err)
	}
	n.assertUnknownNonce(2, canceled)
}

func TestStoredNonceKeepsItsTerms(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b01111).skipBaseOTs()
	r := n.newDirectBlock(1, n.takeNonces(1, 1))[0]
	for _, edit := range []func(*singleRequest){
		func(r *singleRequest) { r.Coordinator = party.NewNodeID(1, 2) },
		func(r *singleRequest) { r.Coordinator = getNode(4) },
		func(r *singleRequest) { r.Signers[2] = getNode(4) },
		func(r *singleRequest) { r.KeyEpoch = 1 },
		func(r *singleRequest) { r.NonceIDs[0][len(NonceID{})-1] = MaxMembers },
	} {
		request := r.requests[2]
		request.SessionID, request.NonceIDs = n.random.generateBytes(), slices.Clone(request.NonceIDs)
		edit(&request)
		n.assertUnknownNonce(2, request)
	}
	n.startSigners(r, firstThree)
	n.runUntilIdle()
	n.assertSigned(r)
}

func TestDirectSessionRequiresStockedNonces(t *testing.T) {
	n := newConnectedNetwork(t)
	request := n.newRound(firstThree).requests[1]
	request.IsDirect = true
	if err := n.engines[1].startSession(request); err == nil {
		t.Error("a direct session started with nonces that no ID names")
	}
	request.NonceIDs, request.Coordinator, request.Position = n.takeNonces(1, 1), getNode(1), 1
	if err := n.engines[1].startSession(request); err == nil {
		t.Error("a session started with a member that has no nonce ID")
	}
}

// With equal tokens, a coordinator would get two nonces under one NonceID, and so two signatures under one mask.
func TestRepeatedOrderGetsNewTokens(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b01111).skipBaseOTs()
	tokens := map[token]bool{}
	n.intercept = func(_, _ party.Operator, p packet) bool {
		if p.getKind() == kindToken {
			tokens[token(p.getBody())] = true
		}
		return true
	}
	for range 2 {
		for signer := range firstThree.All() {
			n.links[4][signer] = append(n.links[4][signer], newOrderPacket(digest{}, 0, 1))
		}
		n.runUntilIdle()
	}
	if len(tokens) != 6 {
		t.Errorf("two orders gave %d different tokens, expected 6", len(tokens))
	}
}

func TestOrderWithAFailedNonceIsNotStored(t *testing.T) {
	n := newConnectedNetwork(t)
	n.editMessages(kindCommit, func(p packet) { decodeBodies[commitBody](p)[0].CorrelationID[0] ^= 1 })
	stock := n.engines[1].GetStock()
	stock.Take(firstThreeNodes, 0, 1)
	n.runTicks(2)
	if stock.Take(firstThreeNodes, 0, 1) != nil || n.engines[1].stores[1].nonceCount != 0 {
		t.Error("signer 1 stored an order although it lacks one of its correlations")
	}
	n.intercept = nil
	members := n.newDirectBlock(1, n.takeNonces(1, 1))
	n.signBlock(members)
	n.assertSigned(members[0])
}

func TestOrderOfALaterEpochIsRefused(t *testing.T) {
	n := newConnectedNetwork(t)
	if err := n.engines[1].HandleMessage(getNode(2), newOrderPacket(digest{}, 1, 1)); err == nil {
		t.Error("an engine of key epoch 0 accepted an order of epoch 1")
	}
}

func TestOrderOfTheNewEpochSignsWithNewShares(t *testing.T) {
	n := newNetworkAfterActivation(t)
	members := n.newDirectBlock(1, n.takeNonces(1, 1))
	n.signBlock(members)
	n.assertSigned(members[0])
	if count := n.engines[1].supplier.CountCorrelations(getNode(2)); count >= supply.BatchSize {
		t.Errorf("%d correlations remain, expected none of the inherited pool", count)
	}
}

// It is not parallel, because another test could acquire the erased nonce's memory.
func TestDisconnectErasesStoredNonces(t *testing.T) {
	for _, peer := range []party.Operator{3, 4} {
		n := newNetwork(t, 0b01111).skipBaseOTs()
		r := n.newDirectBlock(4, n.takeNonces(4, 1))[0]
		stored := n.engines[2].stores[4].orders[r.requests[2].NonceIDs[0].getToken(1)].nonces[0]
		n.engines[2].Disconnect(getNode(peer))
		if stored.inputs[nonceInput].Encode() != (group.Scalar{}) || n.engines[2].stores[4].nonceCount != 0 {
			t.Errorf("a nonce outlived the connection to operator %d", peer)
		}
		if peer == 4 {
			n.engines[4].Disconnect(getNode(2))
		}
		n.runUntilIdle()
		if n.engines[4].GetStock().Take(firstThreeNodes, 0, 1) != nil {
			t.Errorf("the stock has a nonce that was erased with the connection to operator %d", peer)
		}
	}
}

func TestLostWithdrawalFailsOneRound(t *testing.T) {
	n := newConnectedNetwork(t)
	r := n.newDirectBlock(1, n.takeNonces(1, 1))[0]
	n.engines[2].eraseNoncesWith(getNode(3))
	n.engines[2].TakeOutput()
	n.assertUnknownNonce(2, r.requests[2])
	n.runUntilIdle()
	members := n.newDirectBlock(1, n.takeNonces(1, 1))
	n.signBlock(members)
	n.assertSigned(members[0])
}

// fillStore has operator 4 order nonces from operator 1 alone, whose exchanges therefore never finish. It returns their number.
func (n *network) fillStore() (count int) {
	for ; count <= maxStoredNonces; count += MaxMembers {
		if err := n.engines[1].HandleMessage(getNode(4), newOrderPacket(n.random.generateBytes(), 0, MaxMembers)); errors.Is(err, ErrOverloaded) {
			break
		}
	}
	return count
}

func TestStoredNoncesAreBounded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b01111).skipBaseOTs()
	r := n.newDirectBlock(4, n.takeNonces(4, 1))[0]
	storedCount := n.engines[1].stores[4].nonceCount
	n.engines[1].Tick()
	if count := n.fillStore(); count != maxStoredNonces-MaxMembers || storedCount == 0 {
		t.Fatalf("signer 1 accepted orders for %d nonces beside %d, expected %d", count, storedCount, maxStoredNonces-MaxMembers)
	}
	if err := n.engines[1].HandleMessage(getNode(2), newOrderPacket(digest{}, 0, MaxMembers)); err != nil {
		t.Errorf("another operator's order: %v", err)
	}
	for range timeoutTicks {
		n.engines[1].Tick()
	}
	if count := n.fillStore(); count != MaxMembers {
		t.Errorf("the unused order made room for %d nonces, expected %d", count, MaxMembers)
	}
	n.assertUnknownNonce(1, r.requests[1])
}

func TestUnfinishedOrdersBlockNoSession(t *testing.T) {
	t.Parallel()
	n := newNetworkWithPool(t, party.AllOperators, 64*supply.BatchBytes).skipBaseOTs()
	n.runUntilIdle()
	for engine := n.engines[1]; len(engine.sessions) < MaxOpenMembers/MaxMembers; {
		if err := engine.HandleMessage(getNode(4), newOrderPacket(n.random.generateBytes(), 0, MaxMembers)); err != nil {
			t.Fatal(err)
		}
		n.runUntilIdle()
	}
	n.signOnce(firstThree)
}

func TestStockFollowsTheDemand(t *testing.T) {
	t.Parallel()
	n := newNetworkWithPool(t, party.AllOperators, 64*supply.BatchBytes).skipBaseOTs()
	n.runUntilIdle()
	random, engine, usedIDs := rand.New(rand.NewPCG(3, 4)), n.engines[1], map[NonceID]bool{}
	for _, meanCount := range []int{1, 12} {
		for tick := range 60 {
			count := 1 + random.IntN(2*meanCount-1)
			ids := engine.GetStock().Take(firstThreeNodes, 0, count)
			if ids == nil && tick >= 20 {
				t.Errorf("mean count %d, tick %d: the stock has fewer than %d nonces", meanCount, tick, count)
			}
			for _, id := range ids {
				if usedIDs[id] {
					t.Fatalf("the stock repeated nonce ID %x", id)
				}
				usedIDs[id] = true
			}
			for operator := range party.AllOperators.All() {
				n.engines[operator].Tick()
			}
			if tick%5 == 0 { // An order takes up to 100 ms.
				n.runUntilIdle()
			}
		}
	}
	n.runTicks(timeoutTicks / 2)
	storedCount := engine.stores[1].nonceCount
	if n.runTicks(timeoutTicks); engine.stores[1].nonceCount != storedCount || storedCount > len(usedIDs)+400 {
		t.Errorf("%d and later %d nonces are stored after %d were taken", storedCount, engine.stores[1].nonceCount, len(usedIDs))
	}
	if engine.GetStock().Take(firstThreeNodes, 0, MaxMembers) == nil {
		t.Error("the stock did not outlast an idle period")
	}
}

// claimRandomly starts a session at signer that may differ from the other signers' in its nonces, members, digests and mode.
func (n *network) claimRandomly(signer party.Operator, members []*round, earlierIDs []NonceID) {
	var requests []singleRequest
	ids, fault := slices.Clone(members[0].requests[signer].NonceIDs), n.scheduler.IntN(16)
	position := n.scheduler.IntN(len(members))
	switch fault {
	case 0:
		ids[position] = earlierIDs[n.scheduler.IntN(len(earlierIDs))]
	case 1:
		slices.Reverse(ids)
	case 2:
		ids = nil
	case 3:
		ids, members = ids[:position+1], members[:position+1]
	}
	for i, r := range members {
		request := r.requests[signer]
		if request.NonceIDs, request.IsDirect = ids, ids != nil; fault == 4 && i == position {
			request.Digest[0]++
		}
		if fault != 5 || i != position || len(members) == 1 {
			requests = append(requests, request)
		}
	}
	if err := n.engines[signer].startSession(requests...); err != nil && !errors.Is(err, ErrUnknownNonce) {
		n.Fatal(err)
	}
}

// All three signers are honest. Their coordinator gives each another request, and repeats session IDs and nonces.
func TestDishonestCoordinatorOfStoredNoncesGetsNoBanAndNoSecondUse(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, isRevealed := newNetwork(t, 0b01111).skipBaseOTs(), map[string]bool{}
	n.intercept = func(from, to party.Operator, p packet) bool {
		if p.getKind() != kindReveal {
			return true
		}
		values := IdentifyCorrelations(p)
		for _, reveal := range decodeBodies[revealBody](p) {
			values = append(values, fmt.Sprint(from, to, reveal.Points[nonceInput]))
		}
		for _, value := range values {
			if isRevealed[value] {
				t.Fatalf("signer %d has used a nonce or a correlation twice", from)
			}
			isRevealed[value] = true
		}
		return true
	}
	var earlierIDs []NonceID
	var sessionID SessionID
	shareCount := 0
	for range 120 {
		ids := n.takeNonces(4, 1+n.scheduler.IntN(3))
		members := n.newDirectBlock(4, ids)
		if earlierIDs = append(earlierIDs, ids...); n.scheduler.IntN(2) == 0 {
			sessionID = n.random.generateBytes()
		}
		n.rounds[sessionID] = members[0]
		for signer := range firstThree.All() {
			for _, r := range members {
				r.requests[signer].SessionID = sessionID
			}
			n.claimRandomly(signer, members, earlierIDs)
			for range n.scheduler.IntN(8) {
				n.runStep()
			}
		}
		n.runUntilIdle()
		for signer := range firstThree.All() {
			if engine := n.engines[signer]; engine.sessions[sessionID] != nil {
				engine.Cancel(sessionID)
			}
		}
		n.runUntilIdle()
		shareCount += len(slices.DeleteFunc(members[0].results[1], func(result MemberResult) bool { return result.Err != nil }))
	}
	if n.assertNoFaults(); shareCount < 20 || shareCount > len(earlierIDs)-20 {
		t.Errorf("signer 1 has given %d shares for %d nonces, expected at least 20 shares and 20 failures", shareCount, len(earlierIDs))
	}
}

func TestReserveIsOrderedOnlyFromSpareCorrelations(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for batchCount, isExpected := range map[int]bool{4: false, 64: true} {
		n := newNetworkWithPool(t, party.AllOperators, batchCount*supply.BatchBytes).skipBaseOTs()
		stock := n.engines[1].GetStock()
		stock.Reserve(firstThreeNodes, n.keyEpoch)
		n.runTicks(20)
		ids := stock.Take(firstThreeNodes, n.keyEpoch, reserveSize)
		if ids != nil != isExpected {
			t.Fatalf("the first Take gets %d nonces with room for %d batches, expected some: %t", len(ids), batchCount, isExpected)
		} else if isExpected {
			members := n.newDirectBlock(1, ids[:1])
			n.signBlock(members)
			n.assertSigned(members[0])
		}
	}
}
