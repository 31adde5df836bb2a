//go:build !purego

package modq

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
)

var (
	hasKernel       = cpu.X86.HasBMI2 && cpu.X86.HasADX
	hasVectorKernel = simd.Active == simd.IFMA && cpu.X86.HasAVX512VBMI2
)

// multiplyAddElement is multiplyAddElements for one element, with MULX. It requires hasKernel.
//
//go:noescape
func multiplyAddElement(result, x, y, z unsafe.Pointer)

// multiplyAddElements sets result[j] = x[j]·y[j] + z[j] mod q for count elements in the format of Vector.
// count is a positive multiple of 8. result may be equal to any input. No branch or address depends on the data.
// It requires hasVectorKernel.
//
//go:noescape
func multiplyAddElements(result, x, y, z *byte, count int)
