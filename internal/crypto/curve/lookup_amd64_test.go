//go:build !purego

package curve

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
)

// maxCarriedLimb is the bound that the generator assumes for the entries of a wide table.
const maxCarriedLimb = limbMask + 19<<(64-limbBits)

// checkAddend compares one lane of actual with that of entry, which it negates if isNegative.
func checkAddend(t *testing.T, name string, actual *pointVector, lane int, entry integerPoint, isNegative bool) {
	t.Helper()
	if isNegative {
		entry = integerPoint{entry[1], entry[0], entry[2], new(big.Int).Neg(entry[3])}
	}
	for i := range entry {
		checkLane(t, name, &actual[i], lane, entry[i])
	}
}

func convertPointLane(v *pointVector, lane int) (p integerPoint) {
	for i := range p {
		p[i] = convertLane(&v[i], lane)
	}
	return p
}

func TestWideLookupOfEveryDigitInEveryLane(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(4, 4))
		for iteration := range 10 * (2*maxDigit + 1) {
			var table [maxDigit + 1]pointVector
			for entry := range table {
				for i := range 4 * limbCount * laneCount {
					extremes := [...]uint64{0, maxCarriedLimb, random.Uint64N(maxCarriedLimb)}
					table[entry][i/(limbCount*laneCount)][i/laneCount%limbCount][i%laneCount] = extremes[random.IntN(len(extremes))]
				}
			}
			var digits digitVector
			for lane := range digits {
				digits[lane] = int8((iteration+3*lane)%(2*maxDigit+1) - maxDigit)
			}
			var addend pointVector
			varTimeLookUpWide(&addend, &table[0], &digits)
			for lane, digit := range digits {
				checkAddend(t, "varTimeLookUpWide", &addend, lane, convertPointLane(&table[max(digit, -digit)], lane), digit < 0)
			}
		}
	})
}

func TestBaseLookupOfEveryDigitInEveryLane(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		const digitCount = 1 << baseWindowBits
		random, window := rand.New(rand.NewPCG(5, 5)), &getBaseTable().windows[baseWindowCount-1]
		for iteration := range 2 * digitCount {
			var digits digitVector
			for lane := range digits {
				digits[lane] = int8((iteration+7*lane)%digitCount - digitCount/2)
			}
			previous, lanes := generateExtremePoints(random), uint8(0xff)
			if iteration >= digitCount {
				lanes = uint8(random.Uint32())
			}
			addend := previous
			lookUpBase(&addend, window, &digits, lanes)
			for lane, digit := range digits {
				expected, isSelected := previous, lanes>>lane&1 == 1
				if isSelected {
					for row, coordinate := range [...]int{0, 1, 3} {
						for i := range limbCount {
							halves, entry := &window[row][i], max(digit, -digit-1)
							expected[coordinate][i][lane] = uint64(halves[1][entry])<<32 | uint64(halves[0][entry])
						}
					}
				}
				checkAddend(t, "lookUpBase", &addend, lane, convertPointLane(&expected, lane), isSelected && digit < 0)
			}
		}
	})
}

func TestNarrowConversionAtLimbBounds(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(6, 6))
		for range 1000 {
			points, factors := generateExtremeVector(random), generateExtremeVector(random)
			var addend, negated fieldVector
			convertNarrow(&addend, &negated, &points, &factors)
			for _, first := range []int{0, 4} {
				x, y := convertLane(&points, first), convertLane(&points, first+1)
				expected := integerPoint{subtractIntegers(y, x), addIntegers(y, x), convertLane(&points, first+2), convertLane(&points, first+3)}
				for i := range expected {
					expected[i].Mul(expected[i], convertLane(&factors, first+i))
				}
				for i, expectedNegated := range (integerPoint{expected[1], expected[0], expected[2], new(big.Int).Neg(expected[3])}) {
					checkLane(t, "convertNarrow", &addend, first+i, expected[i])
					checkLane(t, "convertNarrow, negated", &negated, first+i, expectedNegated)
				}
			}
		}
	})
}

func TestDigitExtraction(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 7))
		for iteration := range 200 {
			width, count := windowBits, windowCount
			if iteration%2 == 1 {
				width, count = baseWindowBits, baseWindowCount
			}
			var words integerVector
			for i := range len(words) * laneCount {
				words[i/laneCount][i%laneCount] = [...]uint64{0, 1<<64 - 1, random.Uint64()}[random.IntN(3)]
			}
			actual, expected := make([]digitVector, count+1), make([]digitVector, count+1) // The last stays zero.
			extractDigits(&actual[0], &words, width, count)
			for window := range count {
				for lane := range laneCount {
					digit := -1 << (width - 1)
					for bit := window * width; bit < min((window+1)*width, 256); bit++ {
						digit += int(words[bit/64][lane]>>(bit%64)&1) << (bit % width)
					}
					expected[window][lane] = int8(digit)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("digits of width %d of %x are %d, expected %d", width, words, actual, expected)
			}
		}
	})
}
