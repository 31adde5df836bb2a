package intake

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const maxShedLatency = 100 * time.Millisecond

// runOnNoisyNodes covers round trips of 2, 30 and 70 ms on a node whose shedding and verification take CPU, whose
// measurements are noisy, and whose round trips and log writes grow with the load.
func runOnNoisyNodes(t *testing.T, test func(*testing.T, *model)) {
	slowtest.SkipIfShort(t)
	for _, networkDelay := range []time.Duration{20 * time.Millisecond, 110 * time.Millisecond, wideAreaDelay} {
		t.Run(networkDelay.String(), func(t *testing.T) {
			t.Parallel()
			m := newModel(3000, networkDelay)
			m.arrivalCost, m.verificationCost, m.noise = 0.04, 0.1, 0.5
			m.roundTripInputCount, m.writeInputCount, m.writeDelay = 2, 3, 3*time.Millisecond
			test(t, m)
		})
	}
}

// expectPromptShedding requires that each call is either answered in time or shed at once, and that minCount are answered.
func expectPromptShedding(t *testing.T, name string, r *results, minCount int) {
	t.Helper()
	if r.timeoutCount > 0 || r.maxShedLatency > maxShedLatency || r.getPercentile(100) > 1500*time.Millisecond || len(r.latencies) < minCount {
		t.Errorf("%s: %v, expected at least %d completed", name, r, minCount)
	}
}

func TestDoubleLoadIsShedAtOnce(t *testing.T) {
	runOnNoisyNodes(t, func(t *testing.T, m *model) {
		before, overload, _, after := m.runLoad(50, 2), m.runLoad(200, 4), m.runLoad(50, 2), m.runLoad(50, 1)
		m.runFor(2 * time.Second)
		expectPromptShedding(t, "twice the capacity", overload, 4*m.capacity*9/10)
		expectServed(t, "2 s after the overload", after, before.getPercentile(100)*11/10)
	})
}

func TestAdmittedCallsFinishAfterTheCapacityHalves(t *testing.T) {
	runOnNoisyNodes(t, func(t *testing.T, m *model) {
		m.runLoad(50, 1)
		m.runLoad(90, 3)
		m.capacity /= 2
		overload := m.runLoad(180, 4)
		m.runFor(2 * time.Second)
		expectPromptShedding(t, "after the capacity has halved", overload, 4*m.capacity*9/10)
	})
}

func TestFailoverAtHalfOfTheCapacityShedsNothing(t *testing.T) {
	runOnNoisyNodes(t, func(t *testing.T, m *model) {
		m.runLoad(50, 2)
		m.capacity, m.stallUntil = m.capacity*2/3, m.now+500*time.Millisecond
		failover := m.runLoad(75, 3)
		m.runFor(2 * time.Second)
		expectServed(t, "the failover", failover, time.Second)
	})
}

// Overdue calls pass the round robin, which must not let a flood take the capacity that others use.
func TestFloodSparesALoadThatLeavesItLittle(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newModel(3000, localDelay)
	m.runLoad(60, 2)
	m.send(3*3*m.capacity, 3*time.Second, func() Command { return newPayment(0, 1) })
	others := m.runLoad(60, 3)
	m.runFor(2 * time.Second)
	expectServed(t, "the other businesses", others, 400*time.Millisecond)
}

// The Go SDK's hedge ends a call that it does not retry, if it gets 429 while the first copy still waits.
func TestCopyOfAnAdmittedPaymentIsNotShed(t *testing.T) {
	m := newModel(2600, localDelay)
	drawCopy := func() Command {
		command := newPayment(0, 1)
		command.Request.Signature[0], command.Request.Timestamp = 2, 1
		return command
	}
	drawFlood := func() Command {
		command := newPayment(0, 1)
		command.Request.Timestamp = m.now.Milliseconds() / 1000
		return command
	}
	m.send(3*2*m.capacity, 2*time.Second, drawFlood)
	m.runFor(200 * time.Millisecond)
	original := m.send(1, modelStep, drawCopy)
	m.runFor(700 * time.Millisecond)
	hedges := m.send(10, 100*time.Millisecond, drawCopy)
	m.runFor(3 * time.Second)
	expectServed(t, "the original", original, modelTimeout)
	expectServed(t, "its copies", hedges, modelTimeout)
	if len(m.waitingCounts)+len(m.copyCounts)+len(m.classes[1].byAge)+len(m.classes[1].unverified.flows) > 0 {
		t.Error("an idle intake still holds calls")
	}
}
