package main

import (
	"cmp"
	"fmt"
	"sync"
	"time"
)

const maxExampleCount = 5

// A report has the figures of a record, which show what the run exercised, and its violations by rule.
type report struct {
	CallCount       int                   `json:"calls"`
	AttemptCounts   map[int]int           `json:"attempts_by_status"` // Status 0 is a connection error or a timeout.
	SignedCounts    map[string]int        `json:"signed_by_chain"`
	SignedDays      map[string]int        `json:"signed_by_day"`
	UnsignedCounts  map[string]int        `json:"unsigned_by_outcome"`
	NewestEpoch     int                   `json:"newest_epoch"`
	Excused         [][2]float64          `json:"excused_intervals"`
	LongestWaits    map[string]float64    `json:"longest_wait_seconds"` // Without the excused time.
	SlowCallCounts  map[string]int        `json:"slow_calls"`
	SlowCallSeconds map[int]int           `json:"slow_calls_by_second"`
	LongestSendLag  float64               `json:"longest_send_lag_seconds"` // The wait for the recorder's CPU or a free connection.
	Violations      map[string]*violation `json:"violations"`
}

type violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// A checker has what the checks of all businesses share.
type checker struct {
	*record
	excused []interval
	epochs  []epoch  // By number.
	nonces  sync.Map // The payment that used each signature nonce.

	mutex  sync.Mutex
	report report // Guarded by mutex.
}

// checkRecord applies every rule. outageTimes has the start and the end of each of the schedule's outages, in Unix seconds.
func checkRecord(recorded *record, outageTimes []float64) (*report, error) {
	excused, err := findExcusedIntervals(recorded, outageTimes)
	if err != nil {
		return nil, err
	}
	c := &checker{record: recorded, excused: excused, report: report{
		CallCount: len(recorded.calls), AttemptCounts: map[int]int{}, SignedCounts: map[string]int{}, SignedDays: map[string]int{},
		UnsignedCounts: map[string]int{}, LongestWaits: map[string]float64{}, SlowCallCounts: map[string]int{},
		SlowCallSeconds: map[int]int{}, Violations: map[string]*violation{},
	}}
	for _, span := range excused {
		c.report.Excused = append(c.report.Excused, [2]float64{roundSeconds(span.start), roundSeconds(span.end)})
	}
	c.followManifestChain()
	callsByBusiness := map[string][]*call{}
	for _, request := range recorded.calls {
		callsByBusiness[request.Business] = append(callsByBusiness[request.Business], request)
	}
	var running sync.WaitGroup
	for business, calls := range callsByBusiness {
		running.Go(func() { newHistory(c, business, calls).checkBusiness() })
	}
	running.Wait()
	c.checkNodes()
	for chain := range recorded.Plan.WalletCounts {
		if c.report.SignedCounts[chain] == 0 {
			c.addViolation("record.no_signature", chain, "the run tested nothing on this chain")
		}
	}
	if recorded.Schedule.MidnightAt > 0 && len(c.report.SignedDays) < 2 {
		c.addViolation("record.no_midnight", "the run", "all signatures have one day")
	}
	return &c.report, nil
}

func (h *history) checkBusiness() {
	for _, request := range h.calls {
		h.checkLatency(request)
		for _, answer := range request.Attempts {
			h.checkStatus(request, answer)
		}
	}
	for _, p := range h.payments {
		h.checkViews(p)
		h.checkSubmissions(p)
		h.checkPaymentVersions(p)
		switch {
		case p.isSigned():
			h.checkSignature(p)
		case p.isRefused():
			h.checkRefusal(p)
		case !p.isWaiting():
			h.addViolation("P5.unfinished", p, "its last status is %q", p.Status)
		}
	}
	h.checkUniqueness()
	h.checkCaps()
	h.checkRateLimits()
	h.checkBudgets()
	h.checkPolicyViews()
	h.checkRestrictions()
	h.checkAddresses()
	h.checkEvents()
	h.checkFinalReads()
	h.countOutcomes()
}

func (c *checker) addViolation(rule string, subject any, format string, args ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := cmp.Or(c.report.Violations[rule], &violation{})
	c.report.Violations[rule] = entry
	if entry.Count++; entry.Count <= maxExampleCount {
		entry.Examples = append(entry.Examples, fmt.Sprintf("%v: %s", subject, fmt.Sprintf(format, args...)))
	}
}

func (h *history) countOutcomes() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, request := range h.calls {
		lag := request.getSendTime() - request.Scheduled - h.sumExcusedTime(request.Scheduled, request.getSendTime())
		h.report.LongestSendLag = max(h.report.LongestSendLag, roundSeconds(lag))
		for _, answer := range request.Attempts {
			h.report.AttemptCounts[answer.Status]++
		}
	}
	for _, p := range h.payments {
		if p.isSigned() {
			h.report.SignedCounts[p.wallet.chain]++
			h.report.SignedDays[p.Day]++
		} else {
			h.report.UnsignedCounts[cmp.Or(p.Reason.Code, p.Status)]++
		}
	}
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
