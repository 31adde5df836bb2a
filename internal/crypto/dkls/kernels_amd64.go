//go:build !purego

package dkls

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
)

// listBackends returns the backends that the processor supports, the fastest first.
func listBackends() (backends []backend) {
	if simd.Active == simd.IFMA && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VAES && cpu.X86.HasAES {
		backends = append(backends, kernelBackend{})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasAES && hasVAES() {
		backends = append(backends, vaes256Backend{})
	}
	if cpu.X86.HasAVX && cpu.X86.HasAES {
		backends = append(backends, aesniBackend{})
	}
	return append(backends, portableBackend{})
}

// hasVAES requires AVX2. Package cpu reports VAES only together with AVX-512.
func hasVAES() bool

// The kernels are in kernels_amd64.s and aes_amd64.s. None has a branch or an address that depends on its data.

const laneCount = 8

// hashRows is backend.expandRows.
//
//go:noescape
func hashRows(pads *rowPads, key *block, rows *[otCount]block)

// transposeTiles applies transposeTile to each lane.
//
//go:noescape
func transposeTiles(tiles *[64][8 * laneCount]byte)

// kernelBackend computes eight rows at once with AVX-512.
type kernelBackend struct{}

func (kernelBackend) transposeRows(rows *[otCount]block, columns *matrix, instance int) {
	var tiles [64][otCount / 8]byte
	for firstColumn := 0; firstColumn < securityBits; firstColumn += 64 {
		for i := range tiles {
			tiles[i] = [otCount / 8]byte(columns[firstColumn+i][instance*otCount/8:])
		}
		transposeTiles(&tiles)
		for lane := range laneCount {
			for i := range tiles {
				binary.LittleEndian.PutUint64(rows[64*lane+i][firstColumn/8:], binary.LittleEndian.Uint64(tiles[i][8*lane:]))
			}
		}
	}
}

func (kernelBackend) expandRows(pads *rowPads, key block, rows *[otCount]block) {
	hashRows(pads, &key, rows)
}

func (kernelBackend) expandLevel(nodes *groupNodes, count int, keys *groupBlocks, swapMasks *groupWords) (upperSums groupBlocks) {
	expandLevelVAES512(&nodes[0][0], count, &keys[0], &swapMasks[0][0], &upperSums[0])
	return upperSums
}

func (kernelBackend) sumPads(nodes *groupNodes, keys *groupBlocks, digits *groupWords) (sums padSums) {
	sumPadsVAES512(&nodes[0][0], &keys[0], &digits[0][0], &sums.plain.low[0][0])
	return sums
}

// aesniBackend encrypts with AES-NI, for processors without AVX-512.
type aesniBackend struct{ portableBackend }

func (aesniBackend) expandRows(pads *rowPads, key block, rows *[otCount]block) {
	hashRowsAESNI(pads, &key, rows)
}

func (aesniBackend) expandLevel(nodes *groupNodes, count int, keys *groupBlocks, swapMasks *groupWords) (upperSums groupBlocks) {
	for tree := range groupSize {
		expandLevelAESNI(&nodes[0][tree], count, &keys[tree], &swapMasks[tree][0], &upperSums[tree])
	}
	return upperSums
}

func (aesniBackend) sumPads(nodes *groupNodes, keys *groupBlocks, digits *groupWords) (sums padSums) {
	for tree := range groupSize {
		sumPadsAESNI(&nodes[0][tree], &keys[tree], &digits[tree][0], &sums.plain.low[tree][0])
	}
	return sums
}

// vaes256Backend computes two trees at once, for processors with VAES and without AVX-512.
type vaes256Backend struct{ aesniBackend }

func (vaes256Backend) expandLevel(nodes *groupNodes, count int, keys *groupBlocks, swapMasks *groupWords) (upperSums groupBlocks) {
	for tree := 0; tree < groupSize; tree += 2 {
		expandLevelVAES256(&nodes[0][tree], count, &keys[tree], &swapMasks[tree][0], &upperSums[tree])
	}
	return upperSums
}

func (vaes256Backend) sumPads(nodes *groupNodes, keys *groupBlocks, digits *groupWords) (sums padSums) {
	for tree := 0; tree < groupSize; tree += 2 {
		sumPadsVAES256(&nodes[0][tree], &keys[tree], &digits[tree][0], &sums.plain.low[tree][0])
	}
	return sums
}

// The constants of aes_amd64.s. roundConstants are those of AES-128's key schedule, in each 32-bit word.
//
//nolint:unused // The assembly reads them.
var (
	wordOnes         = repeatWord(1)
	lastWordRotation = repeatWord(0x0c0f0e0d_0c0f0e0d)
	roundConstants   = func() (constants [10]groupWords) {
		for round, constant := range [...]uint64{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
			constants[round] = repeatWord(constant<<32 | constant)
		}
		return constants
	}()
)

//nolint:unused // See above.
func repeatWord(word uint64) (words groupWords) {
	for tree := range words {
		words[tree] = [2]uint64{word, word}
	}
	return words
}

// The next kernels are the methods of backend, for as many trees as their registers hold, from the one that their pointers select.

//go:noescape
func expandLevelVAES512(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)

//go:noescape
func expandLevelVAES256(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)

//go:noescape
func expandLevelAESNI(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)

//go:noescape
func sumPadsVAES512(nodes, keys *block, digits, sums *uint64)

//go:noescape
func sumPadsVAES256(nodes, keys *block, digits, sums *uint64)

//go:noescape
func sumPadsAESNI(nodes, keys *block, digits, sums *uint64)

//go:noescape
func hashRowsAESNI(pads *rowPads, key *block, rows *[otCount]block)
