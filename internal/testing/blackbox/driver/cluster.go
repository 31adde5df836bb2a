package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/diskimage"
	"github.com/cuvane/cuvane/internal/testing/bench/epochs"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const clusterDirectoryName = "cluster"

// A testCluster is a local cluster that is prepared for the steps of one schedule. Nodes count from 1.
type testCluster struct {
	*faults.Injector
	options
	// clockNodes have an adjustable clock, and previousReleaseNodes still run previousBinary.
	clockNodes, previousReleaseNodes []int
	ceremony                         *epochs.Ceremony
	// disks has the nodes that lose power or get a disk limit.
	disks map[int]*diskimage.Image
	// clockOffset is that of a correct clock.
	clockOffset time.Duration
	// partition is the latest partition or heal.
	partition      step
	unpoweredNodes []int
}

func startCluster(ctx context.Context, s *schedule, o options) (*testCluster, error) {
	c := &testCluster{options: o, disks: map[int]*diskimage.Image{}, clockNodes: s.listNodes("offset_clock")}
	if s.MidnightAt > 0 {
		c.clockNodes = s.listAllNodes()
	}
	directory, shardCount := filepath.Join(o.outputDirectory, clusterDirectoryName), cmp.Or(s.ShardCount, o.shardCount)
	if len(s.listNodes("upgrade")) > 0 {
		c.previousReleaseNodes = s.listAllNodes()
		previous := devcluster.Options{Directory: directory, Binary: o.previousBinary, ShardCount: shardCount, NodesPerOperator: s.NodesPerOperator}
		if _, err := devcluster.Create(ctx, previous); err != nil {
			return nil, fmt.Errorf("create the cluster with --previous-binary=%s: %w", o.previousBinary, err)
		}
	}
	// This fault only makes the injector prepare proxies.
	preparation := &workload.Workload{Faults: []workload.Fault{{Action: workload.ActionPartition, Nodes: s.listAllNodes()}}}
	var diskError, err error
	c.Injector, err = faults.Start(ctx, preparation, devcluster.Options{
		Directory: directory, Binary: filepath.Join(o.binaryDirectory, "cuvane"),
		ShardCount: shardCount, NodesPerOperator: s.NodesPerOperator,
		NodeCommand: func(id cluster.NodeID) []string { return c.buildNodeCommand(faults.GetNodeNumber(id)) },
		EditConfig: func(id cluster.NodeID, settings *config.Node) {
			if slices.Contains(s.plan.Deny.Operators, int(id.Operator())) {
				settings.Deny.Payees = slices.Sorted(maps.Values(s.plan.Deny.Payees))
			}
			node := faults.GetNodeNumber(id)
			if hasLimit := slices.Contains(s.listNodes("limit_disk"), node); hasLimit || slices.Contains(s.listNodes("power_loss"), node) {
				c.disks[node] = diskimage.New(o.outputDirectory, node)
				mode := diskimage.ModePlain
				if hasLimit || o.hasWriteCaches {
					mode = diskimage.ModeWriteCache
				}
				if diskError == nil {
					diskError = c.disks[node].CreateForNode(settings, mode)
				}
			}
			setPeersPinned(settings, !slices.Contains(c.previousReleaseNodes, node))
		},
	}, faults.Commands{})
	if diskError != nil {
		err = fmt.Errorf("power_loss and limit_disk need Linux, root, loop devices and /dev/fuse: %w", diskError)
	}
	if err == nil {
		c.ceremony, err = epochs.NewCeremony(o.outputDirectory, filepath.Join(o.binaryDirectory, "cuvane"), c.Description(), c.syncDisk)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

// close also reports each node that ended without a step's doing.
func (c *testCluster) close() (err error) {
	if c.Injector != nil {
		err = errors.Join(append(c.ListCrashes(), c.Close())...)
	}
	for _, image := range c.disks {
		err = errors.Join(err, image.Close())
	}
	return err
}
