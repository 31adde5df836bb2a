package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/usage"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/bench/monitor"
)

const (
	probeTimeout = 500 * time.Millisecond
	// probeConnectionCount covers one readiness probe, the monitor and two readings of usage.
	probeConnectionCount = 4
	// localClockError allows for the nodes' estimates of each other's clocks on one machine.
	localClockError = 2 * time.Second
)

// target is the cluster under test: a fresh local one with an injector, or one that was already running.
type target struct {
	injector    *faults.Injector
	description *devcluster.Description
	platformKey loadclient.Key
	// Probes have their own connections, so that they never wait behind payments.
	client, probes *loadclient.Client
	sdkClients     []*client.Client
}

// openTarget starts a local cluster in directory, unless options.ClusterFile is set.
func openTarget(ctx context.Context, options Options, directory string, cores coreAssignment) (*target, error) {
	t := new(target)
	var err error
	if options.ClusterFile != "" {
		t.description, err = devcluster.LoadDescription(options.ClusterFile)
	} else {
		options.Logger.Info("starting a local cluster", "directory", directory)
		t.injector, err = faults.Start(ctx, options.Workload, devcluster.Options{
			Directory: directory, Binary: options.NodeBinary, ShardCount: options.ShardCount, NodesPerOperator: options.Workload.NodesPerOperator,
			NodeCores: cores.nodes, EditConfig: func(_ cluster.NodeID, node *config.Node) { node.DigitVOLE = options.UsesDigitVOLE },
		}, options.Commands)
	}
	if err != nil {
		return nil, err
	}
	if err := t.connect(ctx, options); err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *target) connect(ctx context.Context, options Options) error {
	description := t.describe()
	platformKey, err := client.LoadKey(description.PlatformKeyFile)
	if err != nil {
		return err
	}
	t.platformKey = loadclient.NewKey([32]byte(ed25519.PrivateKey(platformKey).Seed()))
	var roots *x509.CertPool
	if description.CAFile != "" {
		if roots, err = client.LoadRootCAs(description.CAFile); err != nil {
			return err
		}
	}
	config := loadclient.Config{
		ClusterID: description.ClusterID, RootCAs: roots, MaxConnections: options.MaxConnections, HedgeDelay: options.HedgeDelay,
		UsesHTTP2: cmp.Or(options.Transport, TransportHTTP1) != TransportHTTP1, UsesStream: options.Transport == TransportStream,
		ClientCount: options.ClientCount, ClockOffset: options.ClockOffset,
	}
	for _, node := range description.Nodes {
		config.Nodes = append(config.Nodes, api.Node{Operator: int(node.Operator), Number: int(node.Number), URL: node.URL})
	}
	if t.client, err = loadclient.Connect(ctx, config); err != nil {
		return err
	}
	if options.Transport == TransportSDK {
		if err := t.connectSDKClients(ctx, config); err != nil {
			return err
		}
	}
	config.MaxConnections, config.ClientCount, config.UsesHTTP2, config.UsesStream = probeConnectionCount, 1, false, false
	t.probes, err = loadclient.Connect(ctx, config)
	return err
}

func (t *target) connectSDKClients(ctx context.Context, load loadclient.Config) error {
	config := client.Config{ClusterID: load.ClusterID, RootCAs: load.RootCAs, HedgeDelay: load.HedgeDelay}
	for _, node := range load.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	for range max(load.ClientCount, 1) {
		connected, err := client.Connect(ctx, config)
		if err != nil {
			return err
		}
		t.sdkClients = append(t.sdkClients, connected)
	}
	return nil
}

// close may be called again.
func (t *target) close() error {
	for _, c := range []*loadclient.Client{t.client, t.probes} {
		if c != nil {
			c.Close()
		}
	}
	for _, c := range t.sdkClients {
		c.Close()
	}
	if t.injector == nil {
		return nil
	}
	return t.injector.Close()
}

// describe has the current process IDs of a local cluster.
func (t *target) describe() *devcluster.Description {
	if t.injector != nil {
		return t.injector.Description()
	}
	return t.description
}

// newBusinessSuffix is empty for a fresh cluster, so that the seed determines each business's shard.
func (t *target) newBusinessSuffix(runID string) string {
	if t.injector != nil {
		return ""
	}
	return "." + cmp.Or(runID, strings.ToLower(rand.Text()[:6]))
}

func (t *target) takeNetworkStatistics() faults.NetworkStatistics {
	if t.injector == nil {
		return faults.NetworkStatistics{}
	}
	return t.injector.TakeNetworkStatistics()
}

func (t *target) getClockError() time.Duration {
	if t.injector != nil {
		return localClockError + t.injector.GetMaxSkew()
	}
	return api.MaxClockSkew
}

func (t *target) newAvailability() *faults.Availability {
	var operators []cluster.Operator
	for _, node := range t.describe().Nodes {
		operators = append(operators, node.Operator)
	}
	return faults.NewAvailability(operators, func(node int) error { return t.probes.GetPublic(node-1, "/readyz", probeTimeout, nil) })
}

func (t *target) newMonitor(ctx context.Context) *monitor.Monitor {
	var sources []monitor.Source
	for index, node := range t.describe().Nodes {
		source := monitor.Source{ReadStatus: func(status *api.NodeStatus) error {
			return t.probes.GetPublic(index, "/v1/status", probeTimeout, status)
		}}
		if isLocal(node) { // Another machine's metrics listen on its own loopback interface.
			source.MetricsURL = node.MetricsURL
		}
		sources = append(sources, source)
	}
	return monitor.New(ctx, sources)
}

// isLocal reports whether a node's process ID and data directory refer to this machine.
func isLocal(node devcluster.Node) bool {
	parsed, err := url.Parse(node.URL)
	return err == nil && node.PID != 0 && (parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback())
}

// readUsage reads a local node from /proc, and asks any other.
func (t *target) readUsage(node int) (sample usage.Sample) {
	if description := t.describe().Nodes[node-1]; isLocal(description) {
		if sample = usage.ReadProcess(description.PID); sample.CPUSeconds != nil || t.injector != nil {
			return sample
		}
	}
	if t.probes.GetPublic(node-1, "/v1/status", probeTimeout, &sample) != nil {
		return usage.Sample{}
	}
	return sample
}

// measureDisks returns the allocated bytes of each node, or nil where they are unknown.
func (t *target) measureDisks() []*int64 {
	nodes := t.describe().Nodes
	sizes := make([]*int64, len(nodes))
	for i, node := range nodes {
		if isLocal(node) {
			sizes[i] = measureStoredData(node.DataDir)
		} else {
			sizes[i] = t.readUsage(i + 1).DiskBytes
		}
	}
	return sizes
}

// computeMaxGrowth returns the greatest growth of one node from the first measurement to any later one.
func computeMaxGrowth(before []*int64, later ...[]*int64) *int64 {
	var growths []int64
	for _, after := range later {
		for i := range after {
			if before[i] != nil && after[i] != nil {
				growths = append(growths, *after[i]-*before[i])
			}
		}
	}
	if len(growths) == 0 {
		return nil
	}
	return new(slices.Max(growths))
}

// createDirectory returns a new directory under parent, or under the system's temporary directory.
func createDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "cuvane-bench-")
	if err != nil {
		return "", err
	}
	return filepath.Abs(directory)
}
