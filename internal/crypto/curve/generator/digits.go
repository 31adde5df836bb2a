package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	// A simd.TableRow holds one limb of 32 entries: all their lower 32 bits, and then all their upper.
	tableRowType   = "[2][32]uint32"
	tableIndexBits = 5
	tableRowSize   = 8 << tableIndexBits

	// duplicateEvenWords makes VPSHUFD copy the lower 32 bits of each lane to its upper 32 bits.
	duplicateEvenWords = 0b10_10_00_00
)

// generateDigitKernel emits a loop that stores the lowest window of eight 256-bit integers and
// shifts them right by its width.
func generateDigitKernel() {
	generateKernel("extractDigits", "digits *[8]int8, words *[4][8]uint64, width, count int", func() {
		digits, source := loadPointer("digits"), loadPointer("words")
		var words [4]vector
		target.forAllLanes(func() {
			for i := range words {
				words[i] = target.newVariable()
				target.store(addressVector(source, i), words[i])
			}
		})
		repeat(func() {
			target.forAllLanes(func() { extractDigit(target.addressLanes(digits, 1), words) })
			build.ADDQ(operand.U8(laneCount), digits.Base)
		})
	})
}

func extractDigit(digits operand.Mem, words [4]vector) {
	width := target.emit("VPBROADCASTQ", addressParameter("width"))
	complement := target.emit("VPSUBQ", width, defineVector(64))
	window := target.emit("VPANDQ", target.emit("VPSRLVQ", complement, defineVector(1<<64-1)), words[0])
	target.storeBytes(target.emit("VPSUBQ", target.emit("VPSRLVQ", complement, defineVector(1<<63)), window), digits)
	for i, word := range words {
		shifted := target.emit("VPSRLVQ", width, word)
		if i+1 < len(words) {
			shifted = target.emit("VPORQ", target.emit("VPSLLVQ", complement, words[i+1]), shifted)
		}
		target.store(shifted, word)
	}
}

// loadDigits reads the parameter digits.
func loadDigits() (magnitudes vector, isNegative laneMask) {
	digits := target.emit("VPMOVSXBQ", target.addressLanes(loadPointer("digits"), 1))
	complements, signs := complementNegative(digits)
	return target.emit("VPSUBQ", signs, complements), target.testSigns(digits)
}

// complementNegative inverts the bits of the negative digits, and returns −1 for each of them in signs.
// The digits may be extended to 32 or to 64 bits.
func complementNegative(digits vector) (complements, signs vector) {
	signs = target.emit("VPSRAD", operand.U8(31), digits)
	return target.emit("VPXORQ", signs, digits), signs
}

// selectBaseEntries calls body with the coordinates of the entries that the parameter digits names in the
// parameter table, and with the lanes whose entries must be negated. It reads all entries and selects by
// permutation, so neither addresses nor timing depend on the digits.
func selectBaseEntries(coordinateCount int, bound uint64, body func(coordinates []element, isNegative laneMask)) {
	digits := loadPointer("digits")
	selectRow := target.newTableSelector(loadPointer("table"), digits, coordinateCount*limbCount)
	target.forAllLanes(func() {
		coordinates := make([]element, coordinateCount)
		for index := range coordinates {
			coordinates[index] = newBoundedElement(bound, func(i int) vector { return selectRow(index*limbCount + i) })
		}
		body(coordinates, target.testSigns(target.emit("VPMOVSXBQ", target.addressLanes(digits, 1))))
	})
}
