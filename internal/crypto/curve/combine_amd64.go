//go:build !purego

package curve

import (
	"math/bits"

	"filippo.io/edwards25519"
)

// Linear combinations use Straus's method with signed digits from −8 to 7. Every lane adds in
// every window, because a sparse form such as NAF would put the lanes' additions at different bits.
const (
	windowBits  = 4
	windowCount = 64
	maxDigit    = 1 << (windowBits - 1)
	// maxTermCount is the number of terms that share doublings. More take further passes.
	maxTermCount = 2
)

var basePoint = *edwards25519.NewGeneratorPoint()

// digitOffset has maxDigit in every window. A scalar plus digitOffset is below 2^256.
var digitOffset = func() (words [4]uint64) {
	for window := range windowCount {
		bit := window*windowBits + windowBits - 1
		words[bit/64] |= 1 << (bit % 64)
	}
	return words
}()

// addDigitOffset returns the integer whose windows, each minus maxDigit, are the digits of scalar.
func addDigitOffset(scalar *Scalar) [4]uint64 {
	words, carry := loadWords((*[32]byte)(scalar.Bytes())), uint64(0)
	for i := range words {
		words[i], carry = bits.Add64(words[i], digitOffset[i], carry)
	}
	return words
}

// accumulator holds one partial sum for each of up to eight results.
type accumulator interface {
	// buildTable tabulates the multiples of points[i·stride] for result i. It overwrites the sums.
	buildTable(term int, points []Point, stride int)
	reset()
	double(count int)
	varTimeAddMultiples(term int, digits *digitVector)
	store(results []Point)
}

func (vectorBackend) varTimeCombine(results []Point, baseScalars, scalars []Scalar, points []Point) {
	w := acquireWorkspace()
	defer w.release()
	if len(results) == 1 && len(baseScalars)+len(points) == 2 {
		w.combinePair(&results[0], baseScalars, scalars, points)
		return
	}
	termCount := len(points) / len(results)
	for start := 0; start < len(results); start += laneCount {
		chunk := getChunk(results, start, laneCount)
		chunkScalars := getChunk(scalars, start*termCount, laneCount*termCount)
		chunkPoints := getChunk(points, start*termCount, laneCount*termCount)
		w.combineTerms(chunk, chunkScalars, chunkPoints, termCount, min(termCount, maxTermCount))
		for term := maxTermCount; term < termCount; term += maxTermCount {
			partialSums := w.partialSums[:len(chunk)]
			w.combineTerms(partialSums, chunkScalars[term:], chunkPoints[term:], termCount, min(termCount-term, maxTermCount))
			w.wide.addPoints(chunk, partialSums)
		}
		if baseScalars != nil {
			var products [laneCount]Point
			w.multiplyBase(products[:], getChunk(baseScalars, start, laneCount))
			w.wide.addPoints(chunk, products[:len(chunk)])
		}
	}
}

// combinePair computes one result of two terms. The narrow layout computes two points in the time
// of one, so it multiplies each term separately, B included.
func (w *workspace) combinePair(result *Point, baseScalars, scalars []Scalar, points []Point) {
	copy(w.pairScalars[:], baseScalars)
	copy(w.pairScalars[len(baseScalars):], scalars)
	w.pairPoints[0] = basePoint
	copy(w.pairPoints[len(baseScalars):], points)
	w.combineTerms(w.partialSums[:2], w.pairScalars[:], w.pairPoints[:], 1, 1)
	result.Add(&w.partialSums[0], &w.partialSums[1])
}

// combineTerms sets results[i] to the sum of termCount terms, starting at index i·stride.
func (w *workspace) combineTerms(results []Point, scalars []Scalar, points []Point, stride, termCount int) {
	var sums accumulator = &w.wide
	if len(results) <= maxNarrowCount {
		w.narrow.streamCount = (len(results) + 1) / 2
		sums = &w.narrow
	}
	for term := range termCount {
		var integers integerVector
		for lane := range results {
			for i, word := range addDigitOffset(&scalars[lane*stride+term]) {
				integers[i][lane] = word
			}
		}
		extractDigits(&w.digits[term][0], &integers, windowBits, windowCount)
		sums.buildTable(term, points[term:], stride)
	}
	sums.reset()
	for window := windowCount - 1; window >= 0; window-- {
		for term := range termCount {
			sums.varTimeAddMultiples(term, &w.digits[term][window])
		}
		if window > 0 {
			sums.double(windowBits)
		}
	}
	sums.store(results)
}
