package peers

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// clockFixture is the table of node 1.1.
type clockFixture struct {
	*testing.T
	table *Table
	clock *testClock
}

// newClockFixture starts with five correct clocks.
func newClockFixture(t *testing.T) *clockFixture {
	f := &clockFixture{T: t}
	f.table, f.clock = newTestTable(nil)
	f.setClockErrors(0, 0, 0, 0, 0)
	return f
}

func (f *clockFixture) getTime(clockError time.Duration) int64 {
	return trueTime + (f.clock.now + clockError).Milliseconds()
}

func (f *clockFixture) deliverStatus(id cluster.NodeID, status peerproto.NodeStatus) {
	f.table.HandleConnect(id)
	f.table.HandleStatus(id, &status)
	f.table.Refresh()
}

// setClockErrors connects one operator for each of clockErrors, and disconnects the others.
func (f *clockFixture) setClockErrors(clockErrors ...time.Duration) {
	for i := range cluster.OperatorCount {
		if i < len(clockErrors) {
			f.deliverStatus(getFirstNode(i+1), peerproto.NodeStatus{WallTime: f.getTime(clockErrors[i])})
		} else {
			f.table.HandleDisconnect(getFirstNode(i + 1))
		}
	}
}

func (f *clockFixture) assertClusterTime(expectedError time.Duration) {
	f.Helper()
	if now, hasQuorum := f.table.GetClusterTime(); !hasQuorum || now != f.getTime(expectedError) {
		f.Fatalf("cluster time is off by %d ms with hasQuorum = %t, expected %v", now-f.getTime(0), hasQuorum, expectedError)
	}
}

func TestTwoWrongClocksAndAnyDisconnectsLeaveClusterTime(t *testing.T) {
	for seed := range uint64(200) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newClockFixture(t)
		wrong, clockErrors := random.Perm(cluster.OperatorCount)[:2], make([]time.Duration, cluster.OperatorCount)
		for range 20 {
			f.clock.now += time.Duration(random.IntN(1000)) * time.Second
			clockErrors[wrong[random.IntN(2)]] = time.Duration(random.IntN(21)-10) * api.MaxClockSkew / 10
			count := random.IntN(cluster.OperatorCount + 1)
			if f.setClockErrors(clockErrors[:count]...); count >= cluster.Threshold {
				f.assertClusterTime(0)
			}
		}
	}
}

func TestWrongClockOfASiblingLeavesClusterTime(t *testing.T) {
	for _, clockError := range []time.Duration{-2 * time.Minute, -time.Hour, time.Hour} {
		f := &clockFixture{T: t}
		f.table, f.clock = newTestTable(nil)
		f.deliverStatus(getFirstNode(3), peerproto.NodeStatus{WallTime: f.getTime(0)})
		f.clock.now += time.Millisecond
		f.deliverStatus(cluster.NewNodeID(3, 2), peerproto.NodeStatus{WallTime: f.getTime(clockError)})
		f.deliverStatus(getFirstNode(1), peerproto.NodeStatus{WallTime: f.getTime(0)})
		f.deliverStatus(getFirstNode(2), peerproto.NodeStatus{WallTime: f.getTime(0)})
		f.assertClusterTime(0)
	}
}

func TestStepOfThreeClocksIsAcceptedOnlyIfItLasts(t *testing.T) {
	f := newClockFixture(t)
	for range 2 {
		f.setClockErrors(0, 0, 0, 0, 0)
		f.assertClusterTime(0)
		f.setClockErrors(time.Hour, time.Hour, time.Hour, 0, 0)
		f.clock.now += ClockStepTimeout - time.Second
		f.table.Refresh()
		if _, hasQuorum := f.table.GetClusterTime(); hasQuorum {
			t.Fatal("the step was accepted before ClockStepTimeout")
		}
	}
	f.clock.now += time.Second
	f.table.Refresh()
	f.assertClusterTime(time.Hour)
}

func TestRestartDuringSmallStepOfThreeClocksLeavesSteadyTime(t *testing.T) {
	const step = 4 * time.Minute
	checkSteadyTime := func(shouldRestart bool) error {
		f := newClockFixture(t)
		f.setClockErrors(step, step, step, 0, 0)
		if shouldRestart {
			f.table, f.clock = newTestTable(nil)
		}
		// The statuses of the stepped nodes arrive first. Every peer reports the SteadyTime from before the step.
		f.deliverStatus(getFirstNode(1), peerproto.NodeStatus{WallTime: f.getTime(step)})
		for i, clockError := range []time.Duration{step, step, 0, 0} {
			f.deliverStatus(getFirstNode(i+2), peerproto.NodeStatus{WallTime: f.getTime(clockError), SteadyTime: f.getTime(0)})
		}
		f.assertClusterTime(step)
		if _, steady, _ := f.table.GetClusterTimes(); steady != f.getTime(0) {
			return fmt.Errorf("the steady time is off by %d ms with shouldRestart = %t, expected 0 ms", steady-f.getTime(0), shouldRestart)
		}
		return nil
	}
	for _, shouldRestart := range []bool{false, true} {
		if err := checkSteadyTime(shouldRestart); err != nil {
			t.Error(err)
		}
	}
}

func TestClockNearBothTimesContradictsNoStep(t *testing.T) {
	f := newClockFixture(t)
	for step := time.Minute; step <= 2*api.MaxClockSkew; step += time.Minute {
		f.setClockErrors(step, step, step, step, step-2*time.Minute)
		f.assertClusterTime(step)
	}
}

func TestFastClocksNearTheOldTimeContradictAStep(t *testing.T) {
	const step, clockError = api.MaxClockSkew + 10*time.Second, 20 * time.Second
	f := newClockFixture(t)
	f.setClockErrors(step, step, step, clockError, clockError)
	if _, hasQuorum := f.table.GetClusterTime(); hasQuorum {
		t.Fatal("hasQuorum = true, expected false")
	}
}

func TestContradictedStepNamesItsOperators(t *testing.T) {
	f := newClockFixture(t)
	f.setClockErrors(time.Hour, time.Hour, 0, time.Hour, time.Hour)
	const expected = "operators [1 2 4 5] stepped by 1h0m0s, and those of operators [3] did not"
	if err := f.table.GetView().CheckClockStep(); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("CheckClockStep returned %v, expected %q", err, expected)
	}
}

func TestThirdClockThatJoinsTwoOthersLeavesSteadyTime(t *testing.T) {
	f := &clockFixture{T: t}
	f.table, f.clock = newTestTable(nil)
	f.setClockErrors(0, 0, 0, 24*time.Hour, 24*time.Hour)
	f.clock.now += ClockStepTimeout
	f.table.Refresh()
	f.assertClusterTime(0)
	f.setClockErrors(0, 0, 24*time.Hour, 24*time.Hour, 24*time.Hour)
	f.assertClusterTime(24 * time.Hour)
	if _, steady, _ := f.table.GetClusterTimes(); steady != f.getTime(0) {
		t.Fatalf("the steady time is off by %d ms", steady-f.getTime(0))
	}
}

// The monotonic clock stands still during a suspension, so all other clocks seem to step.
func TestSuspendedNodeAdoptsTheTimeOfTwoOperators(t *testing.T) {
	f := newClockFixture(t)
	f.setClockErrors(0, time.Hour, time.Hour, time.Hour)
	for operator := 2; operator <= 3; operator++ {
		f.deliverStatus(getFirstNode(operator), peerproto.NodeStatus{WallTime: f.getTime(time.Hour), SteadyTime: f.getTime(time.Hour)})
	}
	f.assertClusterTime(time.Hour)
}
