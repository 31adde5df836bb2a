package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

const statusTimeout = 5 * time.Second

func init() { register(newStatusCommand()) }

// unhealthyError selects the exit code of the status command.
type unhealthyError struct{ state health.State }

func (e unhealthyError) Error() string { return "the cluster is " + string(e.state) }

// GetExitCode implements exitCoder.
func (e unhealthyError) GetExitCode() int {
	if e.state == health.Degraded {
		return 2
	}
	return 3
}

// unsafeRestartError is the result of --restart for a node that should keep running.
type unsafeRestartError struct{ node, risk string }

func (e unsafeRestartError) Error() string {
	return fmt.Sprintf("it is not safe to restart node %s: %s", e.node, e.risk)
}

// GetExitCode implements exitCoder.
func (unsafeRestartError) GetExitCode() int { return 2 }

// statusFlags select a cluster: by a node's configuration, a dev.json, or a profile.
type statusFlags struct {
	configFile, devFile, profileName, caFile, restartNode string
	isJSON                                                bool
}

func newStatusCommand() *cobra.Command {
	var options statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, leaders, lag, nonce pools and alarms of a cluster",
		Long: `Show the nodes, leaders, lag, nonce pools and alarms of a cluster. It needs no key.

The exit code is 0 if the cluster is healthy, 2 if it has problems but every shard can sign, 3 if a
shard cannot sign or none of three or more nodes answers, and 1 for any other error.

With --restart, it only says whether that node can restart without harm to signing, and exits with 0
if so and with 2 if not.

The columns are:
  VOTES    the node's caught-up voters among its replicas
  LEADS    the shards that it leads
  LAG      the most committed entries that one of its replicas has not applied
  NONCES   its smallest pool of a peer's nonce commitments; an empty pool costs one round trip
  STOCK    how long its correlation pool for Base would last at the recent peak rate
  RESTART  safe if three other operators can sign in each of its shards, with correlations for a minute
  CLOCK    its clock minus the median of the operators' clocks`,
		Example: "  cuvane status --config node.toml\n  cuvane status --dev dev/dev.json --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := options.loadClientConfig()
			if err != nil {
				return err
			}
			report, err := collectReport(command.Context(), settings)
			if err != nil && len(settings.URLs) < cluster.Threshold { // The other operators may be signing.
				return fmt.Errorf("the cluster's state is unknown, because %v did not answer; ask another operator's node with --profile: %s",
					settings.URLs, display.EscapeLine(err.Error()))
			} else if err != nil {
				return fmt.Errorf("%w: %s", unhealthyError{health.Unavailable}, display.EscapeLine(err.Error()))
			}
			if command.Flags().Changed("restart") {
				return checkRestart(command, report, options.restartNode)
			}
			if options.isJSON {
				err = printJSON(command, report)
			} else {
				err = writeStatusTable(command.OutOrStdout(), report)
			}
			if err == nil && report.State != health.Healthy {
				return unhealthyError{report.State}
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configFile, "config", "", "start at the node with this configuration `file`")
	flags.StringVar(&options.devFile, "dev", "", "use the development cluster of this dev.json `file`")
	flags.StringVarP(&options.profileName, "profile", "p", "", "use the cluster of the profile with this `name` ($CUVANE_PROFILE, or the default profile)")
	flags.StringVar(&options.caFile, "ca-file", "", "with --config: a PEM `file` of CAs to trust beside the system's")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	flags.StringVar(&options.restartNode, "restart", "", "say whether it is safe to restart this `node`, such as 2.1")
	command.MarkFlagsMutuallyExclusive("config", "dev", "profile")
	command.MarkFlagsMutuallyExclusive("json", "restart")
	return command
}

func checkRestart(command *cobra.Command, report *health.Report, name string) error {
	index := slices.IndexFunc(report.Nodes, func(node health.Node) bool { return node.GetName() == name })
	if index < 0 {
		return fmt.Errorf("--restart %q: the cluster lists no such node, expected OPERATOR.NUMBER such as 2.1", name)
	}
	node := &report.Nodes[index]
	if node.Status == nil { // It may still be signing.
		return unsafeRestartError{name, "it is unreachable, so its shards are unknown"}
	} else if node.RestartRisk != "" {
		return unsafeRestartError{name, node.RestartRisk}
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "It is safe to restart node %s.\n", name)
	return err
}

func (f *statusFlags) loadClientConfig() (settings client.Config, err error) {
	if f.configFile != "" {
		nodeConfig, err := config.Load(f.configFile)
		if err != nil {
			return settings, err
		}
		return newNodeClientConfig(nodeConfig, f.caFile)
	}
	if f.caFile != "" {
		return settings, errors.New("--ca-file requires --config")
	}
	selected, err := f.loadProfile()
	if err != nil {
		return settings, err
	}
	settings = client.Config{URLs: selected.URLs, ClusterID: selected.ClusterID, ManifestHash: selected.ManifestHash, Timeout: statusTimeout}
	if selected.CAFile != "" {
		settings.RootCAs, err = client.LoadRootCAs(selected.CAFile)
	}
	return settings, err
}

func (f *statusFlags) loadProfile() (*profile.Profile, error) {
	if f.devFile != "" {
		path, err := filepath.Abs(f.devFile)
		if err != nil {
			return nil, err
		}
		imported := new(profile.Profile)
		return imported, imported.ImportDevCluster(path)
	}
	store, err := profile.OpenStore()
	if err != nil {
		return nil, err
	}
	return store.Load(cmp.Or(f.profileName, os.Getenv("CUVANE_PROFILE")))
}

func collectReport(ctx context.Context, settings client.Config) (*health.Report, error) {
	c, err := client.Connect(ctx, settings)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return health.Collect(ctx, c)
}

func printJSON(command *cobra.Command, value any) error {
	encoded, err := api.Encode(value)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", display.EscapeJSON(encoded))
	return err
}
