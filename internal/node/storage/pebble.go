package storage

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// sizes holds the sizes, in bytes, that tests shrink.
type sizes struct {
	segment, memtable, blockCache uint64
	filters                       int64
	// keyBuffer is the size of the hashed records that a shard collects before it writes a run.
	keyBuffer int
	// padding is how far a small append extends a segment beyond its records.
	padding int
}

var productionSizes = sizes{segment: 64 << 20, memtable: 64 << 20, blockCache: 128 << 20, filters: 384 << 20, keyBuffer: 768 << 10, padding: 256 << 10}

// newPebbleOptions returns the options of the state database. journal/storage.md has the
// measurements behind them.
func (s *Store) newPebbleOptions(failure *failureLatch) *pebble.Options {
	const maxMemtables = 4
	blobs := &blobChecker{fileSystem: s.fileSystem, directory: filepath.Join(s.directory, stateDirectoryName), failure: failure}
	options := &pebble.Options{
		FS:                 pebbleFileSystem{s.fileSystem, failure, &s.isClosed, blobs},
		MaxOpenFiles:       s.options.MaxStateFiles,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble charges the memtables to the cache.
		CacheSize:                   int64(s.sizes.blockCache + (maxMemtables-1)*s.sizes.memtable),
		MemTableSize:                s.sizes.memtable,
		MemTableStopWritesThreshold: maxMemtables,
		// Hashed keys make every flush overlap all others. Pebble compacts level 0 at half this
		// threshold, so it merges 32 flushes at once. The filters keep misses away from them.
		L0CompactionThreshold:      64,
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              int64(16 * s.sizes.memtable),
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     pebbleLogger{s.options.Logger, failure},
		EventListener: &pebble.EventListener{
			// Pebble would retry a failed flush indefinitely, with all writes stalled.
			BackgroundError:      func(err error) { failure.halt(classifyError(err)) },
			BlobFileRewriteBegin: blobs.handleRewriteBegin,
			BlobFileRewriteEnd:   blobs.handleRewriteEnd,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = failure.set(newCorruptionError("%s: %w", info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = int64(s.sizes.memtable / 4)
	options.Experimental.LevelMultiplier = 4
	options.Experimental.CompactionDebtConcurrency = 64 * s.sizes.memtable
	options.Experimental.L0CompactionConcurrency = options.L0CompactionThreshold
	// Each level inherits the options of the one above. Get never reads the filters of the last one.
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	// An ingestion that is queued like a memtable relies on the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Large values are written once to blob files, and compactions move only references to them.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.2,
		}
	}
	// The journals of hashed keys are soon deleted, which would leave garbage in the events' blob files.
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare,
		pebble.KeyRange{Start: generation(0).encodeKey(nil), End: generation(1).encodeKey(nil)},
		pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency})
	options.EnsureDefaults()
	return options
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *failureLatch
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.failure.halt(fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...)))
}
