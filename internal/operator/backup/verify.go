package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// verifyCopy checks the backup at path, and returns its number of wallets. Opening a store changes it, so it opens a clone in
// temporaryDirectory.
func verifyCopy(ctx context.Context, options Options, path, temporaryDirectory string) (walletCount int, err error) {
	settings := *options.Node
	if name, isInside := locateInDataDirectory(&settings, settings.GetHistoryURL()); isInside {
		settings.HistoryURL = filepath.Join(path, name)
	}
	settings.DataDir, settings.AnchorFile, settings.ArchiveDir = filepath.Join(temporaryDirectory, "data"), filepath.Join(temporaryDirectory, "anchor"), ""
	if err := storage.CloneClosedStore(path, settings.DataDir); err != nil {
		return 0, err
	}
	findings, err := node.VerifyData(ctx, &settings, options.Logger)
	if len(findings) > 0 {
		err = errors.Join(err, fmt.Errorf("%s\nRun `cuvane operator verify`. If that finds nothing, the previous backup is damaged: use a new directory", strings.Join(findings, "\n")))
	}
	if err != nil {
		return 0, err
	}
	return node.VerifyShares(ctx, &settings, options.Logger)
}
