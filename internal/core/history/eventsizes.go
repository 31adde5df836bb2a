package history

import (
	"slices"
	"sort"
	"sync"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// maxKnownEvents bounds the memory of an eventSizes to 64 MiB, which is over three minutes of a saturated shard.
const maxKnownEvents = 4 << 20

type eventSummary struct {
	time int64
	size int
}

// eventSizes holds the times and sizes of a state's events, so that an eviction finds its boundaries without reading them.
// It learns them from each commit, and from the reads that it could not answer. It may lack any. Its methods accept nil.
type eventSizes struct {
	mutex sync.Mutex
	// runs holds each business's disjoint runs in ascending order.
	runs  map[uint32][]eventRun
	count int
}

// An eventRun describes consecutive events. No summary in it ever changes.
type eventRun struct {
	firstSerial uint64
	summaries   []eventSummary
}

func (r eventRun) getEndSerial() uint64 { return r.firstSerial + uint64(len(r.summaries)) }

// findRun returns the index of the first run that ends after serial.
func findRun(runs []eventRun, serial uint64) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].getEndSerial() > serial })
}

// findSummaries returns the known summaries from serial on. If there are none, it returns the number of events, at most
// maxCount, that precede the next known one.
func (e *eventSizes) findSummaries(business uint32, serial, maxCount uint64) (known []eventSummary, unknownCount uint64) {
	if e == nil {
		return nil, maxCount
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	runs := e.runs[business]
	switch index := findRun(runs, serial); {
	case index == len(runs):
		return nil, maxCount
	case runs[index].firstSerial > serial:
		return nil, min(runs[index].firstSerial-serial, maxCount)
	default:
		return runs[index].summaries[serial-runs[index].firstSerial:], 0
	}
}

// addRun copies added. If it overlaps a known run, an old recovery may have rewritten events, so the business's runs are dropped.
func (e *eventSizes) addRun(business uint32, added eventRun) {
	if e == nil || len(added.summaries) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	runs := e.runs[business]
	switch index := findRun(runs, added.firstSerial); {
	case index < len(runs) && runs[index].firstSerial < added.getEndSerial():
		e.removeRuns(business, runs[len(runs)-1].getEndSerial())
		return
	case e.count >= maxKnownEvents:
		return
	case index > 0 && runs[index-1].getEndSerial() == added.firstSerial:
		runs[index-1].summaries = append(runs[index-1].summaries, added.summaries...)
	default:
		if e.runs == nil {
			e.runs = map[uint32][]eventRun{}
		}
		e.runs[business] = slices.Insert(runs, index, eventRun{added.firstSerial, slices.Clone(added.summaries)})
	}
	e.count += len(added.summaries)
}

// removeRuns forgets the events before endSerial. It requires the mutex.
func (e *eventSizes) removeRuns(business uint32, endSerial uint64) {
	runs := e.runs[business]
	for ; len(runs) > 0 && runs[0].getEndSerial() <= endSerial; runs = runs[1:] {
		e.count -= len(runs[0].summaries)
		runs[0] = eventRun{}
	}
	if len(runs) == 0 {
		delete(e.runs, business)
		return
	}
	if first := &runs[0]; first.firstSerial < endSerial {
		e.count -= int(endSerial - first.firstSerial)
		*first = eventRun{endSerial, first.summaries[endSerial-first.firstSerial:]}
	}
	e.runs[business] = runs
}

func (e *eventSizes) removeEvicted(extents []extent) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, evicted := range extents {
		if Kind(evicted.lastKey[0]) == KindEvents {
			e.removeRuns(state.ReadBusinessNumber(evicted.lastKey), state.ReadSerial(evicted.lastKey)+1)
		}
	}
}

func (e *eventSizes) removeAll() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.runs, e.count = nil, 0
}

// An observedBatch adds the events that it commits to sizes.
type observedBatch struct {
	disk.Batch
	sizes *eventSizes
	// summaries holds those of all runs.
	summaries []eventSummary
	runs      []observedRun
}

type observedRun struct {
	business    uint32
	firstSerial uint64
	count       int
}

// NewBatch implements disk.State.
func (s *State) NewBatch() disk.Batch {
	return &observedBatch{Batch: s.State.NewBatch(), sizes: &s.sizes}
}

func (b *observedBatch) Set(key, value []byte) {
	b.observeRecord(key, value)
	b.Batch.Set(key, value)
}

func (b *observedBatch) SetShared(key, value []byte) {
	b.observeRecord(key, value)
	b.Batch.SetShared(key, value)
}

func (b *observedBatch) observeRecord(key, value []byte) {
	if !isSeriesKey(key) || Kind(key[0]) != KindEvents {
		return
	}
	eventTime, err := record.DecodeEventTime(value)
	if err != nil {
		return // The eviction reads the event, and reports that.
	}
	run, last := observedRun{state.ReadBusinessNumber(key), state.ReadSerial(key), 0}, len(b.runs)-1
	if last < 0 || b.runs[last].business != run.business || b.runs[last].firstSerial+uint64(b.runs[last].count) != run.firstSerial {
		b.runs, last = append(b.runs, run), last+1
	}
	b.runs[last].count++
	b.summaries = append(b.summaries, eventSummary{eventTime, len(value)})
}

func (b *observedBatch) Commit() error {
	if err := b.Batch.Commit(); err != nil {
		return err
	}
	for _, run := range b.runs {
		b.sizes.addRun(run.business, eventRun{run.firstSerial, b.summaries[:run.count]})
		b.summaries = b.summaries[run.count:]
	}
	return nil
}
