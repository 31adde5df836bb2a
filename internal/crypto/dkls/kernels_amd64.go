//go:build !purego

package dkls

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

func selectBackend() backend {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VAES && cpu.X86.HasAES {
		return kernelBackend{}
	}
	return portableBackend{}
}

// The kernels are in kernels_amd64.s. None has a branch or an address that depends on its data.

const (
	laneCount = 8
	// chunkSize is the number of elements that the processor needs to overlap their multiplications.
	chunkSize = 8 * laneCount
)

// multiplyAddElements sets result[j] = x[j]·y[j] + z[j] mod q for count elements in the format of
// vector. count is a positive multiple of laneCount. result may be equal to any input.
//
//go:noescape
func multiplyAddElements(result, x, y, z *byte, count int)

// hashRows is backend.expandRows.
//
//go:noescape
func hashRows(pads *rowPads, key *block, rows *[otCount]block)

// transposeTiles applies transposeTile to each lane.
//
//go:noescape
func transposeTiles(tiles *[64][8 * laneCount]byte)

// kernelBackend computes eight rows at once with AVX-512. It expresses all arithmetic as
// multiplyAddElements, because that is fast enough for the additions too.
type kernelBackend struct{}

func (v *vector) setMultiplyAdd(x, y, z *vector) {
	multiplyAddElements(&v[0], &x[0], &y[0], &z[0], otCount)
}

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

func (kernelBackend) maskInput(result, x, y *vector, input residue) {
	var factor vector
	factor.fill(residue{}.subtract(residue{l0: 1}))
	result.fill(input)
	result.setMultiplyAdd(y, &factor, result)
	factor.fill(residue{l0: 1})
	result.setMultiplyAdd(x, &factor, result)
}

func (kernelBackend) addSelected(sum, bits, x *vector) { sum.setMultiplyAdd(bits, x, sum) }

func (kernelBackend) combineRows(result *vector, theta *[inputCount]residue, rows *rowPads) {
	var factor vector
	sum := &rows[inputCount]
	for i := range theta {
		factor.fill(theta[i])
		result.setMultiplyAdd(&rows[i], &factor, sum)
		sum = result
	}
}

func (kernelBackend) computeInnerProduct(x, y *vector) (sum residue) {
	var partialSums vector
	for offset := 0; offset < len(x); offset += chunkSize * residueSize {
		multiplyAddElements(&partialSums[0], &x[offset], &y[offset], &partialSums[0], chunkSize)
	}
	for index := range chunkSize {
		sum = sum.add(partialSums.getElement(index))
	}
	return sum
}

func (b kernelBackend) sumSelected(bits, x *vector) residue { return b.computeInnerProduct(bits, x) }
