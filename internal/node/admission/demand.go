package admission

import "time"

const (
	// maxHalvingCount bounds the periods that a window needs to regain its size.
	maxHalvingCount = 3
	// excessDemandRatio is a ratio of demand to window that the random variation of a load within the window does not reach.
	excessDemandRatio = 1.5
	// minExcessTime is the work of the smallest burst that halves a window. It exceeds halvingHoldTime, so periodic bursts
	// that the whole window can serve are too far apart to keep it halved.
	minExcessTime   = time.Second
	halvingHoldTime = minExcessTime / 2
)

// demandMeter decides how often a window is halved. The demand is the cost that would run if every new call were
// admitted: their rate times the latency of the admitted ones. Once even the whole window would have a backlog of
// minExcessTime, each period in which the demand reaches excessDemandRatio adds a halving. One in which it fits in the
// whole window removes one, after halvingHoldTime and once the latency can show the previous change.
//
// A smaller window cannot raise the demand, so it cannot sustain itself: it lengthens no admitted call, and the
// retries of the calls that it sheds do not count.
type demandMeter struct {
	halvingCount        int
	halvedAt, changedAt time.Time
	// excessTime is how long the whole window would need for its backlog of new calls, up to minExcessTime.
	excessTime time.Duration
	seenCalls  RecentSet

	// The other fields describe the current period. newCosts is indexed by tenant.
	periodStart    time.Time
	newCosts       map[uint64]int
	completedCount int
	totalLatency   time.Duration
}

func newDemandMeter() *demandMeter {
	return &demandMeter{periodStart: time.Now(), newCosts: make(map[uint64]int)}
}

// recordArrival has no effect on a nil meter.
func (m *demandMeter) recordArrival(request *Request) {
	if m != nil && !m.seenCalls.Contains(request.Hash) {
		m.seenCalls.Add(request.Hash)
		m.newCosts[request.Tenant] += request.Cost
	}
}

func (m *demandMeter) recordCompletion(latency time.Duration, fullWindow int) {
	m.completedCount++
	m.totalLatency += latency
	period := time.Since(m.periodStart)
	if period < minPeriod {
		return
	}
	meanLatency := m.totalLatency / time.Duration(m.completedCount)
	latencyInPeriods := float64(meanLatency) / float64(period)
	var demandRatio, shareCount float64
	for _, cost := range m.newCosts {
		tenantRatio := float64(cost) * latencyInPeriods / float64(fullWindow)
		demandRatio += tenantRatio
		shareCount += min(tenantRatio*TenantsPerWindow, 1)
	}
	// A tenant that exceeds only its own share must not shrink those of others.
	fillsWindow := shareCount >= TenantsPerWindow
	m.excessTime = min(max(m.excessTime+time.Duration((demandRatio-1)*float64(period)), 0), minExcessTime)
	if fillsWindow && demandRatio >= excessDemandRatio && m.excessTime == minExcessTime {
		m.halvingCount, m.halvedAt, m.changedAt = min(m.halvingCount+1, maxHalvingCount), time.Now(), time.Now()
	} else if !fillsWindow && m.halvingCount > 0 && time.Since(m.halvedAt) >= halvingHoldTime && time.Since(m.changedAt) >= 2*meanLatency {
		m.halvingCount, m.changedAt = m.halvingCount-1, time.Now()
	}
	clear(m.newCosts)
	m.periodStart, m.completedCount, m.totalLatency = time.Now(), 0, 0
}
