// Package faults applies a workload's fault actions to the processes, sockets and files of a local
// cluster. All of it happens outside the nodes, so a production node has no fault controls.
package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/diskimage"
	"github.com/cuvane/cuvane/internal/testing/bench/epochs"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// readyTimeout bounds how long a node may take to catch up.
const readyTimeout = 2 * time.Minute

// snapshotSuffix names the copy of a data directory. Its hard links need the same file system.
const snapshotSuffix = ".snapshot"

// Injector is a local cluster that is prepared for a list of faults. Nodes count from 1.
type Injector struct {
	*devcluster.Cluster
	directory string
	faults    []workload.Fault // by time
	network   networkControl
	seed      int64
	binary    string
	// controls is indexed by node, from 0.
	controls []nodeControl
	// ceremony is nil until an operator is replaced.
	ceremony *epochs.Ceremony

	mutex  sync.Mutex
	isDown map[int]bool
	// expectedExits counts the processes of each node that the injector ended and HandleExit has not seen.
	expectedExits map[cluster.NodeID]int
	crashes       []error
	effects       []Effect
	isPaused      map[int]bool
	hasBadClock   map[int]bool
}

// nodeControl holds what the faults of one node need.
type nodeControl struct {
	// process is held while a fault or a burst of steal acts on the node's process.
	process sync.Mutex
	stealer *stealer
	// disk is nil unless a fault needs it.
	disk *diskimage.Image
}

// An Effect is the measurement of a fault whose strength depends on the machine.
type Effect struct {
	Node int `json:"node"`
	// StolenShare is the fraction of a steal's time in which the process was seen to be stopped.
	StolenShare float64 `json:"stolen_share,omitzero"`
	// SyncMS is the fastest durable write after the start of a slow_sync.
	SyncMS workload.Milliseconds `json:"sync_ms,omitzero"`
}

// GetNodeNumber returns a node's position in devcluster.Description.Nodes, from 1.
func GetNodeNumber(id cluster.NodeID) int {
	return int(id.Number()-1)*cluster.OperatorCount + int(id.Operator())
}

func (i *Injector) getNode(node int) devcluster.Node { return i.Description().Nodes[node-1] }

// GetClockPath returns the file that holds the offset of a node's clock, in the cluster's directory.
func GetClockPath(directory string, node int) string {
	return filepath.Join(directory, fmt.Sprintf("clock-%d", node))
}

// listNodes returns the nodes that faults with one of the actions name.
func (i *Injector) listNodes(actions ...workload.Action) (nodes []int) {
	for _, fault := range i.faults {
		if slices.Contains(actions, fault.Action) {
			nodes = append(nodes, fault.Nodes...)
		}
	}
	return nodes
}

// GetMaxSkew returns the greatest absolute clock offset of any fault.
func (i *Injector) GetMaxSkew() (maxSkew time.Duration) {
	for _, fault := range i.faults {
		if fault.Action == workload.ActionSkewClock {
			maxSkew = max(maxSkew, fault.GetValue().Abs())
		}
	}
	return maxSkew
}

func (i *Injector) handleExit(id cluster.NodeID, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.expectedExits[id] > 0 {
		i.expectedExits[id]--
		return
	}
	i.isDown[GetNodeNumber(id)] = true
	i.crashes = append(i.crashes, err)
}

func (i *Injector) recordCrash(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.crashes = append(i.crashes, err)
}

// ListCrashes describes each process that ended without a fault's doing.
func (i *Injector) ListCrashes() []error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.crashes)
}

func (i *Injector) recordEffect(effect Effect) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.effects = append(i.effects, effect)
}

// ListEffects is complete once Recover has returned.
func (i *Injector) ListEffects() []Effect {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.SortedStableFunc(slices.Values(i.effects), func(a, b Effect) int { return a.Node - b.Node })
}

// Close stops the cluster gracefully, and closes the proxies and disks. It may be called again.
func (i *Injector) Close() (err error) {
	defer i.network.Close()
	for index := range i.controls {
		err = errors.Join(err, i.endSteal(index+1))
	}
	if i.Cluster != nil {
		err = errors.Join(err, i.Cluster.Close())
	}
	for index := range i.controls {
		if disk := i.controls[index].disk; disk != nil {
			err = errors.Join(err, disk.Close())
		}
	}
	return err
}

// Observers are told about the faults.
type Observers struct {
	Availability *Availability
	// BeforeExit is called just before a node's process is ended.
	BeforeExit func(node int)
	// AfterFault is called once a fault has been applied to all its nodes.
	AfterFault func(workload.Fault)
}

// Run applies each fault at its time after start, but never before the previous one has completed.
// Faults after end are left out.
func (i *Injector) Run(ctx context.Context, start, end time.Time, observers Observers) error {
	for _, fault := range i.faults {
		due := start.Add(fault.AtSeconds.ToDuration())
		if due.After(end) {
			break
		}
		if err := SleepUntil(ctx, due); err != nil {
			return err
		}
		if err := i.apply(ctx, fault, observers); err != nil {
			return fmt.Errorf("fault %s of nodes %v at %g s: %w", fault.Action, fault.Nodes, fault.AtSeconds, err)
		}
		observers.AfterFault(fault)
	}
	return nil
}

// Recover ends the faults that are still active, so that every outcome can be resolved. Stopped nodes
// stay down while the others are a quorum. It returns once all running nodes are ready.
func (i *Injector) Recover(ctx context.Context, observers Observers) error {
	faults := []workload.Fault{
		{Action: workload.ActionHeal},
		{Action: workload.ActionStealCPU, Nodes: i.listNodes(workload.ActionStealCPU)},
		{Action: workload.ActionResume, Nodes: i.listNodes(workload.ActionPause)},
		{Action: workload.ActionSkewClock, Nodes: i.listNodes(workload.ActionSkewClock)},
	}
	var running, stopped []int
	var incomplete cluster.OperatorSet
	for index, node := range i.Description().Nodes {
		if i.readFlag(i.isDown, index+1) {
			stopped, incomplete = append(stopped, index+1), incomplete.With(node.Operator)
		} else {
			running = append(running, index+1)
		}
	}
	if cluster.OperatorCount-incomplete.Len() < cluster.Threshold {
		faults, running = append(faults, workload.Fault{Action: workload.ActionRestart, Nodes: stopped}), append(running, stopped...)
	}
	for _, fault := range append(faults, workload.Fault{Action: workload.ActionWaitReady, Nodes: running}) {
		if err := i.apply(ctx, fault, observers); err != nil {
			return fmt.Errorf("%s of nodes %v after the phases: %w", fault.Action, fault.Nodes, err)
		}
	}
	return nil
}

// GetNetwork returns the proxies, which exist only if the workload has a partition, a delay or a network.
// It requires that Commands.Network was nil.
func (i *Injector) GetNetwork() *Network { return i.network.(*Network) }

// TakeNetworkStatistics is like Network.TakeStatistics.
func (i *Injector) TakeNetworkStatistics() NetworkStatistics { return i.network.TakeStatistics() }

// ApplyFault applies one fault now, for a caller that has its own schedule and tracks no availability.
func (i *Injector) ApplyFault(ctx context.Context, fault workload.Fault) error {
	var operators []cluster.Operator
	for _, node := range i.Description().Nodes {
		operators = append(operators, node.Operator)
	}
	return i.apply(ctx, fault, Observers{Availability: NewAvailability(operators, nil), BeforeExit: func(int) {}})
}

func (i *Injector) apply(ctx context.Context, fault workload.Fault, observers Observers) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(fault.Nodes)))
	switch fault.Action {
	case workload.ActionHeal:
		nodes = nil
		fallthrough
	case workload.ActionPartition:
		ids := make([]cluster.NodeID, len(nodes))
		for j, node := range nodes {
			ids[j] = i.getNode(node).GetID()
		}
		i.network.Partition(ids)
		observers.Availability.setPartition(func(node int) bool { return slices.Contains(nodes, node) })
		return nil
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			defer func() { observers.Availability.setFault(node, i.hasFault(node)) }()
			return i.applyToNode(ctx, fault, node, observers)
		})
	}
	return group.Wait()
}

func (i *Injector) applyToNode(ctx context.Context, fault workload.Fault, node int, observers Observers) error {
	description := i.getNode(node)
	switch fault.Action {
	case workload.ActionDelay:
		i.network.SetDelay(description.GetID(), fault.GetValue())
		return nil
	case workload.ActionSkewClock:
		i.writeFlag(i.hasBadClock, node, fault.GetValue().Abs() >= api.MaxClockSkew)
		return writeClockOffset(GetClockPath(i.directory, node), fault.GetValue())
	case workload.ActionWaitReady:
		ctx, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		return i.WaitReady(ctx, node)
	case workload.ActionStealCPU:
		return i.setSteal(ctx, node, fault)
	case workload.ActionSlowSync:
		measured, err := i.controls[node-1].disk.SetSyncDelay(fault.GetValue())
		if err == nil {
			i.recordEffect(Effect{Node: node, SyncMS: workload.ConvertDuration(measured.Round(time.Microsecond))})
		}
		return err
	case workload.ActionReplace:
		return i.replaceOperator(ctx, node, observers)
	case workload.ActionDrain:
		ctx, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		return subprocess.RunContext(ctx, i.binary, "operator", "drain", "--config", description.ConfigFile, "--ca-file", i.Description().CAFile)
	case workload.ActionDeleteHistory:
		return deleteFiles(config.LocateDefaultHistory(description.DataDir))
	}
	return i.applyToProcess(ctx, fault, node, observers)
}

// applyToProcess applies the actions that stop, continue or end a node's process.
func (i *Injector) applyToProcess(ctx context.Context, fault workload.Fault, node int, observers Observers) error {
	description, control := i.getNode(node), &i.controls[node-1]
	control.process.Lock()
	defer control.process.Unlock()
	switch fault.Action {
	case workload.ActionResume:
		i.writeFlag(i.isPaused, node, false)
		return i.Signal(node, syscall.SIGCONT)
	case workload.ActionPause:
		i.writeFlag(i.isPaused, node, true)
		return i.Signal(node, syscall.SIGSTOP)
	case workload.ActionSnapshotDisk:
		observers.Availability.setFault(node, true)
		return i.snapshotDisk(ctx, node, description)
	}

	// Each remaining action first ends the node's process, if it still runs.
	observers.Availability.setFault(node, true)
	observers.BeforeExit(node)
	i.expectExit(node, description.GetID())
	if fault.Action == workload.ActionStop {
		return i.Stop(node)
	}
	if err := i.Kill(node); err != nil {
		return err
	}
	switch fault.Action {
	case workload.ActionRestart:
		i.writeFlag(i.isDown, node, false)
		return i.Restart(node)
	case workload.ActionPowerLoss:
		return errors.Join(control.disk.DropUnsyncedWrites(), control.disk.ChangeBootID())
	case workload.ActionWipe:
		return errors.Join(os.RemoveAll(description.DataDir), os.Mkdir(description.DataDir, 0o700))
	case workload.ActionRestoreDisk:
		return replaceDirectory(description.DataDir, description.DataDir+snapshotSuffix)
	}
	return nil
}

// snapshotDisk copies the data directory as a crash of the process would leave it.
func (i *Injector) snapshotDisk(ctx context.Context, node int, description devcluster.Node) (err error) {
	if !i.readFlag(i.isDown, node) {
		if !i.readFlag(i.isPaused, node) {
			defer func() { err = errors.Join(err, i.Signal(node, syscall.SIGCONT)) }()
		}
		if err := errors.Join(i.Signal(node, syscall.SIGSTOP), waitUntilStopped(ctx, description.PID)); err != nil {
			return err
		}
	}
	return replaceDirectory(description.DataDir+snapshotSuffix, description.DataDir)
}

func (i *Injector) expectExit(node int, id cluster.NodeID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isDown[node] {
		i.expectedExits[id]++
	}
	i.isDown[node], i.isPaused[node] = true, false
}

// hasFault reports whether the injector keeps a node from working. It is also true after a crash.
func (i *Injector) hasFault(node int) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.isDown[node] || i.isPaused[node] || i.hasBadClock[node]
}

func (i *Injector) readFlag(flags map[int]bool, node int) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return flags[node]
}

func (i *Injector) writeFlag(flags map[int]bool, node int, value bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	flags[node] = value
}
