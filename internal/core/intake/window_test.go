package intake

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The load rises at once from nothing to at most 90% of the capacity. With an odd seed it comes in periodic bursts.
func TestSuddenBaseLoadBelowCapacityIsNotShed(t *testing.T) {
	const baseCapacity, duration = 1000, 4 * time.Second
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(baseCapacity*5/2, time.Duration(60+random.IntN(340))*time.Millisecond)
		rate, burstSize := baseCapacity*(50+random.IntN(41))/100, 40+random.IntN(160)
		period := time.Duration(burstSize) * time.Second / time.Duration(rate)
		var bursts []*results
		for m.now < duration {
			bursts = append(bursts, m.send(burstSize, [...]time.Duration{period, modelStep}[seed%2], m.drawBasePayment))
			m.runFor(period)
		}
		m.runFor(2 * time.Second)
		for _, burst := range bursts {
			expectServed(t, fmt.Sprintf("%d/s with a network delay of %v", rate, m.networkDelay), burst, modelTimeout)
		}
	}
}

func TestSteadyLoadOnBothChainsIsServedAfterAnOutage(t *testing.T) {
	for _, rates := range [][2]int{{2200, 22}, {9, 900}} {
		m := newModel(3333, 120*time.Millisecond)
		var settled []*results
		for second := range 8 {
			if second == 1 {
				m.stallUntil = 3 * time.Second
			}
			solana, base := m.send(rates[0], time.Second, m.drawPayment), m.send(rates[1], time.Second, m.drawBasePayment)
			if m.runFor(time.Second); second >= 5 {
				settled = append(settled, solana, base)
			}
		}
		m.runFor(2 * time.Second)
		for _, r := range settled {
			expectServed(t, fmt.Sprint("rates ", rates), r, modelTimeout)
		}
	}
}

func TestSlowPaymentsDoNotStartTooLateToFinish(t *testing.T) {
	m := newModel(2600, 700*time.Millisecond)
	m.send(100, 2*time.Second, m.drawBasePayment)
	m.runFor(3 * time.Second)
	burst := m.send(2*m.capacity, modelStep, m.drawBasePayment)
	if m.runFor(4 * time.Second); burst.timeoutCount > 0 || len(burst.latencies) == 0 {
		t.Errorf("the burst has %v, expected completions and no timeout", burst)
	}
}

// The load leaves too little capacity for the backlog. A shed call is retried only after a second or another answer.
func TestShortOutageNearTheCapacityShedsNoLaterCall(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(95, 2)
	m.stallUntil = m.now + 2*time.Second
	m.runLoad(95, 2)
	var violation error
	if later := m.runLoad(95, 4); later.countFailures() > 0 {
		violation = fmt.Errorf("after the outage: %v", later)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestRunawayWalletDoesNotShedTheBurstOfOthers(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(25, 2)
	m.startFlood(func() Command { return newPayment(0, 1) })
	burst := m.send(m.capacity*7/10, 100*time.Millisecond, m.drawPayment)
	m.runFor(5 * time.Second)
	expectServed(t, "0.7 s of work", burst, modelTimeout)
}

func TestExcessiveBacklogOfAnOutageLosesOnlyItsExcess(t *testing.T) {
	runOnEachCapacity(t, localDelay, func(t *testing.T, m *model) {
		m.runLoad(25, 3)
		m.runFor(5 * time.Second)
		backlog := m.send(m.capacity*25/10, 500*time.Millisecond, m.drawPayment)
		if m.runFor(3 * time.Second); len(backlog.latencies) < m.capacity*14/10 || backlog.timeoutCount > 0 {
			t.Errorf("2.5 s of work has %v, expected at least 1.4 s of it and no timeout", backlog)
		}
	})
}

// Each copy of a payment has its own wait, and a client can send its last one 800 ms after the first.
func TestHedgeAtTheOnsetOfAnOverloadEndsWithinTwoSeconds(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(25, 3)
	if onset := m.runLoad(150, 4); 800*time.Millisecond+onset.getPercentile(100) > 2*time.Second {
		t.Errorf("the onset has %v", onset)
	}
}

// A new leader's oldest calls can all be rejections, each of which takes a round trip.
func TestWindowGrowsOnAnIdleNodeBeforeItsFirstNewPayment(t *testing.T) {
	const initialSize, latency, inputDelay = 64, 200 * time.Millisecond, 100 * time.Microsecond
	w := newWindow(initialSize)
	for range 5 {
		for range int(w.size) {
			w.recordCompletion(latency)
		}
		w.resize(inputDelay)
		w.endTick()
	}
	if w.size < 4*initialSize {
		t.Errorf("size = %.0f, expected at least %d", w.size, 4*initialSize)
	}
}

func TestWaitAtAnEarlierLeaderCountsInAnOverload(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(300, 3)
	rerouted := m.send(m.capacity/2, 100*time.Millisecond, func() Command {
		command := newPayment(1000, m.random.IntN(100))
		command.Age = time.Second
		return command
	})
	if m.runLoad(300, 2); rerouted.lateShedCount == 0 || rerouted.timeoutCount > 0 || rerouted.getPercentile(100) > 400*time.Millisecond {
		t.Errorf("the rerouted calls have %v, expected none to wait again", rerouted)
	}
}

// Stored retries complete at once, and so show nothing about the capacity.
func TestWindowRecoversFromABurstOfRetries(t *testing.T) {
	const initialSize, retryCount = 200, 400
	w, busy := newWindow(initialSize), 2*TargetQueueDelay
	runTicks := func(tickCount, completionCount int, latency time.Duration) {
		for range tickCount {
			for range completionCount {
				w.recordCompletion(latency)
			}
			w.resize(busy)
			w.endTick()
		}
	}
	if runTicks(1, retryCount, time.Millisecond); w.size > initialSize+maxGrowth*retryCount {
		t.Errorf("size = %.0f after %d retries, expected at most %d", w.size, retryCount, initialSize+maxGrowth*retryCount)
	}
	if runTicks(10, 20, 2*minTargetLatency); w.size > 3*initialSize {
		t.Errorf("size = %.0f while %d running payments take twice the target, expected at most %d", w.size, initialSize, 3*initialSize)
	}
}

func TestRoundTripThatGrowsWithTheLoadDelaysNoFreeze(t *testing.T) {
	m := newModel(2600, localDelay)
	m.roundTripInputCount = 2
	m.runLoad(25, 1)
	freezes := m.send(70, 7*time.Second, newFreeze)
	m.runLoad(300, 8)
	expectServed(t, "freezes", freezes, 500*time.Millisecond)
}

// A payment's three log writes account for all of its latency.
func TestLogWriteThatGrowsWithTheLoadDelaysNoFreeze(t *testing.T) {
	m := newModel(2600, localDelay)
	m.writeInputCount = 7
	m.runLoad(25, 1)
	freezes := m.send(70, 7*time.Second, newFreeze)
	m.runLoad(300, 8)
	expectServed(t, "freezes", freezes, 500*time.Millisecond)
}

// Syncs of 200 ms give such a latency, which exceeds maxLatency.
func TestPaymentsThatTakeOverASecondAreNotShedBesideIdleCPUs(t *testing.T) {
	m := newModel(2600, 1200*time.Millisecond)
	load := m.runLoad(20, 8)
	var violation error
	if m.runFor(2 * time.Second); load.countFailures() > 0 {
		violation = fmt.Errorf("a fifth of the capacity has %v", load)
	}
	knownbug.ExpectFailure(t, violation)
}

// Signers that abstain leave the cores idle, so no queueing delay stops the window.
func TestBaseWindowsOfAllLeadersFitOneSigner(t *testing.T) {
	base := &newModel(1, 0).classes[2]
	for range 500 {
		for range min(base.getWindowSize(), dkls.MaxOpenMembers) / 10 {
			base.window.recordCompletion(200 * time.Millisecond)
		}
		base.window.resize(time.Millisecond)
		base.window.endTick()
	}
	if size := base.getWindowSize(); size*cluster.Threshold > dkls.MaxOpenMembers || size < dkls.MaxOpenMembers/4 {
		t.Errorf("the window is %d, expected nearly a third of a signer's %d sessions", size, dkls.MaxOpenMembers)
	}
}
