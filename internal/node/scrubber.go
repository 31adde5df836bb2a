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

	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// scrubPollInterval is the delay of the first pass, and the period at which the scrubber checks whether another is due.
	scrubPollInterval = time.Second
	// scrubRetryInterval is the time after a pass that has met damage or an error until the next.
	scrubRetryInterval = 10 * time.Second
	// retryPauseFactor bounds the share of time spent on objects that stay unreadable, since a provider charges for each request.
	retryPauseFactor = 100
	// scrubBurstSize is the number of bytes that a pass reads between two pauses.
	scrubBurstSize = 256 << 10
)

// A scrubber reads all stored data at a limited rate, so that damage is repaired before a rebuild or a payment needs that data.
type scrubber struct {
	store    *storage.Store
	settings *config.Node
	logger   *slog.Logger

	// spare lowers the rate while payments need the node.
	spare         *work.SpareCapacity
	getHistory    historyGetter
	verifications []*verification
	// selection is the storefs.Pass.Selection of buildReport.
	selection map[string]bool
	// pauses is full during a pause, so that simultaneous passes share the rate.
	pauses    chan struct{}
	byteCount atomic.Uint64
	// completedAt is the Unix time of the end of the latest complete pass over the store, or zero.
	completedAt atomic.Int64
	// archiveMutex is held to change damagedArchiveCount and its file.
	archiveMutex        sync.Mutex
	damagedArchiveCount atomic.Int64
}

func newScrubber(store *storage.Store, settings *config.Node, logger *slog.Logger, getHistory historyGetter) *scrubber {
	s := &scrubber{store: store, settings: settings, logger: logger, getHistory: getHistory, spare: new(work.SpareCapacity), pauses: make(chan struct{}, 1)}
	s.damagedArchiveCount.Store(readNumberFile(s.locateArchiveDamage())) // The next pass replaces a missing count.
	s.loadVerifications()
	return s
}

// locateArchiveDamage returns the path of the file that holds damagedArchiveCount.
func (s *scrubber) locateArchiveDamage() string {
	return filepath.Join(s.settings.DataDir, "damaged-archives")
}

// A verification checks one part of the node's data.
type verification struct {
	name     string
	verify   func(storefs.Pass) ([]storage.Damage, error)
	progress *storefs.Progress
	// needsFullRetry says that a pass stops at some damage, so that its retry must skip nothing.
	needsFullRetry bool
	// hasNewData, if set, reports whether data has arrived that must not wait for the next full pass.
	hasNewData func() bool
	// hasFailed says that the latest pass, or a command since its start, has met damage or an error.
	hasFailed atomic.Bool
}

func (s *scrubber) loadVerifications() {
	s.verifications = []*verification{
		{name: "scrub", verify: s.verifyShards, needsFullRetry: true},
		{name: "scrub_history", verify: s.verifySegments, hasNewData: newStateWatcher(s.store)},
		{name: "scrub_archives", verify: s.verifyArchives},
	}
	for _, v := range s.verifications {
		v.progress = s.store.LoadProgress(v.name)
	}
}

// listTasks returns a task for each verification, because archive_dir or history_url may hang.
func (s *scrubber) listTasks() (tasks []*task) {
	for _, v := range s.verifications {
		tasks = append(tasks, s.newTask(v))
	}
	return tasks
}

// newTask returns a task that runs a full pass at the start and then at intervals. It continues a pass that a restart has
// interrupted. Between two full passes it repeats only what has failed or is new.
func (s *scrubber) newTask(v *verification) *task {
	var fullPassAt, retryAt time.Time
	var err error
	return &task{name: v.name, interval: scrubPollInterval, getStall: reportNoStall, run: func(ctx context.Context) error {
		now, hasNewData := time.Now(), v.hasNewData != nil && v.hasNewData()
		isFullPass := !now.Before(fullPassAt)
		if !isFullPass && !hasNewData && (!v.hasFailed.Load() || now.Before(retryAt)) {
			return err
		}
		if isFullPass = isFullPass || v.needsFullRetry; isFullPass && !fullPassAt.IsZero() {
			v.progress.Reset()
		}
		v.hasFailed.Store(false)
		var found []storage.Damage
		err = v.progress.ResumePass(func(byteCount int) error { return s.waitForBytes(ctx, byteCount) }, func(pass storefs.Pass) (err error) {
			found, err = v.verify(pass)
			return err
		})
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The node is stopping, and its next start continues the pass.
		}
		if v.hasFailed.CompareAndSwap(false, len(found) > 0 || err != nil); isFullPass {
			fullPassAt = time.Now().Add(s.settings.GetScrubInterval())
		}
		delay := scrubRetryInterval
		if !isFullPass && !hasNewData && errors.Is(err, storefs.ErrUnchecked) {
			delay = max(delay, retryPauseFactor*time.Since(now))
		}
		retryAt = time.Now().Add(delay)
		return err
	}}
}

func (s *scrubber) waitForBytes(ctx context.Context, byteCount int) error {
	total := s.byteCount.Add(uint64(byteCount))
	if burstCount := total/scrubBurstSize - (total-uint64(byteCount))/scrubBurstSize; burstCount > 0 {
		s.pauses <- struct{}{}
		defer func() { <-s.pauses }()
		pause := time.Duration(burstCount) * (scrubBurstSize * time.Second / time.Duration(s.settings.GetScrubBytesPerSecond()))
		_ = ctxtime.Sleep(ctx, pause+s.spare.ComputePause(pause))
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
	if (err == nil || errors.Is(err, storefs.ErrUnchecked) || count > s.damagedArchiveCount.Load()) && s.damagedArchiveCount.Swap(count) != count {
		for _, damage := range found {
			s.logger.Error("an archive is damaged; replace it with a backup or with another node's archives", "shard", damage.Shard, "error", damage.Cause)
		}
		err = errors.Join(err, writeFileDurably(s.locateArchiveDamage(), strconv.AppendInt(nil, count, 10)))
	}
	return found, err
}
