package dkls

import (
	"bytes"
	"crypto/aes"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// digitInstance is one instance of the digit VOLE, with the message of an honest Alice.
type digitInstance struct {
	id         digest
	delta      block
	choices    []byte
	alice, bob digitWorkspace
	message    digitMessage
	shares     digitShares
}

func newDigitInstance(seed byte, instance int) *digitInstance {
	random := &generator{key: [32]byte{seed}}
	sender, receiver := newExtensionPair(random)
	aliceBatch, bobBatch := extendBoth(sender, receiver)
	d := &digitInstance{delta: sender.delta, choices: bobBatch.choices[instance*otCount/digitBits:]}
	d.id = d.alice.loadInstance(batchID{}, aliceBatch, instance)
	d.bob.loadInstance(batchID{}, bobBatch, instance)
	d.alice.multiplyAsAlice(random, &d.delta, d.id, &d.message, &d.shares)
	return d
}

// setDigit gives Bob the OTs of another digit.
func (d *digitInstance) setDigit(index int, digit uint8) {
	d.choices[index] = ^digit
	for row := index * digitBits; row < (index+1)*digitBits; row++ {
		d.bob.rows[row] = d.alice.rows[row]
		xorIf(getBit(d.choices, row), d.bob.rows[row][:], d.delta[:])
	}
}

func (d *digitInstance) receiveMessage(message *digitMessage) (*digitShares, error) {
	shares := new(digitShares)
	return shares, d.bob.multiplyAsBob(d.choices, d.id, message, shares)
}

func assertDigitProduct(t *testing.T, alice, bob *digitShares) {
	t.Helper()
	gadget := (&gadgetSeed{1}).deriveGadget()
	b, c, d := gadget.sumDigits(bob), gadget.sumRows(alice), gadget.sumRows(bob)
	for i := range inputCount {
		if c[i].Add(d[i]) != alice.inputs[i].Multiply(b) {
			t.Errorf("input %d: c + d differs from a·b", i)
		}
	}
}

func TestDigitVOLEOutputsAreSharesOfTheProduct(t *testing.T) {
	seenValues := map[residue]bool{}
	for instance := range batchSize {
		d := newDigitInstance(byte(instance), instance)
		for index := range batchSize { // The instances together have every digit.
			d.setDigit(index, uint8(instance*batchSize+index))
		}
		bob := requireValue(d.receiveMessage(&d.message))
		assertDigitProduct(t, &d.shares, bob)
		for _, input := range d.shares.inputs {
			seenValues[input] = true
		}
	}
	if len(seenValues) != batchSize*rowWidth {
		t.Errorf("got %d distinct inputs, expected %d", len(seenValues), batchSize*rowWidth)
	}
}

func convertResidue(x residue) *big.Int {
	var encoded [residueSize]byte
	x.Store(encoded[:])
	return new(big.Int).SetBytes(encoded[:])
}

// The expected values follow the text of journal/digit-vole.md, with crypto/aes and math/big.
func TestDigitVOLEMatchesItsSpecification(t *testing.T) {
	hash := func(key, input block) (output block) {
		requireValue(aes.NewCipher(key[:])).Encrypt(output[:], input[:])
		output.xorBlock(&input)
		return output
	}
	d := newDigitInstance(1, 3)
	for _, digit := range []int{0, 5, digitCount - 1} {
		keys, tree, rows := &d.alice.keys[digit/groupSize], digit%groupSize, d.alice.rows[digit*digitBits:]
		nodes := []block{rows[0], rows[0]}
		nodes[1].xorBlock(&d.delta)
		for level := 1; level < digitBits; level++ {
			expected := rows[level]
			for y, parent := range slices.Clone(nodes) {
				sigma := block(slices.Concat(parent[8:], parent[:8]))
				xorIf(1, sigma[8:], parent[8:])
				nodes[y] = hash(keys.levels[level-1][tree], sigma)
				parent.xorBlock(&nodes[y])
				nodes = append(nodes, parent)
				expected.xorBlock(&nodes[y])
			}
			if d.message.digits[digit].levels[level-1] != expected {
				t.Errorf("digit %d: t_%d is wrong", digit, level)
			}
		}
		for column := range rowWidth {
			e, v := convertResidue(d.shares.inputs[column]), new(big.Int)
			for x, leaf := range nodes {
				low, high := hash(keys.pads[2*column][tree], leaf), hash(keys.pads[2*column+1][tree], leaf)
				encoded := slices.Concat(low[:], high[:])
				slices.Reverse(encoded)
				pad := new(big.Int).SetBytes(encoded)
				e.Sub(e, pad)
				v.Add(v, pad.Mul(pad, big.NewInt(int64(x))))
			}
			if !bytes.Equal(e.Mod(e, groupOrder).FillBytes(make([]byte, residueSize)), d.message.digits[digit].inputs[column][:]) ||
				v.Mod(v, groupOrder).Cmp(convertResidue(d.shares.rows[digit][column])) != 0 {
				t.Errorf("digit %d, column %d: e or v is wrong", digit, column)
			}
		}
	}

	seed := gadgetSeed{7}
	for digit, weight := range seed.deriveGadget() {
		expected := new(big.Int).Lsh(big.NewInt(1), uint(8*digit))
		if digit >= 32 {
			expected.SetBytes(new(hashValues("digit-gadget", seed[:], encodeIndex(digit)))[:])
		}
		if convertResidue(weight).Cmp(expected.Mod(expected, groupOrder)) != 0 {
			t.Errorf("weight %d is wrong", digit)
		}
	}
}

func TestReduceSumsAcceptsTheLargestPads(t *testing.T) {
	const weight = digitRadix * (digitRadix - 1) / 2
	sum := [2]uint64{weight * (1<<32 - 1), weight * (1<<32 - 1)}
	sums := halfSums{low: groupWords{sum}, high: groupWords{sum}}
	if expected := modq.Load(bytes.Repeat([]byte{0xff}, residueSize)).Multiply(modq.ConvertInteger(weight)); reduceSums(&sums, &sums, 0) != expected {
		t.Error("the sum differs from 32,640·(2^256 − 1)")
	}
}

func TestDigitKeysOfAChannelAreDistinct(t *testing.T) {
	seenKeys, workspace, count := map[block]bool{}, new(digitWorkspace), 0
	for _, id := range []batchID{{}, {index: 1}, {index: 1 << 32}, {channel: digest{1}}} {
		for instance := range batchSize {
			workspace.loadInstance(id, new(otBatch), instance)
			for key := range slices.Chunk(getBytes(&workspace.keys), blockSize) {
				seenKeys[block(key)], count = true, count+1
			}
		}
	}
	if len(seenKeys) != count || count != 4*batchSize*digitCount*13 {
		t.Errorf("%d of %d keys are distinct", len(seenKeys), count)
	}
}

// A dishonest Bob may choose equal rows. If two trees or levels shared a key, the XOR of two corrections would be 0 or Δ.
func TestEqualRowsRevealNothingOfDelta(t *testing.T) {
	d := newDigitInstance(2, 0)
	for row := range d.alice.rows {
		d.alice.rows[row] = block{}
		xorIf(row/digitBits%2, d.alice.rows[row][:], d.delta[:])
	}
	d.alice.multiplyAsAlice(&generator{}, &d.delta, d.id, &d.message, &d.shares)
	seenBlocks := map[block]bool{{}: true, d.delta: true}
	for part := range slices.Chunk(getBytes(&d.message.digits), blockSize) {
		correction := block(part)
		if seenBlocks[correction] {
			t.Fatal("two corrections differ by 0 or Δ")
		}
		seenBlocks[correction] = true
		correction.xorBlock(&d.delta)
		seenBlocks[correction] = true
	}
}

// Alice shifts her inputs in one digit, and proves for the shares that Bob has if his digit is her guess. The last shift cancels under
// the challenge of the unchanged message, so it needs the challenge to bind the input corrections.
func TestDigitCheckPassesOnlyForAGuessedDigit(t *testing.T) {
	const guess = 77
	d, one := newDigitInstance(3, 0), modq.ConvertInteger(1)
	theta := d.message.deriveTheta(d.id)
	for caseIndex, shifts := range []digitRow{{0: one}, {1: one}, {2: one}, {0: one, 2: residue{}.Subtract(theta[0])}} {
		index, message, shares := caseIndex*(digitCount-1)/3, d.message, d.shares
		for column, shift := range shifts {
			correction := message.digits[index].inputs[column][:]
			modq.Load(correction).Add(shift).Store(correction)
			shares.rows[index][column] = shares.rows[index][column].Subtract(shift.Multiply(modq.ConvertInteger(guess)))
		}
		message.proveInputs(d.id, &shares)
		for _, digit := range []uint8{0, guess - 1, guess, guess + 128, 255} {
			d.setDigit(index, digit)
			if bob, err := d.receiveMessage(&message); (err == nil) != (digit == guess) {
				t.Errorf("case %d, digit %d: got %v", caseIndex, digit, err)
			} else if err == nil {
				assertDigitProduct(t, &shares, bob)
			}
		}
	}
}

// Alice changes a tree correction. She either proves as usual, or for the shares that Bob has if his digit is her guess.
func TestDigitCheckRejectsWrongTrees(t *testing.T) {
	const guess = 200
	d := newDigitInstance(4, 0)
	for level := range digitBits - 1 {
		index, message, shares := level*9, d.message, d.shares
		message.digits[index].levels[level][level] ^= 1
		if message.deriveTheta(d.id) == d.message.deriveTheta(d.id) {
			t.Fatalf("θ does not bind t_%d", level+1)
		}
		d.setDigit(index, guess)
		message.proveInputs(d.id, &shares)
		guessed, err := d.receiveMessage(&message)
		if !errors.Is(err, ErrVOLECheck) {
			t.Errorf("t_%d: got %v, expected ErrVOLECheck", level+1, err)
		}

		for column, input := range shares.inputs {
			shares.rows[index][column] = input.Multiply(modq.ConvertInteger(guess)).Subtract(guessed.rows[index][column])
		}
		message.proveInputs(d.id, &shares)
		assertDigitProduct(t, &shares, requireValue(d.receiveMessage(&message)))
		for bit := range digitBits {
			d.setDigit(index, guess^1<<bit)
			if _, err := d.receiveMessage(&message); !errors.Is(err, ErrVOLECheck) {
				t.Errorf("t_%d, guess wrong in bit %d: got %v, expected ErrVOLECheck", level+1, bit, err)
			}
		}
	}
}

func TestDigitChallengeBindsTheOTTranscript(t *testing.T) {
	ids := map[digest]bool{}
	for _, batch := range []*otBatch{{}, {transcript: digest{1}}} {
		for instance := range 2 {
			ids[new(digitWorkspace).loadInstance(batchID{}, batch, instance)] = true
		}
	}
	if message := new(digitMessage); len(ids) != 4 || message.deriveTheta(digest{}) == message.deriveTheta(digest{1}) {
		t.Errorf("got %d distinct instance IDs, expected 4, or θ ignores the ID", len(ids))
	}
}

// FuzzDigitMessage XORs edit into an honest message. Only η has a second encoding, and no edit finds it.
func FuzzDigitMessage(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		f.Add(uint16(random.IntN(digitMessageSize)), []byte{1 << random.IntN(8)})
	}
	f.Add(uint16(digitMessageSize-digestSize-1), []byte{1})
	f.Add(uint16(digitMessageSize-1), []byte{1})
	f.Add(uint16(0), []byte{})
	d := newDigitInstance(5, 0)
	f.Fuzz(func(t *testing.T, offset uint16, edit []byte) {
		message := d.message
		for i, mask := range edit {
			getBytes(&message)[(int(offset)+i)%digitMessageSize] ^= mask
		}
		if _, err := d.receiveMessage(&message); (err == nil) != (message == d.message) {
			t.Errorf("got %v for the edit %x at offset %d", err, edit, offset)
		}
	})
}
