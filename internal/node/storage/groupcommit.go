package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/latency"
)

// maxGroupSize is the size at which a group takes no further record.
const maxGroupSize = 4 << 20

type request struct {
	record record
	done   func(error)

	position uint64
	err      error
}

// A committer writes the queued records of all shards with one write and one sync, then updates the
// anchor, then calls their done functions. Records that arrive meanwhile form the next group.
//
// The queue holds references to memory that each caller keeps until done is called, so the callers'
// limits on unacknowledged entries bound it.
type committer struct {
	logs        *logStore
	anchor      *anchorFile
	syncLatency latency.Histogram

	mutex   sync.Mutex
	hasWork sync.Cond
	queue   []request
	// If defersSyncs is set, the queue waits until isUrgent is set by startSync or by a caller of commit.
	defersSyncs bool
	isUrgent    bool
	isClosing   bool
	hasStopped  bool

	segment    *segmentWriter
	buffer     []byte
	saveSignal chan struct{}
	goroutines sync.WaitGroup
}

func startCommitter(logs *logStore, anchor *anchorFile) (*committer, error) {
	c := &committer{logs: logs, anchor: anchor, saveSignal: make(chan struct{}, 1)}
	c.hasWork.L = &c.mutex
	if err := c.startSegment(); err != nil {
		return nil, err
	}
	c.goroutines.Go(c.commitQueue)
	c.goroutines.Go(func() {
		for range c.saveSignal {
			_ = logs.saveCatalog() // an error fails the store
		}
	})
	return c, nil
}

// GetSyncLatency returns how long the group commits have taken.
func (s *Store) GetSyncLatency() latency.Snapshot { return s.committer.syncLatency.GetSnapshot() }

// submit queues r and returns at once.
func (c *committer) submit(r record, done func(error)) {
	c.mutex.Lock()
	if c.hasStopped {
		c.mutex.Unlock()
		done(ErrClosed)
		return
	}
	defer c.mutex.Unlock()
	c.queue = append(c.queue, request{record: r, done: done})
	c.isUrgent = c.isUrgent || r.kind != recordAppend
	c.signalIfReady()
}

func (c *committer) deferSyncs() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.defersSyncs = true
}

func (c *committer) startSync() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUrgent = len(c.queue) > 0
	c.signalIfReady()
}

// isReady reports whether the queue is to be taken now. The caller holds the mutex.
func (c *committer) isReady() bool {
	return c.isClosing || c.isUrgent || len(c.queue) > 0 && !c.defersSyncs
}

func (c *committer) signalIfReady() {
	if c.isReady() {
		c.hasWork.Signal()
	}
}

// commit queues records and waits until they are durable. It returns the first error.
func (c *committer) commit(records ...record) (err error) {
	results := make(chan error, len(records))
	for _, r := range records {
		c.submit(r, func(err error) { results <- err })
	}
	c.startSync()
	for range records {
		err = cmp.Or(err, <-results)
	}
	return err
}

// close completes the queued requests and releases the segment and the anchor.
func (c *committer) close() error {
	c.mutex.Lock()
	c.isClosing = true
	c.mutex.Unlock()
	c.hasWork.Signal()
	c.goroutines.Wait()
	return errors.Join(c.segment.file.Close(), c.anchor.file.Close())
}

func (c *committer) commitQueue() {
	defer close(c.saveSignal)
	var requests []request
	for {
		if requests = c.swapQueue(requests); len(requests) == 0 {
			return
		}
		for rest := requests; len(rest) > 0; {
			group := rest[:c.encodeGroup(rest)]
			rest = rest[len(group):]
			err := c.logs.failure.get()
			if err == nil {
				startedAt := time.Now()
				err = c.logs.failure.set(c.writeGroup(group))
				c.syncLatency.Record(time.Since(startedAt))
			}
			for i := range group {
				group[i].done(cmp.Or(err, group[i].err))
			}
		}
		clear(requests)
	}
}

// swapQueue waits for requests and returns them. It returns none once the committer is closed.
func (c *committer) swapQueue(spare []request) []request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isReady() {
		c.hasWork.Wait()
	}
	requests := c.queue
	c.queue, c.isUrgent, c.hasStopped = spare[:0], false, len(requests) == 0
	return requests
}

// encodeGroup fills the buffer from a prefix of requests and returns the length of that prefix.
// It reads the catalog without the mutex, because only this goroutine applies records.
func (c *committer) encodeGroup(requests []request) int {
	if c.buffer = c.buffer[:0]; cap(c.buffer) > 2*maxGroupSize {
		c.buffer = nil
	}
	for i := range requests {
		request := &requests[i]
		isExclusive := request.record.kind != recordAppend
		if i > 0 && isExclusive || len(c.buffer) >= maxGroupSize {
			return i
		}
		if size := boundRecordSize(&request.record.write); size > maxRecordSize {
			request.err = fmt.Errorf("log write has up to %d bytes, expected at most %d", size, maxRecordSize)
		} else if request.err = c.logs.catalog.stage(&request.record); request.err == nil {
			request.position = c.logs.catalog.EndPosition + uint64(len(c.buffer))
			c.buffer = appendRecord(c.buffer, &request.record, request.position)
		}
		if isExclusive {
			return 1
		}
	}
	return len(requests)
}

func (c *committer) writeGroup(group []request) error {
	// A deletion starts a segment, so that it is not part of the files that SetAsideShard has linked.
	size := uint64(c.segment.recordsSize)
	if size >= c.logs.sizes.segment || size > 0 && group[0].record.kind == recordDelete {
		if err := c.startSegment(); err != nil {
			return err
		}
	}
	endPosition := c.logs.catalog.EndPosition + uint64(len(c.buffer))
	if err := c.segment.appendRecords(c.buffer); err != nil {
		return err
	}
	if err := c.anchor.setSequence(endPosition); err != nil {
		return fmt.Errorf("write the anchor: %w", err)
	}
	c.logs.mutex.Lock()
	defer c.logs.mutex.Unlock()
	for i := range group {
		if request := &group[i]; request.err == nil {
			c.logs.catalog.apply(&request.record, request.position)
		}
	}
	c.logs.catalog.EndPosition = endPosition
	// Until the catalog is saved, only this record names the generation's shard, so its damage would lose the shard.
	if group[0].record.kind == recordCreate {
		c.requestCatalogSave()
	}
	return nil
}

// startSegment continues in a new segment, and has the catalog saved in the background.
func (c *committer) startSegment() error {
	segment, err := c.logs.createSegment()
	if err != nil {
		return fmt.Errorf("create a log segment: %w", err)
	}
	if c.segment != nil {
		err = c.segment.file.Close()
	}
	c.segment = newSegmentWriter(segment, c.logs.sizes.padding)
	c.requestCatalogSave()
	return err
}

func (c *committer) requestCatalogSave() {
	select {
	case c.saveSignal <- struct{}{}:
	default:
	}
}
