package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/shard"
	"github.com/cuvane/cuvane/internal/storage"
	"github.com/cuvane/cuvane/internal/work"
)

const (
	// cryptoBatchSize is the number of signatures or shares in one task.
	cryptoBatchSize = 32
	// Estimated costs, which decide only how many goroutines a stage uses.
	verifyCost = 8 * time.Microsecond
	roundCost  = 25 * time.Microsecond
	noncesCost = 200 * time.Microsecond
	shardCost  = 2 * time.Microsecond
	inputCost  = 8 * time.Microsecond
	// goroutineCost is the work for which waking another thread pays.
	goroutineCost = 400 * time.Microsecond

	// Passes start pacePerRate apart for each signature or share per second that the node computes beyond
	// unpacedRate, up to maxPace. A lightly loaded node never waits, and a busy one trades a few
	// milliseconds for larger batches (journal/scheduling.md).
	unpacedRate = 3000
	pacePerRate = 200 * time.Nanosecond
	maxPace     = 3 * time.Millisecond
	// rateWindow is the period over which that rate is measured.
	rateWindow = 100 * time.Millisecond
	// A pass delays the next for at most the pace, or minPassTimeout if that is longer.
	minPassTimeout = time.Millisecond
	// minPassGoroutines lets passes go on while some wait for the disk, also on few cores.
	minPassGoroutines = 8
	// stageStallTimeout is how long a stage runs before one more goroutine joins it. It is far below
	// the election timeout, so a shard that waits for the disk costs no other its leadership.
	stageStallTimeout = 10 * time.Millisecond
)

// scheduler drives a shard.Set with goroutines. It works in passes of three stages: verify new
// requests, run the shards that have input, and compute the shares and signatures that those asked
// for. Each stage takes all the work that has collected, so batches span shards and grow with load,
// and a pass costs at most two writes to each peer.
type scheduler struct {
	queues shard.Queues
	// flush sends the queued peer messages, and fail stops the node.
	flush func()
	fail  func(error)

	// turn holds a token while no goroutine is in charge of starting the next pass.
	turn chan struct{}
	// helpers passes a stage's tasks to an idle goroutine. Long-lived goroutines keep their grown stacks.
	helpers chan func()
	store   *storage.Store
	wakeup  chan struct{}
	stopped chan struct{}
	running sync.WaitGroup
	// backgroundWakeups holds up to one token for each background worker.
	backgroundWakeups chan struct{}
	itemCount         atomic.Int64
	pace              atomic.Int64
	// longTaskWorkerCount is the number of workers that serve queues.Background. It is limited until
	// ecdsaReservedUntil, a duration since createdAt.
	longTaskWorkerCount atomic.Int32
	ecdsaReservedUntil  atomic.Int64
	createdAt           time.Time

	mutex     sync.Mutex
	scheduled []*shard.Shard
}

func newScheduler(store *storage.Store, fail func(error)) *scheduler {
	return &scheduler{
		store: store, fail: fail, wakeup: make(chan struct{}, 1), stopped: make(chan struct{}),
		turn: make(chan struct{}, 1), helpers: make(chan func()), createdAt: time.Now(),
		backgroundWakeups: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
	}
}

// ScheduleShard implements shard.Driver.
func (s *scheduler) ScheduleShard(scheduled *shard.Shard) {
	s.mutex.Lock()
	s.scheduled = append(s.scheduled, scheduled)
	s.mutex.Unlock()
	s.ScheduleWork()
}

// ScheduleWork implements shard.Driver.
func (s *scheduler) ScheduleWork() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *scheduler) start(set *shard.Set, flush func()) {
	s.queues, s.flush = set.Queues, flush
	s.startWorkers()
	s.running.Go(func() { s.runTicks(set) })
}

func (s *scheduler) startWorkers() {
	s.turn <- struct{}{}
	for range max(minPassGoroutines, runtime.GOMAXPROCS(0)) {
		s.running.Go(s.runPasses)
		s.running.Go(s.runHelper)
	}
	for range cap(s.backgroundWakeups) {
		s.running.Go(s.runBackgroundWorker)
	}
}

// stop returns once nothing is running.
func (s *scheduler) stop() {
	close(s.stopped)
	s.running.Wait()
}

func (s *scheduler) runTicks(set *shard.Set) {
	ticker := time.NewTicker(shard.TickInterval)
	defer ticker.Stop()
	for windowStart := time.Now(); ; {
		set.Tick()
		if elapsed := time.Since(windowStart); elapsed >= rateWindow {
			rate := float64(s.itemCount.Swap(0)) / elapsed.Seconds()
			s.pace.Store(int64(min(time.Duration(max(0, rate-unpacedRate))*pacePerRate, maxPace)))
			windowStart = time.Now()
		}
		select {
		case <-ticker.C:
		case <-s.stopped:
			return
		}
	}
}

// runPasses runs one pass after another while it has the turn. If a pass takes long, because one
// shard reads the disk or applies a large entry, the turn goes to another goroutine.
func (s *scheduler) runPasses() {
	handover := time.AfterFunc(time.Hour, func() { s.turn <- struct{}{} })
	handover.Stop()
	tasks := stage{helpers: s.helpers}
	for hasTurn := false; (hasTurn || s.receive(s.turn)) && s.receive(s.wakeup); {
		start, pace := time.Now(), time.Duration(s.pace.Load())
		handover.Reset(max(minPassTimeout, pace))
		s.runPass(&tasks)
		if hasTurn = handover.Stop(); hasTurn {
			time.Sleep(pace - time.Since(start))
		}
	}
}

// receive waits for a token. It reports false if the scheduler stops first.
func (s *scheduler) receive(tokens <-chan struct{}) bool {
	select {
	case <-tokens:
		return true
	case <-s.stopped:
		return false
	}
}

func (s *scheduler) runHelper() {
	for {
		select {
		case help := <-s.helpers:
			help()
		case <-s.stopped:
			return
		}
	}
}

func (s *scheduler) runPass(tasks *stage) {
	itemCount := tasks.addQueue(s.queues.Submissions, cryptoBatchSize, verifyCost)
	tasks.run()

	s.mutex.Lock()
	shards := s.scheduled
	s.scheduled = nil
	s.mutex.Unlock()
	for _, scheduled := range shards {
		tasks.add(shardCost+time.Duration(scheduled.GetInputCount())*inputCost, func() {
			if err := scheduled.Run(); err != nil {
				s.fail(err)
			}
		})
	}
	s.store.Hold() // so that the appends of all shards share one sync
	tasks.run()
	s.store.Release()
	s.flush()

	itemCount += tasks.addQueue(s.queues.Rounds, cryptoBatchSize, roundCost)
	itemCount += tasks.addQueue(s.queues.Openings, cryptoBatchSize, verifyCost)
	tasks.addQueue(s.queues.Nonces, 1, noncesCost)
	tasks.run()
	s.flush()

	s.itemCount.Add(int64(itemCount))
	s.wakeBackgroundWorkers()
	// An item that joined a queue while this pass was emptying it has caused no wake-up.
	if s.queues.Submissions.Len()+s.queues.Rounds.Len()+s.queues.Openings.Len()+s.queues.Nonces.Len() > 0 {
		s.ScheduleWork()
	}
}

// stage is a group of independent tasks.
type stage struct {
	helpers chan<- func()
	tasks   []func()
	cost    time.Duration
}

func (s *stage) add(cost time.Duration, task func()) {
	s.tasks, s.cost = append(s.tasks, task), s.cost+cost
}

// addQueue adds the items that queue holds now, and returns their number.
func (s *stage) addQueue(queue work.Runner, batchSize int, itemCost time.Duration) (total int) {
	for length := queue.Len(); total < length; {
		process, count := queue.Take(batchSize)
		if count == 0 {
			break
		}
		s.add(time.Duration(count)*itemCost, process)
		total += count
	}
	return total
}

// run runs and removes the tasks, on as few goroutines as their cost justifies.
func (s *stage) run() {
	if len(s.tasks) == 0 {
		return
	}
	var next atomic.Int64
	var helpers sync.WaitGroup
	drain := func() {
		defer helpers.Done()
		for index := next.Add(1) - 1; index < int64(len(s.tasks)); index = next.Add(1) - 1 {
			s.tasks[index]()
		}
	}
	for range min(int(s.cost/goroutineCost), len(s.tasks)-1, runtime.GOMAXPROCS(0)-1) {
		helpers.Add(1)
		select {
		case s.helpers <- drain:
		default:
			helpers.Done()
		}
	}
	helpers.Add(1)
	if len(s.tasks) == 1 {
		drain()
	} else {
		drainWithFallback(drain, &helpers)
	}
	helpers.Wait()
	clear(s.tasks)
	s.tasks, s.cost = s.tasks[:0], 0
}

// drainWithFallback calls drain, and does the same on a new goroutine if that takes stageStallTimeout.
// Each call of drain ends one count of helpers.
func drainWithFallback(drain func(), helpers *sync.WaitGroup) {
	helpers.Add(1)
	fallback := time.AfterFunc(stageStallTimeout, func() { drainWithFallback(drain, helpers) })
	drain()
	if fallback.Stop() {
		helpers.Done()
	}
}
