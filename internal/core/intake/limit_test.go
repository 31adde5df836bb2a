package intake

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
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

// A new leader gets the backlog of an outage while OT has a long queue. Only retries of final payments complete at first.
func TestBacklogIsShedAlthoughRetriesCompleteAtOnce(t *testing.T) {
	m := newModel(26_000, 1200*time.Millisecond)
	m.baseLimit = 150
	m.send(20, modelStep, func() Command {
		command := m.drawBasePayment()
		command.Request.RequestID = storedRequestID
		return command
	})
	m.runFor(2 * modelTick)
	backlog := m.send(2000, 100*time.Millisecond, m.drawBasePayment)
	m.runFor(800 * time.Millisecond)
	if shedCount := backlog.shedCount + backlog.lateShedCount; shedCount < 1000 {
		t.Errorf("after 0.8 s the backlog has %v, expected at least 1,000 shed", backlog)
	}
}

// The model's CPU stands for OT, which signs 1,000 payments a second.
func TestBurstLeavesTimeToSpareWhileOTLimitsTheRate(t *testing.T) {
	m := newModel(2500, localDelay)
	m.baseLimit = 300
	m.send(2*500, 2*time.Second, m.drawBasePayment)
	m.runFor(2 * time.Second)
	burst := m.send(3000, 100*time.Millisecond, m.drawBasePayment)
	if m.runFor(3 * time.Second); len(burst.latencies) < 800 || burst.timeoutCount > 0 || burst.getPercentile(100) > 1400*time.Millisecond {
		t.Errorf("the burst has %v, expected at least 800 completed, all within 1.4 s", burst)
	}
}

// Payments from the rest of a pool complete as quickly as those that make the limit rise.
func TestProbeDoesNotPassTheCeiling(t *testing.T) {
	const ceiling = 40
	m := newModel(2600, 80*time.Millisecond)
	m.baseLimit, m.config.GetPaymentCeiling = 14, func(api.Chain) int { return ceiling }
	m.send(2*600, 2*time.Second, m.drawBasePayment)
	m.runFor(2 * time.Second)
	if limit := &m.classes[2].limit; limit.getSize() > ceiling || limit.probedSize > ceiling {
		t.Errorf("the limit is %+v, expected at most the ceiling", *limit)
	}
}
