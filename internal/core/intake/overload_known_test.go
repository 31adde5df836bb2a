package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The later calls of other businesses pass a call after its wait was estimated.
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

// The flood's first calls are admitted before the capacity is known, and the other businesses' turns take precedence.
func TestFloodBesideAnotherLoadIsShedAtOnce(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(60, 2)
	flood := m.send(3*2*m.capacity, 2*time.Second, func() Command { return newPayment(0, 1) })
	m.runLoad(60, 3)
	var violation error
	if flood.maxShedLatency > maxShedLatency {
		violation = fmt.Errorf("the flood has %v", flood)
	}
	knownbug.ExpectFailure(t, violation)
}

// After 0.8 s the backlog counts as an overload, although each call could finish in time.
func TestLongBurstThatFitsItsTimeoutIsNotShed(t *testing.T) {
	m := newModel(2600, 110*time.Millisecond)
	m.runLoad(1, 2)
	burst := m.runLoad(175, 1)
	var violation error
	if m.runFor(2 * time.Second); burst.countFailures() > 0 {
		violation = fmt.Errorf("the burst has %v", burst)
	}
	knownbug.ExpectFailure(t, violation)
}
