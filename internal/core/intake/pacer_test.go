package intake

import (
	"slices"
	"testing"
	"time"
)

func TestBlockIntervalFollowsUtilization(t *testing.T) {
	for name, saturate := range map[string]func(*model){
		"workers": func(m *model) { m.workerUtilization = 0.9 },
		"disk":    func(m *model) { m.writeDelay = 5 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(15_000, localDelay)
			m.workerUtilization, m.writeDelay = 0.4, time.Millisecond
			expectServed(t, "a light load", m.runLoad(10, 1), localDelay)
			saturate(m)
			m.runLoad(50, 1)
			m.blocks = nil
			m.runLoad(50, 1)
			if count, limit := len(m.blocks), modelShardCount*int(time.Second/maxBlockInterval+1); count > limit {
				t.Errorf("the shards got %d parts of blocks in 1 s, expected at most %d", count, limit)
			}
			m.runFor(time.Second)
			for range 10 {
				lone := m.send(1, modelTick, m.drawPayment)
				m.runFor(5 * modelTick)
				expectServed(t, "a payment after a pause", lone, localDelay)
			}
		})
	}
}

func TestBacklogLengthensTheBlockInterval(t *testing.T) {
	m := newModel(2600, localDelay)
	if m.runLoad(200, 2); m.GetStatus().BlockInterval != maxBlockInterval {
		t.Errorf("status is %+v in an overload, expected an interval of %v", m.GetStatus(), maxBlockInterval)
	}
	if m.runFor(3 * time.Second); m.GetStatus().BlockInterval != 0 {
		t.Errorf("status is %+v after an overload, expected no interval", m.GetStatus())
	}
}

// The workers' utilization falls with the interval, and a peer's report of it is up to 200 ms old.
func TestBlockIntervalSettlesAfterCapacityHalves(t *testing.T) {
	const ticksPerSecond, reportDelayTicks = int(time.Second / modelTick), 10
	for _, load := range []float64{0.3, 0.4, 0.5, 0.7} {
		var p pacer
		var intervals []time.Duration
		reports := make([]float64, reportDelayTicks)
		for tick := range 6 * ticksPerSecond {
			// As measured, blocks of 10 ms save about a third.
			utilization := load * (0.6 + 0.4/(1+p.getInterval().Seconds()/0.002))
			if tick >= 2*ticksPerSecond {
				utilization *= 2
			}
			reports = append(reports, utilization)
			p.update(Delays{WorkerUtilization: reports[tick]}, false)
			intervals = append(intervals, p.getInterval())
		}
		final, settled := intervals[len(intervals)-1], intervals[4*ticksPerSecond:]
		if final == 0 || slices.Max(settled)-slices.Min(settled) > maxBlockInterval/50 {
			t.Errorf("at load %v the interval varies from %v to %v, expected a steady positive one", load, slices.Min(settled), slices.Max(settled))
		}
	}
}

func TestOneStalledWriteStartsNoBlockInterval(t *testing.T) {
	p := pacer{utilization: 0.25}
	for range 5 { // A status lasts 100 ms.
		p.update(Delays{Write: time.Second}, false)
	}
	if interval := p.getInterval(); interval != 0 {
		t.Errorf("the interval is %v, expected none", interval)
	}
}
