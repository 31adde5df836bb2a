package retry

import "time"

const (
	// backlogInterval is the period at which a backlog is measured, and also the wait to which a runaway's is limited.
	backlogInterval = time.Second
	// minGrowthCount is the number of intervals in a row in which the backlog of a runaway has grown.
	minGrowthCount = 2
)

// backlogMeter detects a caller that keeps sending more calls than a working shard answers. A burst, a pool of workers
// and an outage's backlog are no runaways: they stop growing, or get no answers.
type backlogMeter struct {
	// These describe the current interval.
	startedAt                   Time
	startingLength, answerCount int
	// growthCount stays at minGrowthCount until the backlog or the answers end.
	growthCount int
	// maxLength is the number of answers in a backlogInterval, or zero for no limit.
	maxLength int
}

// admitCall reports whether a new call may join length waiting ones.
func (m *backlogMeter) admitCall(length int, now Time) bool {
	if length == 0 {
		*m = backlogMeter{startedAt: now}
	} else if elapsed := now - m.startedAt; elapsed >= backlogInterval {
		next := backlogMeter{startedAt: now, startingLength: length}
		if m.answerCount == 0 {
			next.growthCount = -1 // The next interval may still include a part of this outage.
		} else if m.maxLength > 0 || 10*(length-m.startingLength) > m.answerCount {
			next.growthCount = min(m.growthCount+1, minGrowthCount)
		}
		if next.growthCount == minGrowthCount {
			next.maxLength = max(1, int(time.Duration(m.answerCount)*backlogInterval/elapsed))
		}
		*m = next
	}
	return m.maxLength == 0 || length < m.maxLength
}
