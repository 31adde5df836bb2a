package storage

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// The data directory holds the lock and the store directory, which can be renamed even if the data
// directory is a mount point. The store directory holds the rest.
const (
	lockFileName       = "LOCK"
	storeDirectoryName = "store"

	logDirectoryName      = "log"
	statesDirectoryName   = "states"
	incomingDirectoryName = "incoming"
)

// OpenMode says when Open may create an empty store, which replaces the anchor. Data that is mounted
// afterwards does not match that anchor.
type OpenMode uint8

const (
	// OpenOrReplace creates one if the data is missing or unsound. It refuses data with an incomplete log.
	OpenOrReplace OpenMode = iota
	// OpenOrCreate does so only if there is no anchor.
	OpenOrCreate
	// OpenExisting never does.
	OpenExisting
	// OpenAndRepair is OpenExisting for a recovery. It reads all logs, and reduces each damaged one to the intact entries that
	// continue its state (see disk.LogState.IsIncomplete). It needs Options.ReadAppliedIndex and Options.ReplayArchives.
	OpenAndRepair
)

// maxConcurrentStates bounds the states that are opened or closed at once. Each waits for several syncs.
const maxConcurrentStates = 32

var (
	// ErrNoStore is the result of OpenExisting if there is neither data nor an anchor.
	ErrNoStore = errors.New("it holds no replica")
	// ErrLocked matches the result of Open if another process has the anchor file open.
	ErrLocked error = syscall.EWOULDBLOCK
	// ErrOtherCluster reports a data directory that another cluster has written.
	ErrOtherCluster = errors.New("the data belongs to another cluster")
	// ErrIncompleteLogs is the result of OpenOrReplace if a log has disk.LogState.IsIncomplete set.
	ErrIncompleteLogs = errors.New("a recovery has found damage in the replicas")

	errAnchorMismatch = errors.New("the data does not match the anchor")
)

// Options configures Open.
type Options struct {
	// DataDir is created if it is missing. Only one process at a time can open it.
	DataDir string
	// AnchorFile must be outside DataDir, and must not be backed up or restored. Only one process at a
	// time can open it.
	AnchorFile string
	Mode       OpenMode
	// Overlay, if set, names data that the store reads and never writes. DataDir must then be empty, and receives the changed files.
	Overlay *Overlay
	// ArchiveDirectories holds the directories that may have archives of the logs.
	ArchiveDirectories []string
	// SalvageDirectory, if set, receives the committed entries of each log that OpenAndRepair truncates, as archives.
	SalvageDirectory string
	// ShardCount is that of the cluster. It divides the memory for the states. Zero means defaultShardCount.
	ShardCount int
	// IndexFilterSize is statedb.Sizes.Filters. Zero means the default.
	IndexFilterSize int64
	// MaxStateFiles is statedb.Config.MaxOpenFiles. Zero means defaultMaxStateFiles.
	MaxStateFiles int
	// ReadFreeSpace, if set, keeps a new copy of a state or of its index from filling the file system of DataDir. It returns the free
	// bytes, and how many of them a large copy must leave to the running replicas.
	ReadFreeSpace func() (free, reserved uint64, err error)
	// Logger may be nil.
	Logger *slog.Logger
	// OnFailure, if set, receives the error that fails the store. It must not block.
	OnFailure func(error)

	// ClusterID, if set, is recorded in the store, and Open returns ErrOtherCluster for a store with another.
	ClusterID cluster.ID
	// FindOrigin is required with ClusterID. It examines a shard of a store that records no cluster ID.
	FindOrigin func(cluster.Shard, disk.Log, disk.Reader) (disk.Origin, error)
	// ReadAppliedIndex, if set, lets Open detect a log that ends before its state.
	ReadAppliedIndex func(disk.Reader) (uint64, error)
	// DecodeMembershipIndex returns the index of the last membership change that a log's metadata includes. A repair needs it.
	DecodeMembershipIndex func(metadata []byte) uint64
	// IsStateOfLog, if set, reports whether a state has applied the log's entries, rather than others at their indexes.
	IsStateOfLog func(disk.Reader, disk.Log) (bool, error)
	// ReadAmbiguousHead, if set, identifies what a state has applied. It returns nil unless IsStateOfLog can reject that state with its own log.
	ReadAmbiguousHead func(disk.Reader) ([]byte, error)
	// ReplayArchives lets OpenAndRepair compute a damaged state again. It brings an empty state to the base of a log.
	ReplayArchives func(cluster.Shard, disk.State, iter.Seq2[disk.Entry, error], disk.LogState) error
}

const defaultShardCount, defaultMaxStateFiles = 32, 1000

type sizes struct {
	log   wal.Sizes
	state statedb.Sizes
}

func computeSizes(shardCount int) sizes {
	return sizes{wal.Sizes{Segment: 64 << 20, Padding: 256 << 10}, statedb.ComputeSizes(cmp.Or(shardCount, defaultShardCount))}
}

// An environment is what tests replace: the file system, the boot ID and the sizes.
type environment struct {
	fileSystem vfs.FS
	bootID     string
	sizes      sizes
}

// Open opens the store in options.DataDir. Data that may lack records of any log is renamed to
// a "set-aside" directory in DataDir, and an empty store opens, if options.Mode allows that. Any other
// error, such as a full disk or ErrOtherCluster, is returned and leaves the data in place.
func Open(options Options) (*Store, error) {
	var err error
	if options.DataDir == "" || options.AnchorFile == "" {
		return nil, fmt.Errorf("data directory %q and anchor file %q must both be set", options.DataDir, options.AnchorFile)
	}
	if options.DataDir, err = filepath.Abs(options.DataDir); err != nil {
		return nil, err
	}
	if options.AnchorFile, err = filepath.Abs(options.AnchorFile); err != nil {
		return nil, err
	}
	if relative, err := filepath.Rel(options.DataDir, options.AnchorFile); err == nil && filepath.IsLocal(relative) {
		return nil, fmt.Errorf("anchor file %s must be outside the data directory %s", options.AnchorFile, options.DataDir)
	}
	bootID, err := wal.ReadBootID()
	if err != nil {
		return nil, fmt.Errorf("read the boot ID: %w", err)
	}
	lock, err := wal.LockAnchor(options.AnchorFile)
	if err != nil {
		return nil, err
	}
	open := openStore
	if options.Overlay != nil {
		open = openOverlay
	}
	store, err := open(options, environment{vfs.Default, bootID, computeSizes(options.ShardCount)})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	store.locks = append(store.locks, lock)
	return store, nil
}

// IsLocked reports whether a store with anchorFile is open.
func IsLocked(anchorFile string) bool {
	lock, err := wal.LockAnchor(anchorFile)
	if err == nil {
		err = lock.Close()
	}
	return errors.Is(err, ErrLocked)
}

func openStore(options Options, environment environment) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := storefs.CreateDirectory(environment.fileSystem, options.DataDir); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", options.DataDir, err)
	}
	lock, err := environment.fileSystem.Lock(filepath.Join(options.DataDir, lockFileName))
	if err != nil {
		return nil, describeLockFailure(options.DataDir, err)
	}
	store := &Store{
		environment: environment, options: options, locks: []io.Closer{lock},
		directory: filepath.Join(options.DataDir, storeDirectoryName), shards: map[cluster.Shard]*openedShard{},
	}
	environment.sizes.state.Filters = cmp.Or(options.IndexFilterSize, environment.sizes.state.Filters)
	store.failure = storefs.NewFailureLatch(store.reportFailure)
	store.logs = wal.NewStore(environment.fileSystem, filepath.Join(store.directory, logDirectoryName), environment.sizes.log, store.failure)
	store.engine = statedb.NewEngine(statedb.Config{
		FileSystem: environment.fileSystem, Failure: store.failure, Logger: options.Logger, Sizes: environment.sizes.state,
		MaxOpenFiles: cmp.Or(options.MaxStateFiles, defaultMaxStateFiles), CheckFreeSpace: store.checkFreeSpace,
	})
	if err := store.loadOrCreate(); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", options.locateOriginal().DataDir, errors.Join(err, store.closeStates(), store.releaseResources()))
	}
	return store, nil
}

func describeLockFailure(dataDirectory string, cause error) error {
	return fmt.Errorf("lock data directory %s, which another process may be using: %w", dataDirectory, cause)
}

// loadOrCreate opens the existing data if it is sound, and an empty store otherwise.
func (s *Store) loadOrCreate() error {
	found, err := wal.ReadAnchor(s.fileSystem, s.options.AnchorFile)
	if err != nil {
		return err
	}
	exists, err := storefs.CheckExists(s.fileSystem, s.directory)
	if err != nil {
		return err
	}
	mayCreate := s.options.Mode == OpenOrReplace || s.options.Mode == OpenOrCreate && found == nil
	if exists && !mayCreate {
		if exists, err = s.logs.CheckCreated(); err != nil {
			return err
		}
	}
	switch {
	case exists:
		err := s.loadShards(found)
		if err == nil {
			return s.start()
		}
		// A database that has failed still runs, and would write into the next store's directory.
		if !errors.Is(err, disk.ErrCorrupt) || s.closeStates() != nil || s.failure.Get() != nil {
			return err
		}
		if !mayCreate {
			return fmt.Errorf("%w: %s; otherwise the node's next start sets it aside", err, s.formatRemedy(err))
		}
		if err := s.quarantineStore(err); err != nil {
			return err
		}
	case mayCreate:
	case found == nil:
		return ErrNoStore
	default:
		return fmt.Errorf("it holds no replica, but anchor file %s records data: mount its volume, or remove that file if the data is lost",
			s.options.locateOriginal().AnchorFile)
	}
	if err := s.create(); err != nil {
		return err
	}
	return s.start()
}

// formatRemedy never advises a deletion, because the data may be a shard's last copy.
func (s *Store) formatRemedy(cause error) string {
	if errors.Is(cause, errAnchorMismatch) {
		return "if the data is a restored backup, remove anchor file " + s.options.locateOriginal().AnchorFile
	}
	return fmt.Sprintf("to continue with a backup or without data, move %s elsewhere and keep it", s.options.locateOriginal().locateStore())
}

// create makes an empty store.
func (s *Store) create() error {
	s.trust = disk.TrustNone
	clear(s.shards)
	return s.logs.Create(s.options.ClusterID)
}

// start records the opened data in the anchor and starts the group commit.
func (s *Store) start() error {
	opened := s.logs.Catalog
	initial := wal.Anchor{StoreID: opened.StoreID, Sequence: opened.EndPosition}
	// An empty store has no earlier version to which it could have been rolled back.
	if s.trust == disk.TrustNone || s.trust == disk.TrustProven {
		initial.ProvenBoot = s.hashBootID()
	}
	s.lastGeneration = opened.LastGeneration
	return s.logs.Start(s.options.AnchorFile, initial, s.trust == disk.TrustRestored)
}

func (s *Store) hashBootID() [sha256.Size]byte { return sha256.Sum256([]byte(s.bootID)) }

// reportFailure logs the store's first error.
func (s *Store) reportFailure(cause error) {
	s.options.Logger.Error("storage failed and accepts no further write", "directory", s.directory, "error", cause)
	if s.options.OnFailure != nil {
		s.options.OnFailure(cause)
	}
}
