// Package simd selects the instruction set on which packages curve and secp compute.
package simd

// Backend is an implementation of the batch arithmetic. All return the same results.
type Backend uint8

// The backends, from the slowest to the fastest. The generated kernels rely on the value of IFMA.
const (
	// Portable runs on every processor.
	Portable Backend = 0
	// AVX2 multiplies four lanes at once, with floating-point fused multiply-adds.
	AVX2 Backend = 1
	// IFMA multiplies eight lanes at once, with AVX-512 IFMA.
	IFMA Backend = 2
)

// Active is the backend in use. Only tests change it, while no other goroutine computes.
//
// GODEBUG=cpu.avx512f=off rules out IFMA. GODEBUG=cpu.avx2=off and the purego build tag select Portable.
var Active = DetectFastest()

// String returns the name that logs and reports use.
func (b Backend) String() string {
	return [...]string{Portable: "portable", AVX2: "avx2", IFMA: "avx512-ifma"}[b]
}

// TableRow holds one limb of 32 table entries: all their lower 32 bits, and then all their upper.
// Both instruction sets select from that layout with the fewest permutations.
type TableRow [2][32]uint32

// SetEntry sets the limb of the entry at index.
func (r *TableRow) SetEntry(index int, limb uint64) {
	r[0][index], r[1][index] = uint32(limb), uint32(limb>>32)
}
