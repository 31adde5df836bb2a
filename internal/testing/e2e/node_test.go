package e2e

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
	"github.com/cuvane/cuvane/internal/node/config"
)

// getReadiness returns the body of GET /readyz on a new connection, or the error's text.
func (f *fixture) getReadiness(nodeURL string) string {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(client.LoadRootCAs(f.Description().CAFile))}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(must(http.NewRequestWithContext(f.Context(), http.MethodGet, nodeURL+"/readyz", nil)))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func (f *fixture) readLog(index int) string {
	return string(must(os.ReadFile(f.nodes[index-1].LogFile)))
}

func TestIdleConnectionsDoNotExhaustDescriptors(t *testing.T) {
	binary := devclustertest.BuildBinary(t)
	f := startFixture(t, devcluster.Options{NodeCommand: func(cluster.NodeID) []string {
		return []string{"/bin/sh", "-c", `ulimit -n 256 && exec "$0" node "$@"`, binary}
	}})
	settings := must(config.Load(f.nodes[0].ConfigFile))
	for _, address := range []string{settings.APIListen, settings.MetricsListen, settings.PeerListen} {
		for range 300 {
			idle, err := net.Dial("tcp", address)
			f.check(err)
			t.Cleanup(func() { _ = idle.Close() })
		}
	}
	// Node 1 must accept new connections from a client, a scraper and a peer, and then be one of the signers.
	f.check(errors.Join(f.WaitReady(t.Context(), 1), f.Kill(2)))
	f.scrapeMetrics(1)
	f.startNodes(2)
	f.checkWithOnly(1, 2, 3)
	if strings.Contains(f.readLog(1), "too many open files") {
		t.Error("node 1 ran out of descriptors")
	}
}

func TestSecondProcessWithOneNodeNumberIsRefusedAndReported(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	var reservations ports.Reservations
	defer reservations.Release()
	settings := must(config.Load(f.nodes[2].ConfigFile))
	settings.DataDir, settings.AnchorFile, settings.MetricsListen = f.getPath("second-data"), f.getPath("second-anchor"), ""
	settings.APIListen, settings.PeerListen = must(reservations.ReserveFreeAddress()), must(reservations.ReserveFreeAddress())
	settings.APIURL, settings.PeerAddress = "https://"+settings.APIListen, settings.PeerListen
	f.check(settings.Save(f.getPath("second.toml")))
	second := exec.CommandContext(t.Context(), f.binary, "node", "--config", f.getPath("second.toml"))
	f.check(second.Start())
	t.Cleanup(func() { _ = second.Wait() })

	f.waitUntil("the second process names the cause", func() bool { return strings.Contains(f.getReadiness(settings.APIURL), "unused node_number") })
	// The second process dials links to node 1, and introduces itself to node 5.
	for _, index := range []int{1, 5} {
		f.waitForStatus(index, "reports a duplicate", func(status *api.NodeStatus) bool { return len(status.DuplicateNodes) > 0 })
	}
	f.runCommand(2, "two processes run as node 3.1", "status", "--dev", f.getPath("dev.json"))
	if status := must(f.platform.GetStatus(t.Context(), settings.APIURL)); len(status.Peers) > 1 {
		t.Errorf("the second process has the peers %+v, expected only itself", status.Peers)
	}
	f.checkWithOnly(1, 2, 3)

	f.check(second.Process.Kill())
	f.waitForStatus(1, "reports no duplicate", func(status *api.NodeStatus) bool { return len(status.DuplicateNodes) == 0 })
}

// A missing anchor needs three other voters, as a power loss does.
func TestNodesThatNeedVouchingSaySo(t *testing.T) {
	const advice = "cuvane operator vouch --config"
	f := startFixture(t, devcluster.Options{})
	for i, node := range f.nodes {
		f.check(errors.Join(f.Kill(i+1), os.Remove(node.AnchorFile)))
	}
	f.check(errors.Join(f.Restart(1), f.Restart(2), f.Restart(3)))
	f.waitUntil("/readyz and the log name the command", func() bool {
		return strings.Contains(f.getReadiness(f.nodes[0].URL), advice) && strings.Contains(f.readLog(1), advice)
	})
	f.runCommand(3, advice, "status", "--dev", f.getPath("dev.json"))
	for i, node := range f.nodes[:3] {
		f.check(f.Stop(i + 1))
		f.runCommand(0, "Vouched", "operator", "vouch", "--config", node.ConfigFile)
	}
	f.startNodes(1, 2, 3)
	f.payMany(shardCount)
}

func TestNodeProgramWithoutCgoReplacesTheNodeCommand(t *testing.T) {
	program := filepath.Join(t.TempDir(), "cuvane-node")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", program, "../../../cmd/cuvane-node")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	command := []string{devclustertest.BuildBinary(t), "node"}
	f := startFixture(t, devcluster.Options{NodeCommand: func(cluster.NodeID) []string { return slices.Clone(command) }})
	f.payMany(shardCount)
	command = []string{program}
	f.check(f.Stop(1))
	f.startNodes(1)
	f.checkWithOnly(1, 2, 3)
	f.check(f.Stop(1))

	version := strings.TrimPrefix(f.runCommand(0, "cuvane version ", "--version"), "cuvane")
	f.binary = program
	f.runCommand(0, "cuvane-node"+version, "--version")
	f.runCommand(1, "--config FILE is required", "--config", "")
	f.runCommand(1, `unexpected argument "node"`, "node", "--config", f.nodes[0].ConfigFile)
}
