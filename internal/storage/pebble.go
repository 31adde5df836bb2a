package storage

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// sizes holds the sizes, in bytes, that tests shrink, and the layouts that the benchmark compares.
type sizes struct {
	memtable, blockCache             uint64
	separateLog, separateLargeValues bool
}

var productionSizes = sizes{memtable: 64 << 20, blockCache: 256 << 20}

func (s *Store) openDatabases() (err error) {
	if s.database, err = s.openDatabase("state", s.sizes.separateLog); err != nil {
		return err
	}
	if s.logDatabase = s.database; s.sizes.separateLog {
		s.logDatabase, err = s.openDatabase("log", false)
	}
	return err
}

func (s *Store) openDatabase(name string, disableWAL bool) (*pebble.DB, error) {
	options := &pebble.Options{
		FS:                          s.fileSystem,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  disableWAL,
		CacheSize:                   int64(s.sizes.blockCache + 3*s.sizes.memtable),
		MemTableSize:                s.sizes.memtable,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       40,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{s.options.Logger, s.failure},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.failure.halt(classifyError(err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.failure.set(newCorruptionError("%s: %w", info.Path, info.Details))
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: s.sizes.separateLargeValues, MinimumSize: 128, MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.2,
		}
	}
	var database *pebble.DB
	if err := s.failure.run(func() (err error) {
		database, err = pebble.Open(filepath.Join(s.directory, name), options)
		return err
	}); err != nil {
		return nil, err
	}
	return database, nil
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
