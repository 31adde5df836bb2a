package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	// A ramp has rampStepCount steps of rampStepSeconds, each rampStepFactor faster. Its last has 3.5 times the first's rate.
	rampStepCount, rampStepSeconds, rampStepFactor = 10, 2, 1.15
	// saturationSeconds is the period over which the best rate of signatures is averaged.
	saturationSeconds = 4
	// A cluster is saturated if it signs less than saturatedShare of what it would in proportion to the load.
	saturatedShare = 0.85
	// A ramp that did not contain the saturation rate is repeated at rampShiftFactor times higher or lower rates.
	rampShiftFactor = 2.5
	maxRampCount    = 5
	// These only choose the first ramp: the CPU of a Base payment over a Solana one's, and three operators' rate over five's.
	baseCostRatio, quorumShare = 3, 0.7
	// maxRampLagMS is the median lag of the generator above which it may have been the limit.
	maxRampLagMS = 50
)

// Saturation holds signed payments a second. A rate is 0 if the run does not need it.
type Saturation struct {
	Rate       float64 `json:"rate,omitzero"`
	QuorumRate float64 `json:"quorum_rate,omitzero"`
}

// applyLoad measures the saturation rates that the workload needs and options lacks, and scales the workload to its Load.
func applyLoad(ctx context.Context, options *Options) (err error) {
	w, saturation := *options.Workload, &options.Saturation
	needsRate := saturation.Rate == 0 && (w.Load > 0 || w.HasReference(workload.ReferenceSaturation))
	needsQuorumRate := saturation.QuorumRate == 0 && w.HasReference(workload.ReferenceQuorumSaturation)
	if (needsRate || needsQuorumRate) && (options.Part != workload.Whole || !options.StartAt.IsZero()) {
		return fmt.Errorf("workload %q needs saturation rates, which a run with --part or --start-at cannot measure: pass them as flags", w.Name)
	}
	// A file's rates are those of its own chain, so they are too high once wallets have moved to Base.
	estimate := w.Phases[0].Rate / max(w.Load, 0.5) / (1 + (baseCostRatio-1)*w.BaseShare)
	if needsRate {
		if saturation.Rate, err = measureSaturation(ctx, *options, estimate, nil); err != nil {
			return err
		}
	}
	if needsQuorumRate {
		kill := workload.Fault{Action: workload.ActionKill}
		for first := 1; first < w.CountNodes(); first += cluster.OperatorCount {
			kill.Nodes = append(kill.Nodes, first, first+1)
		}
		if saturation.QuorumRate, err = measureSaturation(ctx, *options, quorumShare*cmp.Or(saturation.Rate, estimate), []workload.Fault{kill}); err != nil {
			return err
		}
	}
	options.Workload = &w
	return w.Rescale(w.Load*saturation.Rate, 0)
}

// measureSaturation runs ramps around estimate, on the workload's population and under its lasting conditions.
func measureSaturation(ctx context.Context, options Options, estimate float64, faults []workload.Fault) (float64, error) {
	ramp := *options.Workload
	ramp.Load, ramp.Targets, ramp.Faults = 0, nil, slices.Concat(ramp.ListConditions(), faults)
	options.Workload, options.isRamp, options.KeepFiles = &ramp, true, false
	for firstRate, count := estimate/2, 0; count < maxRampCount; count++ {
		ramp.Phases = nil
		for step := range rampStepCount {
			ramp.Phases = append(ramp.Phases, workload.Phase{Seconds: rampStepSeconds, Rate: firstRate * math.Pow(rampStepFactor, float64(step))})
		}
		outcome, err := Run(ctx, options)
		if err != nil {
			return 0, fmt.Errorf("measure the saturation rate: %w", err)
		}
		if result := outcome.Result; result.hasSafetyViolation() {
			return 0, fmt.Errorf("the ramp from rate %.0f broke a promise: %s", firstRate, result.Violations[0])
		} else if result.Generator.LagMS.P50 > maxRampLagMS {
			options.Logger.Warn("the generator lagged, so the saturation rate may be its own", "median_lag_ms", result.Generator.LagMS.P50)
		}
		samples := outcome.generator.Samples
		rate, shift := analyzeRamp(samples.SummarizeSeconds(traffic.AllTraffic), samples.ListCompletions())
		if shift == 1 {
			options.Logger.Info("measured the saturation rate", "signed_per_second", rate, "killed_nodes", len(faults) > 0)
			return rate, nil
		}
		firstRate *= shift
	}
	return 0, fmt.Errorf("none of %d ramps around %.0f payments a second contained the saturation rate", maxRampCount, estimate)
}

// analyzeRamp returns the best rate of signatures, and the factor for the next ramp's rates, which is 1 if this one
// both began below that rate and ended above it.
func analyzeRamp(seconds []traffic.Figures, completions []int) (rate, shift float64) {
	for start := range len(completions) - saturationSeconds + 1 {
		sum := 0
		for _, count := range completions[start:][:saturationSeconds] {
			sum += count
		}
		rate = max(rate, math.Round(float64(sum)/saturationSeconds))
	}
	// Refusals and retries get no signature at any load.
	countSignable := func(f traffic.Figures) float64 { return float64(f.Signed + f.Shed + f.Unanswered) }
	switch {
	case rate < countSignable(seconds[saturationSeconds-1]):
		return rate, 1 / rampShiftFactor
	case rate >= saturatedShare*countSignable(seconds[len(seconds)-1]):
		return rate, rampShiftFactor
	}
	return rate, 1
}
