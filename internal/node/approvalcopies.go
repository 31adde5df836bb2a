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
	"path/filepath"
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

func formatApprovalName(manifest *cluster.Manifest, suffix string) string {
	return formatApprovalPrefix(manifest) + strings.TrimPrefix(suffix, AppliedApprovalInfix)
}

// UploadAppliedApproval stores the file whose name beside key_file ends with suffix, which starts with AppliedApprovalInfix.
func UploadAppliedApproval(settings *config.Node, manifest *cluster.Manifest, suffix string, data []byte) error {
	store, err := openSegmentStore(settings.GetHistoryURL())
	if err != nil {
		return err
	}
	return store.Put(formatApprovalName(manifest, suffix), data)
}

// DownloadAppliedApprovals writes the applied approvals that only history_url has beside key_file. It skips invalid ones,
// which would keep the node from starting, and then returns an error.
func DownloadAppliedApprovals(settings *config.Node, manifest *cluster.Manifest) error {
	return downloadAppliedApprovals(context.Background(), settings, manifest, segmentWriteTimeout)
}

// listUploadedApprovals returns the size of each applied approval in history_url by its object's name.
func listUploadedApprovals(ctx context.Context, store segmentStore, manifest *cluster.Manifest, timeout time.Duration) (map[string]int64, error) {
	sizes := make(map[string]int64)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := store.objects.List(ctx, formatApprovalPrefix(manifest), func(name string, size int64) error {
		sizes[name] = size
		return nil
	})
	return sizes, err
}

func downloadAppliedApprovals(ctx context.Context, settings *config.Node, manifest *cluster.Manifest, listTimeout time.Duration) error {
	store, err := openSegmentStore(settings.GetHistoryURL())
	if err != nil {
		return err
	}
	sizes, err := listUploadedApprovals(ctx, store, manifest, listTimeout)
	if err != nil {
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

// uploadAppliedApprovals stores the applied approvals that history_url lacks, as after an outage during `recover apply`.
func uploadAppliedApprovals(ctx context.Context, settings *config.Node, manifest *cluster.Manifest) error {
	pathsByName := make(map[string]string)
	for _, file := range ListSideFilePrefixes(settings.KeyFile, settings.AnchorFile) {
		paths, _, err := ListApprovalFiles(file, AppliedApprovalInfix)
		if err != nil && !errors.Is(err, fs.ErrPermission) { // readAppliedRecoveries warns of that.
			return err
		}
		for _, found := range paths {
			pathsByName[formatApprovalName(manifest, strings.TrimPrefix(filepath.Base(found), filepath.Base(file)))] = found
		}
	}
	store, err := openSegmentStore(settings.GetHistoryURL())
	if err != nil || len(pathsByName) == 0 {
		return err
	}
	sizes, err := listUploadedApprovals(ctx, store, manifest, segmentWriteTimeout)
	if err != nil {
		return err
	}
	for name, found := range pathsByName {
		if _, isUploaded := sizes[name]; isUploaded {
			continue
		}
		data, err := config.ReadTextFileWithLimit(found, MaxRecoveryFileSize)
		if err == nil {
			_, err = parseStoredApproval(data, manifest)
		}
		if err == nil {
			err = store.Put(name, data)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", found, err)
		}
	}
	return nil
}

// newApprovalsTask repeats the download and the upload of the applied approvals until each has succeeded.
func (n *Node) newApprovalsTask() *task {
	isDownloaded, isUploaded := n.recoveries.isDownloaded, false
	return &task{name: "approvals", interval: time.Second, getStall: reportNoStall, run: func(ctx context.Context) error {
		var downloadErr, uploadErr error
		if !isDownloaded {
			downloadErr = n.repeatApprovalDownload(ctx)
		}
		if !isUploaded {
			uploadErr = uploadAppliedApprovals(ctx, n.settings, n.manifest)
		}
		if isDownloaded, isUploaded = downloadErr == nil, uploadErr == nil; isDownloaded && !isUploaded {
			return fmt.Errorf("store the applied approvals in history_url: %w", uploadErr)
		}
		return downloadErr
	}}
}

// repeatApprovalDownload stops the node if history_url reveals a recovery which a replica lacks.
func (n *Node) repeatApprovalDownload(ctx context.Context) error {
	downloadErr := downloadAppliedApprovals(ctx, n.settings, n.manifest, segmentWriteTimeout)
	applied, err := readAppliedRecoveries(n.settings, n.manifest, slog.New(slog.DiscardHandler))
	for id, recoveryTime := range applied.times {
		if status := n.set.GetShards()[id].GetStatus(); recoveryTime > n.recoveries.times[id] && status.IsHosted && status.RecoveryTime < recoveryTime {
			n.fail(fmt.Errorf("history_url has the approval of a recovery that shard %d lacks: it is now beside key_file, so start the node again", id))
		}
	}
	if downloadErr != nil {
		return fmt.Errorf("read the applied approvals in history_url: %w", downloadErr)
	}
	return err
}
