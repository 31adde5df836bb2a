package node

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

func TestSimultaneousPassesShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced, startedAt := &scrubber{spare: new(work.SpareCapacity), settings: &config.Node{ScrubMiBPerSecond: new(2)}, pauses: make(chan struct{}, 1)}, time.Now()
		var passes sync.WaitGroup
		for _, readSize := range []int{4 << 10, 5 << 20} {
			passes.Go(func() {
				for range 10 << 20 / readSize {
					if err := paced.waitForBytes(t.Context(), readSize); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if passes.Wait(); time.Since(startedAt) != 10*time.Second {
			t.Errorf("20 MiB took %v at 2 MiB/s", time.Since(startedAt))
		}
	})
}

func TestRestartKeepsTheCountOfDamagedArchives(t *testing.T) {
	settings := &config.Node{DataDir: t.TempDir(), ArchiveDir: t.TempDir()}
	store, err := storage.Open(storage.Options{
		DataDir: settings.DataDir, AnchorFile: filepath.Join(t.TempDir(), "anchor"), ArchiveDirectories: ListArchiveDirectories(settings),
	})
	storagetest.MustSucceed(t, err)
	defer store.Close()
	log, _, err := store.OpenShard(0)
	storagetest.MustSucceed(t, err)
	appended := make(chan error, 1)
	log.Append(disk.LogWrite{Entries: []disk.Entry{{Index: 1, Term: 1, Data: make([]byte, 100)}}}, func(err error) { appended <- err })
	storagetest.MustSucceed(t, errors.Join(<-appended, store.ArchiveRanges(log, []wal.EntryRange{{FirstIndex: 1, LastIndex: 1}}, settings.ArchiveDir)))
	path := storagetest.ListMatches(t, vfs.Default, settings.ArchiveDir, ".archive")[0]
	for _, expected := range []int64{1, 0} {
		storagetest.EditFile(t, vfs.Default, path, storagetest.FlipMiddleBit)
		report := newScrubber(store, settings, slog.New(slog.DiscardHandler), getNoHistory).buildReport(t.Context())
		if count := newScrubber(store, settings, nil, getNoHistory).damagedArchiveCount.Load(); count != expected {
			t.Errorf("after the report %+v, a new scrubber counts %d damaged archives, expected %d", report, count, expected)
		}
	}
}

func getNoHistory(cluster.Shard) *history.State { return nil }
