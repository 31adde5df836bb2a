//go:build !purego

package secp

import "slices"

// maxStreamCount is the number of independent vectors that one kernel interleaves.
const maxStreamCount = 2

// powerState holds powers of one or two bases. The exponent of onesK is 2^K − 1.
type powerState struct {
	bases, ones2, ones3, ones22, ones44, results, squares [maxStreamCount]fieldVector
}

// raise returns the first streamCount of s.bases to the power whose bits are 223 ones, a zero, 22 ones and
// then the suffixLength bits of suffix. The exponents of inversion and of the square root both have that form.
func (s *powerState) raise(streamCount, suffix, suffixLength int) []fieldVector {
	bases, results, square := &s.bases, &s.results, squareField1
	if streamCount == 2 {
		square = squareField2
	}
	appendBits := func(count int, factors *[maxStreamCount]fieldVector) *[maxStreamCount]fieldVector {
		square(&s.squares[0], &results[0], count)
		for i := range streamCount {
			multiplyField(&results[i], &s.squares[i], &factors[i])
		}
		return results
	}
	*results = *bases
	s.ones2 = *appendBits(1, bases)
	s.ones3 = *appendBits(1, bases)
	appendBits(3, &s.ones3)
	appendBits(3, &s.ones3)
	appendBits(2, &s.ones2)
	s.ones22 = *appendBits(11, results)
	s.ones44 = *appendBits(22, results)
	appendBits(44, results)
	appendBits(88, results)
	appendBits(44, &s.ones44)
	appendBits(3, &s.ones3)
	appendBits(1+22, &s.ones22)
	for bit := suffixLength - 1; bit >= 0; bit-- {
		if suffix>>bit&1 == 1 {
			appendBits(1, bases)
		} else {
			square(&results[0], &results[0], 1)
		}
	}
	return results[:streamCount]
}

// invert returns a^(p − 2).
func (s *powerState) invert(a *fieldVector) *fieldVector {
	s.bases[0] = *a
	return &s.raise(1, 0b0000101101, 10)[0]
}

// computeRoots returns each base to the power (p + 1)/4, which is a square root if the base has one.
func (s *powerState) computeRoots(streamCount int) []fieldVector {
	return s.raise(streamCount, 0b00001100, 8)
}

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
	for chunk := range slices.Chunk(encodings, maxStreamCount*laneCount) {
		xs := w.results[0][:countVectors(len(chunk))]
		for i := range chunk {
			decodeLane(&xs[i/laneCount], i%laneCount, (*[32]byte)(chunk[i][1:]))
		}
		for stream := range xs {
			ySquared := &w.power.bases[stream]
			squareField1(ySquared, &xs[stream], 1)
			multiplyField(ySquared, ySquared, &xs[stream])
			addField(ySquared, ySquared, &bVector)
		}
		roots := w.power.computeRoots(len(xs))
		for stream := range roots {
			start, end := stream*laneCount, min((stream+1)*laneCount, len(chunk))
			w.selectRoots(points[start:end], chunk[start:end], &xs[stream], &w.power.bases[stream], &roots[stream])
		}
		points = points[len(chunk):]
	}
}

func (w *workspace) selectRoots(points []Point, encodings []Compressed, x, ySquared, root *fieldVector) {
	negatedRoot, residual := &w.addend[0], &w.addend[1]
	squareField1(residual, root, 1)
	subtractField(residual, residual, ySquared)
	subtractField(negatedRoot, &zeroVector, root)
	for _, value := range [...]*fieldVector{x, root, negatedRoot, residual} {
		reduceField(value, value)
	}
	for lane, encoding := range encodings {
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
}
