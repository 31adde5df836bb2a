package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// acquireClaim returns a claim, and how long it has waited for its turn or its timeout.
func (m *model) acquireClaim(business int) (_ *Claim, hasStarted bool, wait time.Duration) {
	start, hasEnded := m.now, false
	claim := &Claim{Resource: LargeBodies, Cost: 1, Business: fmt.Sprint(business), Timeout: time.Minute, HandleTurn: func(result bool) {
		hasStarted, wait, hasEnded = result, m.now-start, true
	}}
	for m.Acquire(claim); !hasEnded; {
		m.runFor(modelTick)
	}
	return claim, hasStarted, wait
}

func TestPenaltyDelaysOnlyItsBusiness(t *testing.T) {
	const penaltyTime = 300 * time.Millisecond
	m := newModel(1, 0)
	for business := 1; business <= 2*BusinessesPerWindow; business++ {
		penalized, _, _ := m.acquireClaim(business)
		m.Release(penalized, penaltyTime)
	}
	for index, step := range []struct {
		business   int
		hasStarted bool
		wait       time.Duration
	}{{0, true, 0}, {1, true, penaltyTime}, {1, false, maxClaimWait}} {
		claim, hasStarted, wait := m.acquireClaim(step.business)
		if hasStarted != step.hasStarted || (wait-step.wait).Abs() > modelTick {
			t.Fatalf("step %d: hasStarted = %t after %v, expected %t after %v", index, hasStarted, wait, step.hasStarted, step.wait)
		}
		if step.business == 0 {
			m.Release(claim, 0)
		}
	}
}

// Each rival key has three connections. The largest body has a penalty of 500 ms, so the turns of three rivals exceed
// maxClaimWait.
func TestKeysWithPenaltiesDoNotStarveAnotherOfTheirBusiness(t *testing.T) {
	const penaltyTime, retryInterval = 500 * time.Millisecond, 2 * time.Second
	for trial := range 80 {
		m, rivalCount := newModel(1, 0), 1+trial%8
		var sendAsRival func(key api.Key)
		sendAsRival = func(key api.Key) {
			claim := &Claim{Resource: LargeBodies, Cost: 1, Key: key, Business: "0", Timeout: time.Minute}
			claim.HandleTurn = func(hasStarted bool) {
				if hasStarted {
					m.schedule(modelStep, func() { m.Release(claim, penaltyTime) })
				}
				m.schedule(50*time.Millisecond, func() { sendAsRival(key) })
			}
			m.Acquire(claim)
		}
		for connection := range 3 * rivalCount {
			sendAsRival(api.Key{byte(1 + connection%rivalCount)})
			m.runFor(400 * time.Millisecond)
		}
		m.runFor(time.Duration(trial/8) * penaltyTime / 10)
		start, limit := m.now, time.Duration(rivalCount+1)*(penaltyTime+retryInterval)
		for _, hasStarted, _ := m.acquireClaim(0); !hasStarted && m.now-start <= limit; _, hasStarted, _ = m.acquireClaim(0) {
			m.runFor(retryInterval)
		}
		if wait := m.now - start; wait > limit {
			t.Errorf("trial %d: the wait beside %d rivals is %v, expected at most %v", trial, rivalCount, wait, limit)
		}
	}
}
