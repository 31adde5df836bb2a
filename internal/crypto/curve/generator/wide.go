package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// The wide layout holds eight points, one in each lane. The formulas are those of Hisil, Wong,
// Carter and Dawson, "Twisted Edwards Curves Revisited", for a = −1, and the letters are theirs.

func generateWideKernels() {
	generateWideDouble()
	generateWideAdd("addWide", false)
	generateWideAdd("addWideAffine", true)
	generateWideLookup()
	generateBaseLookup()
	generateTableTransposition()
	generateLaneLookup()
}

type widePoint struct{ x, y, z, t element }

func addressWidePoint(base operand.Mem) widePoint {
	return widePoint{addressElement(base, 0), addressElement(base, 1), addressElement(base, 2), addressElement(base, 3)}
}

// wideAddend is (Y − X, Y + X, 2Z, 2d·T).
type wideAddend struct{ yMinusX, yPlusX, z2, t2d element }

func addressWideAddend(base operand.Mem) wideAddend {
	p := addressWidePoint(base)
	return wideAddend{p.x, p.y, p.z, p.t}
}

func assignProducts(getProduct func(index int) element, destinations ...element) {
	for index, destination := range destinations {
		destination.assign(carry(getProduct(index)))
	}
}

// generateWideDouble negates all of E, F, G and H, which leaves their products unchanged. Doubling
// does not read T, so only the last iteration's is computed, and until then T holds E.
func generateWideDouble() {
	generateKernel("doubleWide", "point "+pointType+", count int", func() {
		p, lastH := addressWidePoint(loadPointer("point")), addressElement(frame.allocate(elementSize), 0)
		repeatForAllLanes(func() {
			xPlusY := carry(add(p.x, p.y))
			getSquare := forThroughput.prepareEach(1, []factorPair{{p.x, p.x}, {p.y, p.y}, {xPlusY, xPlusY}, {p.z, p.z}})
			a, b := getSquare(0), getSquare(1)
			sum, difference := add(a, b), subtract(a, b)
			sumSquared, zz := getSquare(2), getSquare(3)
			g := carry(difference)
			h := carry(sum)
			e := carry(subtract(sum, sumSquared))
			f := carry(add(add(zz, zz), difference))
			assignProducts(forThroughput.prepareEach(1, []factorPair{{g, h}, {e, f}, {f, g}}), p.y, p.x, p.z)
			p.t.assign(e)
			lastH.assign(h)
		})
		target.forAllLanes(func() { p.t.assign(carry(forThroughput.multiply(p.t, lastH))) })
	})
}

func generateWideAdd(name string, isAffine bool) {
	generateLoopFreeKernel(name, "point, addend "+pointType, func() {
		addWidePoints(addressWidePoint(loadPointer("point")), addressWideAddend(loadPointer("addend")), isAffine)
	})
}

func addWidePoints(p widePoint, q wideAddend, isAffine bool) {
	pairs := []factorPair{{p.t, q.t2d}, {carry(subtract(p.y, p.x)), q.yMinusX}, {carry(add(p.y, p.x)), q.yPlusX}}
	if !isAffine {
		pairs = append(pairs, factorPair{p.z, q.z2})
	}
	getProduct := forThroughput.prepareEach(1, pairs)
	c := getProduct(0)
	a, b := getProduct(1), getProduct(2)
	e, h := carry(subtract(b, a)), carry(add(b, a))
	var d element
	if isAffine {
		d = add(p.z, p.z)
	} else {
		d = getProduct(3)
	}
	f, g := carry(subtract(d, c)), carry(add(d, c))
	assignProducts(forThroughput.prepareEach(1, []factorPair{{e, h}, {e, f}, {g, h}, {f, g}}), p.t, p.x, p.y, p.z)
}

// applySigns negates a table entry in the lanes of isNegative. Table entries are results of carry
// or canonical, so the negation of t2d needs no carry.
func (q wideAddend) applySigns(isNegative laneMask) wideAddend {
	q.yMinusX, q.yPlusX = blend(isNegative, q.yPlusX, q.yMinusX), blend(isNegative, q.yMinusX, q.yPlusX)
	q.t2d = blend(isNegative, negate(q.t2d), q.t2d)
	return q
}

func (q wideAddend) assignSigned(entry wideAddend, isNegative laneMask) {
	q.z2.assign(entry.z2)
	entry = entry.applySigns(isNegative)
	q.yMinusX.assign(entry.yMinusX)
	q.yPlusX.assign(entry.yPlusX)
	q.t2d.assign(entry.t2d)
}

func generateWideLookup() {
	generateLoopFreeKernel("varTimeLookUpWide", "addend, table "+pointType+", digits *[8]int8", func() {
		table, digits := loadPointer("table"), target.addressLanes(loadPointer("digits"), 1)
		gather := target.newGatherer(1, func(lane int) operand.Mem {
			digit, entry := build.GP64(), build.GP64()
			build.MOVBQSX(digits.Offset(lane), digit)
			build.MOVQ(digit, entry)
			build.NEGQ(entry)
			build.CMOVQLT(digit, entry)
			build.IMUL3Q(operand.U32(pointSize), entry, entry)
			build.ADDQ(table.Base, entry)
			return operand.Mem{Base: entry}
		})
		selectElement := func(index int) element {
			return newBoundedElement(maxCarriedLimb, func(i int) vector { return gather(index*elementSize + i*vectorSize) })
		}
		entry := wideAddend{selectElement(0), selectElement(1), selectElement(2), selectElement(3)}
		addressWideAddend(loadPointer("addend")).assignSigned(entry, target.testSigns(target.emit("VPMOVSXBQ", digits)))
	})
}

func generateBaseLookup() {
	generateKernel("lookUpBase", "addend "+pointType+", table *[3][5]"+tableRowType+", digits *[8]int8, lanes uint8", func() {
		selectBaseEntries(3, maxCarriedLimb, func(coordinates []element, isNegative laneMask) {
			entry := wideAddend{yMinusX: coordinates[0], yPlusX: coordinates[1], t2d: coordinates[2]}.applySigns(isNegative)
			q, lanes := addressWideAddend(loadPointer("addend")), target.loadMask("lanes")
			q.yMinusX.assign(blend(lanes, entry.yMinusX, q.yMinusX))
			q.yPlusX.assign(blend(lanes, entry.yPlusX, q.yPlusX))
			q.t2d.assign(blend(lanes, entry.t2d, q.t2d))
		})
	})
}

func generateTableTransposition() {
	generateKernel("transposeWide", "result, table *[8][4][5][8]uint64, count int", func() {
		result, table := loadPointer("result"), loadPointer("table")
		repeat(func() {
			target.forAllLanes(func() {
				rows := target.addressLanes(table, pointSize)
				for i, column := range target.loadTransposed(func(lane int) operand.Mem { return rows.Offset(lane * pointSize) }) {
					target.store(column, addressVector(result, 0).Offset(i*pointSize))
				}
			})
			build.ADDQ(operand.U8(vectorSize), result.Base)
			build.ADDQ(operand.U8(vectorSize), table.Base)
		})
	})
}

// generateLaneLookup takes the identity addend (1, 1, 2, 0) for a digit of zero.
func generateLaneLookup() {
	generateLoopFreeKernel("lookUpLanes", "addend, multiples "+pointType+", digits *[8]int8", func() {
		magnitudes, isNegative := loadDigits()
		multiples, isNonzero := loadPointer("multiples"), target.testSigns(target.emit("VPSUBQ", magnitudes, defineVector(0)))
		selectLanes := target.newLaneSelector(target.emit("VPSUBQ", defineVector(1), magnitudes), isNonzero)
		selectElement := func(index int, identity uint64) element {
			return newBoundedElement(maxCarriedLimb, func(i int) vector {
				return selectLanes(multiples.Offset(index*elementSize+i*vectorSize), [limbCount]uint64{identity}[i])
			})
		}
		entry := wideAddend{selectElement(0, 1), selectElement(1, 1), selectElement(2, 2), selectElement(3, 0)}
		addressWideAddend(loadPointer("addend")).assignSigned(entry, isNegative)
	})
}
