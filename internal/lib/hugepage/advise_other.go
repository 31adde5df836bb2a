//go:build !linux

package hugepage

func advise([]byte) {}

func convert(_, _ uintptr) {}
