package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// A first call of each business is always admitted, so a round of turns can grow after a call's wait was estimated.
func TestSettledOverloadAnswersOrShedsAtOnce(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(25, 1)
	m.runLoad(300, 5)
	settled := m.runLoad(300, 3)
	m.runFor(2 * time.Second)
	var violation error
	if settled.getPercentile(99) > 400*time.Millisecond || settled.lateShedCount > settled.shedCount/100 {
		violation = fmt.Errorf("the overload has %v, and a p99 of %v", settled, settled.getPercentile(99))
	}
	knownbug.ExpectFailure(t, violation)
}
