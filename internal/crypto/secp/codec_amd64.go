//go:build !purego

package secp

import "slices"

// powerState holds powers of one base. The exponent of onesK is 2^K − 1.
type powerState struct {
	ones2, ones3, ones22, ones44, result, square fieldVector
}

// raise returns base to the power whose bits are 223 ones, a zero, 22 ones and then the suffixLength
// bits of suffix. The exponents of inversion and of the square root both have that form.
func (s *powerState) raise(base *fieldVector, suffix, suffixLength int) *fieldVector {
	result := &s.result
	appendBits := func(count int, factor *fieldVector) fieldVector {
		squareField1(&s.square, result, count)
		multiplyField(result, &s.square, factor)
		return *result
	}
	*result = *base
	s.ones2 = appendBits(1, base)
	s.ones3 = appendBits(1, base)
	appendBits(3, &s.ones3)
	appendBits(3, &s.ones3)
	appendBits(2, &s.ones2)
	s.ones22 = appendBits(11, result)
	s.ones44 = appendBits(22, result)
	appendBits(44, result)
	appendBits(88, result)
	appendBits(44, &s.ones44)
	appendBits(3, &s.ones3)
	appendBits(1+22, &s.ones22)
	for bit := suffixLength - 1; bit >= 0; bit-- {
		if squareField1(result, result, 1); suffix>>bit&1 == 1 {
			multiplyField(result, result, base)
		}
	}
	return result
}

// invert returns a^(p − 2).
func (s *powerState) invert(a *fieldVector) *fieldVector { return s.raise(a, 0b0000101101, 10) }

// computeRoot returns a^((p + 1)/4), which is a square root of a if a has one.
func (s *powerState) computeRoot(a *fieldVector) *fieldVector { return s.raise(a, 0b00001100, 8) }

// storeResults converts the first len(points) lanes of w.results to affine points, with one inversion by
// Montgomery's method. It erases the projective coordinates, which reveal bits of a scalar.
func (w *workspace) storeResults(points []Point) {
	results := w.results[:countVectors(len(points))]
	w.prefixes[0] = oneVector
	for i := range results {
		z := &results[i][2]
		reduceField(z, z)
		for lane := range laneCount {
			// A zero would erase this lane of every vector. (0 : 0 : 1) becomes the zero Point.
			if isLaneZero(z, lane) {
				decodeLane(&results[i][1], lane, &[32]byte{})
				z[0][lane] = 1
			}
		}
		multiplyField(&w.prefixes[i+1], &w.prefixes[i], z)
	}
	inverse := w.power.invert(&w.prefixes[len(results)])
	for i := len(results) - 1; i >= 0; i-- {
		chunk, inverseZ := points[i*laneCount:min((i+1)*laneCount, len(points))], &w.prefixes[i]
		multiplyField(inverseZ, inverseZ, inverse)
		multiplyField(inverse, inverse, &results[i][2])
		for index := range 2 {
			coordinate := &results[i][index]
			multiplyField(coordinate, coordinate, inverseZ)
			reduceField(coordinate, coordinate)
			for lane := range chunk {
				encodeLane(chunk[lane].getCoordinate(index), coordinate, lane)
			}
		}
	}
	clear(results)
	clear(w.prefixes[:len(results)+1])
}

var bVector = broadcast([32]byte{31: curveB})

func (vectorBackend) decompress(points []Point, encodings []Compressed) {
	w := acquireWorkspace()
	defer w.release()
	x, negatedRoot, residual := &w.addend[0], &w.addend[1], &w.addend[2]
	for chunk := range slices.Chunk(encodings, laneCount) {
		for lane := range chunk {
			decodeLane(x, lane, (*[32]byte)(chunk[lane][1:]))
		}
		squareField1(residual, x, 1)
		multiplyField(residual, residual, x)
		addField(residual, residual, &bVector)
		root := w.power.computeRoot(residual)
		squareField1(&w.power.square, root, 1)
		subtractField(residual, residual, &w.power.square)
		subtractField(negatedRoot, &zeroVector, root)
		for _, value := range [...]*fieldVector{x, root, negatedRoot, residual} {
			reduceField(value, value)
		}
		for lane, encoding := range chunk {
			point, y := &points[lane], root
			if byte(root[0][lane])&1 != encoding[0]&1 {
				y = negatedRoot
			}
			encodeLane(point.getCoordinate(0), x, lane)
			encodeLane(point.getCoordinate(1), y, lane)
			// The comparison rejects an unknown prefix and an x that is not below p.
			if !isLaneZero(residual, lane) || point.Compress() != encoding {
				*point = Point{}
			}
		}
		points = points[len(chunk):]
	}
}
