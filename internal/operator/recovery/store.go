package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
	"github.com/cuvane/cuvane/internal/operator/certified"
)

// overlayPrefix starts the name of a temporary directory that receives what opening a copy writes.
const overlayPrefix = ".copy-overlay"

// Store is the storage of a stopped node, with the methods of storage.Store. Its states include their history segments.
type Store interface {
	Trust() disk.Trust
	ConfirmTrust() error
	ListShards() []cluster.Shard
	OpenShard(cluster.Shard) (disk.Log, disk.State, error)
	QuarantineShard(cluster.Shard) error
	InstallShard(cluster.Shard) (disk.Installation, error)
	VisitTruncatedEntries(cluster.Shard, func(disk.Entry)) error
	// InspectSegments reports whether history_url has a segment of a shard, and how many of its replica's it lacks.
	InspectSegments(cluster.Shard) (hasSegments bool, missingCount int, err error)
}

type diskStore struct {
	*storage.Store
	segments     *history.Service
	certificates certificates.Directory
	set          *storeSet
}

func (s diskStore) OpenCopy(shard cluster.Shard) (certified.Copy, error) {
	log, state, err := s.Store.OpenShard(shard)
	return certified.Copy{Shard: shard, Log: log, State: state, Segments: s.segments, Certificates: s.certificates}, err
}

func (s diskStore) AdoptSegments(copied certified.Copy) error {
	if s.set.isBackup {
		return nil
	}
	own, err := node.OpenOfflineHistory(s.set.manifest, s.set.settings.GetHistoryURL())
	if err != nil {
		return err
	}
	const maxSegmentCopies = 16 // Each waits for a sync or a bucket.
	tasks := new(errgroup.Group)
	tasks.SetLimit(maxSegmentCopies)
	return own.AdoptSegments(copied.Shard, copied.State, copied.Segments, tasks)
}

func (s diskStore) GetTemporaryPrefix() string {
	return filepath.Join(s.set.overlayParent, overlayPrefix)
}

func (s diskStore) OpenShard(shard cluster.Shard) (disk.Log, disk.State, error) {
	log, state, err := s.Store.OpenShard(shard)
	return log, s.segments.OpenBlocking(shard, state), err
}

func (s diskStore) InstallShard(shard cluster.Shard) (disk.Installation, error) {
	return s.Store.InstallShard(shard)
}

func (s diskStore) InspectSegments(shard cluster.Shard) (hasSegments bool, missingCount int, err error) {
	if hasSegments, err = s.segments.HasSegments(shard); err != nil || !slices.Contains(s.ListShards(), shard) {
		return hasSegments, 0, err
	}
	_, state, err := s.Store.OpenShard(shard)
	if err == nil {
		missingCount, err = s.segments.CountAbsentSegments(shard, state)
	}
	return hasSegments, missingCount, err
}

// emptyStore stands for a data directory without a store. No step opens a shard that is not listed, or installs one without a copy.
type emptyStore struct {
	Store
	segments *history.Service
}

func (emptyStore) Trust() disk.Trust           { return disk.TrustNone }
func (emptyStore) ListShards() []cluster.Shard { return nil }

func (s emptyStore) InspectSegments(shard cluster.Shard) (hasSegments bool, missingCount int, err error) {
	hasSegments, err = s.segments.HasSegments(shard)
	return hasSegments, 0, err
}

// A storeSet opens stores, and keeps them until close.
type storeSet struct {
	*Participant
	// overlayParent is an existing directory for the overlays.
	overlayParent string
	// copyDirectories supply the segments that a store lacks.
	copyDirectories []string
	// isBackup says that the stores are a new backup, which has checked its own segments.
	isBackup bool
	closers  []func() error
}

// open fails if the node is running, because that holds the data directory's lock.
func (s *storeSet) open(options storage.Options, historyURL string) (Store, error) {
	var fallbackURLs []string
	for _, directory := range s.copyDirectories {
		fallbackURLs = append(fallbackURLs, config.LocateDefaultHistory(directory))
	}
	if ownURL := s.settings.GetHistoryURL(); ownURL != historyURL {
		fallbackURLs = append(fallbackURLs, ownURL)
	}
	if options.Overlay != nil {
		fallbackURLs = append(fallbackURLs, config.LocateDefaultHistory(options.DataDir))
	}
	segments, err := node.OpenCombinedHistory(s.manifest, historyURL, fallbackURLs)
	if err != nil {
		return nil, err
	}
	options.ArchiveDirectories, options.Logger = append(node.ListArchiveDirectories(s.settings), options.ArchiveDirectories...), s.logger
	store, err := node.OpenClusterStore(s.manifest, historyURL, options)
	if errors.Is(err, storage.ErrNoStore) {
		return emptyStore{segments: segments}, nil
	} else if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, store.Close)
	original := cmp.Or(options.Overlay, &storage.Overlay{DataDir: options.DataDir})
	return diskStore{store, segments, certificates.Locate(vfs.Default, original.DataDir), s}, nil
}

// openOwnStore repairs the node's store. If it is missing, needsStore creates one.
func (s *storeSet) openOwnStore(needsStore bool) (Store, error) {
	options := storage.Options{DataDir: s.settings.DataDir, AnchorFile: s.settings.AnchorFile, Mode: storage.OpenAndRepair}
	store, err := s.open(options, s.settings.GetHistoryURL())
	if _, isEmpty := store.(emptyStore); isEmpty && needsStore {
		options.Mode = storage.OpenOrCreate
		store, err = s.open(options, s.settings.GetHistoryURL())
	}
	if err != nil {
		return nil, err
	}
	// An interrupted command has left them. The store's lock shows that none runs.
	overlays, err := node.ListFilesWithPrefix(s.settings.DataDir, overlayPrefix)
	for _, overlay := range overlays {
		err = errors.Join(err, os.RemoveAll(overlay))
	}
	isUnclaimed, ownerErr := s.checkDataDirectoryOwner(store)
	if isUnclaimed {
		ownerErr = node.StoreJoiningEpoch(s.settings, s.credentials)
	}
	return store, errors.Join(err, ownerErr)
}

// openOverlay is open for options.Overlay, in which it changes nothing.
func (s *storeSet) openOverlay(options storage.Options, historyURL string) (Store, error) {
	directory, err := os.MkdirTemp(s.overlayParent, overlayPrefix)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, func() error { return os.RemoveAll(directory) })
	options.DataDir, options.AnchorFile = filepath.Join(directory, "data"), filepath.Join(directory, "anchor")
	return s.open(options, historyURL)
}

// openOwnCopy returns the node's store, or its quarantined copy with quarantineName, as a repair would leave it.
// salvageDirectory may be empty.
func (s *storeSet) openOwnCopy(quarantineName, salvageDirectory string) (Store, error) {
	overlay := &storage.Overlay{DataDir: s.settings.DataDir, QuarantineName: quarantineName}
	if quarantineName == "" {
		overlay.AnchorFile = s.settings.AnchorFile
	}
	return s.openOverlay(storage.Options{Mode: storage.OpenAndRepair, Overlay: overlay, SalvageDirectory: salvageDirectory}, s.settings.GetHistoryURL())
}

// openCopies opens the store in each of copyDirectories, and the quarantined copies with quarantineNames. Their nodes need not
// have applied the plan.
func (s *storeSet) openCopies(mode storage.OpenMode, quarantineNames ...string) (copies []Store, _ error) {
	for _, directory := range s.copyDirectories {
		for _, name := range append([]string{""}, quarantineNames...) {
			copied, err := s.openOverlay(storage.Options{
				Mode: mode, Overlay: &storage.Overlay{DataDir: directory, QuarantineName: name},
				ArchiveDirectories: node.ListArchiveDirectories(&config.Node{DataDir: directory}),
			}, config.LocateDefaultHistory(directory))
			if err != nil {
				return nil, err
			}
			copies = append(copies, copied)
		}
	}
	return copies, nil
}

// close adds its errors to *result.
func (s *storeSet) close(result *error) {
	if errors.Is(*result, disk.ErrNotLoaded) {
		*result = fmt.Errorf("%w: copy that shard's segments from any operator to %s", *result, s.settings.GetHistoryURL())
	}
	for _, closer := range slices.Backward(s.closers) {
		*result = errors.Join(*result, closer())
	}
}

// VerifyBackup checks the states in one of the node's backups as Apply checks those of a copy. The node may be running.
func (p *Participant) VerifyBackup(directory string) (err error) {
	stores := storeSet{Participant: p, overlayParent: filepath.Dir(directory), copyDirectories: []string{directory}, isBackup: true}
	defer stores.close(&err)
	copies, err := stores.openCopies(storage.OpenExisting)
	if err != nil {
		return err
	}
	for _, shard := range copies[0].ListShards() {
		if err := p.verifyCopiedState(copies[0], shard); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}
