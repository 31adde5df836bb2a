//go:build !purego

package secp

import (
	"sync"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/cuvane/cuvane/internal/crypto/group"
)

// A base multiplication is one addition for each window and no doubling. As in package curve, the
// digits are odd multiples of ½, so entry j of window i is (j + ½)·64^i·G, and none is the identity.
const (
	baseWindowBits  = 6
	baseWindowCount = 43
)

// baseTable takes 108 KiB, which a heap object of its own aligns.
type baseTable struct {
	windows [baseWindowCount]baseWindow
	offset  Scalar
}

var getBaseTable = sync.OnceValue(func() *baseTable {
	half := group.Secp256k1.ConvertInteger(2).Invert()
	table := &baseTable{offset: repeatDigit(1<<baseWindowBits-1, baseWindowBits, baseWindowCount).Multiply(half)}
	first := new(secp256k1.Point).ScalarBaseMult(half.ExportSecp256k1())
	for i := range table.windows {
		entry, step := secp256k1.NewPointFrom(first), new(secp256k1.Point).Double(first)
		for j := range 1 << (baseWindowBits - 1) {
			var v pointVector
			loadPoint(&v, 0, new(importPoint(entry)))
			for coordinate := range table.windows[i] {
				for limb := range limbCount {
					table.windows[i][coordinate][limb].SetEntry(j, v[coordinate][limb][0])
				}
			}
			entry.Add(entry, step)
		}
		for range baseWindowBits {
			first.Double(first)
		}
	}
	return table
})

// addBaseMultiples adds scalars[i]·G to lane i of sum.
func (w *workspace) addBaseMultiples(sum *pointVector, scalars []Scalar) {
	table, digits := getBaseTable(), w.digits[0][:]
	recodeScalars(digits, scalars, table.offset, baseWindowBits)
	for i := range table.windows {
		lookUpBase(&w.addend, &table.windows[i], &digits[i])
		addAffinePoints(sum, &w.addend)
	}
}
