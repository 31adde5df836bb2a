package dkls

import (
	"crypto/cipher"
	"encoding/binary"
	"math/bits"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// The trees of the digit VOLE: steps 1 to 4 of journal/digit-vole.md. Alice knows all the leaves of a digit's tree, and Bob all
// but the one that his digit indexes. He stores node x at the position x XOR digit, so no address depends on the digit.
const (
	digitBits  = 8
	digitRadix = 1 << digitBits
	// groupSize is the number of trees that are computed together.
	groupSize = 4
	// padBlockCount is the length of a leaf's pad, which has rowWidth elements.
	padBlockCount = rowWidth * residueSize / blockSize
)

type (
	// groupBlocks holds one block of each tree of a group, and groupWords the two 64-bit words of those blocks.
	groupBlocks [groupSize]block
	groupWords  [groupSize][2]uint64
	groupNodes  [digitRadix]groupBlocks

	// groupKeys holds the public AES keys of a group. Each hashes only one node that Bob lacks (Lemma 4).
	groupKeys struct {
		levels [digitBits - 1]groupBlocks
		pads   [padBlockCount]groupBlocks
	}

	// halfSums holds the sums of the low and of the high 32 bits of each word.
	halfSums struct{ low, high groupWords }
	// padSums holds Σ r_x and Σ x·r_x for one block of the pads r_x.
	padSums struct{ plain, weighted halfSums }

	// digitRow holds one element for each input, and one for the check.
	digitRow = [rowWidth]residue
	// leafSums holds Σ r_x and Σ x·r_x modulo q.
	leafSums struct{ plain, weighted digitRow }
)

// treeGroup is the workspace for groupSize trees.
type treeGroup struct {
	nodes groupNodes
	// digits holds Bob's digit of each tree twice. It is zero for Alice.
	digits groupWords
}

// buildTrees is Alice's side. rows has the OTs of the group's digits. It writes the tree corrections.
func (g *treeGroup) buildTrees(keys *groupKeys, delta *block, rows []block, corrections []digitCorrections) {
	g.digits = groupWords{}
	for tree := range groupSize {
		g.nodes[0][tree], g.nodes[1][tree] = rows[tree*digitBits], rows[tree*digitBits]
		g.nodes[1][tree].xorBlock(delta)
	}
	for level := 1; level < digitBits; level++ {
		for tree, sum := range activeBackend.expandLevel(&g.nodes, 1<<level, &keys.levels[level-1], &groupWords{}) {
			sum.xorBlock(delta) // A level XORs to Δ, so this is the sum of its lower half.
			sum.xorBlock(&rows[tree*digitBits+level])
			corrections[tree].levels[level-1] = sum
		}
	}
}

// recoverTrees is Bob's side. Each byte of choices has the choice bits of one digit. Position 0 gets an unrelated value.
func (g *treeGroup) recoverTrees(keys *groupKeys, choices []byte, rows []block, corrections []digitCorrections) {
	for tree := range groupSize {
		digit := uint64(^choices[tree])
		g.nodes[0][tree], g.nodes[1][tree], g.digits[tree] = block{}, rows[tree*digitBits], [2]uint64{digit, digit}
	}
	for level := 1; level < digitBits; level++ {
		var swapMasks groupWords
		for tree := range swapMasks {
			mask := -(g.digits[tree][0] >> level & 1)
			swapMasks[tree] = [2]uint64{mask, mask}
		}
		for tree, sum := range activeBackend.expandLevel(&g.nodes, 1<<level, &keys.levels[level-1], &swapMasks) {
			sibling := &g.nodes[1<<level][tree] // It is wrong, and sum includes it.
			sibling.xorBlock(&sum)
			sibling.xorBlock(&corrections[tree].levels[level-1])
			sibling.xorBlock(&rows[tree*digitBits+level])
		}
	}
}

// sumLeaves hashes each leaf to its pad, and returns the sums of each tree.
func (g *treeGroup) sumLeaves(keys *groupKeys) (sums [groupSize]leafSums) {
	for column := range rowWidth {
		low := activeBackend.sumPads(&g.nodes, &keys.pads[2*column], &g.digits)
		high := activeBackend.sumPads(&g.nodes, &keys.pads[2*column+1], &g.digits)
		for tree := range sums {
			sums[tree].plain[column] = reduceSums(&low.plain, &high.plain, tree)
			sums[tree].weighted[column] = reduceSums(&low.weighted, &high.weighted, tree)
		}
	}
	return sums
}

// wrapFactor is 2^256 modulo q.
var wrapFactor = func() residue {
	root := modq.ConvertInteger(1 << 32)
	for range 3 {
		root = root.Multiply(root)
	}
	return root
}()

// reduceSums returns the sum of one tree's elements, which are little-endian integers of a low and a high block.
func reduceSums(lowBlock, highBlock *halfSums, tree int) residue {
	var encoded [residueSize]byte
	var excess uint64
	for index, sums := range [...]*halfSums{lowBlock, lowBlock, highBlock, highBlock} {
		low, high := sums.low[tree][index%2], sums.high[tree][index%2] // Both are below 2^48.
		word, carry := bits.Add64(low+excess, high<<32, 0)
		binary.BigEndian.PutUint64(encoded[residueSize-8*(index+1):], word)
		excess = high>>32 + carry
	}
	return modq.ConvertInteger(excess).MultiplyAdd(wrapFactor, modq.Load(encoded[:]))
}

// hashNode sets output to E(input) XOR input.
func hashNode(permutation cipher.Block, output, input *block) {
	permutation.Encrypt(output[:], input[:])
	output.xorBlock(input)
}

func (portableBackend) expandLevel(nodes *groupNodes, count int, keys *groupBlocks, swapMasks *groupWords) (upperSums groupBlocks) {
	input := new(block)
	for tree, key := range keys {
		permutation := newBlockCipher(key)
		for position := range count {
			parent, lower, upper := nodes[position][tree], &nodes[position][tree], &nodes[count+position][tree]
			low, high := parent.loadWords()
			input.storeWords(high, low^high) // σ
			hashNode(permutation, lower, input)
			xorIf(int(swapMasks[tree][0]&1), lower[:], parent[:])
			*upper = *lower
			upper.xorBlock(&parent)
			upperSums[tree].xorBlock(upper)
		}
	}
	return upperSums
}

func (portableBackend) sumPads(nodes *groupNodes, keys *groupBlocks, digits *groupWords) (sums padSums) {
	pad := new(block)
	for tree, key := range keys {
		permutation := newBlockCipher(key)
		for position := range nodes {
			hashNode(permutation, pad, &nodes[position][tree])
			for word, digit := range digits[tree] {
				index := uint64(position) ^ digit
				low, high := uint64(binary.LittleEndian.Uint32(pad[8*word:])), uint64(binary.LittleEndian.Uint32(pad[8*word+4:]))
				sums.plain.low[tree][word] += low
				sums.plain.high[tree][word] += high
				sums.weighted.low[tree][word] += index * low
				sums.weighted.high[tree][word] += index * high
			}
		}
	}
	return sums
}
