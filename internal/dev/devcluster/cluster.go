// Package devcluster runs a cluster of real node processes, and the mock chain, on the loopback
// interface. It creates the cluster with the operator commands in child processes, so no process
// ever holds the secrets of two operators.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

const startTimeout = 3 * time.Minute

// Cluster is a running development cluster. Its methods are safe for concurrent use. They select a
// node by its index in Description.Nodes, counted from 1. On Linux its processes die with this one.
type Cluster struct {
	options   Options
	workspace *workspace
	verifier  *process
	// isClosed is set under mutex. Goroutines that watch processes read it without.
	isClosed atomic.Bool

	mutex       sync.Mutex // Guards the fields below.
	description *Description
	nodes       []*process
}

// Create makes the files of a cluster, dev.json included, and starts no node.
func Create(ctx context.Context, options Options) (*Description, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	workspace, err := openWorkspace(ctx, options)
	if err != nil {
		return nil, err
	}
	defer workspace.close()
	description, err := workspace.directory.describe(workspace.layout)
	if err != nil {
		return nil, err
	}
	if err := writeRelayConfig(workspace.directory.getPath(relayConfigName), description); err != nil {
		return nil, err
	}
	return description, writeJSON(workspace.directory.getPath(descriptionName), description)
}

// Start creates or reuses the cluster in options.Directory, starts it, and writes dev.json once
// every node is ready. ctx bounds only the start. A node that dies is not restarted.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if len(options.Hosts) > 0 {
		return nil, errors.New("a cluster for other hosts can be created here, but not started")
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	workspace, err := openWorkspace(ctx, options)
	if err != nil {
		return nil, err
	}
	if workspace.layout.IsRemote {
		workspace.close()
		return nil, fmt.Errorf("the cluster in %s is for other hosts: run `cuvane node` on each", workspace.directory)
	}
	c := &Cluster{options: options, workspace: workspace}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	directory, layout := c.workspace.directory, c.workspace.layout
	if err := errors.Join(c.removeDescription(), c.workspace.reservePorts()); err != nil {
		return err
	}
	if c.description, err = directory.describe(layout); err != nil {
		return err
	}
	c.nodes = make([]*process, len(c.description.Nodes))
	for i := range c.nodes {
		if err := c.startNode(i + 1); err != nil {
			return err
		}
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if err := c.startVerifier(directory, layout.VerifierAddress); err != nil {
		return err
	}
	if err := waitForListener(ctx, c.verifier, layout.VerifierAddress); err != nil {
		return err
	}
	return writeJSON(directory.getPath(descriptionName), c.description)
}

func (c *Cluster) startVerifier(directory directory, address string) error {
	manifest, err := config.LoadManifest(directory.getPath(manifestName))
	if err != nil {
		return err
	}
	if err := writeRelayConfig(directory.getPath(relayConfigName), c.description); err != nil {
		return err
	}
	arguments := []string{c.options.Binary, "verifier", "--listen", address, "--relay-config", directory.getPath(relayConfigName)}
	if manifest.Solana == cluster.SolanaDevnet {
		arguments = append(arguments, "--testnet")
	}
	c.verifier, err = startProcess("the verifier", directory.getPath(verifierLogName), nil, arguments...)
	return err
}

// startNode stores the new process in nodes and its PID in description.
func (c *Cluster) startNode(index int) error {
	node := &c.description.Nodes[index-1]
	id, arguments := node.GetID(), []string{c.options.Binary, "node"}
	if c.options.NodeCommand != nil {
		arguments = slices.Clone(c.options.NodeCommand(id))
	}
	var cores []int
	if c.options.NodeCores != nil {
		cores = c.options.NodeCores[index-1]
	}
	child, err := startProcess("node "+id.String(), node.LogFile, cores, append(arguments, "--config", node.ConfigFile)...)
	if err != nil {
		return err
	}
	c.nodes[index-1], node.PID = child, child.command.Process.Pid
	if c.options.HandleExit != nil {
		go func() {
			if <-child.exited; !c.isClosed.Load() {
				c.options.HandleExit(id, child.describeExit())
			}
		}()
	}
	return nil
}

// Description returns a copy of the current content of dev.json.
func (c *Cluster) Description() *Description {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	description := *c.description
	description.Nodes = slices.Clone(description.Nodes)
	return &description
}

// Kill ends a node with SIGKILL and waits for its exit. It is a no-op if the node is down.
func (c *Cluster) Kill(index int) error { return c.callProcess(index, (*process).kill) }

// Stop ends a node with SIGTERM and waits for its exit. It is a no-op if the node is down.
func (c *Cluster) Stop(index int) error { return c.callProcess(index, (*process).stop) }

// Signal sends a signal, such as SIGSTOP or SIGCONT, to a node. It is a no-op if the node is down.
func (c *Cluster) Signal(index int, signal os.Signal) error {
	return c.callProcess(index, func(p *process) error { return p.sendSignal(signal) })
}

// Restart starts a new process for a node, after killing its current one if that still runs. It
// does not wait until the node is ready.
func (c *Cluster) Restart(index int) error {
	if err := c.checkIndex(index); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return errors.New("the cluster is closed")
	}
	if err := c.nodes[index-1].kill(); err != nil {
		return err
	}
	if err := c.startNode(index); err != nil {
		return err
	}
	return writeJSON(c.workspace.directory.getPath(descriptionName), c.description)
}

// Close stops all processes and removes dev.json, whose PIDs would be stale. The other files stay.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Swap(true) {
		return nil
	}
	defer c.workspace.close()
	var group errgroup.Group
	group.Go(c.removeDescription)
	for _, child := range slices.Concat(c.nodes, []*process{c.verifier}) {
		if child != nil {
			group.Go(child.stop)
		}
	}
	return group.Wait()
}

func (c *Cluster) removeDescription() error {
	if err := os.Remove(c.workspace.directory.getPath(descriptionName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// callProcess calls action with a node's latest process, without holding mutex.
func (c *Cluster) callProcess(index int, action func(*process) error) error {
	if err := c.checkIndex(index); err != nil {
		return err
	}
	c.mutex.Lock()
	child := c.nodes[index-1]
	c.mutex.Unlock()
	return action(child)
}

func (c *Cluster) checkIndex(index int) error {
	if index < 1 || index > len(c.nodes) {
		return fmt.Errorf("node index = %d: expected 1 to %d", index, len(c.nodes))
	}
	return nil
}
