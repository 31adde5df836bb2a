package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	// A steal that has had minVerifiedBurstCount bursts must be within maxStealError of its share, as a fraction of that.
	minVerifiedBurstCount = 20
	maxStealError         = 0.2
)

// A stealer stops a node's process in bursts, as a host does that runs other machines on the same cores.
// Unlike a quota, that also delays a node that is mostly idle.
type stealer struct {
	share     float64
	meanBurst time.Duration
	cancel    context.CancelFunc
	done      chan struct{}

	// The remaining fields may be read once done is closed. They leave out the time in which the node was down or paused.
	burstCount       int
	running, stopped time.Duration
	// confirmed is the part of stopped at whose end the kernel showed the process as stopped.
	confirmed time.Duration
	err       error
}

// setSteal replaces a node's stealer. A share of 0 only ends it.
func (i *Injector) setSteal(ctx context.Context, node int, fault workload.Fault) error {
	if err := i.endSteal(node); err != nil || fault.GetShare() == 0 {
		return err
	}
	s := &stealer{share: fault.GetShare(), meanBurst: fault.GetValue(), done: make(chan struct{})}
	ctx, s.cancel = context.WithCancel(ctx)
	i.controls[node-1].stealer = s
	go func() {
		defer close(s.done)
		random := rand.New(rand.NewPCG(uint64(i.seed), uint64(node)))
		for s.err == nil && ctx.Err() == nil {
			s.err = i.runStealCycle(ctx, node, s, time.Duration((0.5+random.Float64())*float64(s.meanBurst)))
		}
	}()
	return nil
}

// runStealCycle lets the node run for as long as keeps the share, late timers included, and then stops it for burst.
func (i *Injector) runStealCycle(ctx context.Context, node int, s *stealer, burst time.Duration) error {
	started := time.Now()
	if SleepUntil(ctx, started.Add(time.Duration(float64(s.stopped+burst)*(1-s.share)/s.share)-s.running)) != nil {
		return nil //nolint:nilerr // The steal has ended.
	}
	control := &i.controls[node-1]
	control.process.Lock()
	defer control.process.Unlock()
	if i.readFlag(i.isDown, node) || i.readFlag(i.isPaused, node) {
		time.Sleep(time.Millisecond) // The next cycle may have no wait of its own.
		return nil
	}
	stoppedAt := time.Now()
	if err := i.Signal(node, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(burst)
	isConfirmed := isProcessStopped(i.getNode(node).PID)
	err := i.Signal(node, syscall.SIGCONT)
	duration := time.Since(stoppedAt)
	s.burstCount, s.running, s.stopped = s.burstCount+1, s.running+stoppedAt.Sub(started), s.stopped+duration
	if isConfirmed {
		s.confirmed += duration
	}
	return err
}

func isProcessStopped(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State == "T"
}

// endSteal records the share that the node has lost, and fails if that is not the fault's.
func (i *Injector) endSteal(node int) error {
	s := i.controls[node-1].stealer
	if s == nil {
		return nil
	}
	i.controls[node-1].stealer = nil
	s.cancel()
	if <-s.done; s.burstCount == 0 {
		return s.err
	}
	measured := s.confirmed.Seconds() / (s.running + s.stopped).Seconds()
	i.recordEffect(Effect{Node: node, StolenShare: math.Round(measured*1000) / 1000})
	if s.burstCount >= minVerifiedBurstCount && math.Abs(measured-s.share) > maxStealError*s.share {
		return errors.Join(s.err, fmt.Errorf("node %d was stopped for a share of %.3f, expected %g", node, measured, s.share))
	}
	return s.err
}
