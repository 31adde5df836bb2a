package devcluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/config"
)

const testTimeout = 2 * time.Minute

func newOptions(t *testing.T) devcluster.Options {
	return devcluster.Options{Directory: t.TempDir(), Binary: devclustertest.BuildBinary(t), ShardCount: 2}
}

func startCluster(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	running, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { running.Close() })
	return running
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestClusterLifecycle(t *testing.T) {
	t.Parallel()
	options := newOptions(t)
	options.EditConfig = func(_ cluster.NodeID, node *config.Node) { node.Deny.Businesses = []string{"closed"} }
	running := startCluster(t, options)
	original, descriptionFile := running.Description(), filepath.Join(options.Directory, "dev.json")
	_, err := devcluster.Start(t.Context(), options)
	checkError(t, err, "another development cluster is running")
	checkError(t, running.Kill(6), "node index = 6")

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := errors.Join(running.Kill(1), running.Stop(2)); err != nil {
		t.Fatal(err)
	}
	checkError(t, running.WaitReady(ctx, 1), "node 1.1 ended with signal: killed")
	checkError(t, running.WaitReady(ctx, 2), "node 2.1 ended with exit status 0")
	if err := errors.Join(running.Restart(1), running.Restart(2), running.WaitReady(ctx)); err != nil {
		t.Fatal(err)
	}
	current, err := devcluster.LoadDescription(descriptionFile)
	if err != nil || !reflect.DeepEqual(current, running.Description()) || current.Nodes[0].PID == original.Nodes[0].PID {
		t.Fatalf("dev.json = %+v, error = %v", current, err)
	}

	if err := errors.Join(running.Signal(3, syscall.SIGSTOP), running.Close()); err != nil {
		t.Fatal(err)
	}
	for _, node := range current.Nodes {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("node %s still exists after Close", node.GetID())
		}
	}
	if _, err := os.Stat(descriptionFile); !errors.Is(err, fs.ErrNotExist) {
		t.Error("dev.json still exists after Close")
	}

	options.ShardCount, options.EditConfig = 3, nil
	_, err = devcluster.Start(t.Context(), options)
	checkError(t, err, "has 2 shards, not 3")
	options.ShardCount = 0
	reused := startCluster(t, options).Description()
	if reused.ClusterID != original.ClusterID || reused.Nodes[4].URL != original.Nodes[4].URL || reused.VerifierURL != original.VerifierURL {
		t.Errorf("reused cluster = %+v, expected %+v", reused, original)
	}
	if node, err := config.Load(reused.Nodes[0].ConfigFile); err != nil || len(node.Deny.Businesses) != 1 {
		t.Errorf("the edited configuration was not kept: error = %v", err)
	}
}

func TestCreateForHostsAndRefuseSecondInit(t *testing.T) {
	t.Parallel()
	options := newOptions(t)
	options.Hosts, options.NodesPerOperator = []string{"a.invalid", "b.invalid", "c.invalid", "d.invalid", "e.invalid"}, 2
	description, err := devcluster.Create(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	last := description.Nodes[len(description.Nodes)-1]
	node, err := config.Load(last.ConfigFile)
	if err != nil || last.GetID().String() != "5.2" || last.URL != "https://e.invalid:7410" || node.Peers[0].Address != "a.invalid:7401" {
		t.Errorf("last node = %+v, configuration = %+v, error = %v", last, node, err)
	}
	if node.MetricsListen != "127.0.0.1:7412" || last.MetricsURL != "http://127.0.0.1:7412" {
		t.Errorf("metrics_listen = %q, URL = %q: expected loopback", node.MetricsListen, last.MetricsURL)
	}
	_, err = devcluster.Start(t.Context(), devcluster.Options{Directory: options.Directory, Binary: options.Binary})
	checkError(t, err, "is for other hosts")
	if relayConfig, err := os.ReadFile(filepath.Join(options.Directory, "relay.toml")); !bytes.Contains(relayConfig, []byte(description.VerifierURL+"/base")) {
		t.Errorf("relay.toml = %q, error = %v: expected the verifier's URL", relayConfig, err)
	}

	first := description.Nodes[0]
	if err := errors.Join(os.RemoveAll(first.DataDir), os.Remove(first.AnchorFile)); err != nil {
		t.Fatal(err)
	}
	output, err := exec.Command(options.Binary, "operator", "init", "--config", first.ConfigFile).CombinedOutput()
	if _, statError := os.Stat(first.DataDir); err == nil || statError == nil || !bytes.Contains(output, []byte("already been created")) {
		t.Errorf("init after a disk wipe: error = %v, output = %s", err, output)
	}
}

func TestCreationKeepsForeignFilesAndRemovesItsOwn(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Directory: t.TempDir(), Binary: "false"}
	_, err := devcluster.Create(t.Context(), options)
	checkError(t, err, "ended with exit status 1")
	if entries, _ := os.ReadDir(options.Directory); len(entries) != 1 {
		t.Errorf("a failed creation left %v: expected only the lock file", entries)
	}
	foreignFile := filepath.Join(options.Directory, "platform.key")
	if err := os.WriteFile(foreignFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = devcluster.Create(t.Context(), options)
	checkError(t, err, "choose an empty directory")
	if _, err := os.Stat(foreignFile); err != nil {
		t.Error(err)
	}
}

func TestNodesDieWithTheDevCommand(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	options := newOptions(t)
	command := exec.Command(options.Binary, "dev", "--dir", options.Directory, "--shards", "2")
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	killCommand := func() { _, _ = command.Process.Kill(), command.Wait() }
	defer killCommand()
	var description *devcluster.Description
	waitUntil(t, "dev.json exists", func() bool {
		description, _ = devcluster.LoadDescription(filepath.Join(options.Directory, "dev.json"))
		return description != nil
	})
	// A process that has exited has no command line, even before it is reaped.
	isRunning := func(node devcluster.Node) bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
		return bytes.Contains(commandLine, []byte(node.ConfigFile))
	}
	if !isRunning(description.Nodes[0]) {
		t.Fatal("node 1 is not running")
	}
	killCommand()
	waitUntil(t, "all nodes have exited", func() bool { return !slices.ContainsFunc(description.Nodes, isRunning) })
}
