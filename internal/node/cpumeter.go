package node

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cuvane/cuvane/internal/core/placement"
)

// stallProbeInterval is the resolution with which a cpuMeter finds stalls.
const stallProbeInterval = 4 * time.Millisecond

// cpuMeter measures the CPU that a hypervisor, a quota or other programs withhold from the process. The node's
// own load delays its timers and tasks too, but then the process's CPU time advances.
type cpuMeter struct {
	coreCount int
	// stalledTime is the sum of computeStall since the last measureCPU.
	stalledTime atomic.Int64
	// Only measureCPU uses these.
	measuredAt time.Time
	cpuTime    time.Duration
}

func newCPUMeter(coreCount int) *cpuMeter {
	return &cpuMeter{coreCount: coreCount, measuredAt: time.Now(), cpuTime: readCPUTime()}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// probeStalls runs until stopped is closed.
func (m *cpuMeter) probeStalls(stopped <-chan struct{}) {
	for probedAt, cpuTime := time.Now(), readCPUTime(); ; {
		select {
		case <-time.After(stallProbeInterval):
		case <-stopped:
			return
		}
		previousAt, previousCPUTime := probedAt, cpuTime
		probedAt, cpuTime = time.Now(), readCPUTime()
		m.stalledTime.Add(int64(m.computeStall(probedAt.Sub(previousAt), cpuTime-previousCPUTime)))
	}
}

// computeStall returns the part of the time between two probes that neither the timer nor busy cores explain.
func (m *cpuMeter) computeStall(elapsed, cpuTime time.Duration) time.Duration {
	const timerPrecision = time.Millisecond
	if stall := elapsed - max(stallProbeInterval, cpuTime/time.Duration(m.coreCount)); stall > 2*timerPrecision {
		return stall
	}
	return 0
}

// measureCPU describes the time since its last call, in which the workers had the given utilization. Programs that
// compete for the cores stall no timer for long, but leave the workers less CPU time than they are busy for.
func (m *cpuMeter) measureCPU(now time.Time, cpuTime time.Duration, utilization float64) placement.CPUSample {
	elapsed := max(now.Sub(m.measuredAt), 1).Seconds()
	usedShare := (cpuTime - m.cpuTime).Seconds() / elapsed / float64(m.coreCount)
	stalledShare := time.Duration(m.stalledTime.Swap(0)).Seconds() / elapsed
	m.measuredAt, m.cpuTime = now, cpuTime
	return placement.CPUSample{CoreCount: m.coreCount, Utilization: utilization, LostShare: min(max(stalledShare, utilization-usedShare), 1)}
}
