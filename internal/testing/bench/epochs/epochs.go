// Package epochs runs the operators' commands of docs/key-epochs.md on a local cluster with one node of each operator.
package epochs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
)

const (
	operatorTimeout    = 90 * time.Second
	operatorRetryDelay = time.Second
	chainFileName      = "chain.json"
)

// Ceremony holds the operators' files across epochs. Nodes count from 1.
type Ceremony struct {
	directory, binary string
	description       *devcluster.Description
	// keyFiles holds each node's first key file.
	keyFiles map[int]string
	syncDisk func(node int) error
	// epoch is the latest that was approved, and start runs the command that starts it.
	epoch int
	start errgroup.Group
}

// NewCeremony keeps each epoch's files in a subdirectory of directory. binary is the cuvane executable.
// syncDisk keeps a later power loss from undoing changes to a node's files.
func NewCeremony(directory, binary string, description *devcluster.Description, syncDisk func(node int) error) (*Ceremony, error) {
	c := &Ceremony{directory: directory, binary: binary, description: description, keyFiles: map[int]string{}, syncDisk: syncDisk}
	for index, node := range description.Nodes {
		settings, err := config.Load(node.ConfigFile)
		if err != nil {
			return nil, err
		}
		c.keyFiles[index+1] = settings.KeyFile
	}
	return c, nil
}

// getEpochPath returns a path in the directory in which the operators exchange the latest epoch's files.
func (c *Ceremony) getEpochPath(format string, arguments ...any) string {
	return filepath.Join(c.directory, fmt.Sprint("epoch-", c.epoch), fmt.Sprintf(format, arguments...))
}

func (c *Ceremony) getKeyBackupPath(node int) string { return c.getEpochPath("key-backup-%d", node) }

func (c *Ceremony) runOperatorCommand(ctx context.Context, arguments ...string) error {
	return retryUntilSuccess(ctx, func() error {
		return subprocess.Run(c.binary, append([]string{"operator"}, arguments...)...)
	})
}

// retryUntilSuccess returns the last error of run after operatorTimeout.
func retryUntilSuccess(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for {
		err := run()
		if err == nil || ctxtime.Sleep(ctx, operatorRetryDelay) != nil {
			return err
		}
	}
}

// listKeyFiles returns a node's key files, the newest last.
func (c *Ceremony) listKeyFiles(node int) []string {
	numbered, _ := filepath.Glob(c.keyFiles[node] + ".[0-9]") // Only a malformed pattern is an error.
	return append([]string{c.keyFiles[node]}, numbered...)
}

// Approve has nodes rotate their keys and approve the next epoch. replacedOperator is 0 if all operators stay.
func (c *Ceremony) Approve(ctx context.Context, nodes []int, replacedOperator int) error {
	if err := c.start.Wait(); err != nil {
		return err
	}
	c.epoch++
	err := os.Mkdir(c.getEpochPath(""), 0o700)
	var arguments []string
	generateKey := func(node int, flags ...string) error {
		publicFile := c.getEpochPath("operator-%d.json", node)
		arguments = append(arguments, publicFile)
		return c.runOperatorCommand(ctx, append([]string{
			"keygen", fmt.Sprint("--operator=", node), fmt.Sprint("--name=Operator ", node), "--key-file", c.getKeyBackupPath(node), "--public-file", publicFile,
		}, flags...)...)
	}
	for _, node := range nodes {
		keyFiles := c.listKeyFiles(node)
		err = errors.Join(err, generateKey(node, "--previous", keyFiles[len(keyFiles)-1]),
			subprocess.Run("cp", c.getKeyBackupPath(node), fmt.Sprint(keyFiles[0], ".", c.epoch+1)), c.syncDisk(node))
	}
	if replacedOperator != 0 {
		err = errors.Join(err, generateKey(replacedOperator))
		arguments = append(arguments, fmt.Sprint("--replace=", replacedOperator))
	}
	if err != nil {
		return err
	}
	var approvals errgroup.Group
	for _, node := range nodes {
		approvals.Go(func() error {
			return c.runOperatorCommand(ctx, slices.Concat([]string{
				"epoch", "approve", "--config", c.description.Nodes[node-1].ConfigFile, "--ca-file", c.description.CAFile,
				"--key-backup", c.getKeyBackupPath(node), "--output", c.getEpochPath("approval-%d.json", node),
			}, arguments)...)
		})
	}
	return approvals.Wait()
}

// Start returns at once, so that faults can interrupt the start.
func (c *Ceremony) Start(ctx context.Context) {
	approvalFiles, _ := filepath.Glob(c.getEpochPath("approval-*.json")) // Only a malformed pattern is an error.
	arguments := append([]string{
		"epoch", "start", "--ca-file", c.description.CAFile, "--key-file", c.description.PlatformKeyFile, "--output-dir", c.getEpochPath(""),
	}, approvalFiles...)
	for _, node := range c.description.Nodes {
		arguments = append(arguments, "--url", node.URL)
	}
	c.start.Go(func() error { return c.runOperatorCommand(ctx, arguments...) })
}

// Replace ends the departing operator's node with wipe, and starts the newcomer's at its addresses with restart.
func (c *Ceremony) Replace(node int, wipe, restart func() error) error {
	if err := c.start.Wait(); err != nil {
		return err
	}
	return errors.Join(
		wipe(),
		subprocess.Run("rm", append(c.listKeyFiles(node), c.description.Nodes[node-1].AnchorFile)...),
		subprocess.Run("cp", c.getKeyBackupPath(node), c.keyFiles[node]),
		subprocess.Run("cp", c.getEpochPath(chainFileName), filepath.Dir(c.keyFiles[node])),
		c.syncDisk(node),
		restart())
}

// EraseKeys succeeds only once all shards have retired the earlier epochs. The backup must be made after that.
func (c *Ceremony) EraseKeys(ctx context.Context, node int) error {
	configFlag := "--config=" + c.description.Nodes[node-1].ConfigFile
	backupDirectory := c.getEpochPath("backup-%d", node)
	return errors.Join(retryUntilSuccess(ctx, func() error {
		return errors.Join(subprocess.Run(c.binary, "operator", "backup", configFlag, backupDirectory),
			subprocess.Run(c.binary, "operator", "epoch", "erase", configFlag, "--ca-file", c.description.CAFile,
				"--key-backup", c.getKeyBackupPath(node), "--backup", backupDirectory))
	}), os.RemoveAll(backupDirectory))
}
