package main

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

func init() { operatorCommand.AddCommand(newOperatorManifestCommand()) }

type operatorManifestOptions struct {
	manifest     cluster.Manifest
	platformKeys []string
	baseToken    string
	outputFile   string
	isTestnet    bool
}

func newOperatorManifestCommand() *cobra.Command {
	options := operatorManifestOptions{manifest: cluster.Manifest{Version: cluster.ManifestVersion}}
	command := &cobra.Command{
		Use:   "manifest PUBLIC_FILE...",
		Short: "Build the cluster's manifest from the five operators' public parts",
		Long: `Build the cluster's manifest from the five operators' public parts.

The order of the files and of the platform keys does not matter. Each operator builds its own
manifest, and all five compare the cluster ID over a channel that they trust.`,
		Example: "  cuvane operator manifest --platform-key HEX operator-*.json",
		Args:    cobra.ExactArgs(cluster.OperatorCount),
		RunE: func(command *cobra.Command, publicFiles []string) error {
			return writeManifest(command.OutOrStdout(), options, publicFiles)
		},
	}
	flags, base, defaults := command.Flags(), &options.manifest.Base, cluster.NewDefaultBaseSettings()
	flags.StringSliceVar(&options.platformKeys, "platform-key", nil, "an Ed25519 public key, in `hex`, that may create businesses; repeatable")
	flags.IntVar(&options.manifest.ShardCount, "shards", cluster.DefaultShardCount, "the `number` of shards, which cannot change later")
	flags.StringVar(&options.outputFile, "output", "manifest.json", "the `file` to create")
	flags.Uint64Var(&base.ChainID, "base-chain-id", defaults.ChainID, "the chain `ID` for wallets on Base")
	flags.StringVar(&options.baseToken, "base-token", fmt.Sprintf("0x%x", defaults.Token), "the `address` of the USDC contract on that chain")
	flags.StringVar(&base.TokenName, "base-token-name", defaults.TokenName, "the `name` in the contract's EIP-712 domain")
	flags.StringVar(&base.TokenVersion, "base-token-version", defaults.TokenVersion, "the `version` in the contract's EIP-712 domain")
	flags.BoolVar(&options.isTestnet, "testnet", false, "pay with test USDC on Solana devnet and Base Sepolia")
	for _, name := range []string{"base-chain-id", "base-token", "base-token-name", "base-token-version"} {
		command.MarkFlagsMutuallyExclusive("testnet", name)
	}
	requireFlags(command, "platform-key")
	return command
}

func writeManifest(output io.Writer, options operatorManifestOptions, publicFiles []string) (err error) {
	manifest := &options.manifest
	if err := readPublicParts(manifest, publicFiles); err != nil {
		return err
	}
	if manifest.PlatformKeys, err = parsePlatformKeys(options.platformKeys); err != nil {
		return err
	}
	if err := cluster.DecodeHex(manifest.Base.Token[:], "--base-token", strings.TrimPrefix(options.baseToken, "0x")); err != nil {
		return err
	}
	if options.isTestnet {
		manifest.Solana, manifest.Base = cluster.SolanaDevnet, cluster.NewSepoliaBaseSettings()
	}
	if err := manifest.Validate(); err != nil {
		return err
	}
	if err := writeNewPublicFile(options.outputFile, manifest.Encode()); err != nil {
		return err
	}
	for i, operator := range manifest.Operators {
		fmt.Fprintf(output, "Operator %d: %x %q\n", i+1, operator.IdentityKey, operator.Name)
	}
	fmt.Fprintf(output, "Wrote %s.\nCluster ID: %s\n", options.outputFile, manifest.ComputeClusterID())
	return nil
}

// parsePlatformKeys sorts the keys, so that their order does not affect a manifest's hash.
func parsePlatformKeys(values []string) ([][32]byte, error) {
	keys := make([][32]byte, len(values))
	for i, value := range values {
		if err := cluster.DecodeHex(keys[i][:], "--platform-key", value); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(keys, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
	return keys, nil
}

func readPublicParts(manifest *cluster.Manifest, paths []string) error {
	pathByOperator := make(map[cluster.Operator]string)
	for _, path := range paths {
		data, err := config.ReadTextFile(path)
		if err != nil {
			return err
		}
		part, err := keyfile.ParsePublicPart(data)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if other, ok := pathByOperator[part.Operator]; ok {
			return fmt.Errorf("%s and %s are both for operator %d", other, path, part.Operator)
		}
		pathByOperator[part.Operator] = path
		manifest.Operators[part.Operator-1] = part.Keys
	}
	return nil
}
