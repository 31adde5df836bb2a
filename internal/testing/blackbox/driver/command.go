package main

// This file decides which program a node runs, and in which environment.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// bootIDScript runs its arguments with the boot ID in the disk's directory $0, in its own mount namespace.
// It unmounts the other disks there, because their file systems would otherwise outlive a power loss.
const bootIDScript = `for disk in "${0%-*}"-*; do [ "$disk" = "$0" ] || umount --quiet "$disk/mount" "$disk/limited"; done
mount --bind "$0/` + bootIDFileName + `" /proc/sys/kernel/random/boot_id && exec "$@"`

const bootIDFileName = "boot-id"

func (c *testCluster) buildNodeCommand(node int) (command []string) {
	if image := c.disks[node]; image != nil && image.hasBootID {
		command = []string{"unshare", "--mount", "sh", "-c", bootIDScript, image.directory}
	}
	switch {
	case slices.Contains(c.previousReleaseNodes, node):
		return append(command, c.previousBinary, "node")
	case slices.Contains(c.clockNodes, node):
		clockFile := faults.GetClockPath(filepath.Join(c.outputDirectory, clusterDirectoryName), node)
		return append(command, filepath.Join(c.binaryDirectory, "cuvane-bench"), "skewed-node", "--clock-file", clockFile)
	}
	return append(command, filepath.Join(c.binaryDirectory, "cuvane"), "node")
}

// changeBootID makes the node's next start look like one after a reboot.
func (d *diskImage) changeBootID() error {
	var id [16]byte
	_, _ = rand.Read(id[:]) // It never returns an error.
	d.hasBootID = true
	return os.WriteFile(filepath.Join(d.directory, bootIDFileName), fmt.Appendf(nil, "%x-%x-%x-%x-%x\n", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), 0o600)
}

// upgradeNodes stops the nodes, and starts them with the current build.
func (c *testCluster) upgradeNodes(ctx context.Context, s step) error {
	c.previousReleaseNodes = slices.DeleteFunc(c.previousReleaseNodes, func(node int) bool { return slices.Contains(s.Nodes, node) })
	err := runForEachNode(s.Nodes, func(node int) error {
		path := c.getNode(node).ConfigFile
		settings, err := config.Load(path)
		if err != nil {
			return err
		}
		setPeersPinned(settings, true)
		return errors.Join(c.applyAction(ctx, workload.ActionStop, node), settings.Save(path))
	})
	return errors.Join(err, c.startNodes(ctx, s))
}

// setPeersPinned keeps a node from bypassing the proxies. The previous release rejects that setting.
func setPeersPinned(settings *config.Node, isPinned bool) {
	for index := range settings.Peers {
		settings.Peers[index].IsPinned = isPinned
	}
}
