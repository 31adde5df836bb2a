package bench

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
	"github.com/cuvane/cuvane/internal/node/usage"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/bench/monitor"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// Result holds the figures of a run. A nil figure is unknown.
type Result struct {
	Workload string `json:"workload"`
	traffic.Figures
	// WronglyRefused counts the refusals and errors that nothing in the history justifies.
	WronglyRefused int `json:"wrongly_refused"`
	// SignedPerSecond divides by the length of the phases, or by the time until the backlog was answered if that is longer.
	SignedPerSecond float64 `json:"signed_per_second"`

	// NodeCPUMicrosPerSigned has the user and system time of all nodes during the traffic.
	NodeCPUMicrosPerSigned *float64 `json:"node_cpu_us_per_signed"`
	// Ed25519VerifyMicros is one standard-library verification on the generator's machine, during the run.
	Ed25519VerifyMicros float64 `json:"ed25519_verify_us"`
	// ArithmeticBackend is that machine's: avx512-ifma, avx2 or portable. GODEBUG=cpu.avx512f=off rules out the first.
	ArithmeticBackend string `json:"arithmetic_backend"`
	// DiskBytesPerSigned has the largest growth of one node's data. A short run with under 10,000 wallets reads high,
	// and --cluster misses the state in memory.
	DiskBytesPerSigned *float64 `json:"disk_bytes_per_signed"`
	// MaxRSSMiB is the largest node's peak memory.
	MaxRSSMiB       *float64 `json:"max_rss_mib"`
	NodeCPUSeconds  *float64 `json:"node_cpu_seconds"`
	DiskGrowthBytes *int64   `json:"disk_growth_bytes"`
	// StockMiBPerMinute is the lowest growth of a correlation pool in the second half. If it is negative, the rate cannot be sustained.
	StockMiBPerMinute *float64 `json:"stock_mib_per_minute,omitempty"`

	Refusals      map[api.ReasonCode]int `json:"refusals"`
	ShedLatencyMS traffic.Percentiles    `json:"shed_latency_ms"`
	Edits         int                    `json:"edits"`
	EditLatencyMS traffic.Percentiles    `json:"edit_latency_ms"`
	SetupSeconds  float64                `json:"setup_seconds"`
	// OutageSeconds is the time without three ready operators. A node of a local cluster is down from a fault until it is
	// ready again. With --cluster, it is down whenever /readyz fails.
	OutageSeconds float64          `json:"outage_seconds"`
	Generator     GeneratorFigures `json:"generator"`
	Conditions    Conditions       `json:"conditions,omitzero"`

	monitor.Summary
	// Chains has the figures of each chain, if the workload has both.
	Chains map[api.Chain]traffic.Figures `json:"chains,omitempty"`
	// UnknownOutcomes counts the unanswered arrivals by cause. One that no outage overlaps violates P5, however soon it ended.
	UnknownOutcomes map[string]int `json:"unknown_outcomes,omitempty"`
	Saturation      Saturation     `json:"saturation,omitzero"`
	Targets         []TargetResult `json:"targets,omitempty"`

	// ViolationCounts is keyed by promise, by "target", and by "cluster" for a crash or a malformed response.
	ViolationCounts map[string]int `json:"violation_counts"`
	Violations      []string       `json:"violations"`
}

// GeneratorFigures show whether the load generator was the limit, as it is if LagMS is a large part of the latency.
type GeneratorFigures struct {
	LagMS               traffic.Percentiles `json:"lag_ms"`
	CPUMicrosPerOffered *float64            `json:"cpu_us_per_offered"`
	loadclient.Statistics
}

type measurements struct {
	setupDuration, outageDuration, verifyDuration time.Duration
	nodes, generator                              usage.Totals
	client                                        loadclient.Statistics
	conditions                                    Conditions
	cluster                                       monitor.Summary
	details                                       monitor.Details
	initialDisks                                  []*int64
	diskGrowth                                    *int64
	poolGrowth                                    *float64
}

const (
	clusterViolation = "cluster"
	microsecond      = 1e-6
	mebibyte         = 1 << 20
)

func (r *run) buildResult(verdict history.Result) Result {
	samples, m := r.generator.Samples, r.measurements
	whole := samples.SummarizeWindow(nil)
	result := Result{
		Workload:            r.Workload.Name,
		Figures:             whole.Figures,
		WronglyRefused:      verdict.WronglyRefused,
		Ed25519VerifyMicros: round(m.verifyDuration.Seconds() / microsecond),
		ArithmeticBackend:   simd.Active.String(),
		MaxRSSMiB:           divide(m.nodes.MaxRSSBytes, mebibyte),
		NodeCPUSeconds:      divide(m.nodes.CPUSeconds, 1),
		DiskGrowthBytes:     m.diskGrowth,
		StockMiBPerMinute:   m.poolGrowth,
		Refusals:            verdict.RefusalCounts,
		SetupSeconds:        round(m.setupDuration.Seconds()),
		OutageSeconds:       round(m.outageDuration.Seconds()),
		Conditions:          m.conditions,
		Summary:             m.cluster,
		UnknownOutcomes:     r.generator.CountUnknownOutcomes(),
		Saturation:          r.Saturation,
		ViolationCounts:     map[string]int{},
	}
	result.Signed = verdict.StateCounts[history.StateSigned]
	// A cluster that works off a backlog after the phases is not credited with the offered rate.
	result.SignedPerSecond = round(float64(result.Signed) / max(r.Workload.GetDuration(), samples.GetLastAnswerOffset()).Seconds())
	if r.Part == workload.Whole { // Otherwise the nodes also worked for the other parts.
		result.NodeCPUMicrosPerSigned = divide(m.nodes.CPUSeconds, float64(result.Signed)*microsecond)
		result.DiskBytesPerSigned = divide(m.diskGrowth, float64(result.Signed))
	}
	if chains := r.Workload.ListChains(); len(chains) > 1 {
		result.Chains = map[api.Chain]traffic.Figures{}
		for _, chain := range chains {
			result.Chains[chain] = samples.SummarizeChain(chain)
		}
	}
	result.Edits, result.EditLatencyMS = samples.SummarizeEdits()
	result.Generator.LagMS, result.ShedLatencyMS = whole.LagMS, whole.ShedLatencyMS
	result.Generator.CPUMicrosPerOffered = divide(m.generator.CPUSeconds, float64(result.Offered)*microsecond)
	result.Generator.Statistics = m.client

	for _, violation := range verdict.Violations {
		result.Violations = append(result.Violations, violation.String())
		result.ViolationCounts[violation.Promise.String()] = verdict.ViolationCounts[violation.Promise]
	}
	for _, problem := range slices.Concat(r.listCrashes(), r.generator.ListErrors(), r.problems) {
		result.Violations = append(result.Violations, clusterViolation+": "+problem.Error())
		result.ViolationCounts[clusterViolation]++
	}
	checker := targetChecker{samples.SummarizeWindow, result.Placement, r.Saturation}
	for _, target := range r.Workload.Targets {
		checked := checker.check(target)
		if result.Targets = append(result.Targets, checked); !checked.IsMet {
			result.Violations = append(result.Violations, targetViolation+": "+checked.String())
			result.ViolationCounts[targetViolation]++
		}
	}
	return result
}

// needsFiles reports whether the run has a violation that the nodes' logs and data may explain.
func (r *Result) needsFiles(expectsLateCalls bool) bool {
	return r.hasSafetyViolation() || r.ViolationCounts[clusterViolation] > 0 || !expectsLateCalls && r.ViolationCounts[history.P5.String()] > 0
}

// hasSafetyViolation reports whether the run has a violation that load alone cannot explain.
func (r *Result) hasSafetyViolation() bool {
	isSafetyPromise := func(key string) bool {
		return key != history.P5.String() && key != clusterViolation && key != targetViolation
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.ViolationCounts)), isSafetyPromise)
}

func round(value float64) float64 { return math.Round(value*100) / 100 }

func divide[T int64 | float64](dividend *T, divisor float64) *float64 {
	if dividend == nil || divisor == 0 {
		return nil
	}
	return new(round(float64(*dividend) / divisor))
}

// measureVerification times crypto/ed25519.Verify ten times a second until ctx ends, and returns the
// median, which ignores the samples that the scheduler interrupted.
func measureVerification(ctx context.Context) time.Duration {
	const verificationsPerSample = 8
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	message := make([]byte, 200)
	publicKey, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, message)
	var samples []time.Duration
	for len(samples) == 0 || faults.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) == nil {
		ed25519.Verify(publicKey, message, signature) // This loads the code and tables into the cache.
		started := time.Now()
		for range verificationsPerSample {
			ed25519.Verify(publicKey, message, signature)
		}
		samples = append(samples, time.Since(started)/verificationsPerSample)
	}
	slices.Sort(samples)
	return samples[len(samples)/2]
}

// Report is a Result with the figures of each second, of the background traffic and of each hot wallet.
type Report struct {
	Result
	// Part has the form K/N.
	Part             string                 `json:"part"`
	LatencyHistogram traffic.Histogram      `json:"latency_histogram_us"`
	Seconds          []SecondFigures        `json:"seconds"`
	Background       TrafficFigures         `json:"background"`
	HotWallets       []TrafficFigures       `json:"hot_wallets"`
	SharedBudgets    []traffic.SharedBudget `json:"shared_budgets,omitempty"`
	monitor.Details
}

// SecondFigures covers the arrivals that were scheduled in one second, counted from 0.
type SecondFigures struct {
	Second int `json:"second"`
	traffic.Figures
	// AnsweredBySecond is when the last of them had its first answer. Only Report.Seconds has it.
	AnsweredBySecond float64 `json:"answered_by_second,omitzero"`
	// Completed counts the signatures that arrived in this second. Only Report.Seconds has it.
	Completed int `json:"completed,omitzero"`
}

// TrafficFigures covers one hot wallet, counted from 1, or the background traffic.
type TrafficFigures struct {
	HotWallet int `json:"hot_wallet,omitzero"`
	traffic.Figures
	Seconds []SecondFigures `json:"seconds"`
}

// BuildReport computes the detailed figures.
func (o *Outcome) BuildReport() Report {
	samples, population := o.generator.Samples, o.generator.Population
	listSeconds := func(hotNumber int) (seconds []SecondFigures) {
		for second, figures := range samples.SummarizeSeconds(hotNumber) {
			seconds = append(seconds, SecondFigures{Second: second, Figures: figures})
		}
		return seconds
	}
	report := Report{Result: o.Result, Details: o.details, Seconds: listSeconds(traffic.AllTraffic), Background: TrafficFigures{0, samples.Summarize(0), listSeconds(0)}}
	report.Part, report.LatencyHistogram = fmt.Sprintf("%d/%d", o.part.Number, o.part.Count), samples.BuildHistogram()
	report.SharedBudgets = o.generator.ListSharedBudgets()
	for second := range report.Seconds {
		report.Seconds[second].AnsweredBySecond = round(samples.GetAnswerOffset(second).Seconds())
		report.Seconds[second].Completed = samples.ListCompletions()[second]
	}
	for _, wallet := range population.HotWallets {
		number := population.Wallets[wallet].HotNumber
		report.HotWallets = append(report.HotWallets, TrafficFigures{number, samples.Summarize(number), listSeconds(number)})
	}
	return report
}

// WriteHistory writes the history as JSON lines.
func (o *Outcome) WriteHistory(writer io.Writer) error {
	encoder := jsontext.NewEncoder(writer)
	for entry := range o.generator.History.Export(o.generator.DescribePayment) {
		if err := json.MarshalEncode(encoder, entry, json.Deterministic(true)); err != nil {
			return err
		}
	}
	return nil
}
