package intake

import "time"

const (
	maxBlockInterval = 10 * time.Millisecond
	// The interval grows from zero to maxBlockInterval between these utilizations. A steeper slope would oscillate.
	minPacedUtilization, maxPacedUtilization = 0.5, 0.8
	// saturatedWriteDelay is the Delays.Write of a fully utilized disk. Its busy time says nothing, because a group commit
	// keeps any disk busy.
	saturatedWriteDelay = 4 * time.Millisecond
	// smoothingTickCount is the time constant of the moving average. A single stall must not delay the blocks after it.
	smoothingTickCount = 16
)

// pacer derives the interval between blocks from the utilization of the scarcest resource. A longer interval spreads the cost
// of each log entry, message and sync over more payments, and so lowers that utilization.
//
// Without an interval, blocks still grow with the backlog. So a burst loses little while the average rises.
// journal/block-interval.md has the measurements.
type pacer struct {
	// utilization is a moving average between 0 and 1.
	utilization float64
	// lastBlockAt is when the last block was taken.
	lastBlockAt time.Duration
}

// update runs once in each tick. A backlog shows a saturated resource that nothing measures, such as a link.
func (p *pacer) update(delays Delays, hasBacklog bool) {
	sample := min(max(delays.WorkerUtilization, delays.Write.Seconds()/saturatedWriteDelay.Seconds()), 1)
	if hasBacklog {
		sample = 1
	}
	p.utilization += (sample - p.utilization) / smoothingTickCount
}

func (p *pacer) getInterval() time.Duration {
	fraction := (p.utilization - minPacedUtilization) / (maxPacedUtilization - minPacedUtilization)
	return time.Duration(min(max(fraction, 0), 1) * float64(maxBlockInterval))
}

// getNextInterval returns the argument of Config.ScheduleBlock. After a pause it is zero, since waiting would join no commands.
func (p *pacer) getNextInterval(now time.Duration) time.Duration {
	if interval := p.getInterval(); now-p.lastBlockAt < interval {
		return interval
	}
	return 0
}
