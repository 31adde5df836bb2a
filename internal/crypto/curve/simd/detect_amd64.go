//go:build !purego

package simd

import "golang.org/x/sys/cpu"

// DetectFastest returns the fastest backend that the processor supports. It supports all slower ones too.
func DetectFastest() Backend {
	switch {
	case !cpu.X86.HasAVX2 || !cpu.X86.HasFMA:
		return Portable
	case cpu.X86.HasAVX512 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512IFMA:
		return IFMA
	default:
		return AVX2
	}
}
