package keyindex

import (
	"math/bits"
	"slices"
)

// A ribbon filter (Dillinger and Walzer, 2021) stores the solution of a linear system over GF(2) with one equation for each
// key. A plane is the solution for one bit of the keys' fingerprints. It takes 1.02 bits for each key and excludes half of the
// absent keys, whatever the other planes are, so memory can hold any number of a file's planes (journal/dense-filters.md).
// Filter files store solutions, so the equation of a key must never change.
const (
	// An equation has coefficients for ribbonWidth consecutive slots, which span wordsPerEquation words.
	ribbonWidth, wordsPerEquation = 128, 3
	// A block is the system of about keysPerBlock consecutive keys. Larger ones need more spare slots.
	keysPerBlock = 4096
	planeCount   = 12
	// A filter's depth counts the planes in memory, in units of 1/stepsPerPlane. A partial plane covers the first blocks.
	stepsPerPlane = 32
	maxDepth      = planeCount * stepsPerPlane
)

type equation struct {
	// low and high are the coefficients from the first nonzero one on.
	low, high   uint64
	fingerprint uint16
}

// mixBits is the finalizer of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// deriveEquation returns the equation of hash in a block of wordCount words, and the slot of its first coefficient.
func deriveEquation(hash uint64, seed, wordCount uint32) (slot uint, _ equation) {
	mixed := mixBits(hash + uint64(seed)*goldenRatio)
	start, _ := bits.Mul64(mixed, 64*uint64(wordCount)-ribbonWidth)
	return uint(start), equation{mixBits(mixed+goldenRatio) | 1, mixBits(mixed - goldenRatio), uint16(mixed) % (1 << planeCount)}
}

// A ribbonSolver keeps its memory from one block to the next.
type ribbonSolver struct {
	// rows holds, for each slot, the equation that starts there, or zero.
	rows []equation
	// words holds the planes of the last solution, one after the other.
	words []uint64
}

// solveBlock sets s.words. Each seed that fails costs an attempt, and every fourth adds a word, so that any keys have a solution.
func (s *ribbonSolver) solveBlock(hashes []uint64) (seed, wordCount uint32) {
	const seedsPerSize = 4
	for ; ; seed++ {
		if wordCount = max(uint32(len(hashes)+len(hashes)/64+63)/64, wordsPerEquation) + seed/seedsPerSize; s.eliminateRows(hashes, seed, wordCount) {
			s.substituteRows()
			return seed, wordCount
		}
	}
}

// eliminateRows brings the equations into echelon form, and reports whether they are consistent.
func (s *ribbonSolver) eliminateRows(hashes []uint64, seed, wordCount uint32) bool {
	s.rows = append(s.rows[:0], make([]equation, 64*wordCount)...)
	rows := s.rows
	for _, hash := range hashes {
		slot, e := deriveEquation(hash, seed, wordCount)
		for row := &rows[slot]; row.low != 0; row = &rows[slot] {
			e = equation{e.low ^ row.low, e.high ^ row.high, e.fingerprint ^ row.fingerprint}
			if e.low == 0 {
				if e.low, e.high = e.high, 0; e.low == 0 {
					break
				}
				slot += 64
			}
			shift := uint(bits.TrailingZeros64(e.low)) % 64
			e.low, e.high, slot = e.low>>shift|e.high<<1<<(63-shift), e.high>>shift, slot+shift
		}
		if e.low != 0 {
			rows[slot] = e
			continue
		}
		//guard:reject I3 TestRibbonFilterHasEveryKey
		if e.fingerprint != 0 {
			return false
		}
	}
	return true
}

func (s *ribbonSolver) substituteRows() {
	wordCount := len(s.rows) / 64
	s.words = slices.Grow(s.words[:0], planeCount*wordCount)[:planeCount*wordCount]
	// These hold each plane's solution from the current slot on.
	var lows, highs [planeCount]uint64
	for slot, row := range slices.Backward(s.rows) {
		for plane := range planeCount {
			low, high := lows[plane]<<1, highs[plane]<<1|lows[plane]>>63
			lows[plane], highs[plane] = low|uint64(bits.OnesCount64(low&row.low^high&row.high)^int(row.fingerprint>>plane))&1, high
		}
		for plane := 0; slot%64 == 0 && plane < planeCount; plane++ {
			s.words[plane*wordCount+slot/64] = lows[plane]
		}
	}
}

// A ribbonBlock locates a block's words in each plane.
type ribbonBlock struct{ endWord, seed uint32 }

// A ribbonFilter is the immutable part of a filter file that is in memory.
type ribbonFilter struct {
	depth int
	// fences holds the high word of each block's first key. Keys with equal high words share a block.
	fences []uint64
	blocks []ribbonBlock
	planes [][]uint64
}

// mayContain is false only if the filter's run lacks key.
func (f *ribbonFilter) mayContain(key Record) bool {
	index, isFirst := slices.BinarySearch(f.fences, key.high)
	if !isFirst {
		if index--; index < 0 {
			return false
		}
	}
	var startWord uint32
	if index > 0 {
		startWord = f.blocks[index-1].endWord
	}
	slot, e := deriveEquation(key.GetHash(), f.blocks[index].seed, f.blocks[index].endWord-startWord)
	word, shift := int(startWord)+int(slot/64), slot%64
	first, second, third := e.low<<shift, e.high<<shift|e.low>>(64-shift), e.high>>(64-shift)
	for i, plane := range f.planes {
		if word+wordsPerEquation <= len(plane) && (bits.OnesCount64(plane[word]&first^plane[word+1]&second^plane[word+2]&third)^int(e.fingerprint>>i))&1 != 0 {
			return false
		}
	}
	return true
}

// getDepth takes a filter that may be nil.
func (f *ribbonFilter) getDepth() int {
	if f == nil {
		return 0
	}
	return f.depth
}

// countPlaneWords returns how many of a plane's wordCount words a filter of that depth holds.
func countPlaneWords(plane, depth, wordCount int) int {
	return min(depth-plane*stepsPerPlane, stepsPerPlane) * wordCount / stepsPerPlane
}

// reduceDepth returns a filter that shares the whole planes of f. depth must be positive and at most that of f.
func (f *ribbonFilter) reduceDepth(depth int) *ribbonFilter {
	last := (depth - 1) / stepsPerPlane
	reduced := &ribbonFilter{depth: depth, fences: f.fences, blocks: f.blocks, planes: slices.Clone(f.planes[:last+1])}
	if wordCount := countPlaneWords(last, depth, int(f.blocks[len(f.blocks)-1].endWord)); wordCount < len(f.planes[last]) {
		reduced.planes[last] = slices.Clone(f.planes[last][:wordCount])
	}
	return reduced
}
