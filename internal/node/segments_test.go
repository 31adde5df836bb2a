package node

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

var errStoreDown = errors.New("the store is down")

func newTestSegments(objects history.Store) *history.Service {
	return history.NewOfflineService(cluster.ID{}, history.Limits{SegmentSize: 4, PageSize: 200}, objects)
}

// A segmentFixture is a store whose shards have evicted segments of hashes to objects.
type segmentFixture struct {
	settings   *config.Node
	store      *storage.Store
	objects    historytest.Store
	getHistory historyGetter
}

func newSegmentFixture(t *testing.T, segmentCount int) *segmentFixture {
	f := &segmentFixture{settings: &config.Node{DataDir: t.TempDir(), ArchiveDir: t.TempDir()}}
	store, err := storage.Open(storage.Options{
		DataDir: f.settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor"), ArchiveDirectories: ListArchiveDirectories(f.settings),
	})
	storagetest.MustSucceed(t, err)
	t.Cleanup(func() { storagetest.MustSucceed(t, store.Close()) })
	f.store, f.getHistory = store, newHistoryGetter(store, newTestSegments(&f.objects))
	storagetest.MustSucceed(t, store.CreateShards(1))
	f.addSegments(t, 0, segmentCount)
	return f
}

func (f *segmentFixture) addSegments(t *testing.T, shard cluster.Shard, count int) {
	_, stored, err := f.store.OpenShard(shard)
	storagetest.MustSucceed(t, err)
	meta, batch := record.Metadata{Version: logformat.CurrentEntryVersion}, stored.NewBatch()
	meta.Head.Index = 1
	batch.Set([]byte{state.PrefixMetadata}, meta.Append(nil))
	for serial := range uint64(count + 1) {
		batch.Set(binary.BigEndian.AppendUint64([]byte{state.PrefixHashBlock}, serial), []byte("hashes"))
	}
	storagetest.MustSucceed(t, batch.Commit())
	f.getHistory(shard).EvictBacklog()
	if segments, err := history.ListSegments(stored); len(segments) != count {
		t.Fatalf("shard %d has %d segments with error %v, expected %d", shard, len(segments), err, count)
	}
}

func TestBackupRequiresEverySegment(t *testing.T) {
	f := newSegmentFixture(t, 3)
	if report := cloneStore(f.store, f.settings, f.getHistory, false); report.Error != "" {
		t.Fatalf("with all segments, the error is %q", report.Error)
	}
	f.objects.ReadErr = errStoreDown
	if report := cloneStore(f.store, f.settings, f.getHistory, false); !strings.Contains(report.Error, errStoreDown.Error()) {
		t.Errorf("with a store that is down, the error is %q", report.Error)
	}
	f.objects.ReadErr = nil
	f.objects.DeleteAll()
	if report := cloneStore(f.store, f.settings, f.getHistory, false); !strings.Contains(report.Error, "3 history segments of shard 0 are missing") {
		t.Errorf("without the segments, the error is %q", report.Error)
	}
}

// slowLinkStore reads at bytesPerSecond.
type slowLinkStore struct {
	objectstore.Store
	bytesPerSecond int64
}

func (s slowLinkStore) ReadRange(ctx context.Context, _ string, _, length int64) ([]byte, error) {
	return make([]byte, length), ctxtime.Sleep(ctx, 2*time.Second+time.Duration(length)*time.Second/time.Duration(s.bytesPerSecond))
}

func TestBulkReadsOutlastASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copyCount, linkBytesPerSecond = 8, 2_000_000 / 8
		store := segmentStore{objects: slowLinkStore{bytesPerSecond: linkBytesPerSecond / copyCount}}
		for _, length := range []int{8 << 10, 4 << 20} {
			_, bulkErr := store.ReadBulkRange("", 0, length)
			if _, err := store.ReadRange("", 0, length); bulkErr != nil || err == nil {
				t.Errorf("reads of %d bytes have errors %v and %v, expected a timeout only for that of a call", length, bulkErr, err)
			}
		}
	})
}

func TestCopyToADirectoryLeavesTheReserve(t *testing.T) {
	store, err := openSegmentStore(filepath.Join(t.TempDir(), "history"))
	storagetest.MustSucceed(t, errors.Join(err, store.CheckFreeSpace(1, 1)))
	if err := store.CheckFreeSpace(1<<60, 1<<60); !errors.Is(err, disk.ErrNoSpace) {
		t.Errorf("a copy of 1 EiB has error %v, expected disk.ErrNoSpace", err)
	}
}
