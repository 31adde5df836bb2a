package main

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/business/relay"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

func init() { register(newVerifierCommand()) }

func newVerifierCommand() *cobra.Command {
	var address, relayConfigFile string
	var isTestnet bool
	command := &cobra.Command{
		Use:   "verifier",
		Short: "Run a local stand-in for a blockchain",
		Long: `Run a local stand-in for a blockchain, until SIGTERM or SIGINT.

It keeps USDC balances in memory, executes each signed transfer once, and records
a bad signature or a second signature for one transaction as a violation.
It serves JSON over HTTP, without authentication:

  POST /v1/fund                {"address", "amount"}
  GET  /v1/balances/{address}
  GET  /v1/blockhash
  POST /v1/transactions        {"message", "signature"}, both in base64
  GET  /v1/violations
  POST /solana, /base          JSON-RPC, for a relay and for "cuvane settlement"
  any  /seller                 a sample x402 seller, for "cuvane fetch"`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("--listen %q: %w", address, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "The verifier listens on http://%s\n", listener.Addr())
			verifier := mockchain.New()
			if isTestnet {
				verifier = mockchain.NewTestnet()
			}
			if relayConfigFile == "" {
				return serveHTTP(command.Context(), listener, mockchain.NewHandler(verifier))
			}
			return serveVerifierWithRelay(command.Context(), listener, verifier, relayConfigFile)
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7399", "host and port to listen on")
	command.Flags().BoolVar(&isTestnet, "testnet", false, "stand in for Solana devnet and Base Sepolia")
	command.Flags().StringVar(&relayConfigFile, "relay-config", "", "also serve the relay of this TOML `file` at /relay, with its state in memory")
	return command
}

// serveVerifierWithRelay keeps the relay's state in memory, so that it ends with the mock chain's.
func serveVerifierWithRelay(ctx context.Context, listener net.Listener, verifier *mockchain.Chain, relayConfigFile string) error {
	settings, err := relay.LoadConfig(relayConfigFile)
	if err != nil {
		return err
	}
	service, err := relay.Open(ctx, settings, vfs.NewMem())
	if err != nil {
		return err
	}
	go service.Run(ctx)
	mux := http.NewServeMux()
	mux.Handle("/", mockchain.NewHandler(verifier))
	mux.Handle(devcluster.RelayPath+"/", http.StripPrefix(devcluster.RelayPath, service.NewHandler()))
	return serveHTTP(ctx, listener, mux)
}
