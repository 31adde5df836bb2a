package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	verifiedMarkerName = "backup-verified"
	// sampleSize bounds the files that an incremental verification reads again, in order to notice a failing disk.
	sampleSize = 64 << 20
)

// selectFiles returns the storefs.Pass.Selection for copier's backup: its new files, and a random sample of the others. That is
// nil, for all files, unless the previous backup was verified.
func selectFiles(options Options, copier *treeCopier) map[string]bool {
	if _, err := os.Stat(filepath.Join(copier.previous, verifiedMarkerName)); err != nil || copier.previous == "" || options.IsFull {
		return nil
	}
	selection, remainingSize := make(map[string]bool), int64(sampleSize)
	for _, name := range copier.copiedNames {
		selection[name] = true
	}
	for _, index := range rand.Perm(len(copier.sharedFiles)) {
		if file := copier.sharedFiles[index]; file.size <= remainingSize {
			selection[file.name], remainingSize = true, remainingSize-file.size
		}
	}
	return selection
}

// Verify checks the backup options.Directory, or the newest one in it, with keyFiles alone.
func Verify(ctx context.Context, options Options, keyFiles *secrets.Store) (_ []node.VerifiedShard, err error) {
	directory, err := options.resolveDirectory()
	if err != nil {
		return nil, err
	}
	newest, err := findNewestBackup(directory)
	if err != nil {
		return nil, err
	}
	path := cmp.Or(newest, directory)
	if _, err := time.Parse(nameLayout, filepath.Base(path)); err != nil {
		return nil, errors.New("it neither is nor contains a backup")
	}
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(path), ".verification-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()
	return verifyCopy(ctx, options, keyFiles, path, temporaryDirectory, nil)
}

// verifyNewCopy is verifyCopy with the node's key files. It marks the backup as verified, and returns the number of wallets.
func verifyNewCopy(ctx context.Context, options Options, path, temporaryDirectory string, selection map[string]bool) (walletCount int, _ error) {
	keyring, err := options.Node.LoadKeyring()
	if err != nil {
		return 0, err
	}
	shards, err := verifyCopy(ctx, options, keyring.Store, path, temporaryDirectory, selection)
	if err != nil {
		return 0, errors.Join(append([]error{err}, keyring.Problems...)...)
	}
	for _, shard := range shards {
		walletCount += shard.WalletCount
	}
	return walletCount, storefs.WriteFile(vfs.Default, filepath.Join(path, verifiedMarkerName), nil)
}

// verifyCopy checks the backup at path. Opening a store changes it, so it opens a clone in temporaryDirectory.
func verifyCopy(
	ctx context.Context, options Options, keyFiles *secrets.Store, path, temporaryDirectory string, selection map[string]bool,
) ([]node.VerifiedShard, error) {
	settings := *options.Node
	if name, isInside := locateInDataDirectory(&settings, settings.GetHistoryURL()); isInside {
		settings.HistoryURL = filepath.Join(path, name)
	}
	settings.ArchiveDir = (&config.Node{DataDir: path}).GetLocalArchiveDir()
	settings.DataDir, settings.AnchorFile = filepath.Join(temporaryDirectory, "data"), filepath.Join(temporaryDirectory, "anchor")
	if err := storage.CloneClosedStore(path, settings.DataDir); err != nil {
		return nil, err
	}
	findings, err := node.VerifySelectedData(ctx, &settings, options.Logger, selection)
	if len(findings) > 0 {
		err = errors.Join(err, fmt.Errorf("%s\nRun `cuvane operator verify`. If that finds nothing, the previous backup is damaged: use a new directory", strings.Join(findings, "\n")))
	}
	if err != nil {
		return nil, err
	}
	return node.VerifyShares(ctx, &settings, keyFiles, options.Logger)
}
