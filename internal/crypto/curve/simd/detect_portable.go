//go:build !amd64 || purego

package simd

// DetectFastest returns Portable, because this build has no kernels.
func DetectFastest() Backend { return Portable }
