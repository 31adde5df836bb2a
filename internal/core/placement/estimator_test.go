package placement

import (
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

func updateRepeatedly(estimator *Estimator, view *peers.View, cpu CPUSample, intervalCount int) {
	for range intervalCount {
		estimator.Update(view, Measurement{CPU: cpu})
	}
}

func TestLostCPUCountsAtOnceAndIsForgottenSlowly(t *testing.T) {
	view, estimator := newModel(0, 1).buildView(), NewEstimator(getFirstNode(1))
	for i, step := range []struct {
		lostShare     float64
		intervalCount int
		isDelayed     bool
	}{
		{0, 10, false}, {1, lostCPUIntervalCount - 1, false}, {toleratedLostShare, 100, false}, {0.5, lostCPUIntervalCount, true}, {0, 40, true}, {0, 100, false},
	} {
		updateRepeatedly(estimator, view, CPUSample{CoreCount: 8, LostShare: step.lostShare}, step.intervalCount)
		if isDelayed := estimator.Delay > maxFloorDelay && estimator.Capacity < testCapacity*3/4; isDelayed != step.isDelayed {
			t.Errorf("step %d: the delay is %v, and the capacity %d of %d", i, estimator.Delay, estimator.Capacity, testCapacity)
		}
	}
}

func TestOnlySaturationLowersTheCapacity(t *testing.T) {
	const load = testCapacity * 3 / 5
	m := newModel(0, 1)
	m.requests, m.leaders[0] = [testShardCount]uint64{load}, 2
	view, estimator := m.buildView(), NewEstimator(getFirstNode(1))
	for _, step := range []struct{ utilization, expected float64 }{{0.8, testCapacity}, {1, load}, {0.75, load / 0.75}} {
		updateRepeatedly(estimator, view, CPUSample{CoreCount: 8, Utilization: step.utilization}, 200)
		if math.Abs(float64(estimator.Capacity)/step.expected-1) > 0.05 {
			t.Errorf("at the utilization %v the capacity is %d, expected %.0f", step.utilization, estimator.Capacity, step.expected)
		}
	}
}

func TestDistanceIsThatOfTheNearestFourOperators(t *testing.T) {
	for _, test := range []struct {
		roundTrips []time.Duration
		expected   time.Duration
	}{
		{[]time.Duration{90, 10, 30, 20}, 30}, {[]time.Duration{10, 900, 20, 900}, 40}, {[]time.Duration{10, 20}, 20}, {[]time.Duration{10}, 0},
	} {
		view := new(peers.View)
		for i, roundTrip := range test.roundTrips {
			for number := range uint8(2) {
				id := cluster.NewNodeID(cluster.Operator(2+i), 1+number)
				view.Peers = append(view.Peers, peers.Peer{ID: id, Status: new(peerproto.NodeStatus), IsResponsive: true, RoundTrip: roundTrip + time.Duration(number)})
			}
		}
		if actual, _ := findSigningRoundTrip(view, getFirstNode(1)); actual != test.expected {
			t.Errorf("the round trips %v give %v, expected %v", test.roundTrips, actual, test.expected)
		}
	}
}

// These are the measurements of a saturated virtual machine with a tunnelled network. A delay would move all its shards to others like it.
func TestOwnLoadIsNoDelay(t *testing.T) {
	view, estimator := new(peers.View), NewEstimator(getFirstNode(1))
	for operator := range cluster.OperatorCount {
		status := &peerproto.NodeStatus{QueueDelay: 3 * time.Millisecond}
		view.Peers = append(view.Peers, peers.Peer{ID: getFirstNode(1 + operator), Status: status, IsResponsive: true, RoundTrip: 12 * time.Millisecond})
	}
	updateRepeatedly(estimator, view, CPUSample{CoreCount: 8, Utilization: 1, LostShare: 0.33}, 2*delayIntervalCount)
	if estimator.Delay > delayTolerance {
		t.Errorf("the delay is %v, expected at most %v", estimator.Delay, delayTolerance)
	}
}
