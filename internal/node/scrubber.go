package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// scrubPollInterval is the delay of the first pass, and the period at which the scrubber checks whether another is due.
	scrubPollInterval = time.Second
	// damagedScrubInterval replaces scrub_interval after a pass that has found damage, since it stops at a log's first.
	damagedScrubInterval = 10 * time.Second
	// scrubBurstSize is the number of bytes that a pass reads between two pauses.
	scrubBurstSize = 256 << 10
)

// A scrubber reads all stored data at a limited rate, so that damage is repaired before a rebuild or a payment needs that data.
type scrubber struct {
	store    *storage.Store
	settings *config.Node
	logger   *slog.Logger

	// getHistory returns nil for a shard without a running replica.
	getHistory func(cluster.Shard) *history.State
	// pauses is full during a pause, so that simultaneous passes share the rate.
	pauses    chan struct{}
	byteCount atomic.Uint64
	// completedAt is the Unix time of the end of the latest complete pass over the store, or zero.
	completedAt atomic.Int64
	// archiveMutex is held to change damagedArchiveCount and its file.
	archiveMutex        sync.Mutex
	damagedArchiveCount atomic.Int64
}

func newScrubber(store *storage.Store, settings *config.Node, logger *slog.Logger, getHistory func(cluster.Shard) *history.State) *scrubber {
	s := &scrubber{store: store, settings: settings, logger: logger, getHistory: getHistory, pauses: make(chan struct{}, 1)}
	s.damagedArchiveCount.Store(readNumberFile(s.locateArchiveDamage())) // The next pass replaces a missing count.
	return s
}

// locateArchiveDamage returns the path of the file that holds damagedArchiveCount.
func (s *scrubber) locateArchiveDamage() string {
	return filepath.Join(s.settings.DataDir, "damaged-archives")
}

// A verification checks one part of the node's data.
type verification func(storefs.Pass) ([]storage.Damage, error)

// newTask returns a task that runs verify at the start and then at intervals. It continues a pass that a restart has interrupted.
func (s *scrubber) newTask(name string, verify verification) *task {
	var dueAt time.Time
	return &task{name: name, interval: scrubPollInterval, getStall: reportNoStall, run: func(ctx context.Context) error {
		if time.Now().Before(dueAt) {
			return nil
		}
		var found []storage.Damage
		err := s.store.ResumePass(name, func(byteCount int) error { return s.waitForBytes(ctx, byteCount) }, func(pass storefs.Pass) (err error) {
			found, err = verify(pass)
			return err
		})
		if err != nil && ctx.Err() == nil {
			return err
		}
		interval := s.settings.GetScrubInterval()
		if len(found) > 0 {
			interval = min(interval, damagedScrubInterval)
		}
		dueAt = time.Now().Add(interval)
		return nil
	}}
}

func (s *scrubber) waitForBytes(ctx context.Context, byteCount int) error {
	total := s.byteCount.Add(uint64(byteCount))
	if burstCount := total/scrubBurstSize - (total-uint64(byteCount))/scrubBurstSize; burstCount > 0 {
		s.pauses <- struct{}{}
		defer func() { <-s.pauses }()
		_ = ctxtime.Sleep(ctx, time.Duration(burstCount)*(scrubBurstSize*time.Second/time.Duration(s.settings.GetScrubBytesPerSecond())))
	}
	return ctx.Err()
}

// verifyShards leaves the report and the repair of what it finds to each shard's event loop.
func (s *scrubber) verifyShards(pass storefs.Pass) ([]storage.Damage, error) {
	found, err := s.store.VerifyShards(pass)
	if err == nil {
		s.completedAt.Store(time.Now().Unix())
	}
	return found, err
}

func (s *scrubber) verifyArchives(pass storefs.Pass) ([]storage.Damage, error) {
	found, err := s.store.VerifyArchives(pass)
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	count := int64(len(found))
	if (err == nil || count > s.damagedArchiveCount.Load()) && s.damagedArchiveCount.Swap(count) != count {
		for _, damage := range found {
			s.logger.Error("an archive is damaged; replace it with a backup or with another node's archives", "shard", damage.Shard, "error", damage.Cause)
		}
		err = errors.Join(err, writeFileDurably(s.locateArchiveDamage(), strconv.AppendInt(nil, count, 10)))
	}
	return found, err
}
