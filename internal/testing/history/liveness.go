package history

import (
	"cmp"
	"slices"
	"time"
)

// MaxWait is the time in which P5 promises an answer.
const MaxWait = 2 * time.Second

type interval struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

type wait struct {
	payment PaymentID
	interval
	// cause is nil unless the wait ended with an unknown outcome.
	cause error
}

// RecordWait records that a client waited for a payment from start to end, retries included. A wait
// ends with any answer but a 503, or when the client gives up.
func (h *History) RecordWait(id PaymentID, start, end Time) {
	if end.Sub(start) <= MaxWait {
		return
	}
	h.addWait(wait{id, interval{start, end}, nil})
}

// RecordUnknownOutcome is like RecordWait for a client that gave up for cause, however soon.
func (h *History) RecordUnknownOutcome(id PaymentID, start, end Time, cause error) {
	h.addWait(wait{id, interval{start, end}, cause})
}

func (h *History) addWait(w wait) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.suspectWaits = append(h.suspectWaits, w)
}

// RecordOutage records a period in which the cluster did not have three connected, caught-up
// operators with a working disk and clock. Outages may overlap.
func (h *History) RecordOutage(start, end Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.outages = append(h.outages, interval{start, end})
	slices.SortFunc(h.outages, func(a, b interval) int { return cmp.Compare(a.Start, b.Start) })
}

// checkWaits reports each wait that contains more than MaxWait without an outage. So a request that
// began during an outage must be answered within MaxWait of the outage's end. Only an outage
// excuses an unknown outcome.
func (c *checker) checkWaits() {
	for _, w := range c.suspectWaits {
		if w.cause != nil && !c.overlapsOutage(w.Start, w.End) {
			c.report(P5, c.payments.get(w.payment), "had an unknown outcome after %s from %s, without an outage: %v", w.End.Sub(w.Start), w.Start, w.cause)
		} else if longest := slices.Max(c.listAvailablePeriods(w.Start, w.End)); longest > MaxWait {
			c.report(P5, c.payments.get(w.payment), "waited from %s for %s, of which %s without an outage",
				w.Start, w.End.Sub(w.Start), longest)
		}
	}
}

// listAvailablePeriods returns the lengths of the parts of [start, end] between outages. There is at least one.
func (c *checker) listAvailablePeriods(start, end Time) (lengths []time.Duration) {
	for _, outage := range c.outages {
		lengths = append(lengths, max(min(outage.Start, end).Sub(start), 0))
		start = max(start, outage.End)
	}
	return append(lengths, max(end.Sub(start), 0))
}

func (c *checker) sumAvailableTime(start, end Time) (total time.Duration) {
	for _, length := range c.listAvailablePeriods(start, end) {
		total += length
	}
	return total
}

func (c *checker) overlapsOutage(start, end Time) bool {
	return slices.ContainsFunc(c.outages, func(outage interval) bool { return outage.Start <= end && outage.End >= start })
}
