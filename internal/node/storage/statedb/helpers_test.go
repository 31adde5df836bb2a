package statedb

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

var (
	mustSucceed       = storagetest.MustSucceed
	formatKey         = storagetest.FormatKey
	formatHashedKey   = storagetest.FormatHashedKey
	formatHashedValue = storagetest.FormatHashedValue
	listMatches       = storagetest.ListMatches
	editFile          = storagetest.EditFile
	flipMiddleBit     = storagetest.FlipMiddleBit
	flipBitAt         = storagetest.FlipBitAt
)

const (
	testDirectory = "/states/1"
	// These describe the format of a run. The number of records varies.
	runSuffix, runPageSize, recordsPerPage = ".run", 4096, 250
)

var testLocation = Location{testDirectory, 1}

// newEngine returns an engine with small sizes, which changes may modify.
func newEngine(fileSystem vfs.FS, changes ...func(*Sizes)) *Engine {
	sizes := Sizes{Memtable: 64 << 10, Table: 16 << 10, Cache: 1 << 20, Filters: 1 << 20, KeyBuffer: 8 * keyindex.RecordSize}
	for _, change := range changes {
		change(&sizes)
	}
	return NewEngine(Config{
		FileSystem: fileSystem, Failure: storefs.NewFailureLatch(func(error) {}), Logger: slog.New(slog.DiscardHandler), Sizes: sizes, MaxOpenFiles: 64,
	})
}

func mustCreate(t *testing.T, fileSystem vfs.FS, changes ...func(*Sizes)) *State {
	t.Helper()
	engine := newEngine(fileSystem, changes...)
	t.Cleanup(engine.Close)
	state, err := engine.Create(testLocation)
	mustSucceed(t, err)
	return state
}

func mustOpen(t *testing.T, fileSystem vfs.FS) *State {
	t.Helper()
	state, err := newEngine(fileSystem).Open(testLocation, 0)
	mustSucceed(t, err)
	return state
}

var unpacedPass = storefs.Pass{Pace: func(int) error { return nil }}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out while waiting for", description)
		}
	}
}
