//go:build !purego

package dkls

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
)

func selectBackend() backend {
	if simd.Active == simd.IFMA && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VAES && cpu.X86.HasAES {
		return kernelBackend{}
	}
	return portableBackend{}
}

// The kernels are in kernels_amd64.s. None has a branch or an address that depends on its data.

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
