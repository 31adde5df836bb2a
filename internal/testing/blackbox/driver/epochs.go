package main

// This file runs the operators' commands of docs/key-epochs.md, for one node of each operator.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	operatorTimeout    = 90 * time.Second
	operatorRetryDelay = time.Second
	chainFileName      = "chain.json"
)

// getEpochPath returns a path in the directory in which the operators exchange the latest epoch's files.
func (c *testCluster) getEpochPath(format string, arguments ...any) string {
	return filepath.Join(c.outputDirectory, fmt.Sprint("epoch-", c.epoch), fmt.Sprintf(format, arguments...))
}

func (c *testCluster) getKeyBackupPath(node int) string { return c.getEpochPath("key-backup-%d", node) }

func (c *testCluster) runOperatorCommand(ctx context.Context, arguments ...string) error {
	return retryUntilSuccess(ctx, func() error {
		return subprocess.Run(filepath.Join(c.binaryDirectory, "cuvane"), append([]string{"operator"}, arguments...)...)
	})
}

// retryUntilSuccess returns the last error of run after operatorTimeout.
func retryUntilSuccess(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for {
		err := run()
		if err == nil || faults.SleepUntil(ctx, time.Now().Add(operatorRetryDelay)) != nil {
			return err
		}
	}
}

// listKeyFiles returns a node's key files, the newest last.
func (c *testCluster) listKeyFiles(node int) []string {
	numbered, _ := filepath.Glob(c.keyFiles[node] + ".[0-9]") // Only a malformed pattern is an error.
	return append([]string{c.keyFiles[node]}, numbered...)
}

// approveEpoch has the step's nodes rotate their keys and approve. The step's value is the operator to replace, if any.
func (c *testCluster) approveEpoch(ctx context.Context, s step) error {
	if err := c.epochStart.Wait(); err != nil {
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
	for _, node := range s.Nodes {
		keyFiles := c.listKeyFiles(node)
		err = errors.Join(err, generateKey(node, "--previous", keyFiles[len(keyFiles)-1]),
			subprocess.Run("cp", c.getKeyBackupPath(node), fmt.Sprint(keyFiles[0], ".", c.epoch+1)), c.syncDisk(node))
	}
	if s.Value != 0 {
		err = errors.Join(err, generateKey(s.Value))
		arguments = append(arguments, fmt.Sprint("--replace=", s.Value))
	}
	if err != nil {
		return err
	}
	return runForEachNode(s.Nodes, func(node int) error {
		return c.runOperatorCommand(ctx, slices.Concat([]string{
			"epoch", "approve", "--config", c.getNode(node).ConfigFile, "--ca-file", c.Description().CAFile,
			"--key-backup", c.getKeyBackupPath(node), "--output", c.getEpochPath("approval-%d.json", node),
		}, arguments)...)
	})
}

// startEpoch returns at once, so that the following steps interrupt the start.
func (c *testCluster) startEpoch(ctx context.Context, _ step) error {
	description := c.Description()
	approvalFiles, _ := filepath.Glob(c.getEpochPath("approval-*.json")) // Only a malformed pattern is an error.
	arguments := append([]string{
		"epoch", "start", "--ca-file", description.CAFile, "--key-file", description.PlatformKeyFile, "--output-dir", c.getEpochPath(""),
	}, approvalFiles...)
	for _, node := range description.Nodes {
		arguments = append(arguments, "--url", node.URL)
	}
	c.epochStart.Go(func() error { return c.runOperatorCommand(ctx, arguments...) })
	return nil
}

// replaceOperator ends the departing operator's node, and starts the newcomer's at its addresses.
func (c *testCluster) replaceOperator(ctx context.Context, node int) error {
	if err := c.epochStart.Wait(); err != nil {
		return err
	}
	return errors.Join(
		c.applyAction(ctx, workload.ActionWipe, node),
		subprocess.Run("rm", append(c.listKeyFiles(node), c.getNode(node).AnchorFile)...),
		subprocess.Run("cp", c.getKeyBackupPath(node), c.keyFiles[node]),
		subprocess.Run("cp", c.getEpochPath(chainFileName), filepath.Dir(c.keyFiles[node])),
		c.syncDisk(node),
		c.applyAction(ctx, workload.ActionRestart, node))
}

// eraseKeys succeeds only once all shards have retired the earlier epochs. The backup must be made after that.
func (c *testCluster) eraseKeys(ctx context.Context, node int) error {
	binary, configFlag := filepath.Join(c.binaryDirectory, "cuvane"), "--config="+c.getNode(node).ConfigFile
	backupDirectory := c.getEpochPath("backup-%d", node)
	return errors.Join(retryUntilSuccess(ctx, func() error {
		return errors.Join(subprocess.Run(binary, "operator", "backup", configFlag, backupDirectory),
			subprocess.Run(binary, "operator", "epoch", "erase", configFlag, "--ca-file", c.Description().CAFile,
				"--key-backup", c.getKeyBackupPath(node), "--backup", backupDirectory))
	}), os.RemoveAll(backupDirectory))
}
