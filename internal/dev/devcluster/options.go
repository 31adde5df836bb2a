package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/transport"
)

// Options configures Start and Create.
type Options struct {
	// Directory holds all files of the cluster. A cluster that is already there is reused.
	Directory string
	// Binary is the path of the cuvane executable.
	Binary string
	// ShardCount and NodesPerOperator default to cluster.DefaultShardCount and 1, or to those of the
	// existing cluster.
	ShardCount, NodesPerOperator int
	// IsTestnet creates the cluster for Solana devnet and Base Sepolia. An existing cluster keeps its networks.
	IsTestnet bool
	// Hosts, for Create only, names the machine of each node in the order of Description.Nodes, or
	// of each operator. The API and peer ports then listen on all interfaces.
	Hosts []string

	// EditConfig changes a node's configuration file after the ceremony and before the nodes start.
	// Its Peers list all other nodes.
	EditConfig func(cluster.NodeID, *config.Node)
	// NodeCommand replaces {Binary, "node"}. The arguments "--config FILE" are appended.
	NodeCommand func(cluster.NodeID) []string
	// NodeCores, unless nil, holds the cores that each node is restricted to, in the order of Description.Nodes.
	NodeCores [][]int
	// HandleExit is called, on its own goroutine, when a node ends before Close for any reason.
	// The error quotes the end of the node's log.
	HandleExit func(cluster.NodeID, error)
}

func (o *Options) getNodesPerOperator() int {
	return cmp.Or(o.NodesPerOperator, len(o.Hosts)/cluster.OperatorCount, 1)
}

func (o *Options) validate() error {
	nodesPerOperator := o.getNodesPerOperator()
	switch hostCount := len(o.Hosts); {
	case o.Directory == "" || o.Binary == "":
		return errors.New("a directory and a binary are required")
	case o.ShardCount < 0 || o.ShardCount > cluster.MaxShardCount:
		return fmt.Errorf("shard count = %d: expected 1 to %d", o.ShardCount, cluster.MaxShardCount)
	case nodesPerOperator < 1 || nodesPerOperator > cluster.MaxNodeNumber:
		return fmt.Errorf("nodes per operator = %d: expected 1 to %d", nodesPerOperator, cluster.MaxNodeNumber)
	case hostCount != 0 && hostCount != cluster.OperatorCount && hostCount != nodesPerOperator*cluster.OperatorCount:
		return fmt.Errorf("host count = %d: expected one host for each of the %d operators or for each node", hostCount, cluster.OperatorCount)
	case o.NodeCores != nil && len(o.NodeCores) != nodesPerOperator*cluster.OperatorCount:
		return fmt.Errorf("cores are given for %d nodes: expected %d", len(o.NodeCores), nodesPerOperator*cluster.OperatorCount)
	}
	for _, host := range o.Hosts {
		if transport.CheckPeerAddress(net.JoinHostPort(host, "1")) != nil {
			return fmt.Errorf("host = %q: expected a host name or an IP address, without a port", host)
		}
	}
	return nil
}
