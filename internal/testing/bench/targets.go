package bench

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/testing/bench/monitor"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// targetViolation is the key of missed targets in Result.ViolationCounts.
const targetViolation = "target"

// TargetResult compares one figure with its target.
type TargetResult struct {
	workload.Target
	// Value is nil if the figure could not be measured, which misses the target.
	Value *float64 `json:"value"`
	Bound float64  `json:"bound"`
	IsMet bool     `json:"met"`
}

func (t TargetResult) String() string {
	figure, value, relation := string(t.Figure), "unknown", "at most"
	if t.Seconds != nil {
		start, end := t.Seconds.GetBounds()
		figure += fmt.Sprintf(" from %d to %d s", start, end)
	}
	if t.Value != nil {
		value = fmt.Sprint(*t.Value)
	}
	if t.AtLeast != nil {
		relation = "at least"
	}
	return fmt.Sprintf("%s is %s, expected %s %g", figure, value, relation, t.Bound)
}

// targetChecker holds the measurements of a run.
type targetChecker struct {
	summarizeWindow func(*workload.Window) traffic.WindowFigures
	placement       *monitor.Placement
	saturation      Saturation
}

func (c targetChecker) check(target workload.Target) TargetResult {
	reference := new(1.0)
	switch target.Times {
	case workload.ReferenceSaturation:
		reference = &c.saturation.Rate
	case workload.ReferenceQuorumSaturation:
		reference = &c.saturation.QuorumRate
	case workload.ReferenceBaseline:
		reference = c.measure(target.Figure, target.BaselineSeconds)
	}
	result := TargetResult{Target: target}
	if reference == nil {
		return result
	}
	if result.Value = c.measure(target.Figure, target.Seconds); target.AtMost != nil {
		result.Bound = round(*target.AtMost * *reference)
		result.IsMet = result.Value != nil && *result.Value <= result.Bound
	} else {
		result.Bound = round(*target.AtLeast * *reference)
		result.IsMet = result.Value != nil && *result.Value >= result.Bound
	}
	return result
}

// measure returns nil for a latency without any answer, and for moves if no node reported its replicas.
func (c targetChecker) measure(figure workload.Figure, window *workload.Window) *float64 {
	f := c.summarizeWindow(window)
	values := map[workload.Figure]float64{
		workload.FigureShed: float64(f.Shed), workload.FigureShedMaxMS: f.ShedLatencyMS.Max, workload.FigureSignedPerSecond: round(f.CompletionRate),
	}
	if f.Offered > f.Shed {
		values[workload.FigureP99MS], values[workload.FigureMaxMS] = f.LatencyMS.P99, f.LatencyMS.Max
	}
	if p := c.placement; p != nil {
		values[workload.FigureLeaderChanges], values[workload.FigureReplicaMoves] = float64(p.LeaderChangeCount), float64(p.ReplicaMoveCount)
		values[workload.FigureShardLeaderChanges] = float64(p.MaxShardLeaderChangeCount)
	}
	if value, isKnown := values[figure]; isKnown {
		return &value
	}
	return nil
}
