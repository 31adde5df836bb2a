package main

// This file decides which program a node runs, and in which environment.

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

func (c *testCluster) buildNodeCommand(node int) (command []string) {
	if image := c.disks[node]; image != nil {
		command = image.GetCommandPrefix()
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
