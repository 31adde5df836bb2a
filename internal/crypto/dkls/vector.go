package dkls

import "github.com/cuvane/cuvane/internal/crypto/modq"

type (
	residue = modq.Element
	// vector holds one integer for each OT of a VOLE instance.
	vector = modq.Vector
)

const (
	residueSize = modq.ElementSize
	vectorSize  = modq.VectorSize
)

// rowPads holds the random OT messages of one VOLE instance: rowWidth elements for each OT. One row
// of the extension yields all the elements of an OT, so one choice bit governs them all.
type rowPads [rowWidth]vector

// backend computes the bit operations that a VOLE instance repeats for each OT or leaf. All run in constant time,
// and all backends give the same results.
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

	// expandLevel replaces each of the first count nodes s with h(key, σ(s)), and stores that XOR s at count positions further.
	// A swap mask of all ones exchanges the two. It returns the XOR of the nodes from count on.
	expandLevel(nodes *groupNodes, count int, keys *groupBlocks, swapMasks *groupWords) (upperSums groupBlocks)

	// sumPads hashes each leaf s to one block h(key, s) of its pad. A leaf's index is its position XOR its tree's digit.
	sumPads(nodes *groupNodes, keys *groupBlocks, digits *groupWords) padSums
}

var activeBackend = listBackends()[0]
