//go:build !purego

package curve

// wideAccumulator holds eight points, one in each lane. This layout has the best throughput.
type wideAccumulator struct {
	sum, addend pointVector
	tables      [maxTermCount][maxDigit + 1]pointVector
}

var identityAddendVector = pointVector{oneVector, oneVector, broadcast(fieldTwo), zeroVector}

func convertWide(addend, point *pointVector) {
	subtractField(&addend[0], &point[1], &point[0])
	addField(&addend[1], &point[1], &point[0])
	addField(&addend[2], &point[2], &point[2])
	multiplyField(&addend[3], &point[3], &twoDVector)
}

// addPoints adds up to eight addends to sums.
func (a *wideAccumulator) addPoints(sums, addends []Point) {
	loadPoints(&a.sum, addends)
	convertWide(&a.addend, &a.sum)
	loadPoints(&a.sum, sums)
	addWide(&a.sum, &a.addend)
	storePoints(sums, &a.sum)
}

func (a *wideAccumulator) buildTable(term int, points []Point, stride int) {
	for lane := 0; lane*stride < len(points); lane++ {
		loadPoint(&a.sum, lane, &points[lane*stride])
	}
	table := &a.tables[term]
	table[0] = identityAddendVector
	convertWide(&table[1], &a.sum)
	for multiple := 2; multiple <= maxDigit; multiple++ {
		addWide(&a.sum, &table[1])
		convertWide(&table[multiple], &a.sum)
	}
}

func (a *wideAccumulator) reset() { a.sum = identityVector }

func (a *wideAccumulator) double(count int) { doubleWide(&a.sum, count) }

func (a *wideAccumulator) varTimeAddMultiples(term int, digits *digitVector) {
	varTimeLookUpWide(&a.addend, &a.tables[term][0], digits)
	addWide(&a.sum, &a.addend)
}

func (a *wideAccumulator) store(results []Point) { storePoints(results, &a.sum) }
