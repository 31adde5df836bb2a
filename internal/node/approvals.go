package node

import (
	"bytes"
	"cmp"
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
		Time  uint64        `json:"time"`
	} `json:"plans"`
	Successors [][]byte `json:"successors"`
	Signature  []byte   `json:"signature"`
}

// loadAppliedRecoveryTimes returns shard.Config.AppliedRecoveryTimes. It skips the approvals of other clusters.
func loadAppliedRecoveryTimes(settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) (map[cluster.Shard]uint64, error) {
	recoveryTimes := make(map[cluster.Shard]uint64)
	for _, file := range []string{settings.KeyFile, settings.AnchorFile} {
		paths, ignoredPaths, err := ListApprovalFiles(file, AppliedApprovalInfix)
		// Earlier releases need no read permission for these directories.
		if errors.Is(err, fs.ErrPermission) {
			logger.Warn("cannot list the applied approvals, so data from before a recovery can vote", "error", err)
		} else if err != nil {
			return nil, fmt.Errorf("list the applied approvals: %w", err)
		}
		for _, path := range ignoredPaths {
			logger.Warn("a file does not count as an applied approval, because its name does not end in .json", "path", path)
		}
		for _, path := range paths {
			approval, isOwn, err := ReadStoredApproval(path, manifest)
			if err != nil {
				return nil, fmt.Errorf("applied approval %s: %w; any operator's approval of that recovery can replace it", path, err)
			}
			if !isOwn {
				logger.Warn("ignoring the applied approval of another cluster", "path", path, "cluster_id", approval.ClusterID)
				continue
			}
			for _, plan := range approval.Plans {
				recoveryTimes[plan.Shard] = max(recoveryTimes[plan.Shard], plan.Time)
			}
		}
	}
	return recoveryTimes, nil
}

// ReadStoredApproval fails if the file is damaged. isOwn is false for the file of another cluster, which it cannot verify.
// manifest is the first one: the file has the certificates of its own key epoch.
func ReadStoredApproval(path string, manifest *cluster.Manifest) (approval StoredApproval, isOwn bool, _ error) {
	data, err := config.ReadTextFileWithLimit(path, MaxRecoveryFileSize)
	var compact bytes.Buffer
	if err := cmp.Or(err, json.Unmarshal(data, &approval), json.Compact(&compact, data)); err != nil {
		return approval, false, err
	}
	if approval.ClusterID == (api.Hash{}) || len(approval.Plans) == 0 {
		return approval, false, errors.New("cluster_id or plans is missing")
	}
	// With the own ID in the statement, a valid signature distinguishes a damaged cluster_id from that of another cluster.
	ownID := api.Hash(manifest.ComputeClusterID())
	statement := ExtractApprovalStatement(strings.Replace(compact.String(), approval.ClusterID.String(), ownID.String(), 1), approval.Signature)
	manifests, err := cluster.EncodedChain{Manifest: manifest.Encode(), Successors: approval.Successors}.Verify(cluster.ID(ownID))
	isValid := err == nil && len(approval.Signature) == ed25519.SignatureSize &&
		manifests.GetNewest().VerifyStatement(approval.Operator, statement, [ed25519.SignatureSize]byte(approval.Signature))
	isOwn = approval.ClusterID == ownID
	//guard:reject I8 TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster
	if isOwn != isValid {
		return approval, false, fmt.Errorf("the signature on the file is invalid for its cluster_id %s", approval.ClusterID)
	}
	return approval, isOwn, nil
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
