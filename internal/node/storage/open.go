package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// The data directory holds the lock and the store directory, which can be renamed even if the data
// directory is a mount point. The store directory holds the rest.
const (
	lockFileName       = "LOCK"
	storeDirectoryName = "store"

	corruptionMarkerName  = "CORRUPT"
	logDirectoryName      = "log"
	stateDirectoryName    = "state"
	runDirectoryName      = "keys"
	incomingDirectoryName = "incoming"
)

// OpenMode says when Open may create an empty store, which replaces the anchor. Data that is mounted
// afterwards does not match that anchor.
type OpenMode uint8

const (
	// OpenOrReplace creates one if the data is missing or unsound. It also sets each incomplete log aside.
	OpenOrReplace OpenMode = iota
	// OpenOrCreate does so only if there is no anchor.
	OpenOrCreate
	// OpenExisting never does.
	OpenExisting
	// OpenAndRepair is OpenExisting for a recovery. It reads all logs, and reduces each damaged one to the intact entries
	// that continue its state (see disk.LogState.IsIncomplete). It needs Options.ReadAppliedIndex.
	OpenAndRepair
)

// ErrNoStore is the result of OpenExisting if there is neither data nor an anchor.
var ErrNoStore = errors.New("it holds no replica")

var (
	errAnchorMismatch = errors.New("the data does not match the anchor")
	errLostRecords    = errors.New("log records are missing")
	errMarkedCorrupt  = errors.New("an earlier run found the damage described in the file " + corruptionMarkerName)
)

// Options configures Open.
type Options struct {
	// DataDir is created if it is missing. Only one process at a time can open it.
	DataDir string
	// AnchorFile must be outside DataDir, and must not be backed up or restored. Only one process at a
	// time can open it.
	AnchorFile string
	Mode       OpenMode
	// MaxStateFiles bounds the files that the state database keeps open. Merges of hashed keys open up to
	// half as many besides. Zero means 1,000.
	MaxStateFiles int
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
	// IsStateOfLog, if set, reports whether a state has applied the log's entries, rather than others at their indexes.
	IsStateOfLog func(disk.Reader, disk.Log) (bool, error)
}

// An environment is what tests replace: the file system, the boot ID and the sizes.
type environment struct {
	fileSystem vfs.FS
	bootID     string
	sizes      sizes
}

// Open opens the store in options.DataDir. Data that is corrupt or behind the anchor is renamed to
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
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("read the boot ID: %w", err)
	}
	lock, err := lockAnchor(options.AnchorFile)
	if err != nil {
		return nil, err
	}
	store, err := openStore(options, environment{vfs.Default, bootID, productionSizes})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	store.locks = append(store.locks, lock)
	return store, nil
}

func openStore(options Options, environment environment) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := createDirectory(environment.fileSystem, options.DataDir); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", options.DataDir, err)
	}
	lock, err := environment.fileSystem.Lock(filepath.Join(options.DataDir, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", options.DataDir, err)
	}
	store := &Store{
		environment: environment, options: options, locks: []io.Closer{lock},
		directory: filepath.Join(options.DataDir, storeDirectoryName), shards: map[cluster.Shard]*openedShard{},
	}
	store.failure = newFailureLatch(store.reportFailure)
	store.logs = &logStore{
		fileSystem: environment.fileSystem, directory: filepath.Join(store.directory, logDirectoryName),
		sizes: environment.sizes, failure: store.failure,
	}
	if err := store.loadOrCreate(); err != nil {
		if err = errors.Join(err, store.closeStates()); store.failure.get() == nil {
			err = errors.Join(err, lock.Close())
		}
		return nil, fmt.Errorf("open data directory %s: %w", options.DataDir, err)
	}
	return store, nil
}

// loadOrCreate opens the existing data if it is sound, and an empty store otherwise.
func (s *Store) loadOrCreate() error {
	found, err := readAnchor(s.fileSystem, s.options.AnchorFile)
	if err != nil {
		return err
	}
	exists, err := checkExists(s.fileSystem, s.directory)
	if err != nil {
		return err
	}
	mayCreate := s.options.Mode == OpenOrReplace || s.options.Mode == OpenOrCreate && found == nil
	if exists && !mayCreate {
		if exists, err = s.logs.checkCreated(); err != nil {
			return err
		}
	}
	switch {
	case exists:
		states, err := s.loadShards(found)
		if err == nil {
			return s.start(states)
		}
		// A database that has failed still runs, and would write into the next store's directory.
		if !errors.Is(err, ErrCorrupt) || s.closeStates() != nil || s.failure.get() != nil {
			return err
		}
		if !mayCreate {
			return fmt.Errorf("%w: %s; otherwise the node's next start sets it aside", err, s.formatRemedy(err))
		}
		if err := s.setAside(err); err != nil {
			return err
		}
	case mayCreate:
	case found == nil:
		return ErrNoStore
	default:
		return fmt.Errorf("it holds no replica, but anchor file %s records data: mount its volume, or remove that file if the data is lost", s.options.AnchorFile)
	}
	if err := s.create(); err != nil {
		return err
	}
	return s.start(nil)
}

// formatRemedy never advises a deletion, because the data may be a shard's last copy.
func (s *Store) formatRemedy(cause error) string {
	switch {
	case errors.Is(cause, errAnchorMismatch):
		return "if the data is a restored backup, remove anchor file " + s.options.AnchorFile
	case errors.Is(cause, errMarkedCorrupt):
		return fmt.Sprintf("if it names a %s file, remove %s and run recover inspect", segmentSuffix, filepath.Join(s.directory, corruptionMarkerName))
	}
	return fmt.Sprintf("to continue with a backup or without data, move %s elsewhere and keep it", s.directory)
}

// checkCreated reports whether there is a catalog or a segment. A process that is killed in create leaves neither.
func (l *logStore) checkCreated() (bool, error) {
	starts, err := l.listFiles(segmentSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil || len(starts) > 0 {
		return len(starts) > 0, err
	}
	return checkExists(l.fileSystem, filepath.Join(l.directory, catalogFileName))
}

// create makes an empty store. The catalog comes last, so a partial store is never loaded.
func (s *Store) create() error {
	s.trust = disk.TrustNone
	if err := createDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	if err := s.openStates(false); err != nil {
		return err
	}
	return s.logs.create(s.options.ClusterID)
}

// loadShards opens the existing data, upgrades it to formatVersion, and returns the state of each shard.
func (s *Store) loadShards(found *anchor) (map[cluster.Shard]*shardState, error) {
	err := s.load(found)
	// Without one of these errors, an invalid record is an interrupted write, after which nothing was acknowledged.
	if s.options.Mode == OpenAndRepair && (errors.Is(err, errLostRecords) || errors.Is(err, errAnchorMismatch)) {
		s.hasLostRecords = true
		err = s.load(found)
	}
	if err == nil && s.options.Mode == OpenAndRepair {
		err = s.repairLogs()
	}
	if err == nil && s.options.Mode == OpenOrReplace {
		//guard:effect I8 TestRepairKeepsTheIntactPartOfALog
		err = s.setAsideIncompleteLogs()
	}
	if err == nil {
		err = s.states.deleteOrphans(s.logs.catalog.Logs)
	}
	if err != nil {
		return nil, err
	}
	states, isUsed := map[cluster.Shard]*shardState{}, map[string]bool{}
	for generation, log := range s.logs.catalog.Logs {
		state := s.states.newShardState(generation)
		if err := state.loadIndex(); err != nil {
			return nil, err
		}
		states[log.Shard] = state
		for _, r := range state.index.view.Load().runs {
			isUsed[r.getPath()] = true
		}
	}
	if err := s.states.runs.removeOrphans(isUsed); err != nil {
		return nil, err
	}
	return states, s.upgradeFormat(states)
}

// upgradeFormat stores the new version first, because an earlier release would not find the migrated keys
// and could sign a request ID twice. It therefore cannot tell from the version that a migration is complete.
func (s *Store) upgradeFormat(states map[cluster.Shard]*shardState) error {
	if stored := s.logs.catalog; stored.Version < formatVersion || s.lacksClusterID() {
		s.options.Logger.Info("upgrading the store's format", "from", stored.Version, "to", formatVersion)
		stored.Version, stored.ClusterID = formatVersion, s.options.ClusterID
		if err := s.logs.saveCatalog(); err != nil {
			return err
		}
	}
	var migrations errgroup.Group
	migrations.SetLimit(runtime.GOMAXPROCS(0))
	for _, state := range states {
		migrations.Go(state.migrateHashedKeys)
	}
	return migrations.Wait()
}

// load opens the existing data and compares it with found, which may be nil.
func (s *Store) load(found *anchor) error {
	hasGap, loadErr := false, s.logs.load()
	if loadErr == nil && s.options.Mode == OpenOrReplace {
		loadErr = s.logs.checkNewestSegment()
	}
	// Without an anchor nothing shows that an invalid record was never acknowledged.
	mayHaveGap := s.hasLostRecords || s.options.Mode == OpenAndRepair && found == nil
	if mayHaveGap && (loadErr == nil || errors.Is(loadErr, errLostRecords)) {
		hasGap, loadErr = s.logs.replayPastDamage()
		s.hasLostRecords = s.hasLostRecords || hasGap
	}
	if err := s.checkClusterID(); err != nil {
		return err
	}
	isMarked, err := checkExists(s.fileSystem, filepath.Join(s.directory, corruptionMarkerName))
	if err != nil {
		return err
	}
	if isMarked {
		return newCorruptionError("%w", errMarkedCorrupt)
	}
	if loadErr != nil {
		return loadErr
	}
	if s.lacksClusterID() {
		hasAnchor := found != nil
		if err := s.inspectStates(func(states *stateStore) error { return s.checkOrigin(states, hasAnchor) }); err != nil {
			return err
		}
	}
	loaded, isRestored := s.logs.catalog, found == nil && len(s.logs.catalog.Logs) > 0
	if found == nil || *found == (anchor{}) {
		found = &anchor{storeID: loaded.StoreID}
	}
	if found.storeID != loaded.StoreID {
		return newCorruptionError("%w: it has store ID %x, but the anchor has %x", errAnchorMismatch, loaded.StoreID, found.storeID)
	}
	if found.sequence > loaded.EndPosition && !hasGap {
		return newCorruptionError("%w: its log ends at position %d, but the anchor has %d", errAnchorMismatch, loaded.EndPosition, found.sequence)
	}
	switch {
	//guard:reject I8 TestDataWithoutAnchorStaysRestoredUntilConfirmed
	case isRestored:
		s.trust = disk.TrustRestored
	case found.provenBoot == s.hashBootID():
		s.trust = disk.TrustProven
	default:
		s.trust = disk.TrustUnproven
	}
	if err := s.loadStates(); err != nil {
		return err
	}
	return s.logs.syncTail(min(found.sequence, loaded.EndPosition))
}

func (s *Store) loadStates() error {
	if err := s.inspectStates(s.checkStates); err != nil {
		return err
	}
	// This precedes the first write, because an interrupted installation may have filled the disk.
	if err := s.fileSystem.RemoveAll(filepath.Join(s.directory, incomingDirectoryName)); err != nil {
		return err
	}
	return s.openStates(true)
}

func (s *Store) openStates(mustExist bool) (err error) {
	options := s.newPebbleOptions(s.failure)
	options.ErrorIfNotExists = mustExist
	s.states, err = openStateStore(s.directory, options, s.failure, s.environment)
	return err
}

func (s *Store) closeStates() error {
	states := s.states
	if s.states = nil; states == nil {
		return nil
	}
	return states.close()
}

// start records the opened data in the anchor and starts the group commit.
func (s *Store) start(states map[cluster.Shard]*shardState) error {
	opened := s.logs.cloneCatalog()
	initial := anchor{storeID: opened.StoreID, sequence: opened.EndPosition}
	// An empty store has no earlier version to which it could have been rolled back.
	if s.trust == disk.TrustNone || s.trust == disk.TrustProven {
		initial.provenBoot = s.hashBootID()
	}
	anchor, err := openAnchorFile(s.fileSystem, s.options.AnchorFile, initial, s.trust == disk.TrustRestored)
	if err != nil {
		return err
	}
	if s.committer, err = startCommitter(s.logs, anchor); err != nil {
		return errors.Join(err, anchor.file.Close())
	}
	s.lastGeneration = opened.LastGeneration
	for shard, state := range states {
		s.registerShard(shard, state)
	}
	return nil
}

func (s *Store) hashBootID() [sha256.Size]byte { return sha256.Sum256([]byte(s.bootID)) }

func (s *Store) setAside(cause error) error {
	target := s.formatSetAsidePath("store")
	if err := s.fileSystem.Rename(s.directory, target); err != nil {
		return err
	}
	s.options.Logger.Error("set the data aside; starting with an empty store", "directory", target, "error", cause)
	return syncDirectory(s.fileSystem, s.options.DataDir)
}

func (s *Store) formatSetAsidePath(subject string) string {
	timestamp := time.Now().UTC().Format("20060102T150405.000000000Z")
	return filepath.Join(s.options.DataDir, "set-aside-"+subject+"-"+timestamp)
}

// reportFailure logs the store's first error. It also records corruption, which the next Open might
// not find again because it reads only a small part of the data.
func (s *Store) reportFailure(cause error) {
	if errors.Is(cause, ErrCorrupt) {
		cause = errors.Join(cause, replaceFile(s.fileSystem, filepath.Join(s.directory, corruptionMarkerName),
			func(file io.Writer) error {
				_, err := fmt.Fprintln(file, cause)
				return err
			}))
	}
	s.options.Logger.Error("storage failed and accepts no further write", "directory", s.directory, "error", cause)
	if s.options.OnFailure != nil {
		s.options.OnFailure(cause)
	}
}
