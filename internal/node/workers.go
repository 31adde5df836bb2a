package node

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueueDelay is how long the oldest task waits for another worker once half of the cores have one. Waking a
	// thread and refilling its core's caches takes about as long, which only a node with idle cores can afford.
	maxQueueDelay = 300 * time.Microsecond
	// A task that has run for blockedTaskDuration is taken to wait for the disk, and so to use no core.
	// Up to maxBlockedWorkers further workers replace those of such tasks.
	blockedTaskDuration = 10 * time.Millisecond
	maxBlockedWorkers   = 32
)

type queuedTask struct {
	run      func()
	queuedAt time.Time
}

type deferredTask struct {
	run      func()
	deadline time.Time
}

type worker struct {
	wakeup chan struct{}
	// taskStartedAt is zero while the worker is idle.
	taskStartedAt time.Time
	// hasLastCore says that no core was free when the task started. Only the worker uses it.
	hasLastCore bool
}

// workerPool runs tasks in order of arrival, at once on half of the cores, and on as many further ones as keep their wait
// below maxQueueDelay. The goroutines are long-lived and keep their grown stacks.
type workerPool struct {
	coreCount int
	running   sync.WaitGroup
	poller    networkPoller

	// mutex guards the fields below, and those of the workers.
	mutex sync.Mutex
	tasks []queuedTask
	// deferredTasks run only while tasks is empty, or after their deadline. They are ordered by that.
	deferredTasks []deferredTask
	workers       []*worker
	// idle is a stack, so that the next worker is the one most likely to be in a CPU cache.
	idle []*worker
	// waking is the worker that has been woken and has not looked for a task yet, or nil.
	waking *worker
	// timer calls adjustWorkers while tasks are queued, in case no task starts or arrives.
	timer                 *time.Timer
	isTimerSet, isStarted bool
	// busyTime is the sum of the times from measuredAt to accountedAt in which a core had a worker that was not idle.
	busyTime                time.Duration
	measuredAt, accountedAt time.Time
}

func newWorkerPool(coreCount int) *workerPool {
	p := &workerPool{coreCount: coreCount, isTimerSet: true}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = time.AfterFunc(0, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isTimerSet = false
		p.adjustWorkers(time.Now())
	})
	return p
}

// start begins to run tasks, including those that are already queued.
func (p *workerPool) start() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.poller.openPipe()
	p.isStarted, p.measuredAt = true, time.Now()
	p.adjustWorkers(p.measuredAt)
}

func (p *workerPool) countActiveWorkers() int { return len(p.workers) - len(p.idle) }

// accountBusyTime precedes each change of countActiveWorkers. The caller holds mutex.
func (p *workerPool) accountBusyTime(now time.Time) {
	if now.After(p.accountedAt) {
		p.busyTime += now.Sub(p.accountedAt) * time.Duration(min(p.countActiveWorkers(), p.coreCount))
		p.accountedAt = now
	}
}

// measureUtilization returns the mean fraction of the cores that had an active worker since the last call. Unlike the CPU time
// of the process, it includes waiting for a core that another process has, and excludes work that only fills idle cores.
func (p *workerPool) measureUtilization(now time.Time) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.accountBusyTime(now)
	utilization := float64(p.busyTime) / float64(max(p.accountedAt.Sub(p.measuredAt), 1)) / float64(p.coreCount)
	p.busyTime, p.measuredAt = 0, p.accountedAt
	return utilization
}

// push queues run behind all other tasks.
func (p *workerPool) push(run func()) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, queuedTask{run, now})
	p.adjustWorkers(now)
}

// pushOverdue queues run ahead of all other tasks, as if it had waited for maxQueueDelay.
func (p *workerPool) pushOverdue(run func()) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = slices.Insert(p.tasks, 0, queuedTask{run, now.Add(-maxQueueDelay)})
	p.adjustWorkers(now)
}

// pushDeferred queues run for a core that has nothing else to do, or else for deadline.
func (p *workerPool) pushDeferred(run func(), deadline time.Time) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(p.deferredTasks, deadline, func(task deferredTask, deadline time.Time) int { return task.deadline.Compare(deadline) })
	p.deferredTasks = slices.Insert(p.deferredTasks, index, deferredTask{run, deadline})
	p.adjustWorkers(now)
}

// removeNextTask returns nil if there is none. The caller holds mutex.
func (p *workerPool) removeNextTask(now time.Time) (run func()) {
	switch {
	case len(p.deferredTasks) > 0 && (len(p.tasks) == 0 || now.After(p.deferredTasks[0].deadline)):
		run = p.deferredTasks[0].run
		p.deferredTasks = slices.Delete(p.deferredTasks, 0, 1)
	case len(p.tasks) > 0:
		run = p.tasks[0].run
		p.tasks = slices.Delete(p.tasks, 0, 1)
	}
	return run
}

// adjustWorkers wakes a worker if the oldest task needs one. The caller holds mutex.
func (p *workerPool) adjustWorkers(now time.Time) {
	if len(p.tasks)+len(p.deferredTasks) == 0 || p.waking != nil || !p.isStarted {
		return
	}
	isOverdue := len(p.deferredTasks) > 0 || now.Sub(p.tasks[0].queuedAt) >= maxQueueDelay
	if 2*p.countActiveWorkers() < p.coreCount || isOverdue && p.countBusyCores(now) < p.coreCount {
		p.accountBusyTime(now)
		p.wakeWorker()
	} else if !p.isTimerSet {
		p.isTimerSet = true
		p.timer.Reset(maxQueueDelay)
	}
}

func (p *workerPool) countBusyCores(now time.Time) (count int) {
	for _, w := range p.workers {
		if !w.taskStartedAt.IsZero() && now.Sub(w.taskStartedAt) < blockedTaskDuration {
			count++
		}
	}
	return count
}

func (p *workerPool) wakeWorker() {
	if last := len(p.idle) - 1; last >= 0 {
		p.waking, p.idle = p.idle[last], p.idle[:last]
		p.waking.wakeup <- struct{}{}
	} else if len(p.workers) < p.coreCount+maxBlockedWorkers {
		w := &worker{wakeup: make(chan struct{}, 1)}
		p.waking, p.workers = w, append(p.workers, w)
		p.running.Go(func() { p.runTasks(w) })
	}
}

// runTasks yields between tasks while all cores have one. The goroutines of sockets and of the log would otherwise wait
// for a preemption. A yield that takes long is not repeated for as long, so that other goroutines cannot starve w.
func (p *workerPool) runTasks(w *worker) {
	var nextYieldAt time.Time
	for run := p.takeTask(w); run != nil; run = p.takeTask(w) {
		run()
		if now := time.Now(); w.hasLastCore && now.After(nextYieldAt) {
			p.poller.pollIfDue(now)
			runtime.Gosched()
			nextYieldAt = now.Add(2 * time.Since(now))
		}
	}
}

// takeTask waits for a task. It returns nil if the pool stops first.
func (p *workerPool) takeTask(w *worker) func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isStarted {
		if p.waking == w {
			p.waking = nil
		}
		now := time.Now()
		if run := p.removeNextTask(now); run != nil {
			w.taskStartedAt = now
			p.adjustWorkers(now)
			w.hasLastCore = p.countActiveWorkers() >= p.coreCount
			return run
		}
		p.accountBusyTime(now)
		p.idle, w.taskStartedAt = append(p.idle, w), time.Time{}
		p.mutex.Unlock()
		<-w.wakeup
		p.mutex.Lock()
	}
	return nil
}

// stop returns once the running tasks have ended. Queued tasks never run.
func (p *workerPool) stop() {
	p.mutex.Lock()
	p.isStarted = false
	for _, w := range p.idle {
		close(w.wakeup)
	}
	p.idle = nil
	p.mutex.Unlock()
	p.running.Wait()
	p.poller.closePipe()
}
