package dkls

import (
	"crypto/cipher"
	"crypto/subtle"
	"sync"
)

// Parameters of Protocol 5.2.
const (
	otCount    = 512            // ξ
	inputCount = 2              // ℓ: the nonce share and the key share
	rowWidth   = inputCount + 1 // ℓ + ρ; the last element masks the check
	rowSize    = rowWidth * residueSize

	// Alice's message holds ã, η and μ.
	maskedRowsSize  = otCount * rowSize
	voleMessageSize = maskedRowsSize + residueSize + digestSize
)

// aliceCorrelation and bobCorrelation are the two outputs of one VOLE instance. They have the same
// id and satisfy c[i] + d[i] = a[i]·b, where a and b are uniform. Each is used at most once.
type (
	aliceCorrelation struct {
		id   digest
		a, c [inputCount]residue
	}
	bobCorrelation struct {
		id digest
		b  residue
		d  [inputCount]residue
	}
)

// getGadget returns the gadget vector g. It is a constant, so that neither party can influence it
// (footnote a of Protocol 5.2).
var getGadget = sync.OnceValue(func() *[otCount]residue {
	gadget := new([otCount]residue)
	for row := range gadget {
		uniform := hashValues("vole-gadget", encodeIndex(row))
		gadget[row] = loadResidue(uniform[:])
	}
	return gadget
})

// voleWorkspace holds the buffers for one VOLE instance at a time.
type voleWorkspace struct {
	rows, flippedRows [otCount]block
	pads              [2]rowPads
	checkValues       [otCount * residueSize]byte // the vector μ
}

// loadInstance transposes the rows of an instance. It returns the instance's ID, which is the
// paper's sid and binds the whole OT transcript, and the permutation for its row hash.
func (w *voleWorkspace) loadInstance(batch *otBatch, instance int) (digest, cipher.Block) {
	batch.columns.transposeRows(instance, &w.rows)
	id := hashValues("vole-id", batch.transcript[:], encodeIndex(instance))
	key := hashValues("vole-permutation", id[:])
	return id, newBlockCipher(block(key[:]))
}

func deriveTheta(id digest, maskedRows []byte) (theta [inputCount]residue) {
	seed := hashValues("vole-challenge", id[:], maskedRows)
	for i := range theta {
		uniform := hashValues("vole-theta", seed[:], encodeIndex(i))
		theta[i] = loadResidue(uniform[:])
	}
	return theta
}

// combineRow returns row[ℓ] + Σ θ_i·row[i].
func combineRow(theta *[inputCount]residue, row *[rowWidth]residue) residue {
	sum := accumulator{low: row[inputCount]}
	for i := range theta {
		sum.addProduct(theta[i], row[i])
	}
	return sum.reduce()
}

func (w *voleWorkspace) hashCheckValues(id digest) digest {
	return hashValues("vole-check", id[:], w.checkValues[:])
}

// multiplyAsAlice is steps 2 and 3 of Protocol 5.2, on random inputs. It fills message.
func (w *voleWorkspace) multiplyAsAlice(random *generator, delta block, batch *otBatch, instance int, message []byte) aliceCorrelation {
	id, permutation := w.loadInstance(batch, instance)
	w.flippedRows = w.rows
	for row := range w.flippedRows {
		w.flippedRows[row].xorBlock(&delta)
	}
	w.pads[0].expandRows(permutation, &w.rows)        // α⁰
	w.pads[1].expandRows(permutation, &w.flippedRows) // α¹

	var inputs [rowWidth]residue // a ‖ â
	for i := range inputs {
		uniform := random.generateBytes()
		inputs[i] = loadResidue(uniform[:])
	}
	for row := range otCount {
		for i := range inputs { // ã = α⁰ − α¹ + (a ‖ â)
			masked := w.pads[0].getElement(row, i).subtract(w.pads[1].getElement(row, i)).add(inputs[i])
			masked.store(message[row*rowSize+i*residueSize:])
		}
	}
	return w.proveInputs(id, &inputs, message)
}

// proveInputs completes step 3 once message holds ã: it computes θ, η, μ and c.
func (w *voleWorkspace) proveInputs(id digest, inputs *[rowWidth]residue, message []byte) aliceCorrelation {
	theta := deriveTheta(id, message[:maskedRowsSize])
	gadget := getGadget()
	var sums [inputCount]accumulator
	for row := range otCount {
		var alpha [rowWidth]residue
		for i := range alpha {
			alpha[i] = w.pads[0].getElement(row, i)
		}
		combineRow(&theta, &alpha).store(w.checkValues[row*residueSize:])
		for i := range sums {
			sums[i].addProduct(gadget[row], alpha[i])
		}
	}
	combineRow(&theta, inputs).store(message[maskedRowsSize:]) // η
	mu := w.hashCheckValues(id)
	copy(message[maskedRowsSize+residueSize:], mu[:])

	correlation := aliceCorrelation{id: id, a: [inputCount]residue(inputs[:])}
	for i := range sums {
		correlation.c[i] = residue{}.subtract(sums[i].reduce()) // c = −Σ g_j·α⁰_j
	}
	return correlation
}

// multiplyAsBob is steps 1 and 4 of Protocol 5.2. Elements of message are read modulo q; the
// challenge binds their exact bytes.
func (w *voleWorkspace) multiplyAsBob(batch *otBatch, instance int, message []byte) (bobCorrelation, error) {
	id, permutation := w.loadInstance(batch, instance)
	w.pads[0].expandRows(permutation, &w.rows) // γ
	theta := deriveTheta(id, message[:maskedRowsSize])
	eta := loadResidue(message[maskedRowsSize:])

	gadget := getGadget()
	correlation := bobCorrelation{id: id}
	var sums [inputCount]accumulator
	for row := range otCount {
		choice := uint64(getBit(batch.choices[:], instance*otCount+row))
		correlation.b = correlation.b.add(gadget[row].multiplyByBit(choice)) // b = ⟨g, β⟩
		var shares [rowWidth]residue
		for i := range shares { // ḋ ‖ d̂ = γ + β·ã
			masked := loadResidue(message[row*rowSize+i*residueSize:])
			shares[i] = w.pads[0].getElement(row, i).add(masked.multiplyByBit(choice))
		}
		combineRow(&theta, &shares).subtract(eta.multiplyByBit(choice)).store(w.checkValues[row*residueSize:]) // μ′
		for i := range sums {
			sums[i].addProduct(gadget[row], shares[i])
		}
	}
	mu := w.hashCheckValues(id)
	if subtle.ConstantTimeCompare(mu[:], message[maskedRowsSize+residueSize:]) != 1 {
		return bobCorrelation{}, ErrVOLECheck
	}
	for i := range sums {
		correlation.d[i] = sums[i].reduce() // d = Σ g_j·ḋ_j
	}
	return correlation, nil
}
