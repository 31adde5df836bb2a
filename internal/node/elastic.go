package node

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/work"
)

const (
	// flushInterval is how long the messages of a busy worker collect, unless a pass writes them sooner.
	flushInterval = 2 * time.Millisecond
	// A pool saves its unused share of up to burstWindow, and has one more worker for each burstStep saved.
	burstWindow = 8 * time.Second
	burstStep   = 500 * time.Millisecond
)

// elasticPool runs short tasks on the processors that the rest of the node leaves idle.
//
// The Go scheduler has no priorities, and while all its processors are busy it polls the network only
// every 10 ms. So after each task a worker counts the idle processors. It wakes other workers if there
// are more than reservedCount, and stops if there are fewer (journal/ecdsa-scheduling.md).
//
// The pool's share is a quarter of the processors, however busy they are. That is an average, so a short
// backlog, such as that of an outage, gets them all.
type elasticPool struct {
	// queues are in descending order of priority, and flush sends the messages of their tasks.
	queues []work.Runner
	flush  func()
	// share is the mean number of workers that do not stop for lack of a processor.
	share int
	// reservedCount is the number of processors to leave idle, and taskCount counts the finished tasks.
	reservedCount, taskCount atomic.Int64
	// wakeups has room for one token for each worker.
	wakeups chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// countIdleProcessors returns a negative number if goroutines wait for a processor.
	countIdleProcessors func() int
	// activeCount counts the running workers and the tokens in wakeups.
	activeCount int
	// savedTime is the workers' time that the share allowed and they did not use.
	savedTime time.Duration
}

func newElasticPool(processorCount int, flush func(), queues ...work.Runner) *elasticPool {
	share := max(1, processorCount/4)
	return &elasticPool{
		queues: queues, flush: flush, share: share, savedTime: time.Duration(share) * burstWindow,
		wakeups: make(chan struct{}, processorCount), countIdleProcessors: newIdleProcessorCounter(),
	}
}

func newIdleProcessorCounter() func() int {
	samples := []metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"},
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}
	return func() int {
		metrics.Read(samples)
		return int(samples[0].Value.Uint64()) - int(samples[1].Value.Uint64()+samples[2].Value.Uint64())
	}
}

// run runs the workers until stopped is closed.
func (p *elasticPool) run(stopped <-chan struct{}) {
	var workers sync.WaitGroup
	for range cap(p.wakeups) {
		workers.Go(func() {
			for {
				select {
				case <-p.wakeups:
					p.runTasks(stopped)
				case <-stopped:
					return
				}
			}
		})
	}
	workers.Wait()
}

func (p *elasticPool) runTasks(stopped <-chan struct{}) {
	defer p.flush()
	for flushedAt := time.Now(); ; {
		for _, queue := range p.queues {
			if process, count := queue.Take(1); count > 0 {
				process()
				p.taskCount.Add(1)
				break
			}
		}
		select {
		case <-stopped:
			return
		default:
		}
		if !p.renewWorker() {
			return
		}
		if now := time.Now(); now.Sub(flushedAt) >= flushInterval {
			flushedAt = now
			p.flush()
		}
	}
}

// recordUsage counts the workers that are active now as active for all of elapsed.
func (p *elasticPool) recordUsage(elapsed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.savedTime += time.Duration(p.share-p.activeCount) * elapsed
	p.savedTime = min(max(p.savedTime, 0), time.Duration(p.share)*burstWindow)
}

// wakeWorkers must be called after a queue has stopped being empty.
func (p *elasticPool) wakeWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if queuedCount := p.countTasks(); queuedCount > 0 {
		p.addWorkers(min(queuedCount, p.computeHeadroom()))
	}
}

// renewWorker reports whether the calling worker may run another task, and wakes workers for the rest.
func (p *elasticPool) renewWorker() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if queuedCount := p.countTasks(); queuedCount > 0 {
		if headroom := p.computeHeadroom(); headroom >= 0 {
			p.addWorkers(min(queuedCount-1, headroom))
			return true
		}
	}
	p.activeCount--
	return false
}

func (p *elasticPool) countTasks() (count int) {
	for _, queue := range p.queues {
		count += queue.Len()
	}
	return count
}

// computeHeadroom returns how many more workers may run, which is negative if some must stop.
func (p *elasticPool) computeHeadroom() int {
	return max(p.countIdleProcessors()-int(p.reservedCount.Load()), p.share+int(p.savedTime/burstStep)-p.activeCount)
}

func (p *elasticPool) addWorkers(count int) {
	for range min(count, cap(p.wakeups)-p.activeCount) {
		p.activeCount++
		p.wakeups <- struct{}{}
	}
}
