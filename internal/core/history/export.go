package history

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// An export is a closed segment that a replica has not evicted, and builds in memory for a peer that has. While the stores
// are down, the state may be the only readable copy of a payment that the next entry needs.

const exportRetention = 15 * time.Second

// shardExports holds the latest segment that each operator has requested and the store could not serve.
type shardExports struct {
	// requested holds the zero Segment for an operator whose request has been handled.
	requested [cluster.OperatorCount]Segment
	built     [cluster.OperatorCount]*closedSegment
	// The exports stay until expiresAt, which is exportRetention after the latest was built.
	expiresAt time.Duration
}

// exporter is the state of a replica's searches for exports.
type exporter struct {
	isExportScheduled bool
	nextExportAt      time.Duration
}

// requestExport requires the mutex.
func (s *Service) requestExport(operator cluster.Operator, shard cluster.Shard, segment Segment) {
	if s.exports[shard] == nil {
		s.exports[shard] = &shardExports{expiresAt: s.now + exportRetention}
	}
	s.exports[shard].requested[operator-1] = segment
}

// findPartData returns nil unless segment is built. e may be nil.
func (e *shardExports) findPartData(segment Segment, index int) []byte {
	for i := 0; e != nil && i < len(e.built); i++ {
		switch built := e.built[i]; {
		case built == nil || built.Segment != segment:
		case index == headerIndex:
			return built.directory
		default:
			return built.pages[index]
		}
	}
	return nil
}

// startExport reports whether the caller must flush its applied entries, which may close a requested segment. A search
// follows flushDelay later. It requires the mutex.
func (s *State) startExport() (needsFlush bool) {
	exports := s.exports[s.shard]
	switch {
	case exports == nil || exports.requested == [cluster.OperatorCount]Segment{} || s.now < s.nextExportAt:
	case !s.isExportScheduled:
		s.isExportScheduled, s.nextExportAt = true, s.now+flushDelay
		return true
	case s.searches.tryAcquire(s.now):
		requested := exports.requested
		s.isExportScheduled, s.nextExportAt, exports.requested = false, s.now+s.getRetryDelay(), [cluster.OperatorCount]Segment{}
		s.config.Runner.StartTask(func() {
			snapshot := s.State.NewSnapshot()
			found, size := findClosedSegments(snapshot, s.config.Limits, requested[:])
			_ = snapshot.Close() // The replica reports a failure of its state.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.searches.release(size, 1)
			for i, segment := range requested {
				if found[segment] != nil {
					exports.built[i], exports.expiresAt, s.exports[s.shard] = found[segment], s.now+exportRetention, exports
				}
			}
		})
	}
	return false
}

// findClosedSegments returns those of requested that stored has closed and not evicted, and the size of all that it has hashed.
func findClosedSegments(stored disk.Reader, limits Limits, requested []Segment) (found map[Segment]*closedSegment, size int) {
	requested = slices.DeleteFunc(slices.Clone(requested), func(segment Segment) bool {
		_, isEvicted, err := stored.Get(makeSegmentKey(segment.Kind, segment.Number))
		return segment == Segment{} || isEvicted || err != nil
	})
	found = map[Segment]*closedSegment{}
	for live := NewLiveState(stored, limits); len(requested) > 0; {
		closed, _ := live.closeSegment() // The next eviction reports an error.
		if closed == nil {
			break
		}
		if size += closed.Size; slices.Contains(requested, closed.Segment) {
			found[closed.Segment] = closed
		}
		requested = slices.DeleteFunc(requested, func(segment Segment) bool { return segment.Kind == closed.Kind && segment.Number <= closed.Number })
	}
	return found, size
}
