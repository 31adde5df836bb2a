package coordinator

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/fork"
)

// Stage is one timed step of a payment in its coordinator. Each stage starts when the previous one ends.
type Stage uint8

// The stages of a signed payment.
const (
	StageVerify  Stage = iota // until the coordinator has the request, with its signature verified
	StageReserve              // until the request is committed and applied
	StageSign                 // until three signers have sent their shares
	StageSeal                 // until the seal is committed and applied
	StageUnmask               // until enough mask shares have arrived
	StageOpen                 // until the signature is verified
	StageCount
)

// String returns the stage's label in metrics.
func (s Stage) String() string {
	return [StageCount]string{"verify", "reserve", "sign", "seal", "unmask", "open"}[s]
}

// unmaskMeter holds the state of Service.MeasureUnmaskDelay.
type unmaskMeter struct {
	count      uint64
	sumSeconds float64
	delay      time.Duration
}

// MeasureUnmaskDelay returns by how much the latest payments' StageUnmask has exceeded plainShareDelay. Unless four
// operators are fast, that is the fork check's wait for a slow one. Only one goroutine may call it.
func (s *Service) MeasureUnmaskDelay() time.Duration {
	meter, latest := &s.unmaskMeter, s.StageLatencies[StageUnmask].GetSnapshot()
	if latest.Count > meter.count {
		mean := time.Duration((latest.Sum - meter.sumSeconds) / float64(latest.Count-meter.count) * float64(time.Second))
		*meter = unmaskMeter{count: latest.Count, sumSeconds: latest.Sum, delay: min(max(0, mean-plainShareDelay), fork.Timeout)}
	}
	return meter.delay
}

// stageRun holds consecutive equal durations of one stage, as the members of a block have.
type stageRun struct {
	duration time.Duration
	count    int
}

func (c *Coordinator) flushStageRun(stage Stage) {
	if run := &c.stageRuns[stage]; run.count > 0 {
		c.service.StageLatencies[stage].RecordMany(run.duration, run.count)
		run.count = 0
	}
}

func (c *Coordinator) flushStageRuns() {
	for stage := range StageCount {
		c.flushStageRun(stage)
	}
}

// endStage records a stage that began at *startedAt, and starts the next one.
func (c *Coordinator) endStage(stage Stage, startedAt *time.Duration) {
	run := &c.stageRuns[stage]
	if duration := c.now - *startedAt; duration != run.duration {
		c.flushStageRun(stage)
		run.duration = duration
	}
	run.count++
	*startedAt = c.now
}

// endPhase records the stage that corresponds to the phase that p is leaving.
func (c *Coordinator) endPhase(p *payment) {
	if p.phase >= phaseSigning && p.phase <= phaseOpening {
		c.endStage(StageSign+Stage(p.phase-phaseSigning), &p.phaseStartedAt)
	}
	p.phaseStartedAt = c.now
}
