package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const pebbleFormat = pebble.FormatValueSeparation

const tableFilter = bloom.FilterPolicy(10)

// newPebbleOptions returns the options of the database. journal/storage.md has the
// measurements behind them.
func (s *State) newPebbleOptions() *pebble.Options {
	config, blobs := &s.engine.config, &blobChecker{state: s}
	options := &pebble.Options{
		FS:                 pebbleFileSystem{config.FileSystem, s, blobs},
		ReadOnly:           s.isReadOnly,
		FormatMajorVersion: pebbleFormat,
		DisableWAL:         true,
		Cache:              s.engine.cache,
		FileCache:          s.engine.fileCache,
		MemTableSize:       config.Sizes.Memtable,
		// A busy shard may queue as much as four tables hold, and at least three memtables.
		MemTableStopWritesThreshold: int(max(4*config.Sizes.Table/config.Sizes.Memtable, 4)),
		// Pebble's collector of statistics would read a damaged table in an endless loop.
		DisableTableStats: true,
		// Pebble compacts level 0 at half this threshold, so it merges 32 flushes at once.
		L0CompactionThreshold: 64,
		// Compactions cannot pass a damaged block, and the replica must continue until its repair.
		L0StopWritesThreshold: math.MaxInt32,
		LBaseMaxBytes:         int64(16 * config.Sizes.Memtable),
		Logger:                pebbleLogger{config.Logger, s.failure},
		EventListener: &pebble.EventListener{
			BackgroundError:      s.handleBackgroundError,
			FlushEnd:             s.engine.recordFlush,
			CompactionEnd:        s.engine.recordCompaction,
			BlobFileRewriteBegin: blobs.handleRewriteBegin,
			BlobFileRewriteEnd:   blobs.handleRewriteEnd,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.recordReadError(storefs.NewCorruptionError("%s: %w", info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = int64(config.Sizes.Table)
	options.Experimental.LevelMultiplier = 4
	// The default scheduler wakes ten times a second in each database, only to notice that more compactions are allowed.
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Each level inherits the options of the one above. Get never reads the filters of the last one.
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: tableFilter}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	// An ingestion that is queued like a memtable relies on the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Large values are written once to blob files, and compactions move only references to them.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.2,
		}
		if s.GetDamage() != nil {
			policy.TargetGarbageRatio = 1 // Pebble would repeat a failed rewrite without pause.
		}
		return policy
	}
	// The journals of hashed keys are soon deleted, which would leave garbage in the events' blob files.
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare,
		pebble.KeyRange{Start: generation(0).encodeKey(nil), End: generation(1).encodeKey(nil)},
		pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency})
	options.EnsureDefaults()
	return options
}

// handleBackgroundError lets Pebble continue after damage, around which it then compacts. Any other error fails the
// store, because Pebble would retry a failed flush indefinitely, with all writes stalled. A failed write has halted earlier.
func (s *State) handleBackgroundError(err error) {
	if err := s.recordReadError(s.classifyReadError(err)); !errors.Is(err, disk.ErrCorrupt) {
		s.failure.Halt(err)
	}
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *storefs.FailureLatch
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.failure.Halt(fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...)))
}
