package node

import (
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
	// MaxRecoveryFileSize bounds a report or an approval. The heads of a log with 10^12 entries take about 70 KiB.
	MaxRecoveryFileSize = cluster.MaxShardCount * (128 << 10)
)

// appliedApproval is the part of a recovery.Approval that a node needs. Package recovery verifies a file before it stores it.
type appliedApproval struct {
	ClusterID api.Hash `json:"cluster_id"`
	Plans     []struct {
		Shard cluster.Shard `json:"shard"`
		Time  uint64        `json:"time"`
	} `json:"plans"`
}

// loadAppliedEpochTimes returns shard.Config.AppliedEpochTimes. It skips the approvals of other clusters.
func loadAppliedEpochTimes(settings *config.Node, clusterID cluster.ID, logger *slog.Logger) (map[cluster.Shard]uint64, error) {
	epochTimes := make(map[cluster.Shard]uint64)
	for _, file := range []string{settings.KeyFile, settings.AnchorFile} {
		paths, err := ListFilesWithPrefix(filepath.Dir(file), filepath.Base(file)+AppliedApprovalInfix)
		// Earlier releases need no read permission for these directories.
		if errors.Is(err, fs.ErrPermission) {
			logger.Warn("cannot list the applied approvals, so data from before a recovery can vote", "error", err)
		} else if err != nil {
			return nil, fmt.Errorf("list the applied approvals: %w", err)
		}
		for _, path := range paths {
			approval, err := readAppliedApproval(path)
			if err != nil {
				return nil, fmt.Errorf("applied approval %s: %w; any operator's approval of that recovery can replace it", path, err)
			}
			if approval.ClusterID != api.Hash(clusterID) {
				continue
			}
			for _, plan := range approval.Plans {
				epochTimes[plan.Shard] = max(epochTimes[plan.Shard], plan.Time)
			}
		}
	}
	return epochTimes, nil
}

func readAppliedApproval(path string) (approval appliedApproval, _ error) {
	data, err := config.ReadTextFileWithLimit(path, MaxRecoveryFileSize)
	if err == nil {
		err = json.Unmarshal(data, &approval)
	}
	if err == nil && (approval.ClusterID == api.Hash{} || len(approval.Plans) == 0) {
		err = errors.New("cluster_id or plans is missing")
	}
	return approval, err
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
