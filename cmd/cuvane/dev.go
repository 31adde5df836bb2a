package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func init() { register(newDevCommand()) }

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var isCreateOnly bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a development cluster, the verifier, a relay and a sample seller on this machine",
		Long: `Run a development cluster, the verifier, a relay and a sample seller on this machine, until SIGTERM or SIGINT.

Each node is its own process on loopback ports. Once all are ready, DIR/dev.json describes them.
An existing DIR is reused with its data, ports and configuration files. A node that dies is not restarted.

DIR holds all five key files, so never put real funds in such a cluster. Its files are:
  dev.json      the cluster ID, and each node's URL, PID and files, while the cluster runs
  ca.pem        the CA of the API certificates
  platform.key  the platform key
  operator-N/   the operator's key file, and each node's configuration, log and data

For a test on several machines, create the files once with --create-only and --hosts, and copy DIR to each
machine. The nodes use ports 7400 to 7402. Start each node, and then the mock chain on the first host:
  cuvane node --config DIR/operator-2/node-1.toml
  cuvane verifier --listen :7399 --relay-config DIR/relay.toml`,
		Example: "  cuvane dev --dir dev\n  cuvane dev --dir lab --create-only --hosts a,b,c,d,e",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for name, value := range map[string]int{"shards": options.ShardCount, "nodes-per-operator": options.NodesPerOperator} {
				if command.Flags().Changed(name) && value < 1 {
					return fmt.Errorf("--%s = %d: expected at least 1", name, value)
				}
			}
			if len(options.Hosts) > 0 && !isCreateOnly {
				return fmt.Errorf("--hosts = %q needs --create-only", options.Hosts)
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			if isCreateOnly {
				return createDevCluster(command, options)
			}
			return runDevCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "the `directory` of the cluster's files")
	flags.IntVar(&options.ShardCount, "shards", 0, fmt.Sprintf("the `number` of shards of a new cluster (default %d)", cluster.DefaultShardCount))
	flags.IntVar(&options.NodesPerOperator, "nodes-per-operator", 0, "the `number` of nodes of each operator of a new cluster (default 1)")
	flags.BoolVar(&options.IsTestnet, "testnet", false, "create the cluster for Solana devnet and Base Sepolia")
	flags.BoolVar(&isCreateOnly, "create-only", false, "write the cluster's files and start nothing")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "with --create-only, the `hosts` of the five operators, or of all nodes")
	requireFlags(command, "dir")
	return command
}

func createDevCluster(command *cobra.Command, options devcluster.Options) error {
	description, err := devcluster.Create(command.Context(), options)
	if err != nil {
		return err
	}
	printDevCluster(command.OutOrStdout(), description)
	fmt.Fprintln(command.OutOrStdout(), "Start each node with: cuvane node --config FILE")
	return nil
}

func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	options.HandleExit = func(_ cluster.NodeID, err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
	running, err := devcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	printDevCluster(command.OutOrStdout(), running.Description())
	fmt.Fprintf(command.OutOrStdout(), "Ready. Clients read %s. Press Ctrl-C to stop.\n", filepath.Join(options.Directory, "dev.json"))
	<-command.Context().Done()
	return running.Close()
}

func printDevCluster(output io.Writer, description *devcluster.Description) {
	fmt.Fprintf(output, "Cluster %s\n", description.ClusterID)
	for _, node := range description.Nodes {
		fmt.Fprintf(output, "  node %-4s %s  %s\n", node.GetID(), node.URL, node.ConfigFile)
	}
	fmt.Fprintf(output, "  verifier  %s\n", description.VerifierURL)
	fmt.Fprintf(output, "  relay     %s\n", description.RelayURL)
	fmt.Fprintf(output, "  seller    %s\n", description.SellerURL)
}
