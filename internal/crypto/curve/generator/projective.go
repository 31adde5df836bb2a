package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
)

// The kernels of secp256k1 hold eight points (X : Y : Z), one in each lane. The formulas are those of
// Renes, Costello and Batina, "Complete addition formulas for prime order elliptic curves", for a = 0.
// They hold for all points, the identity (0 : 1 : 0) included, so no input needs a branch.

const (
	projectiveType = "*[3][5][8]uint64"
	// threeB is 3b for the curve y² = x³ + b.
	threeB = 21
	// multipleCount is the number of entries in the table of a variable point.
	multipleCount = 16
)

func generateProjectiveKernels() {
	generateProjectiveDouble()
	generateProjectiveAdd("addPoints", false)
	generateProjectiveAdd("addAffinePoints", true)
	generateProjectiveBaseLookup()
	generateMultipleLookup()
}

type projectivePoint struct{ x, y, z element }

func addressProjectivePoint(base operand.Mem) projectivePoint {
	return projectivePoint{addressElement(base, 0), addressElement(base, 1), addressElement(base, 2)}
}

// generateProjectiveDouble computes, with B = 3b·Z²:
//
//	X' = 2XY·(Y² − 3B),  Y' = (Y² + 3B)² − 12B²,  Z' = 8Y²·YZ
func generateProjectiveDouble() {
	generateKernel("doublePoints", "point "+projectiveType+", count int", func() {
		p := addressProjectivePoint(loadPointer("point"))
		repeatForAllLanes(func() { doubleProjectivePoint(p) })
	})
}

func doubleProjectivePoint(p projectivePoint) {
	const s = forThroughput
	getSquare, getProduct := s.prepareEach(1, []factorPair{{p.z, p.z}, {p.y, p.y}}), s.prepareEach(1, []factorPair{{p.y, p.z}, {p.x, p.y}})
	zz, yy := getSquare(0), getSquare(1)
	b := carry(scale(zz, threeB))
	yz := getProduct(0)
	yy = carry(yy)
	xy := getProduct(1)
	yz = carry(scale(yz, 8))
	tripleB := scale(b, 3)
	sum, difference := carry(add(yy, tripleB)), carry(subtract(yy, tripleB))
	xy = carry(scale(xy, 2))
	getSquare, getProduct = s.prepareEach(1, []factorPair{{b, b}, {sum, sum}}), s.prepareEach(1, []factorPair{{yy, yz}, {xy, difference}})
	bb, z := scale(getSquare(0), 12), getProduct(0)
	y := subtract(getSquare(1), bb)
	p.z.assign(carry(z))
	p.y.assign(carry(y))
	p.x.assign(carry(getProduct(1)))
}

// generateProjectiveAdd computes, with xx = X₁X₂, xy = X₁Y₂ + X₂Y₁ and so on:
//
//	X' = xy·(yy − 3b·zz) − yz·3b·xz
//	Y' = (yy + 3b·zz)·(yy − 3b·zz) + 3xx·3b·xz
//	Z' = yz·(yy + 3b·zz) + 3xx·xy
func generateProjectiveAdd(name string, isAffine bool) {
	generateLoopFreeKernel(name, "point, addend "+projectiveType, func() {
		addProjectivePoints(addressProjectivePoint(loadPointer("point")), addressProjectivePoint(loadPointer("addend")), isAffine)
	})
}

func addProjectivePoints(p, q projectivePoint, isAffine bool) {
	const s = forThroughput
	// Each carry is emitted well before its result is needed, so that its chain overlaps with a product.
	xPlusY1, xPlusY2 := carry(add(p.x, p.y)), carry(add(q.x, q.y))
	pairs := []factorPair{{p.x, q.x}, {p.y, q.y}, {xPlusY1, xPlusY2}}
	if isAffine {
		pairs = append(pairs, factorPair{p.z, q.x}, factorPair{p.z, q.y})
	} else {
		pairs = append(pairs, factorPair{carry(add(p.x, p.z)), carry(add(q.x, q.z))},
			factorPair{carry(add(p.y, p.z)), carry(add(q.y, q.z))}, factorPair{p.z, q.z})
	}
	getProduct := s.prepareEach(1, pairs)
	xx, yy, zz := getProduct(0), getProduct(1), p.z
	if !isAffine {
		zz = getProduct(5)
	}
	xz := getProduct(3)
	tripleXX, scaledZZ := carry(scale(xx, 3)), scale(zz, threeB)
	sum, difference := carry(add(yy, scaledZZ)), carry(subtract(yy, scaledZZ))
	yz := getProduct(4)
	if isAffine {
		xz, yz = add(xz, p.x), add(yz, p.y)
	} else {
		xz, yz = subtract(xz, add(xx, zz)), subtract(yz, add(yy, zz))
	}
	xz = scale(xz, threeB)
	xz, negatedXZ := carry(xz), carry(negate(xz))
	yz = carry(yz)
	xy := carry(subtract(getProduct(2), add(xx, yy)))
	getSum := s.prepareEach(2, []factorPair{{tripleXX, xz}, {sum, difference}, {yz, negatedXZ}, {xy, difference}, {yz, sum}, {tripleXX, xy}})
	assignProducts(getSum, p.y, p.x, p.z)
}

// negateLanes returns a valid factor that is −a in the lanes of isNegative, and a in the others.
func negateLanes(a element, isNegative laneMask) element {
	return blend(isNegative, carry(negate(a)), a)
}

func generateProjectiveBaseLookup() {
	generateKernel("lookUpBase", "addend "+projectiveType+", table *[2][5]"+tableRowType+", digits *[8]int8", func() {
		selectBaseEntries(2, maxFactorLimb, func(coordinates []element, isNegative laneMask) {
			q := addressProjectivePoint(loadPointer("addend"))
			q.y.assign(negateLanes(coordinates[1], isNegative))
			q.x.assign(coordinates[0])
		})
	})
}

// generateMultipleLookup reads every entry in full and merges it, so neither
// addresses nor timing depend on the digits.
func generateMultipleLookup() {
	parameters := fmt.Sprintf("addend %s, table *[%d][3][5][8]uint64, digits *[8]int8", projectiveType, multipleCount)
	generateLoopFreeKernel("lookUpMultiple", parameters, func() {
		magnitudes, isNegative := loadDigits()
		table, q := loadPointer("table"), addressProjectivePoint(loadPointer("addend"))
		selectElement := func(coordinate int, identity uint64) element {
			selected := newBoundedElement(maxFactorLimb, func(i int) vector { return defineVector([limbCount]uint64{identity}[i]) })
			for entry := range multipleCount {
				isSelected := target.compareEqual(magnitudes, uint64(entry+1))
				for i, candidate := range addressElement(table, 3*entry+coordinate) {
					selected[i].vector = target.merge(isSelected, candidate.vector, selected[i].vector)
				}
			}
			return selected
		}
		q.y.assign(negateLanes(selectElement(1, 1), isNegative))
		q.x.assign(selectElement(0, 0))
		q.z.assign(selectElement(2, 0))
	})
}
