package dkls

import (
	"errors"
	"testing"
)

// Bob corrupts one tree's correction, and proves for the columns that Alice has if that tree's bits of Δ equal his guess. Lemma 4 of
// journal/digit-vole.md needs a guess that is wrong in any bit to fail, because that bounds the number of guesses.
func TestExtensionCheckPassesOnlyForAllGuessedBitsOfATree(t *testing.T) {
	for _, tree := range []int{1, treeCount - 1} {
		for wrongBits := range leafCount {
			sender, receiver := newExtensionPair(&generator{key: [32]byte{byte(tree)}})
			message := make([]byte, extensionMessageSize)
			batch := receiver.extendBatch(message)
			message[(tree-1)*columnSize] ^= 1
			for level := range treeDepth {
				index := tree*treeDepth + level
				batch.columns[index][0] ^= byte(getBit(sender.delta[:], index) ^ wrongBits>>level&1)
			}
			receiver.batchCount--
			receiver.proveBatch(batch, message)

			var expected error
			if wrongBits != 0 {
				expected = ErrExtensionCheck
			}
			if _, err := sender.extendBatch(message); !errors.Is(err, expected) {
				t.Errorf("tree %d, wrong bits %04b: got %v, expected %v", tree, wrongBits, err, expected)
			}
		}
	}
}
