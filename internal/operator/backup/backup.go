// Package backup copies the data directory of a running or stopped node, and verifies such a copy.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	nameLayout = "20060102T150405.000Z"
	// A backup has this name until it is complete and has passed any verification.
	unfinishedName = ".unfinished"
)

// Options configures Create.
type Options struct {
	Node *config.Node
	// Directory receives one subdirectory for each backup.
	Directory    string
	ShouldVerify bool
	// IsFull makes a verification read the segments and archives that the previous backup has verified too.
	IsFull bool
	Logger *slog.Logger
}

// Result describes a backup.
type Result struct {
	Path string
	// SharedSize counts the bytes of the files that are hard links to the previous backup.
	CopiedSize, SharedSize int64
	// WalletCount is the number of wallets whose share the verification has opened.
	WalletCount int
	// IsIncremental says that the verification may have skipped segments or archives.
	IsIncremental bool
}

func (o *Options) resolveDirectory() (string, error) {
	directory, err := filepath.Abs(o.Directory)
	if _, isInside := locateInDataDirectory(o.Node, directory); isInside {
		return "", fmt.Errorf("the backup directory %s is inside data_dir, expected one on another disk", directory)
	}
	return directory, err
}

// Create adds a backup to options.Directory. It changes no earlier one.
func Create(ctx context.Context, options Options) (result Result, err error) {
	directory, err := options.resolveDirectory()
	if err != nil {
		return result, err
	}
	if err := storefs.CreateDirectory(vfs.Default, directory); err != nil {
		return result, err
	}
	lock, err := node.LockDirectory(directory)
	if err != nil {
		return result, fmt.Errorf("another backup may be running: %w", err)
	}
	defer lock.Close()
	unfinished := filepath.Join(directory, unfinishedName)
	defer func() { err = errors.Join(err, os.RemoveAll(unfinished)) }()
	previous, err := findNewestBackup(directory)
	if err := errors.Join(err, os.RemoveAll(unfinished)); err != nil {
		return result, err
	}

	startedAt, copier := time.Now(), treeCopier{target: filepath.Join(unfinished, "data"), previous: previous}
	if err := copyData(ctx, options, &copier); err != nil {
		return result, err
	}
	result = Result{Path: filepath.Join(directory, startedAt.UTC().Format(nameLayout)), CopiedSize: copier.copiedSize, SharedSize: copier.sharedSize}
	if options.ShouldVerify {
		selection := selectFiles(options, &copier)
		result.IsIncremental = selection != nil
		if result.WalletCount, err = verifyNewCopy(ctx, options, copier.target, filepath.Join(unfinished, "verification"), selection); err != nil {
			return result, fmt.Errorf("the new backup failed its verification and was removed: %w", err)
		}
	}
	if err := errors.Join(os.Rename(copier.target, result.Path), storefs.SyncDirectory(vfs.Default, directory)); err != nil {
		return result, err
	}
	return result, node.RecordBackup(options.Node, startedAt)
}

func copyData(ctx context.Context, options Options, copier *treeCopier) error {
	// A certified state verifies only later states, so it comes first.
	if err := copyFromDataDirectory(ctx, options.Node, copier, filepath.Join(options.Node.DataDir, certificates.DirectoryName)); err != nil {
		return err
	}
	err := node.UseStoreClone(ctx, options.Node, options.Logger, func(clone string) error { return copier.copyDirectory(ctx, clone, ".") })
	if err != nil {
		return err
	}
	if err := copier.copyFile(filepath.Join(options.Node.DataDir, node.JoiningEpochFile), node.JoiningEpochFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A state refers only to segments that were stored before, and a log continues only earlier archives, so they come second.
	segments := options.Node.GetHistoryURL()
	if name, _ := locateInDataDirectory(options.Node, segments); name == "." {
		return fmt.Errorf("history_url = %q is data_dir, expected a directory of its own", segments)
	}
	return errors.Join(copyFromDataDirectory(ctx, options.Node, copier, segments), copyFromDataDirectory(ctx, options.Node, copier, options.Node.GetLocalArchiveDir()))
}

// copyFromDataDirectory does nothing unless location is an existing directory inside data_dir.
func copyFromDataDirectory(ctx context.Context, settings *config.Node, copier *treeCopier, location string) error {
	name, isInside := locateInDataDirectory(settings, location)
	if !isInside {
		return nil
	}
	if exists, err := storefs.CheckExists(vfs.Default, location); !exists {
		return err
	}
	return copier.copyDirectory(ctx, location, name)
}

// locateInDataDirectory returns the path of location relative to data_dir. A URL is not inside it.
func locateInDataDirectory(settings *config.Node, location string) (name string, isInside bool) {
	name, err := filepath.Rel(settings.DataDir, location)
	return name, err == nil && filepath.IsLocal(name)
}

// findNewestBackup returns "" if directory has none.
func findNewestBackup(directory string) (string, error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range slices.Backward(entries) {
		if _, err := time.Parse(nameLayout, entry.Name()); err == nil {
			return filepath.Join(directory, entry.Name()), nil
		}
	}
	return "", err
}
