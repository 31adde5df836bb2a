package dkls

import (
	"crypto/cipher"
	"encoding/binary"
)

const blocksPerRow = rowSize / blockSize

// rowPads holds the random OT messages of one VOLE instance: rowWidth elements for each OT. One row
// of the extension yields all the elements of an OT, so one choice bit governs them all.
type rowPads [otCount * blocksPerRow]block

// expandRows breaks the correlation between the rows of the OT extension. It overwrites rows.
//
// The hash is H(x, t) = π(π(x) ⊕ t) ⊕ π(x), which is tweakable correlation robust (Guo, Katz, Wang
// and Yu, ePrint 2019/074). The tweak t holds the row index and the block index. π is AES under a
// public key that differs for each VOLE instance, so that security does not degrade with the number
// of instances.
func (pads *rowPads) expandRows(permutation cipher.Block, rows *[otCount]block) {
	encryptBlocks(permutation, rows[:])
	for row := range rows {
		low, high := rows[row].loadWords()
		for part := range blocksPerRow {
			pads[row*blocksPerRow+part].storeWords(low^uint64(row), high^uint64(part))
		}
	}
	encryptBlocks(permutation, pads[:])
	for row := range rows {
		for part := range blocksPerRow {
			pads[row*blocksPerRow+part].xorBlock(&rows[row])
		}
	}
}

// getElement returns one element of the message of the OT at row.
func (pads *rowPads) getElement(row, index int) residue {
	high, low := &pads[row*blocksPerRow+2*index], &pads[row*blocksPerRow+2*index+1]
	var x residue
	x.l0, x.l1 = low.loadWords()
	x.l2, x.l3 = high.loadWords()
	return x.reduceOnce(0)
}

func encryptBlocks(permutation cipher.Block, blocks []block) {
	for i := range blocks {
		permutation.Encrypt(blocks[i][:], blocks[i][:])
	}
}

func (b *block) loadWords() (low, high uint64) {
	return binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
}

func (b *block) storeWords(low, high uint64) {
	binary.LittleEndian.PutUint64(b[:], low)
	binary.LittleEndian.PutUint64(b[8:], high)
}

func (b *block) xorBlock(other *block) {
	low, high := b.loadWords()
	otherLow, otherHigh := other.loadWords()
	b.storeWords(low^otherLow, high^otherHigh)
}
