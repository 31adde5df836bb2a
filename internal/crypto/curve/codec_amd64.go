//go:build !purego

package curve

import (
	"math/bits"

	"filippo.io/edwards25519/field"
)

// maxStreamCount is the number of independent vectors that one kernel interleaves.
const maxStreamCount = 2

type powerState struct {
	results, squares [maxStreamCount]fieldVector
}

// raise returns each of one or two bases to the power (p − 5)/8 = 4·(2^250 − 1) + 1.
func (s *powerState) raise(bases []fieldVector) []fieldVector {
	results, square := s.results[:copy(s.results[:], bases)], squareField1
	if len(bases) == 2 {
		square = squareField2
	}
	squareAndMultiply := func(count int, factors []fieldVector) {
		square(&s.squares[0], &results[0], count)
		for i := range results {
			multiplyField(&results[i], &s.squares[i], &factors[i])
		}
	}
	// After each step the exponent is 2^k − 1, where k is oneCount>>bit.
	const oneCount = 250
	for bit := bits.Len(oneCount) - 2; bit >= 0; bit-- {
		squareAndMultiply(oneCount>>(bit+1), results)
		if oneCount>>bit&1 == 1 {
			squareAndMultiply(1, bases)
		}
	}
	squareAndMultiply(2, bases)
	return results
}

// invert replaces a[0] with its power p − 2 = 8·(p − 5)/8 + 3.
func (s *powerState) invert(a []fieldVector) {
	power := &s.raise(a)[0]
	squareField1(power, power, 2)
	multiplyField(power, power, &a[0])
	squareField1(power, power, 1)
	multiplyField(&a[0], &a[0], power)
}

var sqrtMinusOneVector = func() fieldVector {
	root, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(fieldOne), fieldOne)
	return broadcast(root)
}()

// decodingState solves x² = u/v, where u = y² − 1 and v = d·y² + 1.
type decodingState struct {
	y, u, v, uv             [maxStreamCount]fieldVector
	point                   pointVector
	check, negatedU, otherX fieldVector
}

func (vectorBackend) varTimeDecode(points []Point, valid []bool, encodings [][32]byte) {
	w := acquireWorkspace()
	defer w.release()
	s := &w.decoding
	for start := 0; start < len(encodings); start += maxStreamCount * laneCount {
		streamCount := min(maxStreamCount, (len(encodings)-start+laneCount-1)/laneCount)
		for stream := range streamCount {
			s.computeRatio(stream, getChunk(encodings, start+stream*laneCount, laneCount))
		}
		powers := w.power.raise(s.uv[:streamCount])
		for stream := range streamCount {
			offset := start + stream*laneCount
			multiplyField(&s.point[0], &s.u[stream], &powers[stream])
			s.computeRoots(stream)
			s.selectRoots(stream, getChunk(points, offset, laneCount), valid[offset:], encodings[offset:])
		}
	}
}

func (vectorBackend) varTimeDecodeHints(points []Point, valid []bool, encodings, hints [][32]byte) {
	w := acquireWorkspace()
	defer w.release()
	s := &w.decoding
	for start := 0; start < len(encodings); start += laneCount {
		s.computeRatio(0, getChunk(encodings, start, laneCount))
		loadEncodings(&s.point[0], getChunk(hints, start, laneCount))
		s.computeRoots(0)
		s.selectRoots(0, getChunk(points, start, laneCount), valid[start:], encodings[start:])
	}
}

func loadEncodings(v *fieldVector, encodings [][32]byte) {
	for lane := range encodings {
		value := decodeLimbs(&encodings[lane])
		setLane(v, lane, &value)
	}
}

func (s *decodingState) computeRatio(stream int, encodings [][32]byte) {
	y, u, v := &s.y[stream], &s.u[stream], &s.v[stream]
	loadEncodings(y, encodings)
	squareField1(u, y, 1)
	multiplyField(v, u, &dVector)
	addField(v, v, &oneVector)
	subtractField(u, u, &oneVector)
	multiplyField(&s.uv[stream], u, v)
}

// computeRoots tests the candidate x in point. It is a root if v·x² = u, and x·√−1 is a root if v·x² = −u.
// If x is u·(uv)^((p − 5)/8), there is otherwise none.
func (s *decodingState) computeRoots(stream int) {
	x, u := &s.point[0], &s.u[stream]
	multiplyField(&s.otherX, x, &sqrtMinusOneVector)
	squareField1(&s.check, x, 1)
	multiplyField(&s.check, &s.check, &s.v[stream])
	subtractField(&s.negatedU, &zeroVector, u)
	for _, value := range [...]*fieldVector{x, u, &s.otherX, &s.check, &s.negatedU} {
		reduceField(value, value)
	}
}

func (s *decodingState) selectRoots(stream int, points []Point, valid []bool, encodings [][32]byte) {
	x := &s.point[0]
	for lane := range points {
		var root limbs
		isRoot := areLanesEqual(&s.check, &s.u[stream], lane)
		if getLane(&root, x, lane); !isRoot {
			getLane(&root, &s.otherX, lane)
		}
		valid[lane] = isRoot || areLanesEqual(&s.check, &s.negatedU, lane)
		if root[0]&1 != uint64(encodings[lane][31]>>7) { // 2p − root
			const twoP0, twoP = 2 * (limbMask - 18), 2 * limbMask
			root = limbs{twoP0 - root[0], twoP - root[1], twoP - root[2], twoP - root[3], twoP - root[4]}
		}
		setLane(x, lane, &root)
	}
	s.point[1], s.point[2] = s.y[stream], oneVector
	multiplyField(&s.point[3], x, &s.point[1])
	storePoints(points, &s.point)
	for lane := range points {
		if !valid[lane] {
			points[lane] = identity
		}
	}
}

// maxInversionBatch is the number of vectors that share one inversion.
const maxInversionBatch = 32

// encodingState inverts all Z with one exponentiation, by Montgomery's method.
type encodingState struct {
	z        [maxInversionBatch]fieldVector
	prefixes [maxInversionBatch + 1]fieldVector // prefixes[i] is the product of z[:i]
	x, y     fieldVector
}

func (vectorBackend) encode(encodings, hints [][32]byte, points []Point) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(points); start += maxInversionBatch * laneCount {
		w.encoding.encode(&w.power, encodings[start:], hints[min(start, len(hints)):], getChunk(points, start, maxInversionBatch*laneCount))
	}
}

func loadCoordinate(v *fieldVector, coordinate int, points []Point) {
	for lane := range points {
		setLane(v, lane, &viewLimbs(&points[lane])[coordinate])
	}
}

func (s *encodingState) encode(power *powerState, encodings, hints [][32]byte, points []Point) {
	vectorCount := (len(points) + laneCount - 1) / laneCount
	s.prefixes[0] = oneVector
	s.z[vectorCount-1] = oneVector // a zero in an unused lane would erase that lane of every vector
	for i := range vectorCount {
		loadCoordinate(&s.z[i], 2, getChunk(points, i*laneCount, laneCount))
		multiplyField(&s.prefixes[i+1], &s.prefixes[i], &s.z[i])
	}
	power.invert(s.prefixes[vectorCount : vectorCount+1])
	inverse := &s.prefixes[vectorCount]
	for i := vectorCount - 1; i >= 0; i-- {
		chunk, inverseZ := getChunk(points, i*laneCount, laneCount), &s.prefixes[i]
		loadCoordinate(&s.x, 0, chunk)
		loadCoordinate(&s.y, 1, chunk)
		multiplyField(inverseZ, inverseZ, inverse)
		multiplyField(inverse, inverse, &s.z[i])
		multiplyField(&s.x, &s.x, inverseZ)
		multiplyField(&s.y, &s.y, inverseZ)
		reduceField(&s.x, &s.x)
		reduceField(&s.y, &s.y)
		for lane := range chunk {
			encoding := &encodings[i*laneCount+lane]
			encodeLane(encoding, &s.y, lane)
			encoding[31] |= byte(s.x[0][lane] << 7)
			if len(hints) > 0 {
				encodeLane(&hints[i*laneCount+lane], &s.x, lane)
			}
		}
	}
}
