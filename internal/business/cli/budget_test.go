package cli

import (
	"math"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRemainderOfASaturatedBudgetIsZero(t *testing.T) {
	for signed, expected := range map[api.Amount]api.Amount{30: 60, 95: 0, math.MaxUint64: 0} {
		if actual := computeRemainder(&api.Budget{DailyCap: new(api.Amount(100)), Signed: signed, Reserved: 10}); actual != expected {
			t.Errorf("the remainder at a signed total of %d is %d, expected %d", signed, actual, expected)
		}
	}
}
