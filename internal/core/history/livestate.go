package history

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A LiveState is a snapshot of a stored state, as it would be after the eviction of every closed segment. It depends only
// on the log up to the snapshot's index, and needs no object store.
type LiveState struct {
	stored disk.Reader
	limits Limits
	// sizes is nil outside an eviction.
	sizes *eventSizes
	// hashSerialLimit, unless it is zero, hides the blocks of hashes from that serial on. Only an eviction sets it.
	hashSerialLimit uint64
	// The other fields describe the segments that are closed but not evicted. endSerials holds the end of each series' part.
	catalog       sortedRecords
	endSerials    map[string]uint64
	segmentCounts map[Kind]uint64
	isComplete    bool
	// lag is the log time since the last of them closed. Hashes have no time, and count as Limits.MinAge.
	lag time.Duration
}

// NewLiveState returns a LiveState on which the caller must call Advance until that has no more work.
func NewLiveState(snapshot disk.Reader, limits Limits) *LiveState {
	return &LiveState{stored: snapshot, limits: limits, endSerials: map[string]uint64{}, segmentCounts: map[Kind]uint64{}}
}

// Advance hashes at most one segment.
func (l *LiveState) Advance() (hasMore bool, err error) {
	if l.isComplete {
		return false, nil
	}
	closed, err := l.closeSegment()
	if l.isComplete = closed == nil && err == nil; l.isComplete {
		slices.SortFunc(l.catalog, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	}
	return closed != nil, err
}

// ScanFrom visits the keys from lower on in ascending order, like disk.Reader.Scan. It is safe for concurrent use.
func (l *LiveState) ScanFrom(lower []byte, visit func(key, value []byte) bool) error {
	start, _ := l.catalog.findKey(lower)
	added, shouldContinue := l.catalog[start:], true
	for hasSkipped := true; hasSkipped; {
		hasSkipped = false
		// The metadata follows the catalog, so no added record is left in the end.
		if err := l.stored.Scan(lower, nil, false, func(key, value []byte) bool {
			if isSeriesKey(key) && l.skipClosed(key) > state.ReadSerial(key) {
				lower, hasSkipped = makeSeriesKey(getSeries(key), l.skipClosed(key)), true
				return false
			}
			for ; shouldContinue && len(added) > 0 && bytes.Compare(added[0].key, key) < 0; added = added[1:] {
				shouldContinue = visit(added[0].key, added[0].value)
			}
			return shouldContinue && visit(key, value)
		}); err != nil {
			return err
		}
	}
	return nil
}

// skipClosed returns the first serial number, from that of a stored key on, that is in no closed segment.
func (l *LiveState) skipClosed(key []byte) uint64 {
	return max(state.ReadSerial(key), l.endSerials[string(getSeries(key))])
}

type closedSegment struct {
	Segment
	extents   []extent
	directory []byte
	pages     [][]byte
}

// closeSegment adds the next closed segment to the catalog and returns it, or nil if there is none.
func (l *LiveState) closeSegment() (*closedSegment, error) {
	extents, err := l.planSegment()
	if len(extents) == 0 || err != nil {
		return nil, err
	}
	kind := Kind(extents[0].firstKey[0])
	number, err := l.allocateNumber(kind)
	if err != nil {
		return nil, err
	}
	pages := builder{pageSize: l.limits.PageSize}
	for _, e := range extents {
		if err := l.stored.Scan(e.firstKey, makeUpperBound(e.lastKey), false, func(key, value []byte) bool {
			pages.addRecord(key, value)
			return true
		}); err != nil {
			return nil, err
		}
		e.segmentNumber = number
		l.catalog, l.endSerials[string(getSeries(e.lastKey))] = append(l.catalog, e.encode()), state.ReadSerial(e.lastKey)+1
	}
	if len(pages.pages) == 0 {
		return nil, fmt.Errorf("read key %x: %w", extents[0].firstKey, state.ErrMissingKey)
	}
	closed := &closedSegment{extents: extents, pages: pages.pages}
	closed.Segment, closed.directory = describePages(kind, number, closed.pages)
	l.catalog = append(l.catalog, closed.encode())
	return closed, nil
}

// planSegment closes no segment in a state that an earlier release can open, or whose ledger is still reading old
// refusals in order to supersede them.
func (l *LiveState) planSegment() ([]extent, error) {
	store := state.NewStore(l.stored, state.Environment{}, nil)
	meta := store.LoadMetadata()
	if store.Err != nil || !meta.Version.Has(rule.HistorySegments) || meta.Supersession.BusinessCount > 0 {
		return nil, store.Err
	}
	if extents, err := l.planHashes(); len(extents) > 0 || err != nil {
		l.lag = l.limits.MinAge
		return extents, err
	}
	return l.planEvents(meta.Head.Time - l.limits.MinAge.Milliseconds())
}

func (l *LiveState) allocateNumber(kind Kind) (uint64, error) {
	last, err := findFirstRecord(l.stored, makeSegmentKey(kind, 0), makeSegmentKey(kind+1, 0), true)
	if l.segmentCounts[kind]++; last.key == nil {
		return l.segmentCounts[kind], err
	}
	return state.ReadSerial(last.key) + l.segmentCounts[kind], err
}
