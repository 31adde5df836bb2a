package intake

import (
	"testing"
	"time"
)

func TestLowPaymentLimitRisesWhileTheNodeHasCapacity(t *testing.T) {
	m := newModel(2600, 80*time.Millisecond)
	m.baseLimit = 14
	payments := m.send(5*600, 5*time.Second, m.drawBasePayment)
	m.runFor(7 * time.Second)
	expectServed(t, "60% of the capacity", payments, time.Second)
}

func TestPaymentLimitRisesBesideSlowDisks(t *testing.T) {
	m := newModel(2600, 360*time.Millisecond)
	m.roundTrip, m.writeDelay, m.baseLimit = time.Millisecond, 120*time.Millisecond, 50
	payments := m.send(8*200, 8*time.Second, m.drawBasePayment)
	m.runFor(10 * time.Second)
	expectServed(t, "20% of the capacity", payments, modelTimeout)
}

// The model's CPU stands for a slow link here: 100 payments a second, which the estimate keeps busy.
func TestAccuratePaymentLimitDoesNotRise(t *testing.T) {
	m := newModel(250, localDelay)
	m.baseLimit = 30
	m.send(5*300, 5*time.Second, m.drawBasePayment)
	if m.runFor(4 * time.Second); m.classes[2].getWindowSize() > m.baseLimit {
		t.Errorf("the window is %d, expected at most %d", m.classes[2].getWindowSize(), m.baseLimit)
	}
	if m.GetStatus().RunningCount > m.baseLimit+modelShardCount {
		t.Errorf("status is %+v, expected at most %d running payments and a probe for each shard", m.GetStatus(), m.baseLimit)
	}
}
