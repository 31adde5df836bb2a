// Package statedb keeps the state of each shard in a Pebble database of its own, so that a damaged file concerns
// one shard (journal/damage.md). The databases have no write-ahead log, since a replica applies its log again after
// a crash. Hashed keys are in the same directory, in the files of package keyindex.
package statedb

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// Sizes holds the sizes, in bytes, that tests shrink.
type Sizes struct {
	// Memtable is the size of one shard's memtable, and Table that of a table in level 0.
	Memtable, Table uint64
	// Cache covers the blocks and the memtables of all shards, and Filters the filters of their hashed keys.
	Cache, Filters int64
	// KeyBuffer is the size of the hashed records that a shard collects before it writes a run.
	KeyBuffer int
}

// ComputeSizes returns the sizes for a node of a cluster with shardCount shards.
func ComputeSizes(shardCount int) Sizes {
	const allMemtables, minMemtable, maxMemtable = 128 << 20, 256 << 10, 64 << 20
	memtable := min(max(allMemtables/uint64(shardCount), minMemtable), maxMemtable)
	return Sizes{Memtable: memtable, Table: 16 << 20, Cache: 384 << 20, Filters: 384 << 20, KeyBuffer: 768 << 10}
}

// Config configures NewEngine.
type Config struct {
	FileSystem vfs.FS
	// Failure receives every disk error other than damage.
	Failure *storefs.FailureLatch
	Logger  *slog.Logger
	Sizes   Sizes
	// MaxOpenFiles bounds the tables and blob files that all databases keep open. The runs of hashed keys take up
	// to half as many besides, and each database its manifest.
	MaxOpenFiles int
	// CheckFreeSpace is keyindex.Budget.CheckFreeSpace.
	CheckFreeSpace func(pendingSize, copySize uint64) error
}

// An Engine holds what the states of one node share.
type Engine struct {
	flushes, compactions workCounters

	config          Config
	cache           *pebble.Cache
	fileCache       *pebble.FileCache
	indexBudget     *keyindex.Budget
	compactionPacer storefs.WritePacer
	batchPool       batchPool
	// committedSize counts the bytes of all batches.
	committedSize atomic.Uint64
	// backgroundFlushMutex runs the flushes that nobody waits for one at a time, because their syncs delay the log's.
	backgroundFlushMutex sync.Mutex
	// reclaimMutex does the same for State.reclaimSpace.
	reclaimMutex sync.Mutex
}

// NewEngine returns an engine that the caller closes after its states.
func NewEngine(config Config) *Engine {
	const fileCacheShardCount, compactionSleeperCount = 4, 2
	indexBudget := keyindex.NewBudget(config.Sizes.KeyBuffer, config.Sizes.Filters, int64(config.MaxOpenFiles/2))
	indexBudget.CheckFreeSpace = config.CheckFreeSpace
	return &Engine{
		config: config, cache: pebble.NewCache(config.Sizes.Cache), fileCache: pebble.NewFileCache(fileCacheShardCount, config.MaxOpenFiles),
		indexBudget: indexBudget, compactionPacer: storefs.NewWritePacer(compactionSleeperCount),
	}
}

// Close releases the caches.
func (e *Engine) Close() {
	e.cache.Unref()
	e.fileCache.Unref()
}
