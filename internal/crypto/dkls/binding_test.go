package dkls

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// These tests cover properties that signatures do not need in order to verify, but security does.

func TestOTCountMeetsTheCorrectedBound(t *testing.T) {
	const minOTCount = 454 // ePrint 2026/654, at 80 bits of statistical security
	if otCount < minOTCount {
		t.Errorf("otCount is %d, expected at least %d", otCount, minOTCount)
	}
}

func TestDiscardedOTsHideTheChoicesInTheCheck(t *testing.T) {
	hasher := newColumnHasher(digest{})
	var input column
	hashes := map[block]bool{{}: true}
	for bit := batchSize * otCount; bit < 8*columnSize; bit++ {
		var hash block
		input[bit/8] ^= 1 << (bit % 8)
		hasher.hashColumn(hash[:], &input)
		hashes[hash] = true
	}
	if len(hashes) != securityBits+1 {
		t.Errorf("%d discarded OTs affect the hash, expected %d", len(hashes)-1, securityBits)
	}
}

func TestColumnHashDependsOnTheChallenge(t *testing.T) {
	var first, second block
	newColumnHasher(digest{1}).hashColumn(first[:], &column{1})
	newColumnHasher(digest{2}).hashColumn(second[:], &column{1})
	if first == second {
		t.Error("two challenges gave the same hash")
	}
}

func TestTranscriptBindsTheTreesAndTheResponse(t *testing.T) {
	random := &generator{}
	first, _ := newExtensionPair(random)
	second, _ := newExtensionPair(random)
	if first.transcript == second.transcript {
		t.Error("different trees gave the same transcript")
	}
	if deriveBatchTranscript(digest{}, []byte{1}) == deriveBatchTranscript(digest{}, []byte{2}) {
		t.Error("different responses gave the same transcript")
	}
}

// With θ₀ = θ₁, offsets of 1 and −1 to the two inputs of a row would cancel in the check.
func TestVOLEChallengesAreIndependent(t *testing.T) {
	if theta := deriveTheta(digest{}, nil); theta[0] == theta[1] {
		t.Error("both inputs have the same challenge")
	}
}

// Without â, η = θ·a and the input offsets would give Bob a linear equation in r_i and sk_i.
func TestEtaHidesAlicesInputs(t *testing.T) {
	random := &generator{}
	sender, receiver := newExtensionPair(random)
	batch, _ := extendBoth(sender, receiver)
	masks, message := map[residue]bool{{}: true}, make([]byte, voleMessageSize)
	for instance := range 2 {
		alice := new(voleWorkspace).multiplyAsAlice(random, sender.delta, batch, instance, message)
		theta := deriveTheta(alice.id, message[:maskedRowsSize])
		unmasked := combineRow(&theta, &[rowWidth]residue{alice.a[0], alice.a[1]})
		masks[modq.Load(message[maskedRowsSize:]).Subtract(unmasked)] = true
	}
	if len(masks) != 3 {
		t.Error("the mask of η is zero or repeats")
	}
}

// Without the final XOR, Bob could invert a pad to Alice's row and so learn Δ.
func TestPadsFollowTheCorrelationRobustHash(t *testing.T) {
	const row, part = 5, 3
	key, input := block{9}, block{1, 2, 3}
	var pads rowPads
	activeBackend.expandRows(&pads, key, &[otCount]block{row: input})

	var inner block
	permutation := newBlockCipher(key)
	permutation.Encrypt(inner[:], input[:])
	expected := block{0: row, 8: part}
	expected.xorBlock(&inner)
	permutation.Encrypt(expected[:], expected[:])
	expected.xorBlock(&inner)
	if actual := block(pads[part/2][row*residueSize+part%2*blockSize:]); actual != expected {
		t.Errorf("the pad is %x, expected π(π(x) ⊕ t) ⊕ π(x) = %x", actual, expected)
	}
}

// A message of an earlier channel would fail its check, and an honest peer would be banned.
func TestMessageOfAnotherChannelIsIgnored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0b00011)
	n.intercept = func(from, to party.Operator, p packet) bool {
		if p.getKind() != kindBaseOffer {
			stale := slices.Clone(p)
			stale[headerSize-1] ^= 1
			stale[len(stale)-1] ^= 1
			n.links[from][to] = append(n.links[from][to], stale)
		}
		return true
	}
	n.runUntilIdle()
	n.assertNoFaults()
	if poolSize := n.engines[1].supplier.CountCorrelations(getNode(2)); poolSize != batchSize {
		t.Errorf("the pool has %d correlations, expected %d", poolSize, batchSize)
	}
}

// A signer that could replace its commitment would choose its nonce point after seeing the others.
func TestSecondCommitIsIgnored(t *testing.T) {
	n := newConnectedNetwork(t)
	r := n.startSigners(n.newRound(firstThree), 0b00011)
	n.runUntilIdle()
	id := r.requests[1].SessionID
	party := &n.engines[1].sessions[id].members[0].counterparties[0]
	original := party.receivedCommit

	second := original
	second.NonceCommitment[0] ^= 1
	unused, _ := n.engines[2].peers[getNode(1)].takeBobCorrelation(0)
	second.CorrelationID = unused.id
	if err := n.engines[1].HandleMessage(getNode(2), newPacket(kindCommit, digest(id), encodeBody(&second))); err != nil {
		t.Fatal(err)
	}
	if party.receivedCommit != original {
		t.Fatal("the second commit replaced the first")
	}
	n.startSigners(r, 0b00100)
	n.runUntilIdle()
	n.assertSigned(r)
}
