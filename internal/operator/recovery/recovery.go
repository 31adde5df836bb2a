// Package recovery restarts the shards that have lost three or more voters, or whose log has forked.
//
// It has three steps, which run on stopped nodes and exchange only public files. Inspect describes
// a surviving node's logs. Approve derives a plan from all those reports and signs it. Apply
// carries out a plan that three operators signed.
//
// The most up-to-date survivor of each shard becomes its only voter. The write that does this also
// appends a logformat.FreezeAll, so the freeze precedes every later entry: the lost replicas may have
// committed payments and policy changes that no survivor has. They may also have replaced the source's last entries,
// so a logformat.Recovery names the seals that are known to be committed. It also has the reported votes of direct rounds.
//
// After a fork, Inspect runs a second time, and compares the node's log with the heads of all first reports.
// The source is then a log that holds all that can have been opened, and no freeze is needed. If there is no
// such log, the shard is frozen too, and the plan consumes the request IDs that the dropped replicas have sealed.
package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// The formats of the two kinds of file.
const (
	formatPrefix   = "cuvane-recovery-"
	reportFormat   = "cuvane-recovery-report-v4"
	approvalFormat = "cuvane-recovery-approval-v4"
)

// header starts each file.
type header struct {
	Format    string   `json:"format"`
	ClusterID api.Hash `json:"cluster_id"`
}

// Participant is one node's part in a recovery.
type Participant struct {
	settings *config.Node
	// manifest is the first one.
	manifest    *cluster.Manifest
	keyFiles    *secrets.Store
	credentials *secrets.Credentials
	clusterID   cluster.ID
	node        cluster.NodeID
	logger      *slog.Logger
	now         func() time.Time
	verifyState StateVerifier
}

// A StateVerifier returns an error if the signatures in a shard's state do not support it.
type StateVerifier func(*cluster.Manifest, cluster.Shard, disk.Reader) error

// Store is the storage of a stopped node, with the methods of storage.Store. Its states include their history segments.
type Store interface {
	Trust() disk.Trust
	ConfirmTrust() error
	ListShards() []cluster.Shard
	OpenShard(cluster.Shard) (disk.Log, disk.State, error)
	QuarantineShard(cluster.Shard) error
	QuarantineDamagedShard(cluster.Shard) error
	InstallShard(cluster.Shard) (disk.Installation, error)
	VisitTruncatedEntries(cluster.Shard, func(disk.Entry)) error
	// InspectSegments reports whether history_url has a segment of a shard, and how many of its replica's it lacks.
	InspectSegments(cluster.Shard) (hasSegments bool, missingCount int, err error)
}

type diskStore struct {
	*storage.Store
	segments *history.Service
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

// NewParticipant loads the node's manifests and key files.
func NewParticipant(settings *config.Node, logger *slog.Logger, verifyState StateVerifier) (*Participant, error) {
	keyring, err := settings.LoadKeyring()
	if err != nil {
		return nil, err
	}
	return NewParticipantWithKeys(settings, keyring.Credentials.Manifests, keyring.Store, logger, time.Now, verifyState), nil
}

// NewParticipantWithKeys is NewParticipant with the credentials and the wall clock as parameters. One of manifests must list one of keyFiles.
func NewParticipantWithKeys(
	settings *config.Node, manifests *cluster.ManifestChain, keyFiles *secrets.Store, logger *slog.Logger, now func() time.Time, verifyState StateVerifier,
) *Participant {
	return &Participant{
		settings: settings, manifest: manifests.GetFirst(), keyFiles: keyFiles, credentials: keyFiles.SelectCredentials(manifests), clusterID: manifests.GetClusterID(),
		node: cluster.NewNodeID(keyFiles.GetOperator(), settings.NodeNumber), logger: logger, now: now, verifyState: verifyState,
	}
}

func (p *Participant) newHeader(format string) header { return header{format, api.Hash(p.clusterID)} }

func (p *Participant) checkHeader(actual header, format string) error {
	if expected := p.newHeader(format); actual != expected {
		return fmt.Errorf("format is %.80q and cluster_id is %s: expected %q and %s", actual.Format, actual.ClusterID, format, expected.ClusterID)
	}
	return nil
}

func (p *Participant) getScope(shard cluster.Shard) replica.Scope {
	return replica.Scope{Cluster: p.clusterID, Shard: shard, Manifest: p.manifest, Successors: p.listSuccessors()}
}

// useStore fails if the node is running, because that holds the data directory's lock.
func (p *Participant) useStore(mode storage.OpenMode, use func(Store) error) error {
	return p.useStoreAt(storage.Options{DataDir: p.settings.DataDir, AnchorFile: p.settings.AnchorFile, Mode: mode}, p.settings.GetHistoryURL(), use)
}

func (p *Participant) useStoreAt(options storage.Options, historyURL string, use func(Store) error, fallbackURLs ...string) error {
	segments, err := node.OpenCombinedHistory(p.manifest, historyURL, fallbackURLs)
	if err != nil {
		return err
	}
	options.ArchiveDirectories, options.Logger = node.ListArchiveDirectories(p.settings), p.logger
	store, err := node.OpenClusterStore(p.manifest, historyURL, options)
	if errors.Is(err, storage.ErrNoStore) {
		return use(emptyStore{segments: segments})
	} else if err != nil {
		return err
	}
	if options.DataDir == p.settings.DataDir {
		err = p.claimDataDirectory(diskStore{store, segments})
	}
	if err == nil {
		err = use(diskStore{store, segments})
	}
	if errors.Is(err, disk.ErrNotLoaded) {
		// It does not wrap err, or the enclosing store of a copy would name its own historyURL too.
		err = fmt.Errorf("%s: copy that shard's segments from any operator to %s", err.Error(), historyURL)
	}
	return errors.Join(err, store.Close())
}

// buildStatement returns the signed bytes of a file whose signature is nil. They start with its format.
func buildStatement[T Report | SignedPlan](unsigned T) []byte {
	statement, err := json.Marshal(unsigned)
	if err != nil {
		panic(err) // Every value of these types has an encoding.
	}
	return statement
}

// ReadFiles decodes one file for each path.
func ReadFiles[T Report | SignedPlan](paths []string) ([]*T, error) {
	values := make([]*T, len(paths))
	for i, path := range paths {
		data, err := config.ReadTextFileWithLimit(path, node.MaxRecoveryFileSize)
		if err != nil {
			return nil, err
		}
		values[i] = new(T)
		if err := json.Unmarshal(data, values[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return values, nil
}

// WriteFile atomically writes a report or an approval. It replaces no content of another kind, because
// a mistyped path could name the key file.
func WriteFile[T Report | SignedPlan](path string, value *T) error {
	if err := checkOutputPath(path); err != nil {
		return err
	}
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if len(data) >= node.MaxRecoveryFileSize {
		return fmt.Errorf("%s would have %d bytes, expected less than %d: approve without the reports of the dropped logs, "+
			"and have the businesses list the dropped-payments files", path, len(data), node.MaxRecoveryFileSize)
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}

func checkOutputPath(path string) error {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 && !isRecoveryFile(path) {
		return fmt.Errorf("%s already exists with other content: remove it or choose another path", path)
	}
	_, err := os.Stat(filepath.Dir(path))
	return err
}

func isRecoveryFile(path string) bool { return strings.HasPrefix(readFormat(path), formatPrefix) }

// readFormat returns the empty string if the file has no readable header.
func readFormat(path string) string {
	var stored header
	data, err := config.ReadTextFileWithLimit(path, node.MaxRecoveryFileSize)
	if err != nil || json.Unmarshal(data, &stored) != nil {
		return ""
	}
	return stored.Format
}
