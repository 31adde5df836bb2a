package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
)

const drainPollInterval = 200 * time.Millisecond

// locateDrainMarker returns the file whose existence tells a node to hold no replica. It lies beside
// the anchor file, which belongs to one node and outlives its data directory.
func locateDrainMarker(settings *config.Node) string { return settings.AnchorFile + ".drain" }

// StartDrain makes the node hand its replicas to its operator's other nodes, also after a restart.
func StartDrain(settings *config.Node) error {
	return writeFileDurably(locateDrainMarker(settings), []byte("Remove this file with `cuvane operator drain --cancel`.\n"))
}

// CancelDrain lets the node take replicas again.
func CancelDrain(settings *config.Node) error {
	path := locateDrainMarker(settings)
	if err := cmp.Or(os.Remove(path), config.SyncParentDirectory(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (n *Node) readDrainMarker() error {
	_, err := os.Stat(locateDrainMarker(n.settings))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the drain marker: %w", err)
	}
	if isMarked := err == nil; n.isDraining.Swap(isMarked) != isMarked {
		n.set.SetDraining(isMarked)
		n.logger.Info("the drain marker changed", "draining", isMarked)
	}
	return nil
}
