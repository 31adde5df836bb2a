package history

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

const (
	// These bound the loads of one shard, apart from the urgent ones.
	maxRunningLoads = 8
	maxQueuedLoads  = 1024
	// maxHashLoads is lower, because a peer can cause such a load with a head that nobody has signed.
	maxHashLoads = cluster.OperatorCount
	// loadRetention is how long a failed load, or a record load, answers further reads.
	loadRetention = 100 * time.Millisecond
	// urgentHedgeDelay is how long an urgent load waits before it asks all peers at once. The shard's log waits for it.
	urgentHedgeDelay = 150 * time.Millisecond
	// hedgeDelay is the same for any other load that has left the queue. A call needs a header and a page within its 2 s.
	hedgeDelay = 400 * time.Millisecond
)

// A loader brings the parts of one shard's segments into the cache.
type loader struct {
	*Service
	shard  cluster.Shard
	prefix string
	// number differs between the loaders of a Service.
	number uint64
	// indexDigests caches the results of computeDigest above level zero. A catalog only grows, so they stay valid.
	indexDigests sync.Map
	indexQueue

	loads                   map[partID]*load
	queued                  []*load
	recordLoads             map[string]*load
	runningCount, hashCount int
	// suspects holds the segments whose object a read has found absent or damaged.
	suspects []Segment
}

func (s *Service) newLoader(shard cluster.Shard) *loader {
	return &loader{
		Service: s, shard: shard, prefix: formatShardPrefix(s.config.ClusterID, shard), number: s.loaderCount.Add(1),
		loads: map[partID]*load{}, recordLoads: map[string]*load{},
	}
}

// A load reads one part from the store or, failing that, from a peer. It implements disk.PendingRead.
type load struct {
	*loader
	segment Segment
	id      partID
	// directory is the segment's header, unless that is the part to load.
	directory *part
	// key and isUrgent are set instead of id and directory in a record load.
	key       string
	isUrgent  atomic.Bool
	callbacks []func(error)
	expiresAt time.Duration
	// hedgeAt is set once the load of a part runs or has become urgent.
	hedgeAt time.Duration

	// result and err are set before done is closed.
	done   chan struct{}
	result *part
	err    error
}

// startLoad returns the part at index if it is cached, and otherwise its load. For a page it needs the segment's header.
func (l *loader) startLoad(segment Segment, index int, directory *part, isUrgent bool) (*part, *load) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := partID{segment.Root, index}
	if cached, isCached := l.cache.Get(id); isCached {
		return cached, nil
	}
	started := l.loads[id]
	if started == nil {
		started = &load{loader: l, segment: segment, id: id, directory: directory, done: make(chan struct{})}
		isHashLoad := segment.Kind == KindHashes
		//guard:reject I7 TestLoadsAreBoundedAndUrgentOnesPassTheQueue
		if !isUrgent && len(l.queued) >= maxQueuedLoads || isHashLoad && l.hashCount >= maxHashLoads {
			started.err = fmt.Errorf("shard %d has %d loads in progress", l.shard, len(l.loads))
			close(started.done)
			return nil, started
		}
		if l.loads[id], l.queued = started, append(l.queued, started); isHashLoad {
			l.hashCount++
		}
	}
	if isUrgent && !started.isDone() {
		started.scheduleHedge(urgentHedgeDelay)
	}
	if isUrgent || l.runningCount < maxRunningLoads {
		l.runQueuedLoad(slices.Index(l.queued, started))
	}
	return nil, started
}

// runQueuedLoad requires the mutex. It ignores a negative index.
func (l *loader) runQueuedLoad(index int) {
	if index >= 0 {
		l.queued[index].scheduleHedge(hedgeDelay)
		l.config.Runner.StartTask(l.queued[index].run)
		l.queued, l.runningCount = slices.Delete(l.queued, index, index+1), l.runningCount+1
	}
}

func (l *load) run() {
	l.LoadCount.Add(1)
	nodes, ownIndex := l.listPeers(l.segment), 0
	if l.isStoreFailing() {
		ownIndex = len(nodes)
	}
	readFromAny(l.loader, l.segment, slices.Insert(nodes, ownIndex, ownStore), func(s source, done func(*part, error)) {
		s.readPart(l.id.index, l.directory, func(loaded *part, err error) {
			if s.node == ownStore && isObjectError(err) {
				l.addSuspect(l.segment)
			}
			done(loaded, err)
		})
	}, l.finish)
}

// scheduleHedge requires the mutex. A load is hedged once, at the earliest of its times.
func (l *load) scheduleHedge(delay time.Duration) {
	if l.hedgeAt == 0 {
		l.hedgeAt, l.unhedgedLoads = l.now+delay, append(l.unhedgedLoads, l)
	}
	l.hedgeAt = min(l.hedgeAt, l.now+delay)
}

// hedgeIfDue requires the mutex. The leader has each part that an entry needs in its cache, however slow the stores are.
func (l *load) hedgeIfDue() (isDue bool) {
	if l.now < l.hedgeAt {
		return false
	}
	l.config.Runner.StartTask(func() {
		for _, node := range l.listPeers(l.segment) {
			source{l.loader, l.segment, node}.readPart(l.id.index, l.directory, func(loaded *part, err error) {
				if err == nil {
					l.finish(loaded, nil)
				}
			})
		}
	})
	return true
}

// addSuspect also drops the cached header, because a sibling may have replaced the object by one with other offsets.
func (l *loader) addSuspect(segment Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := partID{segment.Root, headerIndex}
	if cached, isCached := l.cache.Peek(id); isCached && cached.hasOffsets {
		l.cache.Remove(id)
	}
	if len(l.suspects) < maxQueuedLoads && !slices.Contains(l.suspects, segment) {
		l.suspects = append(l.suspects, segment)
	}
}

// finish ignores all but the first result of a hedged load.
func (l *load) finish(result *part, err error) {
	if l.mutex.Lock(); l.isDone() {
		l.mutex.Unlock()
		return
	}
	l.unhedgedLoads = slices.DeleteFunc(l.unhedgedLoads, func(other *load) bool { return other == l })
	if l.err = err; err == nil {
		l.result = result
	}
	if err != nil || l.key != "" {
		l.expiresAt, l.retainedLoads = l.now+loadRetention, append(l.retainedLoads, l)
	} else {
		l.cache.addPart(l.id, result)
		delete(l.loads, l.id)
	}
	if l.key == "" {
		l.startSuccessor()
	}
	close(l.done)
	l.mutex.Unlock()
	for _, callback := range l.callbacks {
		l.Notify(callback)
	}
}

// startSuccessor requires the mutex.
func (l *load) startSuccessor() {
	if l.segment.Kind == KindHashes {
		l.hashCount--
	}
	if l.runningCount--; l.runningCount < maxRunningLoads && len(l.queued) > 0 {
		l.runQueuedLoad(0)
	}
}

// removeIfExpired requires the mutex.
func (l *load) removeIfExpired() bool {
	if l.now >= l.expiresAt {
		delete(l.loads, l.id)
		delete(l.recordLoads, l.key)
	}
	return l.now >= l.expiresAt
}

func (l *load) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// getResult returns l as the error, unless it has succeeded.
func (l *load) getResult() (*part, error) {
	if l.isDone() && l.err == nil {
		return l.result, nil
	}
	return nil, l
}

// Notify implements disk.PendingRead.
func (l *load) Notify(callback func(error)) {
	l.mutex.Lock()
	if !l.isDone() {
		defer l.mutex.Unlock()
		l.callbacks = append(l.callbacks, callback)
		return
	}
	l.mutex.Unlock()
	_, err := l.getResult()
	callback(err)
}

func (l *load) Error() string {
	if l.isDone() && l.err != nil {
		return fmt.Sprintf("cannot read history segment %s: %v", l.segment.formatName(l.prefix), l.err)
	}
	return fmt.Sprintf("history segment %s is still being read", l.segment.formatName(l.prefix))
}

func (*load) Unwrap() error { return disk.ErrNotLoaded }
