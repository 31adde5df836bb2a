package history

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// Limits determine the boundaries of segments and pages. Replicas with different ones sign different checkpoints.
type Limits struct {
	// A segment of events ends with the event that takes it to SegmentSize bytes.
	SegmentSize int
	PageSize    int
	// MinAge is the log time for which an event stays in the state at least.
	MinAge time.Duration
}

// StandardLimits are part of the stored format.
var StandardLimits = Limits{SegmentSize: 4 << 20, PageSize: 32 << 10, MinAge: time.Minute}

const (
	// hashSizeDivisor is the ratio of a segment of events to one of hashes, and of that to the hashes that stay in the state.
	hashSizeDivisor = 4
	// These bound the events that an eventCursor reads at once. Starting a scan costs as much as reading minReadAhead.
	minReadAhead, maxReadAhead = 128, 2048
)

// An eventCursor reads the times and sizes of one business's events.
type eventCursor struct {
	series []byte
	// The events in [firstSerial, nextSerial) belong to the segment, and buffered describes those that follow.
	firstSerial, nextSerial uint64
	buffered                []eventSummary
}

// fillBuffer leaves out the events from endTime on. If sizes lacks the next event, it reads about as many as the cursor has
// passed, so that few reads are unused.
func (c *eventCursor) fillBuffer(stored disk.Reader, sizes *eventSizes, endTime int64) (err error) {
	business := state.ReadBusinessNumber(c.series)
	summaries, unknownCount := sizes.findSummaries(business, c.nextSerial, min(c.nextSerial-c.firstSerial+minReadAhead, maxReadAhead))
	if unknownCount > 0 {
		scanErr := stored.Scan(makeSeriesKey(c.series, c.nextSerial), makeSeriesKey(c.series, c.nextSerial+unknownCount), false, func(key, value []byte) bool {
			var eventTime int64
			if eventTime, err = record.DecodeEventTime(value); err != nil {
				err = fmt.Errorf("decode key %x: %w", key, err)
			}
			summaries = append(summaries, eventSummary{eventTime, len(value)})
			return err == nil && eventTime < endTime
		})
		if err = cmp.Or(scanErr, err); err != nil {
			return err
		}
		sizes.addRun(business, eventRun{c.nextSerial, summaries})
	}
	c.buffered = summaries[:sort.Search(len(summaries), func(i int) bool { return summaries[i].time >= endTime })]
	return nil
}

// cursorHeap orders cursors by the time of their next event, and then by business.
type cursorHeap []*eventCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)   { *h = append(*h, c.(*eventCursor)) }

func (h cursorHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].buffered[0].time, h[j].buffered[0].time), bytes.Compare(h[i].series, h[j].series)) < 0
}

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// listEventCursors returns a cursor at the first event after the closed segments, for each business with stored events.
func (l *LiveState) listEventCursors() (cursors []*eventCursor, err error) {
	for lower := []byte{byte(KindEvents)}; ; {
		var firstKey []byte // Its value, a creation of wallets, can be large.
		err := l.stored.Scan(lower, []byte{byte(KindEvents) + 1}, false, func(key, _ []byte) bool {
			firstKey = bytes.Clone(key)
			return false
		})
		if firstKey == nil || err != nil {
			return cursors, err
		}
		series, serial := getSeries(firstKey), l.skipClosed(firstKey)
		cursors, lower = append(cursors, &eventCursor{series: series, firstSerial: serial, nextSerial: serial}), append(makeSeriesKey(series, math.MaxUint64), 0)
	}
}

// planEvents returns the extents of the next segment of events, or none if that is still open. It takes the shard's events
// in the order of cursorHeap. Log time never falls, so no later event can precede one from before endTime.
func (l *LiveState) planEvents(endTime int64) (extents []extent, err error) {
	cursors, err := l.listEventCursors()
	if err != nil {
		return nil, err
	}
	var remaining cursorHeap
	for _, c := range cursors {
		if err := c.fillBuffer(l.stored, l.sizes, endTime); err != nil {
			return nil, err
		}
		if len(c.buffered) > 0 {
			heap.Push(&remaining, c)
		}
	}
	for size := 0; size < l.limits.SegmentSize; {
		if len(remaining) == 0 {
			return nil, nil
		}
		c := remaining[0]
		l.lag = time.Duration(endTime-c.buffered[0].time) * time.Millisecond
		size, c.nextSerial, c.buffered = size+c.buffered[0].size, c.nextSerial+1, c.buffered[1:]
		if len(c.buffered) == 0 {
			if err := c.fillBuffer(l.stored, l.sizes, endTime); err != nil {
				return nil, err
			}
		}
		if len(c.buffered) == 0 {
			heap.Pop(&remaining)
		} else {
			heap.Fix(&remaining, 0)
		}
	}
	for _, c := range cursors {
		if c.nextSerial > c.firstSerial {
			extents = append(extents, extent{firstKey: makeSeriesKey(c.series, c.firstSerial), lastKey: makeSeriesKey(c.series, c.nextSerial-1)})
		}
	}
	return extents, nil
}

// planHashes is planEvents for the blocks of entry hashes. All but the last are immutable, and have the same size.
func (l *LiveState) planHashes() ([]extent, error) {
	series, upper := []byte{byte(KindHashes)}, []byte{byte(KindHashes) + 1}
	first, firstErr := findFirstRecord(l.stored, series, upper, false)
	last, err := findFirstRecord(l.stored, series, upper, true)
	if err = cmp.Or(firstErr, err); err != nil || !isSeriesKey(first.key) || !isSeriesKey(last.key) || len(first.value) == 0 {
		return nil, err
	}
	start, count := l.skipClosed(first.key), uint64(1+l.limits.SegmentSize/hashSizeDivisor/len(first.value))
	if start+count+count/hashSizeDivisor > min(state.ReadSerial(last.key), l.hashSerialLimit-1) {
		return nil, nil
	}
	return []extent{{firstKey: makeSeriesKey(series, start), lastKey: makeSeriesKey(series, start+count-1)}}, nil
}
