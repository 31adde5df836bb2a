package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// overlayDirectoryName is the directory in data_dir that receives what opening a copy writes.
const overlayDirectoryName = ".copy-overlay"

// useCopies opens copies of data directories, and writes nothing there. The node's own store must be open, because its lock
// protects the overlay.
func (p *Participant) useCopies(directories []string, use func([]Store) error) (err error) {
	if len(directories) == 0 {
		return use(nil)
	}
	for _, directory := range directories {
		copyInfo, err := os.Stat(directory)
		if err != nil {
			return err
		}
		if ownInfo, err := os.Stat(p.settings.DataDir); err != nil || os.SameFile(copyInfo, ownInfo) {
			return cmp.Or(err, fmt.Errorf("%s is this node's data_dir: expected a copy of another", directory))
		}
	}
	overlay := filepath.Join(p.settings.DataDir, overlayDirectoryName)
	if err := os.RemoveAll(overlay); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(overlay)) }()
	return p.openCopies(directories, overlay, nil, func(copies []Store) error {
		if !slices.ContainsFunc(copies, func(copied Store) bool { return len(copied.ListShards()) > 0 }) {
			return fmt.Errorf("%s holds no replica: expected a copy of a data_dir", directories[0])
		}
		return use(copies)
	})
}

// openCopies opens the directories that follow those in opened. Each reads the segments that it lacks from the others, and
// then from the node's history_url.
func (p *Participant) openCopies(directories []string, overlay string, opened []Store, use func([]Store) error) error {
	if len(opened) == len(directories) {
		return use(opened)
	}
	var fallbackURLs []string
	for _, other := range directories {
		fallbackURLs = append(fallbackURLs, config.LocateDefaultHistory(other))
	}
	directory, name := directories[len(opened)], filepath.Join(overlay, strconv.Itoa(len(opened)))
	options := storage.Options{DataDir: filepath.Join(name, "data"), AnchorFile: filepath.Join(name, "anchor"), Mode: storage.OpenExisting, OverlaySource: directory}
	return p.useStoreAt(options, config.LocateDefaultHistory(directory), func(copied Store) error {
		return p.openCopies(directories, overlay, append(opened, copied), use)
	}, append(fallbackURLs, p.settings.GetHistoryURL())...)
}

// VerifyBackup checks the states in one of the node's backups as Apply checks those of a copy. The node may be running.
func (p *Participant) VerifyBackup(directory string) (err error) {
	overlay, err := os.MkdirTemp(filepath.Dir(directory), ".verification-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(overlay)) }()
	return p.openCopies([]string{directory}, overlay, nil, func(copies []Store) error {
		for _, shard := range copies[0].ListShards() {
			if err := p.verifyCopiedState(copies[0], shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
		}
		return nil
	})
}
