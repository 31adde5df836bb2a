package bench

import (
	"testing"

	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

func TestTargetsNeedAMeasurement(t *testing.T) {
	fast, slow, allShed := &workload.Window{0, 1}, &workload.Window{1, 2}, &workload.Window{2, 3}
	windows := map[*workload.Window]traffic.WindowFigures{
		fast:    {Figures: traffic.Figures{Offered: 9, LatencyMS: traffic.Percentiles{P99: 20}}, CompletionRate: 80},
		slow:    {Figures: traffic.Figures{Offered: 9, LatencyMS: traffic.Percentiles{P99: 31}}},
		allShed: {Figures: traffic.Figures{Offered: 9, Shed: 9}},
	}
	checker := targetChecker{func(w *workload.Window) traffic.WindowFigures { return windows[w] }, nil, Saturation{Rate: 100, QuorumRate: 60}}
	const p99, rate = workload.FigureP99MS, workload.FigureSignedPerSecond
	for _, test := range []struct {
		target workload.Target
		isMet  bool
	}{
		{workload.Target{Figure: p99, Seconds: fast, AtMost: new(20.0)}, true},
		{workload.Target{Figure: p99, Seconds: slow, AtMost: new(1.5), Times: workload.ReferenceBaseline, BaselineSeconds: fast}, false},
		{workload.Target{Figure: p99, Seconds: slow, AtMost: new(1.6), Times: workload.ReferenceBaseline, BaselineSeconds: fast}, true},
		{workload.Target{Figure: p99, Seconds: fast, AtMost: new(9.0), Times: workload.ReferenceBaseline, BaselineSeconds: allShed}, false},
		{workload.Target{Figure: p99, Seconds: allShed, AtMost: new(1000.0)}, false},
		{workload.Target{Figure: workload.FigureShed, Seconds: allShed, AtMost: new(0.0)}, false},
		{workload.Target{Figure: rate, Seconds: fast, AtLeast: new(0.9), Times: workload.ReferenceSaturation}, false},
		{workload.Target{Figure: rate, Seconds: fast, AtLeast: new(0.9), Times: workload.ReferenceQuorumSaturation}, true},
		{workload.Target{Figure: workload.FigureLeaderChanges, AtMost: new(0.0)}, false},
	} {
		if result := checker.check(test.target); result.IsMet != test.isMet {
			t.Errorf("%s: met = %t, expected %t", result, result.IsMet, test.isMet)
		}
	}
}

func TestRampMustContainTheSaturationRate(t *testing.T) {
	for capacity, expectedShift := range map[int]float64{90: 1 / rampShiftFactor, 200: 1, 280: rampShiftFactor, 900: rampShiftFactor} {
		var seconds []traffic.Figures
		var completions []int
		for offered := 100; offered < 300; offered += 10 {
			signed := min(offered, capacity)
			seconds, completions = append(seconds, traffic.Figures{Signed: signed, Shed: offered - signed}), append(completions, signed)
		}
		if rate, shift := analyzeRamp(seconds, completions); shift != expectedShift || shift == 1 && rate != float64(capacity) {
			t.Errorf("capacity %d: rate = %g and shift = %g, expected shift %g", capacity, rate, shift, expectedShift)
		}
	}
}
