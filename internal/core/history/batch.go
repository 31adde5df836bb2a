package history

import (
	"slices"
	"time"
)

// maxParallelReads bounds the reads of one batch.
const maxParallelReads = 64

// A batch runs reads of the node's own store in parallel. Each is an optimization, so its caller can do without any result.
type batch struct {
	remainingCount int
	hasResult      bool
	expiresAt      time.Duration
	isEnded        bool
	done           chan struct{}
}

// end requires the mutex.
func (b *batch) end() {
	if !b.isEnded {
		b.isEnded = true
		close(b.done)
	}
}

// expireBatches requires the mutex. A store that has answered no read of a batch gets no batches for storeRetryDelay.
func (s *Service) expireBatches() {
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool {
		if s.now < b.expiresAt {
			return false
		}
		if b.end(); !b.hasResult {
			s.nextBatchAt = s.now + storeRetryDelay
		}
		return true
	})
}

// runBatch returns the result of each of reads, or the zero value for those that take longer than timeout, and for all while
// the store is failing or slow. A read may therefore outlive the call, and must not use the snapshot.
func runBatch[T any](r *reader, timeout time.Duration, reads []func() T) []T {
	s, results := r.loader.Service, make([]T, len(reads))
	s.mutex.Lock()
	if len(reads) == 0 || s.readErr != nil || s.now < s.nextBatchAt {
		s.mutex.Unlock()
		return results
	}
	b := &batch{remainingCount: len(reads), expiresAt: s.now + timeout, done: make(chan struct{})}
	s.batches = append(s.batches, b)
	s.mutex.Unlock()
	for i, read := range reads {
		s.config.Runner.StartTask(func() {
			result := read()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if !b.isEnded {
				results[i], b.hasResult = result, true
			}
			if b.remainingCount--; b.remainingCount == 0 {
				b.end()
			}
		})
	}
	r.loadCount.Add(1)
	s.config.Runner.WaitUntilClosed(b.done)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b.end()
	s.batches = slices.DeleteFunc(s.batches, func(other *batch) bool { return other == b })
	return results
}

// A partRequest holds the arguments of loader.startLoad.
type partRequest struct {
	segment   Segment
	index     int
	directory *part
}

// prefetchParts returns each requested part, or nil where only a load can get it. It adds them to the cache.
func (r *reader) prefetchParts(requests []partRequest) []*part {
	parts := make([]*part, len(requests))
	var reads []func() *part
	var indexes []int
	for i, request := range requests {
		id := partID{request.segment.Root, request.index}
		if parts[i] = r.loader.findCachedPart(id); parts[i] != nil {
			continue
		}
		indexes, reads = append(indexes, i), append(reads, func() *part {
			r.loader.LoadCount.Add(1)
			loaded, err := source{r.loader, request.segment, ownStore}.readOwnPart(request.index, request.directory)
			if err != nil {
				return nil
			}
			r.loader.cachePart(id, loaded)
			return loaded
		})
	}
	for i, loaded := range runBatch(r, hedgeDelay, reads) {
		parts[indexes[i]] = loaded
	}
	return parts
}
