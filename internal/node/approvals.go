package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	// AppliedApprovalInfix follows the name of the key file or the anchor file in that of an applied recovery's approval.
	AppliedApprovalInfix = ".applied-"
	// MaxRecoveryFileSize bounds a report or an approval. It allows for about four million dropped payments, which fit one log write.
	MaxRecoveryFileSize = 1<<31 - 1
)

// StoredApproval is the part of a recovery.SignedPlan that a node needs.
type StoredApproval struct {
	ClusterID api.Hash         `json:"cluster_id"`
	Operator  cluster.Operator `json:"operator"`
	Plans     []struct {
		Shard cluster.Shard `json:"shard"`
		shard.RequiredFreeze
	} `json:"plans"`
	LostShards []cluster.Shard `json:"lost_shards"`
	Successors [][]byte        `json:"successors"`
	Signature  []byte          `json:"signature"`
}

// appliedRecoveries holds shard.Config.AppliedRecoveryTimes, shard.Config.RequiredFreezes and shard.Config.LostShards.
type appliedRecoveries struct {
	times      map[cluster.Shard]uint64
	freezes    map[cluster.Shard]shard.RequiredFreeze
	lostShards []cluster.Shard
	// isDownloaded says that they include those in history_url.
	isDownloaded bool
}

func loadAppliedRecoveries(settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) (appliedRecoveries, error) {
	downloadErr := downloadAppliedApprovals(context.Background(), settings, manifest, segmentReadTimeout)
	if downloadErr != nil { // A node must start while its bucket is down.
		logger.Warn("cannot read the applied approvals in history_url yet, so only those beside key_file and anchor_file count", "error", downloadErr)
	}
	applied, err := readAppliedRecoveries(settings, manifest, logger)
	applied.isDownloaded = downloadErr == nil
	return applied, err
}

func readAppliedRecoveries(settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) (appliedRecoveries, error) {
	applied, latestTime := appliedRecoveries{times: make(map[cluster.Shard]uint64), freezes: make(map[cluster.Shard]shard.RequiredFreeze)}, uint64(0)
	for _, file := range ListSideFilePrefixes(settings.KeyFile, settings.AnchorFile) {
		paths, ignoredPaths, err := ListApprovalFiles(file, AppliedApprovalInfix)
		// Earlier releases need no read permission for these directories.
		if errors.Is(err, fs.ErrPermission) {
			logger.Warn("cannot list the applied approvals, so data from before a recovery can vote", "error", err)
		} else if err != nil {
			return applied, fmt.Errorf("list the applied approvals: %w", err)
		}
		for _, path := range ignoredPaths {
			logger.Warn("a file does not count as an applied approval, because its name does not end in .json", "path", path)
		}
		for _, path := range paths {
			approval, err := ReadStoredApproval(path, manifest)
			if err != nil {
				return applied, fmt.Errorf("applied approval %s: %w; any operator's approval of that recovery can replace it", path, err)
			}
			for _, plan := range approval.Plans {
				if plan.Time > applied.times[plan.Shard] {
					applied.freezes[plan.Shard] = plan.RequiredFreeze
				}
				if applied.times[plan.Shard] = max(applied.times[plan.Shard], plan.Time); plan.Time > latestTime {
					latestTime, applied.lostShards = plan.Time, approval.LostShards
				}
			}
		}
	}
	return applied, nil
}

// ReadStoredApproval fails unless an operator of this cluster has signed the file, because another cluster's cannot be told from
// a damaged one. manifest is the first one: the file has the certificates of its own key epoch.
func ReadStoredApproval(path string, manifest *cluster.Manifest) (StoredApproval, error) {
	data, err := config.ReadTextFileWithLimit(path, MaxRecoveryFileSize)
	if err != nil {
		return StoredApproval{}, err
	}
	return parseStoredApproval(data, manifest)
}

func parseStoredApproval(data []byte, manifest *cluster.Manifest) (approval StoredApproval, _ error) {
	var compact bytes.Buffer
	if err := cmp.Or(json.Unmarshal(data, &approval), json.Compact(&compact, data)); err != nil {
		return approval, err
	}
	if approval.ClusterID == (api.Hash{}) || len(approval.Plans) == 0 {
		return approval, errors.New("cluster_id or plans is missing")
	}
	ownID := manifest.ComputeClusterID()
	if approval.ClusterID != api.Hash(ownID) {
		return approval, fmt.Errorf("cluster_id is %s, expected %s: move the file elsewhere if it belongs to another cluster", approval.ClusterID, api.Hash(ownID))
	}
	manifests, err := cluster.EncodedChain{Manifest: manifest.Encode(), Successors: approval.Successors}.Verify(ownID)
	//guard:reject I8 TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster only=VerifyStatement
	if err != nil || len(approval.Signature) != ed25519.SignatureSize ||
		!manifests.GetNewest().VerifyStatement(approval.Operator, ExtractApprovalStatement(compact.String(), approval.Signature), [ed25519.SignatureSize]byte(approval.Signature)) {
		return approval, errors.New("the signature on the file is invalid")
	}
	return approval, nil
}

// ExtractApprovalStatement returns the signed bytes of an approval: its compact JSON with a null signature.
func ExtractApprovalStatement(compactText string, signature []byte) []byte {
	return []byte(strings.Replace(compactText, `"signature":"`+base64.StdEncoding.EncodeToString(signature)+`"`, `"signature":null`, 1))
}

// ListApprovalFiles returns the paths that start with file and infix. ignoredPaths holds those that do not end in .json,
// such as checksum and backup files.
func ListApprovalFiles(file, infix string) (paths, ignoredPaths []string, _ error) {
	candidates, err := ListFilesWithPrefix(filepath.Dir(file), filepath.Base(file)+infix)
	for _, path := range candidates {
		if filepath.Ext(path) == ".json" {
			paths = append(paths, path)
		} else {
			ignoredPaths = append(ignoredPaths, path)
		}
	}
	return paths, ignoredPaths, err
}

// ListFilesWithPrefix returns no path if directory does not exist.
func ListFilesWithPrefix(directory, prefix string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}
