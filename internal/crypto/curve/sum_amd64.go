//go:build !purego

package curve

// A sum spreads the windows of one scalar across the lanes, so it fills them for any number of
// terms. Each half of a scalar is eight groups of four consecutive windows, one group in each lane.
// A round is one window of every group of a half, and has one accumulator for all terms. Doublings
// are needed only at the end, to join the rounds of each group and then the groups.
const (
	groupWindowCount = windowCount / 2 / laneCount
	groupBits        = groupWindowCount * windowBits
)

func (vectorBackend) varTimeSum(result *Point, scalars []Scalar, points []Point) {
	w := acquireWorkspace()
	defer w.release()
	for half := range w.rounds {
		for round := range w.rounds[half] {
			w.rounds[half][round] = identityVector
		}
	}
	for start := 0; start < len(points); start += laneCount {
		w.wide.buildTable(0, getChunk(points, start, laneCount), 1)
		multiples := (*[laneCount]pointVector)(w.wide.tables[1][:])
		transposeWide(multiples, (*[laneCount]pointVector)(w.wide.tables[0][1:]), len(multiples[0])*limbCount)
		for i := range getChunk(scalars, start, laneCount) {
			w.addTerm(&scalars[start+i], &multiples[i])
		}
	}

	w.narrow.reset()
	for half := len(w.rounds) - 1; half >= 0; half-- {
		groups := w.joinRounds(&w.rounds[half])
		for lane := laneCount - 1; lane >= 0; lane-- {
			if w.narrow.addPoint(&groups[lane]); half > 0 || lane > 0 {
				doubleNarrow1(&w.narrow.sums[0], groupBits)
			}
		}
	}
	w.narrow.store(w.partialSums[:1])
	*result = w.partialSums[0]
}

// addTerm adds the digits of scalar to the rounds. Lane i of multiples holds i + 1 times its point.
func (w *workspace) addTerm(scalar *Scalar, multiples *pointVector) {
	const groupsPerWord = 64 / groupBits
	words := addDigitOffset(scalar)
	var integers integerVector
	for lane := range laneCount {
		word, shift := lane/groupsPerWord, lane%groupsPerWord*groupBits
		integers[0][lane] = words[word]>>shift&(1<<groupBits-1) | words[2+word]>>shift<<groupBits
	}
	digits := w.digits[0][:2*groupWindowCount]
	extractDigits(&digits[0], &integers, windowBits, len(digits))
	for i := range digits {
		if digits[i] != (digitVector{}) {
			lookUpLanes(&w.wide.addend, multiples, &digits[i])
			addWide(&w.rounds[i/groupWindowCount][i%groupWindowCount], &w.wide.addend)
		}
	}
}

// joinRounds returns the sum of each group, in partialSums.
func (w *workspace) joinRounds(rounds *[groupWindowCount]pointVector) *[laneCount]Point {
	sum := &rounds[groupWindowCount-1]
	for round := groupWindowCount - 2; round >= 0; round-- {
		doubleWide(sum, windowBits)
		convertWide(&w.wide.addend, &rounds[round])
		addWide(sum, &w.wide.addend)
	}
	storePoints(w.partialSums[:], sum)
	return &w.partialSums
}
