//go:build !amd64 || purego

package modq

import "unsafe"

var hasKernel, hasVectorKernel = false, false

func multiplyAddElement(_, _, _, _ unsafe.Pointer) { panic("modq: this build has no kernel") }

func multiplyAddElements(_, _, _, _ *byte, _ int) { panic("modq: this build has no kernel") }
