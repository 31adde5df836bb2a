package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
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

// statusFlags select a cluster: by a node's configuration, a dev.json, or a profile.
type statusFlags struct {
	configFile, devFile, profileName, caFile string
	isJSON                                   bool
}

func newStatusCommand() *cobra.Command {
	var options statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, leaders, lag, nonce pools and alarms of a cluster",
		Long: `Show the nodes, leaders, lag, nonce pools and alarms of a cluster. It needs no key.

The exit code is 0 if the cluster is healthy, 2 if it has problems but every shard can sign, 3 if a
shard cannot sign or no node answers, and 1 for any other error.`,
		Example: "  cuvane status --config node.toml\n  cuvane status --dev dev/dev.json --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := options.loadClientConfig()
			if err != nil {
				return err
			}
			report, err := collectReport(command.Context(), settings)
			if err != nil {
				return fmt.Errorf("%w: %s", unhealthyError{health.Unavailable}, display.EscapeLine(err.Error()))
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
	command.MarkFlagsMutuallyExclusive("config", "dev", "profile")
	return command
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
