package wal

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/latency"
)

// maxGroupSize is the size at which a group takes no further record.
const maxGroupSize = 4 << 20

type request struct {
	record Record
	done   func(error)

	position uint64
	err      error
}

// A committer writes the queued records of all shards with one durable write to the segment and its mirror,
// then updates the anchor, then calls their done functions. Records that arrive meanwhile form the next group.
//
// The queue holds references to memory that each caller keeps until done is called, so the callers'
// limits on unacknowledged entries bound it.
type committer struct {
	logs        *Store
	anchor      *anchorFile
	syncLatency latency.Histogram

	mutex   sync.Mutex
	hasWork sync.Cond
	queue   []request
	// If defersSyncs is set, the queue waits until isUrgent is set by StartSync or by a caller of Commit.
	defersSyncs bool
	isUrgent    bool
	isClosing   bool
	hasStopped  bool

	segment     *segmentWriter
	asyncQueue  *asyncQueue
	outlineFile vfs.File
	// buffer holds the records of a group, and outlines their outlines.
	buffer, outlines []byte
	saveSignal       chan struct{}
	// stopped is closed after the last group.
	stopped chan struct{}
	// needsSegment makes the next group start a segment.
	needsSegment atomic.Bool
	goroutines   sync.WaitGroup
}

// Start durably stores initial at anchorPath, unless isWithheld postpones that until SetProvenBoot, and starts the group commit.
func (l *Store) Start(anchorPath string, initial Anchor, isWithheld bool) error {
	anchor, err := openAnchorFile(l.fileSystem, anchorPath, initial, isWithheld)
	if err != nil {
		return err
	}
	c := &committer{logs: l, anchor: anchor, asyncQueue: openAsyncQueue(), saveSignal: make(chan struct{}, 1), stopped: make(chan struct{})}
	c.hasWork.L = &c.mutex
	if err := c.startSegment(); err != nil {
		c.asyncQueue.release()
		return errors.Join(err, anchor.file.Close())
	}
	l.committer = c
	c.goroutines.Go(c.commitQueue)
	c.goroutines.Go(c.runCatalogSaver)
	c.goroutines.Go(func() { l.runMirrorRemover(c.stopped) })
	return nil
}

// runCatalogSaver saves the catalog on request, when appends pause, and after maxUnsavedTicks. A record that
// the catalog covers needs no outline.
func (c *committer) runCatalogSaver() {
	const tickInterval, maxUnsavedTicks = time.Second, 10
	for ticks, unsavedTicks := time.Tick(tickInterval), 0; ; {
		select {
		case _, isOpen := <-c.saveSignal:
			if !isOpen {
				return
			}
		case <-ticks:
			isChanged := c.logs.isCatalogChanged.Swap(false)
			if isChanged {
				unsavedTicks++
			}
			if unsavedTicks == 0 || isChanged && unsavedTicks < maxUnsavedTicks {
				continue
			}
		}
		unsavedTicks = 0
		_ = c.logs.SaveCatalog() // an error fails the store
	}
}

// SetProvenBoot stores boot as Anchor.ProvenBoot.
func (c *committer) SetProvenBoot(boot [sha256.Size]byte) error { return c.anchor.setProvenBoot(boot) }

// GetSyncLatency returns how long the group commits have taken.
func (c *committer) GetSyncLatency() latency.Snapshot { return c.syncLatency.GetSnapshot() }

// submit queues r and returns at once.
func (c *committer) submit(r Record, done func(error)) {
	c.mutex.Lock()
	if c.hasStopped {
		c.mutex.Unlock()
		done(disk.ErrClosed)
		return
	}
	defer c.mutex.Unlock()
	c.queue = append(c.queue, request{record: r, done: done})
	c.isUrgent = c.isUrgent || r.Kind != RecordAppend
	c.signalIfReady()
}

// DeferSyncs makes all later appends wait for StartSync.
func (c *committer) DeferSyncs() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.defersSyncs = true
}

// StartSync commits the queued appends, without waiting for the disk.
func (c *committer) StartSync() {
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

// Commit queues records and waits until they are durable. It returns the first error.
func (c *committer) Commit(records ...Record) (err error) {
	results := make(chan error, len(records))
	for _, r := range records {
		c.submit(r, func(err error) { results <- err })
	}
	c.StartSync()
	for range records {
		err = cmp.Or(err, <-results)
	}
	return err
}

// Close completes the queued requests and releases the segment and the anchor.
func (c *committer) Close() error {
	c.mutex.Lock()
	c.isClosing = true
	c.mutex.Unlock()
	c.hasWork.Signal()
	c.goroutines.Wait()
	c.asyncQueue.release()
	return errors.Join(c.segment.closeFiles(), c.outlineFile.Close(), c.anchor.file.Close())
}

func (c *committer) commitQueue() {
	defer close(c.saveSignal)
	defer close(c.stopped)
	var requests []request
	for {
		if requests = c.swapQueue(requests); len(requests) == 0 {
			return
		}
		for rest := requests; len(rest) > 0; {
			group := rest[:c.encodeGroup(rest)]
			rest = rest[len(group):]
			err := c.logs.failure.Get()
			if err == nil {
				startedAt := time.Now()
				err = c.logs.failure.Set(c.writeGroup(group))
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
	if c.buffer, c.outlines = c.buffer[:0], c.outlines[:0]; cap(c.buffer) > 2*maxGroupSize {
		c.buffer, c.outlines = nil, nil
	}
	for i := range requests {
		request := &requests[i]
		isExclusive := request.record.Kind != RecordAppend
		if i > 0 && isExclusive || len(c.buffer) >= maxGroupSize {
			return i
		}
		if size := boundRecordSize(&request.record.Write); size > maxRecordSize {
			request.err = fmt.Errorf("log write has up to %d bytes, expected at most %d", size, maxRecordSize)
		} else if request.err = c.logs.Catalog.stage(&request.record); request.err == nil {
			request.position = c.logs.Catalog.EndPosition + uint64(len(c.buffer))
			c.buffer = AppendRecord(c.buffer, &request.record, request.position)
			c.outlines = appendOutline(c.outlines, &request.record, request.position, c.logs.Catalog.EndPosition+uint64(len(c.buffer)))
		}
		if isExclusive {
			return 1
		}
	}
	return len(requests)
}

func (c *committer) writeGroup(group []request) error {
	if c.needsSegment.Swap(false) || uint64(c.segment.recordsSize) >= c.logs.sizes.Segment {
		if err := c.startSegment(); err != nil {
			return err
		}
	}
	endPosition := c.logs.Catalog.EndPosition + uint64(len(c.buffer))
	if err := c.segment.appendRecords(c.buffer); err != nil {
		return err
	}
	if _, err := c.outlineFile.Write(c.outlines); err != nil {
		return fmt.Errorf("write the log's outlines: %w", err)
	}
	if err := c.anchor.setSequence(endPosition); err != nil {
		return fmt.Errorf("write the anchor: %w", err)
	}
	c.logs.mutex.Lock()
	defer c.logs.mutex.Unlock()
	for i := range group {
		if request := &group[i]; request.err == nil {
			c.logs.Catalog.apply(&request.record, request.position)
		}
	}
	c.logs.Catalog.EndPosition = endPosition
	c.logs.isCatalogChanged.Store(true)
	return nil
}

// startSegment continues in a new segment, and has the catalog saved in the background.
func (c *committer) startSegment() error {
	files, outlineFile, err := c.logs.createSegment()
	if err != nil {
		return fmt.Errorf("create a log segment: %w", err)
	}
	segment := newSegmentWriter(files, c.asyncQueue, c.logs.sizes.Padding)
	if c.segment != nil {
		segment.meanAppendSize = c.segment.meanAppendSize
		err = errors.Join(c.segment.closeFiles(), c.outlineFile.Close())
	}
	c.segment, c.outlineFile = segment, outlineFile
	c.requestCatalogSave()
	return err
}

func (c *committer) requestCatalogSave() {
	select {
	case c.saveSignal <- struct{}{}:
	default:
	}
}
