package dkls

import (
	"errors"
	"slices"
	"testing"
)

// newExtensionPair sets up OT extension on base OTs whose keys it samples directly.
func newExtensionPair(random *generator) (*extensionSender, *extensionReceiver) {
	choices := random.generateBlock()
	var keyPairs [baseOTCount][2]block
	var chosenKeys [baseOTCount]block
	for index := range keyPairs {
		keyPairs[index] = [2]block{random.generateBlock(), random.generateBlock()}
		chosenKeys[index] = keyPairs[index][getBit(choices[:], index)]
	}
	receiver, message := newExtensionReceiver(random, digest{}, &keyPairs)
	return requireValue(newExtensionSender(digest{}, choices, &chosenKeys, message)), receiver
}

func extendBoth(sender *extensionSender, receiver *extensionReceiver) (aliceBatch, bobBatch *otBatch) {
	message := make([]byte, extensionMessageSize)
	bobBatch = receiver.extendBatch(message)
	return requireValue(sender.extendBatch(message)), bobBatch
}

func TestBaseOTTransfersOnlyTheChosenKey(t *testing.T) {
	random := &generator{}
	choices := random.generateBlock()
	sender, offer := newBaseOTSender(random)
	chosenKeys, reply, err := receiveBaseOTs(random, digest{}, offer, choices)
	if err != nil {
		t.Fatal(err)
	}
	for index, pair := range requireValue(sender.deriveKeys(digest{}, reply)) {
		if choice := getBit(choices[:], index); pair[choice] != chosenKeys[index] || pair[1-choice] == chosenKeys[index] {
			t.Errorf("OT %d: the receiver does not have exactly key %d", index, choice)
		}
	}
}

func TestRepeatedBaseOTPointsGiveDistinctKeys(t *testing.T) {
	sender, point := newBaseOTSender(&generator{})
	keys := map[block]bool{}
	for _, pair := range requireValue(sender.deriveKeys(digest{}, slices.Repeat(point, 2*baseOTCount))) {
		keys[pair[0]], keys[pair[1]] = true, true
	}
	if len(keys) != 2*baseOTCount {
		t.Errorf("got %d distinct keys, expected %d", len(keys), 2*baseOTCount)
	}
}

func TestTreeIsRecoveredExceptAtPuncturedIndex(t *testing.T) {
	random := &generator{}
	for punctured := range leafCount {
		var keyPairs [treeDepth][2]block
		var chosenKeys [treeDepth]block
		for level := range keyPairs {
			keyPairs[level] = [2]block{random.generateBlock(), random.generateBlock()}
			chosenKeys[level] = keyPairs[level][1-punctured>>level&1]
		}
		expected, message := buildTree(digest{}, random.generateBlock(), keyPairs[:])
		actual, isConsistent := recoverTree(digest{}, punctured, chosenKeys[:], message)
		for index := range expected {
			if isConsistent != 1 || (actual[index^punctured] == expected[index]) != (index != punctured) {
				t.Errorf("punctured index %d: seed %d is wrong or leaked, isConsistent %d", punctured, index, isConsistent)
			}
		}
		for level := range treeDepth {
			edited := slices.Clone(message)
			edited[(2*level+1-punctured>>level&1)*blockSize] ^= 1
			if _, isConsistent := recoverTree(digest{}, punctured, chosenKeys[:], edited); isConsistent != 0 {
				t.Errorf("punctured index %d: a wrong sum at level %d was accepted", punctured, level)
			}
		}
	}
}

func TestExtensionRowsAreCorrelatedAndNeverRepeat(t *testing.T) {
	sender, receiver := newExtensionPair(&generator{})
	seenRows := map[block]bool{}
	for range 2 {
		aliceBatch, bobBatch := extendBoth(sender, receiver)
		var aliceRows, bobRows [otCount]block
		choiceSum := 0
		for instance := range batchSize {
			activeBackend.transposeRows(&aliceRows, &aliceBatch.columns, instance)
			activeBackend.transposeRows(&bobRows, &bobBatch.columns, instance)
			for row, expected := range bobRows {
				choice := getBit(bobBatch.choices[:], instance*otCount+row)
				choiceSum += choice
				xorIf(choice, expected[:], sender.delta[:])
				if aliceRows[row] != expected || seenRows[expected] {
					t.Fatalf("instance %d, row %d is wrong or repeated", instance, row)
				}
				seenRows[expected] = true
			}
		}
		if deviation := choiceSum - batchSize*otCount/2; deviation < -300 || deviation > 300 {
			t.Errorf("%d of %d choice bits are set", choiceSum, batchSize*otCount)
		}
	}
}

// Bob uses another choice bit for one OT in one tree, and otherwise follows the protocol. Roy's
// check lets that pass only if Bob guesses that tree's bits of Δ, which here means all zero.
func TestExtensionCheckRejectsInconsistentChoices(t *testing.T) {
	random := &generator{}
	for tree := 1; tree < treeCount; tree += 3 {
		sender, receiver := newExtensionPair(random)
		message := make([]byte, extensionMessageSize)
		batch := receiver.extendBatch(message)
		message[(tree-1)*columnSize+tree] ^= 1
		receiver.batchCount--
		receiver.proveBatch(batch, message)

		var expected error
		for level := range treeDepth {
			if getBit(sender.delta[:], tree*treeDepth+level) == 1 {
				expected = ErrExtensionCheck
			}
		}
		if _, err := sender.extendBatch(message); !errors.Is(err, expected) {
			t.Errorf("tree %d: got %v, expected %v", tree, err, expected)
		}
	}
}

func TestExtensionChallengeBindsCorrectionsAndSetup(t *testing.T) {
	edited := make([]byte, correctionsSize)
	edited[correctionsSize-1] = 1
	challenges := map[digest]bool{
		new(extension).deriveChallenge(make([]byte, correctionsSize)): true,
		new(extension).deriveChallenge(edited):                        true,
		(&extension{batchCount: 1}).deriveChallenge(edited):           true,
		(&extension{transcript: digest{1}}).deriveChallenge(edited):   true,
	}
	if len(challenges) != 4 {
		t.Errorf("got %d distinct challenges, expected 4", len(challenges))
	}
}

func TestEqualRowsGiveDistinctPads(t *testing.T) {
	var pads rowPads
	seenBlocks := map[block]bool{}
	for key := range byte(2) {
		activeBackend.expandRows(&pads, block{key}, new([otCount]block))
		for i := range pads {
			for pad := range slices.Chunk(pads[i][:], blockSize) {
				seenBlocks[block(pad)] = true
			}
		}
	}
	if expected := 2 * maskedRowsSize / blockSize; len(seenBlocks) != expected {
		t.Errorf("got %d distinct blocks, expected %d", len(seenBlocks), expected)
	}
}

func TestHashEncodingIsUnambiguous(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	hashes := map[digest]bool{
		hashValues("x", a, b): true, hashValues("x", []byte("ab")): true, hashValues("xa", b): true,
		hashValues("x", a, b, nil): true, hashValues("x", nil, a, b): true,
	}
	if len(hashes) != 5 {
		t.Errorf("got %d distinct hashes, expected 5", len(hashes))
	}
}
