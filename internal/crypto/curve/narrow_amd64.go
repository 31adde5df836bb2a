//go:build !purego

package curve

// maxNarrowCount is the number of points in two streams of the narrow layout.
const maxNarrowCount = 2 * maxStreamCount

// narrowAccumulator spreads the four coordinates of each point across four lanes, so one vector,
// or stream, holds two points. A small batch fills more lanes this way and finishes sooner.
type narrowAccumulator struct {
	sums [maxStreamCount]fieldVector
	// tables is indexed by term, stream and maxDigit + digit.
	tables      [maxTermCount][maxStreamCount][2*maxDigit + 1]fieldVector
	streamCount int
}

var (
	narrowIdentity       = broadcast(fieldZero, fieldOne, fieldOne, fieldZero)
	narrowIdentityAddend = broadcast(fieldOne, fieldOne, fieldTwo, fieldZero)
	narrowAddendFactors  = broadcast(fieldOne, fieldOne, fieldTwo, curve2D)
	narrowUnitDigits     = digitVector{1, 1, 1, 1}
)

// loadNarrow sets the lower (0) or upper (1) half of v to point.
func loadNarrow(v *fieldVector, half int, point *Point) {
	coordinates := viewLimbs(point)
	for i := range coordinates {
		setLane(v, 4*half+i, &coordinates[i])
	}
}

// addPoint adds point to the first sum. It overwrites the second stream and the tables.
func (a *narrowAccumulator) addPoint(point *Point) {
	addend, negatedAddend := &a.tables[0][0][0], &a.tables[0][0][1]
	loadNarrow(&a.sums[1], 0, point)
	convertNarrow(addend, negatedAddend, &a.sums[1], &narrowAddendFactors)
	addNarrow1(&a.sums[0], &[maxNarrowCount]*fieldVector{addend, addend})
}

func (a *narrowAccumulator) buildTable(term int, points []Point, stride int) {
	for slot := 0; slot*stride < len(points); slot++ {
		loadNarrow(&a.sums[slot/2], slot%2, &points[slot*stride])
	}
	for multiple := 1; multiple <= maxDigit; multiple++ {
		if multiple > 1 {
			a.varTimeAddMultiples(term, &narrowUnitDigits)
		}
		for stream := range a.streamCount {
			table := &a.tables[term][stream]
			convertNarrow(&table[maxDigit+multiple], &table[maxDigit-multiple], &a.sums[stream], &narrowAddendFactors)
		}
	}
	for stream := range a.streamCount {
		a.tables[term][stream][maxDigit] = narrowIdentityAddend
	}
}

func (a *narrowAccumulator) reset() { a.sums[0], a.sums[1] = narrowIdentity, narrowIdentity }

func (a *narrowAccumulator) double(count int) {
	if a.streamCount == 1 {
		doubleNarrow1(&a.sums[0], count)
	} else {
		doubleNarrow2(&a.sums[0], count)
	}
}

func (a *narrowAccumulator) varTimeAddMultiples(term int, digits *digitVector) {
	var addends [maxNarrowCount]*fieldVector
	for slot := range addends {
		addends[slot] = &a.tables[term][slot/2][maxDigit+digits[slot]]
	}
	if a.streamCount == 1 {
		addNarrow1(&a.sums[0], &addends)
	} else {
		addNarrow2(&a.sums[0], &addends)
	}
}

func (a *narrowAccumulator) store(results []Point) {
	for slot := range results {
		coordinates := viewLimbs(&results[slot])
		for i := range coordinates {
			getLane(&coordinates[i], &a.sums[slot/2], slot%2*4+i)
		}
	}
}
