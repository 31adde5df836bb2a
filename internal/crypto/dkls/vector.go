package dkls

import "encoding/binary"

// vector holds one integer for each OT of a VOLE instance, in 32 little-endian bytes each. Operations
// read the integers modulo q, and write values below q.
type vector [vectorSize]byte

const vectorSize = otCount * residueSize

func (v *vector) getElement(row int) residue {
	data := (*[residueSize]byte)(v[row*residueSize:])
	return residue{
		binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:]),
		binary.LittleEndian.Uint64(data[16:]), binary.LittleEndian.Uint64(data[24:]),
	}.reduceOnce(0)
}

func (v *vector) setElement(row int, x residue) {
	data := (*[residueSize]byte)(v[row*residueSize:])
	binary.LittleEndian.PutUint64(data[:], x.l0)
	binary.LittleEndian.PutUint64(data[8:], x.l1)
	binary.LittleEndian.PutUint64(data[16:], x.l2)
	binary.LittleEndian.PutUint64(data[24:], x.l3)
}

// fill sets every element to x.
func (v *vector) fill(x residue) {
	v.setElement(0, x)
	for size := residueSize; size < len(v); size *= 2 {
		copy(v[size:], v[:size])
	}
}

// rowPads holds the random OT messages of one VOLE instance: rowWidth elements for each OT. One row
// of the extension yields all the elements of an OT, so one choice bit governs them all.
type rowPads [rowWidth]vector

// backend computes the operations that a VOLE instance repeats for each OT. All run in constant time,
// and all backends give the same results. A result must not alias an input unless it is updated in place.
type backend interface {
	// transposeRows extracts the rows that belong to one VOLE instance.
	transposeRows(rows *[otCount]block, columns *matrix, instance int)

	// expandRows breaks the correlation between the rows of the OT extension.
	//
	// The hash is H(x, t) = π(π(x) ⊕ t) ⊕ π(x), which is tweakable correlation robust (Guo, Katz, Wang
	// and Yu, ePrint 2019/074). The tweak t holds the row index and the block index, and blocks 2i and
	// 2i+1 form element i. π is AES under key, which is public and differs for each VOLE instance, so
	// that security does not degrade with the number of instances.
	expandRows(pads *rowPads, key block, rows *[otCount]block)

	// maskInput sets result[j] = x[j] − y[j] + input.
	maskInput(result, x, y *vector, input residue)
	// addSelected adds bits[j]·x[j] to sum[j]. Each element of bits is 0 or 1.
	addSelected(sum, bits, x *vector)
	// combineRows sets result[j] = combineRow(theta, row j of rows).
	combineRows(result *vector, theta *[inputCount]residue, rows *rowPads)
	// computeInnerProduct returns Σ x[j]·y[j].
	computeInnerProduct(x, y *vector) residue
	// sumSelected returns Σ bits[j]·x[j]. Each element of bits is 0 or 1.
	sumSelected(bits, x *vector) residue
}

var activeBackend = selectBackend()
