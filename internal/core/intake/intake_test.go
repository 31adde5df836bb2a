package intake

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const localDelay, wideAreaDelay = 10 * time.Millisecond, 280 * time.Millisecond

// runOnEachCapacity covers a leader with a fraction of a core, and one with many.
func runOnEachCapacity(t *testing.T, networkDelay time.Duration, test func(*testing.T, *model)) {
	for _, capacity := range []int{500, 2600, 15_000} {
		t.Run(fmt.Sprint(capacity, "/", networkDelay), func(t *testing.T) {
			t.Parallel()
			test(t, newModel(capacity, networkDelay))
		})
	}
}

func expectServed(t *testing.T, name string, r *results, maxLatency time.Duration) {
	t.Helper()
	if r.countFailures() > 0 || r.getPercentile(100) > maxLatency {
		t.Errorf("%s: %v, expected all within %v", name, r, maxLatency)
	}
}

func TestOverloadKeepsTheRateAndEndsAtOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, percent := range []int{120, 300} {
		runOnEachCapacity(t, localDelay, func(t *testing.T, m *model) {
			m.runLoad(25, 1)
			onset, settled, _, after := m.runLoad(percent, 5), m.runLoad(percent, 3), m.runLoad(50, 2), m.runLoad(50, 1)
			m.runFor(2 * time.Second)
			if onset.timeoutCount+settled.timeoutCount > 0 || len(settled.latencies) < 3*m.capacity*95/100 ||
				settled.lateShedCount > settled.shedCount/100 || settled.getPercentile(50) > 400*time.Millisecond || settled.getPercentile(99) > 600*time.Millisecond {
				t.Errorf("at %d%%, the onset has %v, and the next 3 s %v", percent, onset, settled)
			}
			expectServed(t, "2 s after the overload", after, 50*time.Millisecond)
		})
	}
}

func TestNothingIsShedBelowCapacity(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, networkDelay := range []time.Duration{localDelay, wideAreaDelay} {
		runOnEachCapacity(t, networkDelay, func(t *testing.T, m *model) {
			coldStart := m.runLoad(min(90, 100*3000/m.capacity), 2)
			steady := m.runLoad(70, 3)
			m.stallUntil = m.now + 700*time.Millisecond
			stalled := m.runLoad(50, 3)
			m.networkDelay = 410 * time.Millisecond
			slowed := m.runLoad(50, 5)
			m.runFor(2 * time.Second)
			for name, r := range map[string]*results{"cold start": coldStart, "steady": steady, "stall": stalled, "slow peers": slowed} {
				expectServed(t, name, r, 1500*time.Millisecond)
			}
		})
	}
}

func TestBacklogOfAnOutageIsServedAtFullRate(t *testing.T) {
	runOnEachCapacity(t, localDelay, func(t *testing.T, m *model) {
		m.runLoad(10, 1)
		m.runFor(10 * time.Second)
		backlog := m.send(m.capacity*12/10, 100*time.Millisecond, m.drawPayment)
		m.runFor(2 * time.Second)
		expectServed(t, "1.2 s of work", backlog, 1330*time.Millisecond)
	})
}

// The first calls that a restarted leader completes are retries of the payments that were signed just before the outage.
func TestStoredRetriesDoNotLowerTheBaseLatency(t *testing.T) {
	for _, warmUpSeconds := range []int{0, 2} {
		m := newModel(15_000, wideAreaDelay)
		m.runLoad(1, warmUpSeconds)
		m.send(1000, 10*time.Second, func() Command {
			command := m.drawPayment()
			command.Request.RequestID = storedRequestID
			return command
		})
		m.runFor(10 * time.Second)
		backlog := m.send(1500, 100*time.Millisecond, m.drawPayment)
		m.runFor(2 * time.Second)
		expectServed(t, fmt.Sprint("backlog after a warm-up of ", warmUpSeconds, " s"), backlog, 1200*time.Millisecond)
	}
}

func TestPeriodicBurstsAreServedAfterAnOverload(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEachCapacity(t, localDelay, func(t *testing.T, m *model) {
		m.runLoad(300, 3)
		m.runFor(time.Second)
		for range 4 {
			burst := m.send(m.capacity*8/10, modelStep, m.drawPayment)
			m.runFor(time.Second)
			expectServed(t, "burst", burst, time.Second)
		}
	})
}

func TestWalletsPaymentsStartInTheOrderOfTheirTimestamps(t *testing.T) {
	m := newModel(2600, localDelay)
	m.send(1000, modelStep, func() Command {
		command := newPayment(1, 1)
		command.Request.Timestamp = m.random.Int64()
		return command
	})
	m.runFor(2 * time.Second)
	var timestamps []int64
	for _, s := range slices.Concat(m.blocks...) {
		timestamps = append(timestamps, s.Request.Timestamp)
	}
	if len(timestamps) != 1000 || !slices.IsSorted(timestamps) {
		t.Errorf("%d payments started, expected 1000 in order", len(timestamps))
	}
}

// Each flood has three times the capacity, and shares its connection with wallet 1 of business 1.
func TestFloodSparesOtherWalletsAndFreezes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, draw := range map[string]func(m *model) Command{
		"a sibling wallet":         func(*model) Command { return newPayment(1, 2) },
		"a business of that shard": func(m *model) Command { return newPayment(1+modelShardCount, m.random.IntN(1000)) },
		"Base":                     (*model).drawBasePayment,
		"a forged signature": func(*model) Command {
			command := newPayment(1, 1)
			command.Request.Signature = forgedSignature
			return command
		},
		"a key without a role that names the wallet": func(*model) Command {
			command := newPayment(1, 1)
			command.Request.Key = unauthorizedKey
			return command
		},
		"a key without a role that names many businesses on many connections": func(m *model) Command {
			command := newPayment(m.random.IntN(10_000), 1)
			command.Request.Key, command.Source.Connection = unauthorizedKey, m.random.Uint32N(1000)
			return command
		},
		"policy edits": func(*model) Command {
			command := newPayment(1, 1)
			command.Request.Kind = logformat.PutWalletPolicy
			return command
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(2600, localDelay)
			payments := m.send(250, 5*time.Second, func() Command { return newPayment(1, 1) })
			freezes := m.send(25, 5*time.Second, newFreeze)
			m.runFor(time.Second)
			m.send(3*4*m.capacity, 4*time.Second, func() Command { return draw(m) })
			m.runFor(6 * time.Second)
			expectServed(t, "payments", payments, 400*time.Millisecond)
			expectServed(t, "freezes", freezes, 400*time.Millisecond)
		})
	}
}

func newFreeze() Command {
	command := newPayment(1, 1)
	command.Request.Kind = logformat.FreezeWallet
	return command
}

func TestFreezePassesTheOverloadOfItsBusiness(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEachCapacity(t, localDelay, func(t *testing.T, m *model) {
		m.runLoad(25, 1)
		freezes := m.send(40, 4*time.Second, newFreeze)
		m.runLoad(300, 5)
		expectServed(t, "freezes", freezes, 500*time.Millisecond)
	})
}

// A Base payment takes 20 ms of CPU.
func TestBaseOverloadSparesSolanaOnStarvedCPUs(t *testing.T) {
	m := newModel(125, localDelay)
	solana := m.send(100, 10*time.Second, m.drawPayment)
	m.send(2000, 10*time.Second, m.drawBasePayment)
	m.runFor(12 * time.Second)
	expectServed(t, "Solana", solana, modelTimeout)
}

func TestStuckShardSparesTheOthers(t *testing.T) {
	m := newModel(2600, localDelay)
	m.runLoad(50, 1)
	m.isShardStuck = true
	others := m.send(1000, 5*time.Second, func() Command { return newPayment(1, m.random.IntN(100)) })
	stuck := m.send(5000, 5*time.Second, func() Command { return newPayment(modelShardCount*m.random.IntN(100), 1) })
	m.runLoad(50, 5)
	expectServed(t, "another shard", others, 100*time.Millisecond)
	if stuck.countFailures() == 0 {
		t.Errorf("the stuck shard has %v", stuck)
	}
}

func TestPaymentLimitBoundsOnlyItsChain(t *testing.T) {
	m := newModel(2600, time.Hour)
	m.baseLimit = 5
	m.send(100, modelStep, m.drawBasePayment)
	m.send(20, modelStep, m.drawPayment)
	m.runFor(time.Second)
	if status := m.GetStatus(); status.RunningCount != 25 || status.WaitingCount != 95 {
		t.Errorf("status is %+v, expected 25 running and 95 waiting", status)
	}
}

func TestWaitingCommandsAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newModel(2600, time.Hour)
	r := m.send(maxWaitingCount*5/4, time.Second, m.drawPayment)
	m.runFor(time.Second)
	if status := m.GetStatus(); status.WaitingCount > maxWaitingCount*9/8 || !status.IsOverloaded || r.shedCount == 0 {
		t.Errorf("status is %+v after %v", status, r)
	}
}

func TestCommandDoesNotStartAfterItsTimeout(t *testing.T) {
	m := newModel(2600, time.Hour)
	r := m.send(2000, modelStep, m.drawPayment)
	m.runFor(modelTimeout + 2*modelTick)
	if status := m.GetStatus(); status.WaitingCount > 0 || r.timeoutCount != 2000-len(slices.Concat(m.blocks...)) {
		t.Errorf("status is %+v after %v, expected timeouts and no overload", status, r)
	}
}

func TestStuckPaymentsAndTheirCopiesDoNotBlockTheirWallet(t *testing.T) {
	m := newModel(2600, time.Hour)
	m.send(200, time.Second, func() Command {
		command := newPayment(1, 1)
		command.Request.Signature[0] = byte(2 + m.random.IntN(5))
		return command
	})
	if m.runFor(time.Second); m.GetStatus().RunningCount != 5 {
		t.Errorf("status is %+v, expected 5 running payments", m.GetStatus())
	}
	m.send(100, modelStep, func() Command { return newPayment(1, 1) })
	m.runFor(2 * modelTimeout)
	m.networkDelay = localDelay
	later := m.send(100, time.Second, func() Command { return newPayment(1, 1) })
	m.runFor(2 * time.Second)
	expectServed(t, "later payments", later, 50*time.Millisecond)
}

// The model does not run, so nothing is verified.
func TestUnverifiedCommandsAreBoundedByConnection(t *testing.T) {
	m, command, acceptedCount := newModel(2600, localDelay), newPayment(1, 1), 0
	for acceptedCount < maxWaitingCount && m.Submit(command) == nil {
		acceptedCount++
	}
	if command.Source.Connection = 1; acceptedCount == maxWaitingCount || m.Submit(command) != nil || m.Submit(newFreeze()) != nil {
		t.Errorf("%d payments of one connection were accepted, expected room for a freeze and another connection", acceptedCount)
	}
}
