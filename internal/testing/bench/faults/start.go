package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/diskimage"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// Commands start the helper processes of an Injector.
type Commands struct {
	// SkewedNode, plus "--clock-file FILE", runs a node with an adjustable clock; see WatchClock.
	SkewedNode []string
	// Network runs ServeNetwork. If it is nil, the proxies run in this process.
	Network []string
}

// Start starts a cluster with proxies, disk images and adjustable clocks only where the workload needs them.
// If options.NodeCommand is set, it chooses all nodes' commands, and must pass GetClockPath as a clock's file.
func Start(ctx context.Context, w *workload.Workload, options devcluster.Options, commands Commands) (*Injector, error) {
	i := &Injector{
		seed: w.Seed, binary: options.Binary, controls: make([]nodeControl, cluster.OperatorCount*max(options.NodesPerOperator, 1)),
		directory: options.Directory, expectedExits: map[cluster.NodeID]int{},
		isDown: map[int]bool{}, isPaused: map[int]bool{}, hasBadClock: map[int]bool{},
	}
	for _, index := range w.OrderFaults() {
		i.faults = append(i.faults, w.Faults[index])
	}
	hasPeerProxies := w.Network.HasPeerLinks() || len(i.listNodes(workload.ActionPartition, workload.ActionDelay)) > 0
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err, editError error
	if commands.Network == nil || !hasPeerProxies && !w.Network.HasClientLinks() {
		i.network = NewNetwork()
	} else if i.network, err = startNetworkProcess(commands.Network, i.recordCrash); err != nil {
		return nil, err
	}
	if editConfig := options.EditConfig; hasPeerProxies || w.Network.HasClientLinks() || len(i.listNodes(diskActions...)) > 0 {
		options.EditConfig = func(id cluster.NodeID, node *config.Node) {
			if hasPeerProxies {
				editError = errors.Join(editError, i.addPeerProxies(w.Network, id, node))
			}
			if w.Network.HasClientLinks() {
				editError = errors.Join(editError, i.addClientProxy(w.Network, id, node))
			}
			if editError == nil {
				editError = i.addDisk(GetNodeNumber(id), node)
			}
			if editConfig != nil {
				editConfig(id, node)
			}
			if editError != nil {
				cancel()
			}
		}
	}
	if options.NodeCommand == nil {
		options.NodeCommand = func(id cluster.NodeID) []string { return i.buildNodeCommand(GetNodeNumber(id), commands) }
	}
	options.HandleExit = i.handleExit
	if i.Cluster, err = devcluster.Start(ctx, options); err != nil || editError != nil {
		return nil, errors.Join(cmp.Or(editError, err), i.Close())
	}
	return i, nil
}

func (i *Injector) buildNodeCommand(node int, commands Commands) []string {
	command := []string{i.binary, "node"}
	if slices.Contains(i.listNodes(workload.ActionSkewClock), node) {
		command = slices.Concat(commands.SkewedNode, []string{"--clock-file", GetClockPath(i.directory, node)})
	}
	if disk := i.controls[node-1].disk; disk != nil {
		return append(disk.GetCommandPrefix(), command...)
	}
	return command
}

var diskActions = []workload.Action{workload.ActionSlowSync, workload.ActionPowerLoss}

// addDisk moves a node's files to a disk image, if one of diskActions names it.
func (i *Injector) addDisk(node int, settings *config.Node) error {
	if !slices.Contains(i.listNodes(diskActions...), node) {
		return nil
	}
	disk, mode := diskimage.New(i.directory, node), diskimage.ModePlain
	if i.controls[node-1].disk = disk; slices.Contains(i.listNodes(workload.ActionSlowSync), node) {
		mode = diskimage.ModeSyncDelay
	}
	if err := disk.CreateForNode(settings, mode); err != nil {
		return fmt.Errorf("the actions %q need Linux, root, loop devices and /dev/fuse: %w", diskActions, err)
	}
	return nil
}

func (i *Injector) addPeerProxies(settings workload.Network, id cluster.NodeID, node *config.Node) error {
	for j, peer := range node.Peers {
		i.network.SetLink(id, peer.GetID(), Link{
			RoundTrip: settings.GetRoundTrip(GetNodeNumber(id), GetNodeNumber(peer.GetID())), BytesPerSecond: settings.GetLinkBytesPerSecond(),
		})
		address, err := i.network.AddProxy(id, peer.GetID(), peer.Address)
		if err != nil {
			return err
		}
		node.Peers[j].Address, node.Peers[j].IsPinned = address, true
	}
	return nil
}

// addClientProxy makes the node announce the proxy, so that clients also reach it there when it is named as a leader.
func (i *Injector) addClientProxy(settings workload.Network, id cluster.NodeID, node *config.Node) error {
	i.network.SetLink(Clients, id, Link{RoundTrip: settings.GetClientRoundTrip(GetNodeNumber(id))})
	address, err := i.network.AddProxy(Clients, id, node.APIListen)
	node.APIURL = "https://" + address
	return err
}
