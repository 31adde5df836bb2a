package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// These are in data_dir. A command holds the lock of data_dir for as long as it uses the clone.
const cloneDirectoryName, backupTimeFileName = "backup-clone", "backup-time"

var cloneRequest = requestKind{"backup", ".clone-", ".cloned-"}

// LockDirectory returns an error that matches storage.ErrLocked if the lock is held. It excludes only its other callers.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// UseStoreClone calls use with a directory that holds the result of storage.Store.Clone for a running or stopped node.
// It waits for any other such call.
func UseStoreClone(ctx context.Context, settings *config.Node, logger *slog.Logger, use func(directory string) error) (err error) {
	lock, err := LockDirectory(settings.DataDir)
	for ; errors.Is(err, storage.ErrLocked) && ctx.Err() == nil; lock, err = LockDirectory(settings.DataDir) {
		time.Sleep(requestPollInterval)
	}
	if err != nil {
		return fmt.Errorf("data_dir: %w", err)
	}
	directory := filepath.Join(settings.DataDir, cloneDirectoryName)
	defer func() { err = errors.Join(err, os.RemoveAll(directory), lock.Close()) }()
	// The node would answer a killed command's request too, and replace the clone while it is in use.
	if err := cloneRequest.withdrawAll(settings.AnchorFile); err != nil {
		return err
	}
	if _, err := cloneRequest.submit(ctx, settings, func() (*requestReport, error) {
		manifest, err := config.LoadManifest(settings.ManifestFile)
		if err != nil {
			return nil, err
		}
		segments, err := OpenOfflineHistory(manifest, settings.GetHistoryURL())
		if err != nil {
			return nil, err
		}
		store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
		if err != nil {
			return nil, err
		}
		report := cloneStore(store, settings, newHistoryGetter(store, segments), false)
		return report, store.Close()
	}); err != nil {
		return err
	}
	return use(directory)
}

// cloneStore takes the result of shard.Set.HasAllReplicas, which is false for a stopped node.
func cloneStore(store *storage.Store, settings *config.Node, getHistory historyGetter, hasAllReplicas bool) *requestReport {
	shards := store.ListShards()
	// The backup of a node that is drained, or whose siblings hold all voters, is empty. It thus supersedes those with keys and
	// data that the node has given up.
	if _, err := os.Stat(locateDrainMarker(settings)); len(shards) == 0 && err != nil && !hasAllReplicas {
		return &requestReport{Error: fmt.Sprintf("data_dir = %q holds no replica to back up, and no other node of this operator is known to hold them all", settings.DataDir)}
	}
	// It would count as the newest backup, and supersede later data.
	if store.IsRestored() {
		return &requestReport{Error: fmt.Sprintf(
			"data_dir = %q has no anchor, so it counts as a restored backup: repeat the backup once the node has been ready", settings.DataDir)}
	}
	directory := filepath.Join(settings.DataDir, cloneDirectoryName)
	if err := errors.Join(os.RemoveAll(directory), store.Clone(directory)); err != nil {
		return &requestReport{Error: fmt.Sprint("clone the store: ", err)}
	}
	// This follows the clone, during which the store may quarantine a shard.
	switch isRebuilding, err := store.IsRebuilding(); {
	case err != nil:
		return &requestReport{Error: err.Error()}
	case isRebuilding:
		return &requestReport{Error: fmt.Sprintf(
			"data_dir = %q lacks replicas that the node has yet to obtain: repeat the backup once it has run until it votes in all its shards", settings.DataDir)}
	}
	if err := checkSegmentsStored(shards, getHistory); err != nil {
		return &requestReport{Error: fmt.Sprintf("a backup could not restore old payments, so repeat it once `cuvane status` reports nothing about this node's history: %v", err)}
	}
	return new(requestReport)
}

// checkSegmentsStored follows a clone of shards. A catalog only grows, so it covers that of the clone.
func checkSegmentsStored(shards []cluster.Shard, getHistory historyGetter) error {
	for _, id := range shards {
		replica := getHistory(id)
		if replica == nil {
			return fmt.Errorf("shard %d has left the node during the backup", id)
		}
		if err := replica.CheckSegmentsStored(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) newBackupTask() *task {
	backups := cloneRequest.newTask(n.settings.AnchorFile, func(context.Context) *requestReport {
		return cloneStore(n.store, n.settings, n.getHistory, n.set.HasAllReplicas())
	})
	answerRequests := backups.run
	backups.run = func(ctx context.Context) error {
		return errors.Join(n.store.FinishRebuild(n.set.HasAllReplicas), answerRequests(ctx), removeAbandonedClone(n.settings.DataDir))
	}
	return backups
}

// removeAbandonedClone frees the space that the clone of a killed command would hold as the store changes.
func removeAbandonedClone(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, cloneDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	switch lock, err := LockDirectory(dataDirectory); {
	case errors.Is(err, storage.ErrLocked):
		return nil
	case err != nil:
		return err
	default:
		return errors.Join(os.RemoveAll(directory), lock.Close())
	}
}

// RecordBackup stores the time at which the node's latest complete backup started.
func RecordBackup(settings *config.Node, startedAt time.Time) error {
	return writeFileDurably(filepath.Join(settings.DataDir, backupTimeFileName), strconv.AppendInt(nil, startedAt.Unix(), 10))
}

// readBackupTime returns the Unix time of RecordBackup, or zero.
func readBackupTime(settings *config.Node) int64 {
	return readNumberFile(filepath.Join(settings.DataDir, backupTimeFileName))
}

// readNumberFile returns zero for a missing or invalid file.
func readNumberFile(path string) int64 {
	text, _ := os.ReadFile(path)
	number, _ := strconv.ParseInt(string(text), 10, 64)
	return number
}
