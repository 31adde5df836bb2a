package traffic

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// outcome is how an arrival ended.
type outcome uint8

const (
	outcomeSigned outcome = iota
	outcomeRefused
	outcomeRepeated
	outcomeConflict
	outcomeRejected
	outcomeShed
	outcomeUnanswered
	outcomeCount
)

// sample describes one arrival. Durations are in microseconds.
type sample struct {
	latency, lag uint32
	hotNumber    uint32
	outcome      outcome
	chain        api.Chain
}

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

// Samples holds the latency and outcome of each arrival, by the second in which it was scheduled.
type Samples struct {
	// answeredBy holds for each second when the last of its arrivals had its first answer.
	answeredBy []atomic.Int64

	mutex         sync.Mutex
	seconds       [][]sample
	counts        [outcomeCount]int
	editLatencies []uint32
	// completions counts the signatures by the second of the phases in which they arrived.
	completions []int
}

func newSamples(duration time.Duration) *Samples {
	secondCount := int(math.Ceil(duration.Seconds()))
	return &Samples{seconds: make([][]sample, secondCount), answeredBy: make([]atomic.Int64, secondCount), completions: make([]int, secondCount)}
}

func (s *Samples) locateSecond(offset time.Duration) int {
	return min(int(offset/time.Second), len(s.answeredBy)-1)
}

// record takes the offsets of the arrival and of its final answer from the start.
func (s *Samples) record(offset, answerOffset time.Duration, arrival sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second := s.locateSecond(offset)
	if s.seconds[second] == nil && second > 0 {
		s.seconds[second] = make([]sample, 0, len(s.seconds[second-1])*9/8)
	}
	s.seconds[second] = append(s.seconds[second], arrival)
	s.counts[arrival.outcome]++
	if answerSecond := int(answerOffset / time.Second); arrival.outcome == outcomeSigned && answerSecond < len(s.completions) {
		s.completions[answerSecond]++
	}
}

func (s *Samples) recordEdit(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.editLatencies = append(s.editLatencies, toMicroseconds(latency))
}

// recordFirstAnswer may lose a race with a call that is a few microseconds later.
func (s *Samples) recordFirstAnswer(arrivalOffset, answerOffset time.Duration) {
	s.answeredBy[s.locateSecond(arrivalOffset)].Store(int64(answerOffset))
}

// GetAnswerOffset returns when the last arrival of one second had its first answer, counted from the start.
func (s *Samples) GetAnswerOffset(second int) time.Duration {
	return time.Duration(s.answeredBy[second].Load())
}

// GetLastAnswerOffset returns the greatest GetAnswerOffset.
func (s *Samples) GetLastAnswerOffset() (last time.Duration) {
	for second := range s.answeredBy {
		last = max(last, s.GetAnswerOffset(second))
	}
	return last
}

func (s *Samples) getCounts() [outcomeCount]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts
}

// Figures summarizes some arrivals. The counts after Offered add up to it. Signed counts distinct signatures, Conflicts 409s,
// Shed 429s, and Unanswered the arrivals without an answer after 60 s.
type Figures struct {
	Offered int `json:"offered"`
	Signed  int `json:"signed"`
	Refused int `json:"refused"`
	// Repeated counts retries that were answered with the payment.
	Repeated  int `json:"repeated"`
	Conflicts int `json:"conflicts"`
	// Rejected counts other error responses, such as the 403 for an expired agent.
	Rejected   int `json:"rejected"`
	Shed       int `json:"shed"`
	Unanswered int `json:"unanswered"`
	// LatencyMS runs from the scheduled arrival, or the approval, to the final answer. It leaves out shed arrivals, and
	// counts an unanswered one until the client gave up.
	LatencyMS Percentiles `json:"latency_ms"`
}

// Percentiles are nearest-rank percentiles in milliseconds. All are 0 without samples.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

func computePercentiles(microseconds []uint32) Percentiles {
	if len(microseconds) == 0 {
		return Percentiles{}
	}
	slices.Sort(microseconds)
	return selectPercentiles(len(microseconds), func(rank int) float64 { return float64(microseconds[rank-1]) })
}

// AllTraffic selects the background traffic and all hot wallets; 0 selects only the background traffic.
const AllTraffic = -1

// Summarize returns the figures of the whole run for AllTraffic, or for one hot wallet's number.
func (s *Samples) Summarize(hotNumber int) Figures {
	return summarize(s.seconds, selectTraffic(hotNumber))
}

// SummarizeChain returns the figures of all traffic on one chain.
func (s *Samples) SummarizeChain(chain api.Chain) Figures {
	return summarize(s.seconds, func(arrival sample) bool { return arrival.chain == chain })
}

func selectTraffic(hotNumber int) func(sample) bool {
	return func(arrival sample) bool { return hotNumber == AllTraffic || int(arrival.hotNumber) == hotNumber }
}

// SummarizeSeconds is like Summarize for each second.
func (s *Samples) SummarizeSeconds(hotNumber int) []Figures {
	figures := make([]Figures, len(s.seconds))
	for i := range figures {
		figures[i] = summarize(s.seconds[i:i+1], selectTraffic(hotNumber))
	}
	return figures
}

func summarize(seconds [][]sample, isSelected func(sample) bool) Figures {
	var counts [outcomeCount]int
	var latencies []uint32
	for _, second := range seconds {
		for _, arrival := range second {
			if !isSelected(arrival) {
				continue
			}
			if counts[arrival.outcome]++; arrival.outcome != outcomeShed {
				latencies = append(latencies, arrival.latency)
			}
		}
	}
	return Figures{
		Offered: len(latencies) + counts[outcomeShed], Signed: counts[outcomeSigned], Refused: counts[outcomeRefused],
		Repeated: counts[outcomeRepeated], Conflicts: counts[outcomeConflict], Rejected: counts[outcomeRejected],
		Shed: counts[outcomeShed], Unanswered: counts[outcomeUnanswered], LatencyMS: computePercentiles(latencies),
	}
}

// ListCompletions returns the number of signatures that arrived in each second.
func (s *Samples) ListCompletions() []int { return s.completions }

// WindowFigures describes the arrivals of some seconds.
type WindowFigures struct {
	Figures
	// LagMS is how late the generator began them, and ShedLatencyMS how long a 429 took.
	LagMS, ShedLatencyMS Percentiles
	// CompletionRate counts the signatures that arrived in those seconds, whenever they were requested.
	CompletionRate float64
}

// SummarizeWindow covers all seconds if window is nil.
func (s *Samples) SummarizeWindow(window *workload.Window) WindowFigures {
	start, end := 0, len(s.seconds)
	if window != nil {
		start, end = window.GetBounds()
	}
	var lags, shedLatencies []uint32
	var completionCount int
	for index, second := range s.seconds[start:end] {
		completionCount += s.completions[start+index]
		for _, arrival := range second {
			if lags = append(lags, arrival.lag); arrival.outcome == outcomeShed {
				shedLatencies = append(shedLatencies, arrival.latency)
			}
		}
	}
	return WindowFigures{
		Figures: summarize(s.seconds[start:end], selectTraffic(AllTraffic)), LagMS: computePercentiles(lags),
		ShedLatencyMS: computePercentiles(shedLatencies), CompletionRate: float64(completionCount) / float64(end-start),
	}
}

// SummarizeEdits returns the number of acknowledged policy edits, and their latency from their schedule.
func (s *Samples) SummarizeEdits() (count int, latency Percentiles) {
	return len(s.editLatencies), computePercentiles(s.editLatencies)
}
