package dkls

import "encoding/binary"

// The functions in this file run in constant time. Bit i of a byte string is bit i%8 of byte i/8.

func getBit(bits []byte, index int) int { return int(bits[index/8]>>(index%8)) & 1 }

// xorIf sets destination ^= source if condition is 1. The length must be a multiple of 8.
func xorIf(condition int, destination, source []byte) {
	mask := -uint64(condition)
	for i := 0; i < len(destination); i += 8 {
		word := binary.LittleEndian.Uint64(destination[i:]) ^ binary.LittleEndian.Uint64(source[i:])&mask
		binary.LittleEndian.PutUint64(destination[i:], word)
	}
}

// swapIf exchanges a and b if condition is 1. The length must be a multiple of 8.
func swapIf(condition int, a, b []byte) {
	xorIf(condition, a, b)
	xorIf(condition, b, a)
	xorIf(condition, a, b)
}

// transposeTile transposes a 64×64 bit matrix by exchanging ever smaller off-diagonal squares.
func transposeTile(tile *[64]uint64) {
	mask := uint64(1<<32 - 1)
	for width := 32; width > 0; width, mask = width/2, mask^mask<<(width/2) {
		for i := 0; i < 64; i = (i + width + 1) &^ width {
			difference := (tile[i]>>width ^ tile[(i+width)%64]) & mask
			tile[i] ^= difference << width
			tile[(i+width)%64] ^= difference
		}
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
