package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

// history_url holds a second copy of each applied approval. It is a part of each backup, or else outlives the machine and is
// shared with its operator's other nodes. So data from before a recovery can learn of it without a hand-copied file.

func formatApprovalPrefix(manifest *cluster.Manifest) string {
	clusterID := manifest.ComputeClusterID()
	return fmt.Sprintf("%x/approvals/", clusterID[:8])
}

// UploadAppliedApproval stores the file whose name beside key_file ends with suffix, which starts with AppliedApprovalInfix.
func UploadAppliedApproval(settings *config.Node, manifest *cluster.Manifest, suffix string, data []byte) error {
	store, err := openSegmentStore(settings.GetHistoryURL())
	if err != nil {
		return err
	}
	return store.Put(formatApprovalPrefix(manifest)+strings.TrimPrefix(suffix, AppliedApprovalInfix), data)
}

// DownloadAppliedApprovals writes the applied approvals that only history_url has beside key_file. It skips invalid ones,
// which would keep the node from starting, and then returns an error.
func DownloadAppliedApprovals(settings *config.Node, manifest *cluster.Manifest) error {
	return downloadAppliedApprovals(context.Background(), settings, manifest, segmentWriteTimeout)
}

func downloadAppliedApprovals(ctx context.Context, settings *config.Node, manifest *cluster.Manifest, listTimeout time.Duration) error {
	store, err := openSegmentStore(settings.GetHistoryURL())
	if err != nil {
		return err
	}
	sizes := make(map[string]int64)
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if err := store.objects.List(ctx, formatApprovalPrefix(manifest), func(name string, size int64) error {
		sizes[name] = size
		return nil
	}); err != nil {
		return err
	}
	var errs []error
	for name, size := range sizes {
		suffix := AppliedApprovalInfix + path.Base(name)
		if slices.ContainsFunc(ListSideFilePrefixes(settings.KeyFile, settings.AnchorFile), func(file string) bool {
			_, err := os.Stat(file + suffix)
			return !errors.Is(err, fs.ErrNotExist)
		}) {
			continue
		}
		data, err := store.ReadBulkRange(name, 0, int(min(max(size, 1), MaxRecoveryFileSize)))
		if err == nil {
			_, err = parseStoredApproval(data, manifest)
		}
		if err == nil {
			err = WriteSideFile(settings.KeyFile, settings.AnchorFile, suffix, data)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s in history_url: %w", name, err))
		}
	}
	return cmp.Or(errs...)
}

// newApprovalsTask repeats a download that failed at the start, and stops the node if that reveals a recovery which a replica lacks.
func (n *Node) newApprovalsTask() *task {
	isDownloaded := n.recoveries.isDownloaded
	return &task{name: "approvals", interval: time.Second, getStall: reportNoStall, run: func(ctx context.Context) error {
		if isDownloaded {
			return nil
		}
		downloadErr := downloadAppliedApprovals(ctx, n.settings, n.manifest, segmentWriteTimeout)
		applied, err := readAppliedRecoveries(n.settings, n.manifest, slog.New(slog.DiscardHandler))
		for id, recoveryTime := range applied.times {
			if status := n.set.GetShards()[id].GetStatus(); recoveryTime > n.recoveries.times[id] && status.IsHosted && status.RecoveryTime < recoveryTime {
				n.fail(fmt.Errorf("history_url has the approval of a recovery that shard %d lacks: it is now beside key_file, so start the node again", id))
			}
		}
		if isDownloaded = downloadErr == nil && err == nil; downloadErr != nil {
			return fmt.Errorf("read the applied approvals in history_url: %w", downloadErr)
		}
		return err
	}}
}
