package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// An operation on history_url ends after its timeout plus the time that its bytes take at its minimum rate. A read that a
	// call waits for has the stricter ones, because a peer can answer instead. The others share the link with several copies.
	segmentReadTimeout       = time.Second
	segmentWriteTimeout      = 20 * time.Second
	minSegmentBytesPerSecond = 256 << 10
	minBulkBytesPerSecond    = 16 << 10
	// segmentWaitTimeout bounds the wait of a list for one page of a segment.
	segmentWaitTimeout = 3 * time.Second

	historyCheckInterval = time.Second
)

// segmentStore implements history.Store.
type segmentStore struct {
	objects objectstore.Store
	// directory is empty for a bucket.
	directory string
}

func openSegmentStore(url string) (segmentStore, error) {
	objects, err := objectstore.Open(url)
	if err != nil {
		return segmentStore{}, fmt.Errorf("history_url: %w", err)
	}
	if !objectstore.IsPath(url) {
		url = ""
	}
	return segmentStore{objects, url}, nil
}

func newSegmentContext(timeout time.Duration, size, bytesPerSecond int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), timeout+time.Duration(size)*time.Second/time.Duration(bytesPerSecond))
}

func (s segmentStore) Put(name string, data []byte) error {
	ctx, cancel := newSegmentContext(segmentWriteTimeout, len(data), minBulkBytesPerSecond)
	defer cancel()
	return s.objects.Put(ctx, name, data)
}

func (s segmentStore) ReadRange(name string, offset, length int) ([]byte, error) {
	ctx, cancel := newSegmentContext(segmentReadTimeout, length, minSegmentBytesPerSecond)
	defer cancel()
	return s.objects.ReadRange(ctx, name, int64(offset), int64(length))
}

func (s segmentStore) ReadBulkRange(name string, offset, length int) ([]byte, error) {
	ctx, cancel := newSegmentContext(segmentWriteTimeout, length, minBulkBytesPerSecond)
	defer cancel()
	return s.objects.ReadRange(ctx, name, int64(offset), int64(length))
}

func (s segmentStore) CheckFreeSpace(pendingSize, copySize int) error {
	if s.directory == "" {
		return nil
	}
	if err := storefs.CreateDirectory(vfs.Default, s.directory); err != nil {
		return err
	}
	free, reserved, err := readFreeSpace(unix.Statfs, s.directory)
	return cmp.Or(err, storage.CheckReserve(s.directory, free, reserved, uint64(pendingSize), uint64(copySize)))
}

// List restarts its timeout with each object, because a shard can have millions.
func (s segmentStore) List(prefix string, visit func(name string)) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timer := time.AfterFunc(segmentWriteTimeout, func() { cancel(fmt.Errorf("list %s: no object arrived for %s", prefix, segmentWriteTimeout)) })
	defer timer.Stop()
	err := s.objects.List(ctx, prefix, func(name string, _ int64) error {
		timer.Reset(segmentWriteTimeout)
		visit(name)
		return nil
	})
	return cmp.Or(context.Cause(ctx), err)
}

// segmentRunner implements history.Runner. Package history bounds the number of tasks.
type segmentRunner struct{ scheduler *scheduler }

func (r segmentRunner) StartTask(task func()) {
	go func() {
		task()
		r.scheduler.scheduleFlush()
	}()
}

func (segmentRunner) WaitUntilClosed(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(segmentWaitTimeout):
	}
}

// OpenOfflineHistory returns the service with which a tool reads the segments at url, a value of history_url.
func OpenOfflineHistory(manifest *cluster.Manifest, url string) (*history.Service, error) {
	segments, err := openOfflineSegmentStore(url)
	if err != nil {
		return nil, err
	}
	return history.NewOfflineService(manifest.ComputeClusterID(), history.StandardLimits, segments), nil
}

// A historyGetter returns the history of a stored shard, or nil if the shard has left the store.
type historyGetter func(cluster.Shard) *history.State

// newHistoryGetter returns a historyGetter that needs no running replica.
func newHistoryGetter(store *storage.Store, segments *history.Service) historyGetter {
	return func(id cluster.Shard) *history.State {
		state, err := store.GetState(id)
		if err != nil {
			return nil
		}
		return segments.OpenBlocking(id, state)
	}
}

// getHistory is a historyGetter. It prefers a running replica, which replaces the damaged segments that a read finds.
func (n *Node) getHistory(id cluster.Shard) *history.State {
	return cmp.Or(n.set.GetShards()[id].GetHistory(), newHistoryGetter(n.store, n.set.History)(id))
}

func (n *Node) checkHistory(context.Context) error {
	now := time.Now()
	pendingCount, _ := n.set.EstimateDownloads()
	n.checkpointRate.addSample(now, n.set.Checkpoints.ReceivedBytes.Load(), pendingCount > 0)
	n.segmentRate.addSample(now, n.set.History.CopiedBytes.Load(), n.set.GetHistoryStatus().MissingCount > 0)
	n.store.RemoveSpools(now.Add(-checkpoint.MaxResumeDuration))
	n.store.LimitRetainedSpools()
	return n.set.History.GetStoreError()
}
