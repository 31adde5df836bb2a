// Package recovery restarts the shards that have lost three or more voters, or whose log has forked.
//
// It has three steps, which run on stopped nodes and exchange only public files. Inspect describes each copy of a log
// that a node has: live, a backup or quarantined. Approve signs a plan that continues each shard from one copy, its source.
// Apply carries out a plan that three operators signed, and verifies each state that comes from such a source or has no anchor.
//
// The source becomes its shard's only voter. The write that does this also appends a logformat.FreezeAll, so the freeze precedes
// every later entry: other replicas may have committed payments and policy changes that the source lacks. They may also have replaced
// its last entries, so a logformat.Recovery names the seals that are known to be committed. It also has the reported votes of direct rounds.
//
// Approve proposes the most up-to-date copy. After a fork it proposes none: Inspect runs a second time and compares each copy with the
// heads of all first reports, and the operators name the source. The plan then consumes the request IDs that the dropped logs have sealed.
package recovery

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

// The formats of the two kinds of file.
const (
	formatPrefix   = "cuvane-recovery-"
	reportFormat   = "cuvane-recovery-report-v5"
	approvalFormat = "cuvane-recovery-approval-v5"
)

// header starts each file.
type header struct {
	Format    string   `json:"format"`
	ClusterID api.Hash `json:"cluster_id"`
}

// Participant is one node's part in a recovery.
type Participant struct {
	// Sources overrides the proposals of Approve. Inspect then lists every seal that those copies lack.
	Sources Sources
	// VerifiesAllHistory makes Apply and VerifyBackup ignore certified states.
	VerifiesAllHistory bool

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
	// certifiedStates holds the stored states that a certificate has verified.
	certifiedStates map[disk.State]bool
}

// A StateVerifier returns an error if the signatures in a shard's state do not support it.
type StateVerifier func(*cluster.Manifest, cluster.Shard, disk.Reader) error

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
		certifiedStates: make(map[disk.State]bool),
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
