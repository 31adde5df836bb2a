package dkls

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"unsafe"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// The digit VOLE is a random VOLE with one row for each 8 of Bob's choice bits. It is this project's own composition.
// journal/digit-vole.md has the protocol and the security argument, to whose steps and lemmas the comments refer.
const (
	// digitCount digits use the first 448 OTs of an instance. The first headDigitCount have the weights 256^j.
	digitCount     = 56
	headDigitCount = residueSize * 8 / digitBits
	groupCount     = digitCount / groupSize

	digitMessageSize = int(unsafe.Sizeof(digitMessage{}))
)

// digitMessage is Alice's message for one instance. Its fields are byte arrays, so its memory is its encoding.
type digitMessage struct {
	digits [digitCount]digitCorrections
	eta    [residueSize]byte
	mu     digest
}

// digitCorrections holds the t_l and the e_j of one digit. Elements are read modulo q; θ binds their exact bytes.
type digitCorrections struct {
	levels [digitBits - 1]block
	inputs [rowWidth][residueSize]byte
}

// getDigitMessage returns the message of an instance, which aliases messages.
func getDigitMessage(messages []byte, instance int) *digitMessage {
	return (*digitMessage)(unsafe.Pointer((*[digitMessageSize]byte)(messages[instance*digitMessageSize:])))
}

// getBytes returns the memory of value, which must consist of byte arrays.
func getBytes[Value any](value *Value) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// digitShares is one party's result before the gadget exists. Alice's v_j and Bob's d_j sum to digits[j]·inputs.
type digitShares struct {
	// Only Alice has inputs, and only Bob has digits.
	inputs digitRow
	digits [digitCount]uint8
	rows   [digitCount]digitRow
}

// digitBatch holds the shares of a batch's instances.
type digitBatch [batchSize]digitShares

// digitWorkspace holds the buffers for one instance at a time.
type digitWorkspace struct {
	group treeGroup
	keys  [groupCount]groupKeys
	rows  [otCount]block
}

// loadInstance transposes the rows of an instance and derives its keys. It returns the instance's ID, which binds the whole OT transcript.
func (w *digitWorkspace) loadInstance(id batchID, batch *otBatch, instance int) digest {
	activeBackend.transposeRows(&w.rows, &batch.columns, instance)

	// The keys of a channel are one permutation of distinct counters. With two equal keys, Bob could learn Δ.
	var counter block
	//guard:effect S10 TestDigitKeysOfAChannelAreDistinct
	binary.BigEndian.PutUint64(counter[:], id.index)
	//guard:effect S10 TestDigitKeysOfAChannelAreDistinct
	binary.BigEndian.PutUint32(counter[8:], uint32(instance))
	seed, keys := hashValues("digit-keys", id.channel[:]), getBytes(&w.keys)
	clear(keys)
	//guard:effect S10 TestDigitKeysOfAChannelAreDistinct
	cipher.NewCTR(newBlockCipher(block(seed[:])), counter[:]).XORKeyStream(keys, keys)

	return hashValues("digit-id", batch.transcript[:], encodeIndex(instance))
}

// multiplyAsAlice is steps 1, 3 and 5. It fills message and shares.
func (w *digitWorkspace) multiplyAsAlice(random *generator, delta *block, instanceID digest, message *digitMessage, shares *digitShares) {
	for column := range shares.inputs {
		uniform := random.generateBytes()
		//guard:effect S10 TestDigitVOLEOutputsAreSharesOfTheProduct
		shares.inputs[column] = modq.Load(uniform[:])
	}
	for group := range w.keys {
		first := group * groupSize
		w.group.buildTrees(&w.keys[group], delta, w.rows[first*digitBits:], message.digits[first:])
		for tree, sums := range w.group.sumLeaves(&w.keys[group]) {
			for column, input := range shares.inputs {
				input.Subtract(sums.plain[column]).Store(message.digits[first+tree].inputs[column][:]) // e_j = a − u_j
			}
			shares.rows[first+tree] = sums.weighted
		}
	}
	message.proveInputs(instanceID, shares)
}

// deriveTheta binds the tree corrections as well as the input corrections (Lemma 1).
func (m *digitMessage) deriveTheta(instanceID digest) [inputCount]residue {
	return deriveTheta(instanceID, getBytes(&m.digits))
}

// proveInputs sets η and μ once the corrections are complete.
func (m *digitMessage) proveInputs(instanceID digest, shares *digitShares) {
	theta := m.deriveTheta(instanceID)
	combineRow(&theta, &shares.inputs).Store(m.eta[:])
	m.mu = hashDigitCheck(instanceID, func(digit int) residue { return combineRow(&theta, &shares.rows[digit]) })
}

func hashDigitCheck(instanceID digest, computeValue func(digit int) residue) digest {
	var values [digitCount * residueSize]byte
	for digit := range digitCount {
		computeValue(digit).Store(values[digit*residueSize:])
	}
	return hashValues("digit-check", instanceID[:], values[:])
}

// multiplyAsBob is steps 2, 4 and 5. choices has the instance's choice bits. It fills shares, which are valid only without an error.
func (w *digitWorkspace) multiplyAsBob(choices []byte, instanceID digest, message *digitMessage, shares *digitShares) error {
	for group := range w.keys {
		first := group * groupSize
		w.group.recoverTrees(&w.keys[group], choices[first:], w.rows[first*digitBits:], message.digits[first:])
		for tree, sums := range w.group.sumLeaves(&w.keys[group]) {
			digit := w.group.digits[tree][0]
			shares.digits[first+tree] = uint8(digit)
			for column := range rowWidth { // d_j = p_j·(Σ r_x + e_j) − Σ x·r_x, in which the pad at p_j cancels.
				corrected := sums.plain[column].Add(modq.Load(message.digits[first+tree].inputs[column][:]))
				shares.rows[first+tree][column] = modq.ConvertInteger(digit).Multiply(corrected).Subtract(sums.weighted[column])
			}
		}
	}
	theta, eta := message.deriveTheta(instanceID), modq.Load(message.eta[:])
	mu := hashDigitCheck(instanceID, func(digit int) residue {
		return modq.ConvertInteger(uint64(shares.digits[digit])).Multiply(eta).Subtract(combineRow(&theta, &shares.rows[digit]))
	})
	//guard:reject S10 TestDigitCheckPassesOnlyForAGuessedDigit TestDigitCheckRejectsWrongTrees
	if subtle.ConstantTimeCompare(mu[:], message.mu[:]) != 1 {
		return ErrVOLECheck
	}
	return nil
}

// gadgetSeed is Bob's message of step 6. Alice must not know it before her whole batch has passed (Lemma 2).
type gadgetSeed [32]byte

type digitGadget [digitCount]residue

func (s *gadgetSeed) deriveGadget() (gadget digitGadget) {
	gadget[0] = modq.ConvertInteger(1)
	for digit := 1; digit < headDigitCount; digit++ {
		gadget[digit] = gadget[digit-1].Multiply(modq.ConvertInteger(digitRadix))
	}
	for digit := headDigitCount; digit < digitCount; digit++ {
		uniform := hashValues("digit-gadget", s[:], encodeIndex(digit))
		//guard:effect S10 TestDigitVOLEMatchesItsSpecification
		gadget[digit] = modq.Load(uniform[:])
	}
	return gadget
}

// sumRows returns Alice's c or Bob's d.
func (g *digitGadget) sumRows(shares *digitShares) (sums [inputCount]residue) {
	for digit, weight := range g {
		for column := range sums {
			sums[column] = weight.MultiplyAdd(shares.rows[digit][column], sums[column])
		}
	}
	return sums
}

// sumDigits returns Bob's b.
func (g *digitGadget) sumDigits(shares *digitShares) (sum residue) {
	for digit, weight := range g {
		sum = weight.MultiplyAdd(modq.ConvertInteger(uint64(shares.digits[digit])), sum)
	}
	return sum
}
