package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const anchorCopySuffix = ".snapshot"

type (
	action func(c *testCluster, ctx context.Context, s step) error
	// A nodeAction applies a step to one of its nodes.
	nodeAction func(c *testCluster, ctx context.Context, node int) error
)

// actions has the implementation of each action that a step can name.
var actions = map[string]action{
	// kill, pause and resume send SIGKILL, SIGSTOP and SIGCONT. power_loss is a kill that also drops the unsynced writes.
	"kill":       newFaultAction(workload.ActionKill),
	"pause":      newFaultAction(workload.ActionPause),
	"resume":     newFaultAction(workload.ActionResume),
	"power_loss": (*testCluster).cutPower,
	"start":      (*testCluster).startNodes,
	// A partition drops the packets between sides until heal, and a one-way partition only those to a later side.
	"partition":         (*testCluster).setPartition,
	"partition_one_way": (*testCluster).setPartition,
	"heal":              (*testCluster).setPartition,
	// The value of these four is seconds, disk operations a second, a percentage and milliseconds. No value ends the fault.
	"offset_clock": (*testCluster).offsetClocks,
	"limit_disk":   newSettingAction(func(c *testCluster, node, value int) { c.disks[node].SetLimit(value) }),
	"drop_packets": newSettingAction(func(c *testCluster, node, value int) {
		c.GetNetwork().SetLossRate(c.getNode(node).GetID(), float64(value)/100)
	}),
	"delay_packets": newSettingAction(func(c *testCluster, node, value int) {
		c.GetNetwork().SetDelay(c.getNode(node).GetID(), time.Duration(value)*time.Millisecond)
	}),
	// These copy, delete and restore the data directory, without or with the anchor.
	"snapshot":              newConcurrentAction((*testCluster).takeSnapshot),
	"wipe":                  newDataLossAction(workload.ActionWipe, keepAnchor),
	"wipe_with_anchor":      newDataLossAction(workload.ActionWipe, os.Remove),
	"roll_back":             newDataLossAction(workload.ActionRestoreDisk, keepAnchor),
	"roll_back_with_anchor": newDataLossAction(workload.ActionRestoreDisk, restoreAnchor),
	// delete_history deletes the history segments, and wait_ready waits for /readyz.
	"delete_history": newFaultAction(workload.ActionDeleteHistory),
	"wait_ready":     newFaultAction(workload.ActionWaitReady),
	// upgrade restarts the nodes with the current build, in a cluster that started with --previous-binary.
	"upgrade": (*testCluster).upgradeNodes,
	// These are the steps of a key epoch. The step's nodes rotate, and its value is the replaced operator.
	"approve_epoch": (*testCluster).approveEpoch,
	"start_epoch":   (*testCluster).startEpoch,
	"replace":       newConcurrentAction((*testCluster).replaceOperator),
	"erase_keys":    newConcurrentAction((*testCluster).eraseKeys),
	// This stops the peak workload, which ends by itself at the step's time, so that it still checks its history: see getWorkloadSeconds.
	"stop_background_solana": func(*testCluster, context.Context, step) error { return nil },
}

func newFaultAction(name workload.Action) action {
	return func(c *testCluster, ctx context.Context, s step) error { return c.applyAction(ctx, name, s.Nodes...) }
}

func newSettingAction(set func(c *testCluster, node, value int)) action {
	return func(c *testCluster, _ context.Context, s step) error {
		for _, node := range s.Nodes {
			set(c, node, s.Value)
		}
		return nil
	}
}

func newConcurrentAction(apply nodeAction) action {
	return func(c *testCluster, ctx context.Context, s step) error {
		return runForEachNode(s.Nodes, func(node int) error { return apply(c, ctx, node) })
	}
}

// newDataLossAction returns an action that kills each node, changes its data directory and its anchor, and starts it.
func newDataLossAction(name workload.Action, changeAnchor func(path string) error) action {
	return newConcurrentAction(func(c *testCluster, ctx context.Context, node int) error {
		files := c.getNode(node)
		if err := errors.Join(c.applyAction(ctx, name, node), changeAnchor(files.AnchorFile), c.syncDisk(node)); err != nil {
			return err
		}
		return c.applyAction(ctx, workload.ActionRestart, node)
	})
}

func keepAnchor(string) error         { return nil }
func restoreAnchor(path string) error { return subprocess.Run("cp", path+anchorCopySuffix, path) }

func runForEachNode(nodes []int, run func(node int) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return run(node) })
	}
	return group.Wait()
}

func (c *testCluster) getNode(node int) devcluster.Node { return c.Description().Nodes[node-1] }

func (c *testCluster) applyAction(ctx context.Context, name workload.Action, nodes ...int) error {
	return c.ApplyFault(ctx, workload.Fault{Action: name, Nodes: nodes})
}

// syncDisk keeps a later power loss from undoing the driver's changes to a node's files.
func (c *testCluster) syncDisk(node int) error {
	if image := c.disks[node]; image != nil {
		return image.Sync()
	}
	return nil
}

func (c *testCluster) takeSnapshot(ctx context.Context, node int) error {
	anchorFile := c.getNode(node).AnchorFile
	return errors.Join(
		c.applyAction(ctx, workload.ActionPause, node),
		c.applyAction(ctx, workload.ActionSnapshotDisk, node),
		subprocess.Run("cp", anchorFile, anchorFile+anchorCopySuffix),
		c.applyAction(ctx, workload.ActionResume, node),
		c.syncDisk(node))
}

// cutPower first cuts the nodes' routes, so that their peers see no connection close.
func (c *testCluster) cutPower(ctx context.Context, s step) error {
	c.unpoweredNodes = append(c.unpoweredNodes, s.Nodes...)
	c.updateRoutes()
	return runForEachNode(s.Nodes, func(node int) error {
		return errors.Join(c.applyAction(ctx, workload.ActionKill, node), c.disks[node].DropUnsyncedWrites(), c.disks[node].ChangeBootID())
	})
}

func (c *testCluster) startNodes(ctx context.Context, s step) error {
	c.unpoweredNodes = slices.DeleteFunc(c.unpoweredNodes, func(node int) bool { return slices.Contains(s.Nodes, node) })
	c.updateRoutes()
	return c.applyAction(ctx, workload.ActionRestart, s.Nodes...)
}

func (c *testCluster) setPartition(_ context.Context, s step) error {
	c.partition = s
	c.updateRoutes()
	return nil
}

func (c *testCluster) updateRoutes() {
	partition, unpoweredNodes := c.partition, slices.Clone(c.unpoweredNodes)
	c.GetNetwork().CutRoutes(func(fromID, toID cluster.NodeID) bool {
		from, to := faults.GetNodeNumber(fromID), faults.GetNodeNumber(toID)
		return partition.cutsRoute(from, to) || slices.Contains(unpoweredNodes, from) || slices.Contains(unpoweredNodes, to)
	})
}

// cutsRoute reports whether a partition drops the packets from one node to another.
func (s *step) cutsRoute(from, to int) bool {
	findSide := func(node int) int {
		return slices.IndexFunc(s.Sides, func(side []int) bool { return slices.Contains(side, node) })
	}
	fromSide, toSide := findSide(from), findSide(to)
	return fromSide >= 0 && toSide >= 0 && (fromSide < toSide || fromSide > toSide && s.Action == "partition")
}

func (c *testCluster) offsetClocks(ctx context.Context, s step) error {
	offset := c.clockOffset + time.Duration(s.Value)*time.Second
	return c.ApplyFault(ctx, workload.Fault{Action: workload.ActionSkewClock, Nodes: s.Nodes, ValueMS: new(float64(offset.Milliseconds()))})
}
