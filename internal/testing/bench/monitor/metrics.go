package monitor

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
)

const (
	stageMetric     = "cuvane_payment_stage_duration_seconds"
	startTimeMetric = "process_start_time_seconds"
)

// otherDurations names the histograms that are reported beside the stages.
var otherDurations = map[string]string{
	"cuvane_payment_duration_seconds":     "payment",
	"cuvane_shard_input_duration_seconds": "shard_input",
	"cuvane_log_sync_duration_seconds":    "log_sync",
}

// timelineMetrics are sampled each second, as the sum over their labels.
var timelineMetrics = []string{
	"process_cpu_seconds_total", "go_goroutines", "cuvane_ready", "cuvane_shard_leading", "cuvane_shard_lag_entries",
	"cuvane_payments_in_flight", "cuvane_payments_in_flight_limit", "cuvane_payments_waiting", "cuvane_overloaded",
	"cuvane_signatures_total", "cuvane_rounds_total", "cuvane_hedged_rounds_total", "cuvane_abstentions_total",
	"cuvane_checkpoint_received_bytes_total", "cuvane_base_stock_bytes", "cuvane_base_stock_disk_bytes", "process_resident_memory_bytes",
}

// histogram counts durations in seconds.
type histogram struct {
	count, sum float64
	// cumulativeCounts is keyed by each finite upper bound.
	cumulativeCounts map[float64]float64
}

// addGrowth adds what later has beyond earlier.
func (h *histogram) addGrowth(earlier, later histogram) {
	if h.cumulativeCounts == nil {
		h.cumulativeCounts = map[float64]float64{}
	}
	h.count, h.sum = h.count+later.count-earlier.count, h.sum+later.sum-earlier.sum
	for bound, count := range later.cumulativeCounts {
		h.cumulativeCounts[bound] += count - earlier.cumulativeCounts[bound]
	}
}

// Durations summarizes a histogram of the nodes, in milliseconds. Mean is exact. The percentiles are
// interpolated within wide buckets, and never exceed the highest bound.
type Durations struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
}

func (h *histogram) summarize() Durations {
	return Durations{
		Count: int(h.count), Mean: convertToMilliseconds(h.sum / h.count),
		P50: h.estimateQuantile(0.5), P90: h.estimateQuantile(0.9), P99: h.estimateQuantile(0.99), P999: h.estimateQuantile(0.999),
	}
}

func (h *histogram) estimateQuantile(fraction float64) float64 {
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(h.cumulativeCounts)) {
		count, rank := h.cumulativeCounts[bound], fraction*h.count
		if count >= rank {
			return convertToMilliseconds(lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = bound, count
	}
	return convertToMilliseconds(lowerBound)
}

func convertToMilliseconds(seconds float64) float64 { return math.Round(seconds*1e5) / 100 }

// scrape is one reading of a node's metrics.
type scrape struct {
	startTime  float64
	histograms map[string]histogram
	values     map[string]float64
}

func fetchScrape(ctx context.Context, client *http.Client, metricsURL string) (*scrape, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, metricsURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned %s", request.URL, response.Status)
	}
	families, err := new(expfmt.TextParser).TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	s := &scrape{startTime: sumValues(families[startTimeMetric]), histograms: map[string]histogram{}, values: map[string]float64{}}
	for _, metric := range families[stageMetric].GetMetric() {
		var labelValues []string
		for _, label := range metric.GetLabel() {
			labelValues = append(labelValues, label.GetValue())
		}
		s.histograms[strings.Join(labelValues, "/")] = convertHistogram(metric.GetHistogram())
	}
	for metricName, name := range otherDurations {
		for _, metric := range families[metricName].GetMetric() {
			total := s.histograms[name]
			total.addGrowth(histogram{}, convertHistogram(metric.GetHistogram()))
			s.histograms[name] = total
		}
	}
	for _, name := range timelineMetrics {
		if family := families[name]; family != nil {
			s.values[name] = sumValues(family)
		}
	}
	return s, nil
}

func sumValues(family *dto.MetricFamily) (sum float64) {
	for _, metric := range family.GetMetric() {
		sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
	}
	return sum
}

func convertHistogram(source *dto.Histogram) histogram {
	h := histogram{count: float64(source.GetSampleCount()), sum: source.GetSampleSum(), cumulativeCounts: map[float64]float64{}}
	for _, bucket := range source.GetBucket() {
		if !math.IsInf(bucket.GetUpperBound(), 1) {
			h.cumulativeCounts[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
		}
	}
	return h
}

// metricsTracker adds up the growth of one node's metrics across its restarts.
type metricsTracker struct {
	last     *scrape
	totals   map[string]*histogram
	timeline []Sample
}

// A Sample describes a node at one time. Values holds metrics by their name; a counter has its growth since the
// last sample. MeansMS has the mean of each duration since then.
type Sample struct {
	Second  float64            `json:"second"`
	Health  string             `json:"health"`
	Values  map[string]float64 `json:"values"`
	MeansMS map[string]float64 `json:"means_ms"`
}

// observe completes sample. The first scrape is only the baseline.
func (t *metricsTracker) observe(next *scrape, sample Sample) {
	last := t.last
	if t.last = next; last == nil {
		t.totals = map[string]*histogram{}
		return
	}
	if next.startTime != last.startTime {
		last = new(scrape)
	}
	sample.Values, sample.MeansMS = maps.Clone(next.values), map[string]float64{}
	for name, value := range next.values {
		if strings.HasSuffix(name, "_total") {
			sample.Values[name] = math.Round((value-last.values[name])*100) / 100
		}
	}
	for name, later := range next.histograms {
		if earlier := last.histograms[name]; later.count > earlier.count {
			addToTotal(t.totals, name, earlier, later)
			sample.MeansMS[name] = convertToMilliseconds((later.sum - earlier.sum) / (later.count - earlier.count))
		}
	}
	t.timeline = append(t.timeline, sample)
}

func addToTotal(totals map[string]*histogram, name string, earlier, later histogram) {
	if totals[name] == nil {
		totals[name] = new(histogram)
	}
	totals[name].addGrowth(earlier, later)
}

func summarizeAll(totals map[string]*histogram) map[string]Durations {
	summaries := map[string]Durations{}
	for name, total := range totals {
		summaries[name] = total.summarize()
	}
	return summaries
}
