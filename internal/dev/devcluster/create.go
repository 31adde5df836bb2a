package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	keyFileName    = "operator.key"
	publicPartName = "public.json"
	setupLogName   = "setup.log"

	// On other hosts, the first node of each host has the ports from firstRemotePort, the second
	// those from firstRemotePort + remotePortStride, and so on.
	firstRemotePort    = 7400
	remotePortStride   = 10
	remoteVerifierPort = 7399
)

// nodeAddresses are the addresses at which a node is reached.
type nodeAddresses struct{ api, peer, metrics string }

// creation makes the files of a new cluster. Each operator's secrets are made and used only by
// that operator's own child processes, which run the same commands as in production.
type creation struct {
	directory directory
	options   Options
	ports     *ports.Reservations
	layout    layout
}

// createCluster leaves nothing behind on failure.
func createCluster(ctx context.Context, directory directory, options Options, reservations *ports.Reservations) (err error) {
	paths := []string{directory.getPath(manifestName), directory.getPath(caName), directory.getPath(platformKeyName)}
	for operator := range cluster.AllOperators.All() {
		paths = append(paths, directory.getOperatorPath(operator, ""))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s exists, but %s holds no complete development cluster: choose an empty directory", path, directory)
		}
	}
	c := creation{directory: directory, options: options, ports: reservations}
	c.layout = layout{Version: layoutVersion, NodesPerOperator: options.getNodesPerOperator(), IsRemote: len(options.Hosts) > 0}
	if err = c.run(ctx); err != nil {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (c *creation) run(ctx context.Context) error {
	if err := c.createManifest(ctx); err != nil {
		return err
	}
	addresses, err := c.reserveLoopbackAddresses()
	if err != nil {
		return err
	}
	if err := c.writeConfigs(addresses, false); err != nil {
		return err
	}
	err = c.runOperators(ctx, func(operator cluster.Operator) []string {
		return []string{"init", "--config", c.directory.getNodePath(cluster.NewNodeID(operator, 1), ".toml")}
	})
	if err != nil {
		return err
	}
	if c.layout.IsRemote {
		addresses = c.assignRemoteAddresses()
		if err := c.writeConfigs(addresses, true); err != nil {
			return err
		}
	}
	if err := c.writeCertificates(addresses); err != nil {
		return err
	}
	return writeJSON(c.directory.getPath(layoutName), c.layout)
}

func (c *creation) createManifest(ctx context.Context) error {
	platformKey := client.GenerateKey()
	if err := platformKey.Save(c.directory.getPath(platformKeyName)); err != nil {
		return err
	}
	arguments := []string{
		c.options.Binary, "operator", "manifest", "--output", c.directory.getPath(manifestName),
		"--platform-key", platformKey.Public().String(),
		"--shards", strconv.Itoa(cmp.Or(c.options.ShardCount, cluster.DefaultShardCount)),
	}
	if c.options.IsTestnet {
		arguments = append(arguments, "--testnet")
	}
	for operator := range cluster.AllOperators.All() {
		if err := os.Mkdir(c.directory.getOperatorPath(operator, ""), 0o700); err != nil {
			return err
		}
		arguments = append(arguments, c.directory.getOperatorPath(operator, publicPartName))
	}
	err := c.runOperators(ctx, func(operator cluster.Operator) []string {
		return []string{
			"keygen", "--operator", fmt.Sprint(operator), "--name", fmt.Sprintf("Development operator %d", operator),
			"--key-file", c.directory.getOperatorPath(operator, keyFileName),
			"--public-file", c.directory.getOperatorPath(operator, publicPartName),
		}
	})
	if err != nil {
		return err
	}
	return runProcess(ctx, "operator manifest", c.directory.getOperatorPath(1, setupLogName), arguments...)
}

// runOperators runs one `cuvane operator` subcommand for each operator, all at the same time.
func (c *creation) runOperators(ctx context.Context, getArguments func(cluster.Operator) []string) error {
	group, ctx := errgroup.WithContext(ctx)
	for operator := range cluster.AllOperators.All() {
		arguments := getArguments(operator)
		group.Go(func() error {
			return runProcess(ctx, fmt.Sprintf("%s of operator %d", arguments[0], operator),
				c.directory.getOperatorPath(operator, setupLogName), append([]string{c.options.Binary, "operator"}, arguments...)...)
		})
	}
	return group.Wait()
}

// reserveLoopbackAddresses returns addresses in the order of listNodeIDs and sets the mock chain's.
func (c *creation) reserveLoopbackAddresses() ([]nodeAddresses, error) {
	addresses := make([]nodeAddresses, len(c.layout.listNodeIDs()))
	targets := []*string{&c.layout.VerifierAddress}
	for i := range addresses {
		targets = append(targets, &addresses[i].api, &addresses[i].peer, &addresses[i].metrics)
	}
	for _, target := range targets {
		var err error
		if *target, err = c.ports.ReserveFreeAddress(); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

// assignRemoteAddresses returns addresses in the order of listNodeIDs and sets the mock chain's.
func (c *creation) assignRemoteAddresses() []nodeAddresses {
	hosts := c.options.Hosts
	c.layout.VerifierAddress = net.JoinHostPort(hosts[0], strconv.Itoa(remoteVerifierPort))
	addresses := make([]nodeAddresses, len(c.layout.listNodeIDs()))
	nodeCounts := make(map[string]int)
	for i := range addresses {
		host := hosts[i%len(hosts)]
		port := firstRemotePort + remotePortStride*nodeCounts[host]
		nodeCounts[host]++
		addresses[i] = nodeAddresses{
			api:     net.JoinHostPort(host, strconv.Itoa(port)),
			peer:    net.JoinHostPort(host, strconv.Itoa(port+1)),
			metrics: net.JoinHostPort("127.0.0.1", strconv.Itoa(port+2)), // Metrics have no authentication.
		}
	}
	return addresses
}

// writeConfigs uses relative paths, so that the directory can be copied elsewhere.
func (c *creation) writeConfigs(addresses []nodeAddresses, listensOnAllInterfaces bool) error {
	getListenAddress := func(address string) string {
		if _, port, _ := net.SplitHostPort(address); listensOnAllInterfaces {
			return ":" + port
		}
		return address
	}
	ids := c.layout.listNodeIDs()
	for i, id := range ids {
		node := config.Node{
			NodeNumber:    id.Number(),
			ManifestFile:  "../" + manifestName,
			KeyFile:       keyFileName,
			DataDir:       formatNodeFileName(id, "-data"),
			AnchorFile:    formatNodeFileName(id, ".anchor"),
			APIListen:     getListenAddress(addresses[i].api),
			APIURL:        "https://" + addresses[i].api,
			TLSCertFile:   formatNodeFileName(id, "-api.pem"),
			TLSKeyFile:    formatNodeFileName(id, "-api.key"),
			PeerListen:    getListenAddress(addresses[i].peer),
			PeerAddress:   addresses[i].peer,
			MetricsListen: addresses[i].metrics,
		}
		for j, peer := range ids {
			if peer != id {
				node.Peers = append(node.Peers, config.Peer{Operator: peer.Operator(), Node: peer.Number(), Address: addresses[j].peer})
			}
		}
		if err := node.Save(c.directory.getNodePath(id, ".toml")); err != nil {
			return err
		}
	}
	return nil
}

func (c *creation) writeCertificates(addresses []nodeAddresses) error {
	authority, err := createCertificateAuthority(c.directory.getPath(caName))
	if err != nil {
		return err
	}
	for i, id := range c.layout.listNodeIDs() {
		host, _, _ := net.SplitHostPort(addresses[i].api)
		if err := authority.issueCertificate(host, c.directory.getNodePath(id, "-api.pem"), c.directory.getNodePath(id, "-api.key")); err != nil {
			return err
		}
	}
	return nil
}
