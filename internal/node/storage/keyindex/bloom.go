package keyindex

import (
	"encoding/binary"
	"math/bits"
)

// A filter has 21 bits for each key.
const filterBlockSize, keysPerFilterBlock = 16, 6

const goldenRatio = 0x9e3779b97f4a7c15

// A Filter keeps all bits of a key in one block, so that a lookup costs one cache miss. An empty
// filter may contain any key. Run files store filters, so the choice of bits must never change.
type Filter []byte

// NewFilter returns a filter for keyCount keys.
func NewFilter(keyCount int) Filter {
	return make(Filter, (1+keyCount/keysPerFilterBlock)*filterBlockSize)
}

// computeMasks returns four bits for each word of a block. The multiplication makes them independent
// of the high bits of hash, which select the block.
func computeMasks(hash uint64) (first, second uint64) {
	hash *= goldenRatio
	return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63),
		1<<(hash>>34&63) | 1<<(hash>>28&63) | 1<<(hash>>22&63) | 1<<(hash>>16&63)
}

// locateBlock returns nil if f is empty.
func (f Filter) locateBlock(hash uint64) *[filterBlockSize]byte {
	if len(f) == 0 {
		return nil
	}
	index, _ := bits.Mul64(hash, uint64(len(f)/filterBlockSize))
	return (*[filterBlockSize]byte)(f[index*filterBlockSize:])
}

// MayContain is false only if hash was not added.
func (f Filter) MayContain(hash uint64) bool {
	block := f.locateBlock(hash)
	first, second := computeMasks(hash)
	return block == nil || first&^binary.LittleEndian.Uint64(block[:])|second&^binary.LittleEndian.Uint64(block[8:]) == 0
}

// Add requires a filter that is not empty.
func (f Filter) Add(hash uint64) {
	block := f.locateBlock(hash)
	first, second := computeMasks(hash)
	binary.LittleEndian.PutUint64(block[:], binary.LittleEndian.Uint64(block[:])|first)
	binary.LittleEndian.PutUint64(block[8:], binary.LittleEndian.Uint64(block[8:])|second)
}
