//go:build !purego

package curve

import (
	"encoding/binary"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// limbs is one field element in radix 2^51.
type limbs = [limbCount]uint64

// viewLimbs returns the memory of point. The library stores (X, Y, Z, T) in the kernels' radix and
// with their bound of 2^52, so points pass between the two without conversion. That layout is not
// exported: the assertion below and TestPointLayout fail if a new version changes it.
func viewLimbs(point *Point) *[4]limbs { return (*[4]limbs)(unsafe.Pointer(point)) }

var _ [unsafe.Sizeof([4]limbs{})]byte = [unsafe.Sizeof(Point{})]byte{}

var (
	fieldZero = new(field.Element)
	fieldOne  = new(field.Element).One()
	fieldTwo  = new(field.Element).Add(fieldOne, fieldOne)
	// curveD is the curve parameter d.
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, dDenominator)
		return d.Negate(d.Mult32(d.Invert(d), dNumerator))
	}()
	curve2D = new(field.Element).Add(curveD, curveD)

	zeroVector     fieldVector
	oneVector      = broadcast(fieldOne)
	dVector        = broadcast(curveD)
	twoDVector     = broadcast(curve2D)
	identityVector = pointVector{zeroVector, oneVector, oneVector, zeroVector}
)

// decodeLimbs ignores the top bit of encoding.
func decodeLimbs(encoding *[32]byte) limbs {
	w := loadWords(encoding)
	return limbs{
		w[0] & limbMask,
		(w[0]>>51 | w[1]<<13) & limbMask,
		(w[1]>>38 | w[2]<<26) & limbMask,
		(w[2]>>25 | w[3]<<39) & limbMask,
		w[3] >> 12 & limbMask,
	}
}

// encodeLane requires a canonical vector.
func encodeLane(encoding *[32]byte, v *fieldVector, lane int) {
	binary.LittleEndian.PutUint64(encoding[0:], v[0][lane]|v[1][lane]<<51)
	binary.LittleEndian.PutUint64(encoding[8:], v[1][lane]>>13|v[2][lane]<<38)
	binary.LittleEndian.PutUint64(encoding[16:], v[2][lane]>>26|v[3][lane]<<25)
	binary.LittleEndian.PutUint64(encoding[24:], v[3][lane]>>39|v[4][lane]<<12)
}

// convertElement returns the canonical limbs of element.
func convertElement(element *field.Element) limbs {
	return decodeLimbs((*[32]byte)(element.Bytes()))
}

// broadcast returns a vector whose lanes repeat elements.
func broadcast(elements ...*field.Element) (v fieldVector) {
	for lane := range laneCount {
		value := convertElement(elements[lane%len(elements)])
		setLane(&v, lane, &value)
	}
	return v
}

func setLane(v *fieldVector, lane int, l *limbs) {
	v[0][lane] = l[0]
	v[1][lane] = l[1]
	v[2][lane] = l[2]
	v[3][lane] = l[3]
	v[4][lane] = l[4]
}

func getLane(l *limbs, v *fieldVector, lane int) {
	l[0] = v[0][lane]
	l[1] = v[1][lane]
	l[2] = v[2][lane]
	l[3] = v[3][lane]
	l[4] = v[4][lane]
}

func areLanesEqual(a, b *fieldVector, lane int) bool {
	var difference uint64
	for i := range a {
		difference |= a[i][lane] ^ b[i][lane]
	}
	return difference == 0
}

// loadPoints sets the first lanes of v to points, and leaves the other lanes unchanged.
func loadPoints(v *pointVector, points []Point) {
	for lane := range points {
		loadPoint(v, lane, &points[lane])
	}
}

func loadPoint(v *pointVector, lane int, point *Point) {
	coordinates := viewLimbs(point)
	for i := range v {
		setLane(&v[i], lane, &coordinates[i])
	}
}

func storePoints(points []Point, v *pointVector) {
	for lane := range points {
		coordinates := viewLimbs(&points[lane])
		for i := range v {
			getLane(&coordinates[i], &v[i], lane)
		}
	}
}
