package policy

import (
	"math"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRemainderOfASaturatedBudgetIsZero(t *testing.T) {
	business := NewBusiness(&api.BusinessPolicy{MonthlyCap: new(api.Amount(100))})
	for signed, expected := range map[api.Amount]api.Amount{30: 59, 95: 0, math.MaxUint64: 0} {
		counters := Counters{&Counter{Reserved: 10}}
		counters.Charge(signed, 0, day)
		counters.Charge(1, 0, 2*day)
		if _, actual := FindTightestSharedCap(business, "", counters, 2*day); *actual != expected {
			t.Errorf("the remainder after a charge of %d is %d, expected %d", signed, *actual, expected)
		}
	}
}
