package bench

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
)

// MergedReport holds the figures of a run over all its generators.
type MergedReport struct {
	Workload               string              `json:"workload"`
	Offered                int                 `json:"offered"`
	Signed                 int                 `json:"signed"`
	Shed                   int                 `json:"shed"`
	Unanswered             int                 `json:"unanswered"`
	SignedPerSecond        float64             `json:"signed_per_second"`
	LatencyMS              traffic.Percentiles `json:"latency_ms"`
	NodeCPUMicrosPerSigned *float64            `json:"node_cpu_us_per_signed"`
	Violations             []string            `json:"violations"`
}

// MergeReports combines the reports of all parts of one run. A missing or repeated part is an error,
// because the result would then not cover every call.
func MergeReports(reports []Report) (MergedReport, error) {
	if len(reports) == 0 {
		return MergedReport{}, errors.New("there is no report")
	}
	total, latencies := MergedReport{Workload: reports[0].Workload}, traffic.Histogram{}
	var sharedBudgets []traffic.SharedBudget
	for number := 1; number <= len(reports); number++ {
		part := fmt.Sprintf("%d/%d", number, len(reports))
		index := slices.IndexFunc(reports, func(r Report) bool { return r.Part == part && r.Workload == total.Workload })
		if index < 0 {
			return MergedReport{}, fmt.Errorf("no report is part %s of workload %q: pass the report of each part once", part, total.Workload)
		}
		report := &reports[index]
		total.Offered += report.Offered
		total.Signed += report.Signed
		total.Shed += report.Shed
		total.Unanswered += report.Unanswered
		total.SignedPerSecond = round(total.SignedPerSecond + report.SignedPerSecond)
		total.Violations = append(total.Violations, report.Violations...)
		latencies.Add(report.LatencyHistogram)
		sharedBudgets = append(sharedBudgets, report.SharedBudgets...)
	}
	total.Violations = append(total.Violations, traffic.CheckSharedBudgets(sharedBudgets)...)
	total.LatencyMS = latencies.ComputePercentiles()
	// Each part has measured the CPU time of the whole cluster.
	total.NodeCPUMicrosPerSigned = divide(reports[0].NodeCPUSeconds, float64(total.Signed)*microsecond)
	return total, nil
}
