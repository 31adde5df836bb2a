package intake

import "time"

// ShedStage says how far a command had come when it was shed.
type ShedStage int

// The stages, in the order of their cost.
const (
	ShedOnArrival ShedStage = iota
	ShedWhenVerified
	ShedFromQueue
	ShedStageCount
)

// String returns the stage's label in metrics.
func (s ShedStage) String() string { return [ShedStageCount]string{"arrival", "verified", "queued"}[s] }

// recordShedding counts one command of c. The caller holds mutex.
func (in *Intake) recordShedding(c *class, stage ShedStage, now time.Duration) {
	in.shedCounts[stage]++
	c.shedUntil = now + overloadTimeout
}

// Status describes the payments of an Intake.
type Status struct {
	WaitingCount, RunningCount int
	// Limit is the sum of the chains' windows.
	Limit int
	// IsOverloaded says that a payment was shed recently.
	IsOverloaded  bool
	BlockInterval time.Duration
	// ShedCounts counts the commands of all kinds that were shed.
	ShedCounts [ShedStageCount]uint64
}

// GetStatus returns the current load.
func (in *Intake) GetStatus() Status {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	status := Status{BlockInterval: in.pacer.getInterval(), ShedCounts: in.shedCounts}
	for i := range in.classes[1:] {
		c := &in.classes[1+i]
		status.IsOverloaded = status.IsOverloaded || in.config.GetMonotonicTime() < c.shedUntil
		waitingCount, runningCount := c.queue.GetCosts()
		status.WaitingCount, status.RunningCount, status.Limit = status.WaitingCount+waitingCount, status.RunningCount+runningCount, status.Limit+c.getWindowSize()
	}
	return status
}
