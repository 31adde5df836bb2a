package dkls

import (
	"math"
	"testing"
)

// journal/number-of-ots.md derives the bound, which holds even though Alice knows the gadget when she chooses the bits to guess.
func TestOTCountBoundsASelectiveFailure(t *testing.T) {
	const fieldBits, statisticalBits, gadgetFailureBits, sampleCount = 256, 80, 20, 1 << 16
	var mean float64
	for i := range sampleCount {
		mean += max(math.Pow(math.Cos(math.Pi*float64(i)/sampleCount), 2), 0.25) / sampleCount
	}
	squaredAdvantageBits := fieldBits + otCount*math.Log2(mean) - 2
	if actual := (squaredAdvantageBits + gadgetFailureBits) / 2; actual > -statisticalBits {
		t.Errorf("%d OTs bound the advantage by 2^%.1f, expected at most 2^-%d", otCount, actual, statisticalBits)
	}
}
