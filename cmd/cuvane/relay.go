package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/business/relay"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

func init() { register(newRelayCommand()) }

func newRelayCommand() *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "relay",
		Short: "Send signed payments to their chains, and pay their fees",
		Long: `Send signed payments to their chains, and pay their fees, until SIGTERM or SIGINT.

The first start creates a gas key for each chain in data_dir. Fund the addresses that it prints.
A configuration needs one chain or both:

  listen = "127.0.0.1:7398"
  cluster_id = "HEX"
  urls = ["https://node1.example", "https://node2.example"]
  data_dir = "relay-data"

  [solana]
  rpc_url = "https://..."
  daily_budget = 1_000_000_000            # lamports for each business

  [base]
  rpc_url = "https://..."
  daily_budget = 100_000_000_000_000_000  # wei for each business`,
		Example: "  cuvane relay --config relay.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := relay.LoadConfig(configFile)
			if err != nil {
				return err
			}
			service, err := relay.Open(command.Context(), settings, vfs.Default)
			if err != nil {
				return err
			}
			return errors.Join(runRelay(command.Context(), service, settings.Listen, command.OutOrStdout()), service.Close())
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the relay's TOML `file`")
	requireFlags(command, "config")
	return command
}

func runRelay(ctx context.Context, service *relay.Relay, address string, output io.Writer) error {
	for _, gasAddress := range service.ListGasAddresses() {
		fmt.Fprintf(output, "The gas address on %s is %s\n", gasAddress.Chain, gasAddress)
	}
	if err := service.CheckNetworks(ctx); err != nil {
		return err
	}
	descriptors, err := connlimit.ReadBudget()
	if err != nil {
		return err
	}
	listener, err := connlimit.Listen(address, descriptors.APIConnections, slog.Default())
	if err != nil {
		return fmt.Errorf("listen = %q: %w", address, err)
	}
	fmt.Fprintf(output, "The relay listens on http://%s\n", listener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveHTTP(ctx, listener, service.NewHandler()) })
	service.Run(ctx)
	return group.Wait()
}
