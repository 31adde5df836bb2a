package admission

import "time"

// A period lasts until half a window of work has completed, and at least minPeriod, so a stall of any
// length falls into one or two periods. A backlog must then fall from its peak by one unit for each
// maxWorkPerDrainedUnit units of completed work. It is an overload once it has failed to do so in
// overloadPeriodCount periods. A constant backlog fails too: its clients have no free connection, and
// hold the rest of the queue themselves.
const (
	minPeriod             = 100 * time.Millisecond
	maxWorkPerDrainedUnit = 10
	overloadPeriodCount   = 5
)

// overloadDetector distinguishes a backlog that will drain from one that will not. Its zero value
// describes a queue without a backlog.
type overloadDetector struct {
	periodStart time.Time
	// allowedBacklog is the bound on the waiting cost as of periodStart, and completedCost the work since.
	allowedBacklog, completedCost int
	failedPeriodCount             int
}

func (d *overloadDetector) isOverloaded() bool { return d.failedPeriodCount >= overloadPeriodCount }

func (d *overloadDetector) recordCompletion(cost, backlog, window int) {
	if backlog == 0 {
		*d = overloadDetector{}
		return
	}
	if d.periodStart.IsZero() {
		d.periodStart = time.Now()
	}
	if d.completedCost += cost; d.completedCost < window/2 || time.Since(d.periodStart) < minPeriod {
		return
	}
	if d.allowedBacklog -= d.completedCost / maxWorkPerDrainedUnit; backlog >= d.allowedBacklog {
		d.allowedBacklog = backlog
		d.failedPeriodCount++
	}
	d.periodStart, d.completedCost = time.Now(), 0
}

// rateMeter measures the growth of a cost per second. For a schedule's virtual time, that is the rate at which
// each flow with a backlog is served.
type rateMeter struct {
	sampledAt   time.Time
	virtualTime int64
	rate        float64
}

func (m *rateMeter) measure(now time.Time, virtualTime int64) float64 {
	if elapsed := now.Sub(m.sampledAt); elapsed >= minPeriod {
		*m = rateMeter{sampledAt: now, virtualTime: virtualTime, rate: float64(virtualTime-m.virtualTime) / elapsed.Seconds()}
	}
	return m.rate
}

// backlogClock runs only while a queue has a backlog. Calls complete in batches, so a short backlog is often
// empty for a moment, even in an overload, and that time says nothing about the rate at which backlogs are served.
type backlogClock struct {
	// reading is the clock's time as of resumedAt, which is zero while the clock is stopped.
	reading, resumedAt time.Time
}

func (c *backlogClock) getTime(now time.Time) time.Time {
	if c.resumedAt.IsZero() {
		return c.reading
	}
	return c.reading.Add(now.Sub(c.resumedAt))
}

func (c *backlogClock) setRunning(now time.Time, isRunning bool) {
	if *c = (backlogClock{reading: c.getTime(now)}); isRunning {
		c.resumedAt = now
	}
}

// excessMeter estimates the backlog that shed calls would still form if they had waited. Shedding keeps the real
// backlog short, so that one cannot show whether the load exceeds the capacity. This one falls whenever capacity
// is unused, so it reaches zero under any load that the queue could serve in full.
type excessMeter struct {
	cost      float64
	updatedAt time.Time
}

// addShedCost keeps at most one window, so that the length of an overload does not delay its end.
func (m *excessMeter) addShedCost(now time.Time, cost, window int) {
	m.cost, m.updatedAt = min(m.cost+float64(cost), float64(window)), now
}

// drainCost takes the part of the window that has been unused since the last call. A whole window completes in windowTime.
func (m *excessMeter) drainCost(unusedCost int, windowTime time.Duration) {
	now := time.Now()
	m.cost, m.updatedAt = max(m.cost-float64(unusedCost)*float64(now.Sub(m.updatedAt))/float64(windowTime), 0), now
}
