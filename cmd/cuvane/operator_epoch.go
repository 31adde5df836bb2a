package main

import (
	"crypto/ed25519"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/epoch"
)

func init() {
	command := &cobra.Command{
		Use:   "epoch",
		Short: "Refresh all key shares, rotate keys or replace an operator",
		Long: `A key epoch gives every wallet new shares, with the same address.

At least three operators run keygen with --previous, exchange the public parts, and run approve.
The platform then runs start with their approvals. Last, each node runs erase.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newEpochApproveCommand(), newEpochStartCommand(), newEpochEraseCommand())
	operatorCommand.AddCommand(command)
}

func newEpochApproveCommand() *cobra.Command {
	var options epoch.ApproveOptions
	var loadOwnNode func() error
	var platformKeys []string
	command := &cobra.Command{
		Use:   "approve PUBLIC_FILE...",
		Short: "Approve the next key epoch",
		Long: `Approve the next key epoch, with the new keys in the public files. An operator without a file keeps its key.

Run it on the machine of a running node, after each of the operator's nodes has the new key file beside
its key_file. All approvers pass the same files, --replace, --vacate, --platform-key and --abandon-unconfirmed.

It checks these conditions. The nodes check them again during start, which names what each node lacks.
Three continuing operators must:
  1. have a caught-up voter of every shard. Otherwise start the absent nodes, and wait for their rebuilds.
  2. have confirmed each wallet. Otherwise start the absent operators. --abandon-unconfirmed drops a
     wallet that never had five holders, once three operators report that they lack its share.
     Its payments then get 400.
  3. have all history segments, or all that a departing operator has. Otherwise wait for their copies,
     which need the departing operator's nodes and history_url. With --offline, copy the objects from
     another operator. If that operator is gone, or has several nodes while a segment is lost everywhere,
     --abandon-unconfirmed accepts the loss.
  4. be able to open each seal whose signature is not recorded. Otherwise run the operators that took part
     in the seal's epoch, and finish any reconciliation. With --abandon-unconfirmed, such a payment becomes
     failed with seal_lost, although a client may hold its signature.`,
		Example: "  cuvane operator epoch approve --config node.toml --key-backup /backup/operator.key.2 operator-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, publicFiles []string) (err error) {
			for name, operator := range map[string]cluster.Operator{"replace": options.Replaced, "vacate": options.Vacated} {
				if command.Flags().Changed(name) && !operator.IsValid() {
					return fmt.Errorf("--%s %d: expected 1 to %d", name, operator, cluster.OperatorCount)
				}
			}
			if options.PlatformKeys, err = parsePlatformKeys(platformKeys); err != nil {
				return err
			}
			if err := loadOwnNode(); err != nil {
				return err
			}
			options.PublicFiles = publicFiles
			return epoch.Approve(command.Context(), &options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	loadOwnNode = addOwnNodeFlags(command, &options.OwnNode)
	flags.Uint8Var((*uint8)(&options.Replaced), "replace", 0, "give the slot of the operator with this `number` to a newcomer")
	flags.Uint8Var((*uint8)(&options.Vacated), "vacate", 0, "remove the operator with this `number`, and leave its slot empty")
	flags.StringSliceVar(&platformKeys, "platform-key", nil, "a platform key of the new epoch, in `hex`; repeatable, and replaces all current ones")
	flags.BoolVar(&options.AbandonsUnconfirmed, "abandon-unconfirmed", false, "accept the loss of wallets that never had five holders, of signatures that no three continuing operators can open, and of history segments that only the departing operator may have")
	flags.BoolVar(&options.IsOffline, "offline", false, "approve on a stopped node, so that a recovery of shard 0 can start the epoch")
	flags.StringVar(&options.OutputFile, "output", "", "the `file` to write (default \"epoch-approval-N.json\")")
	command.MarkFlagsMutuallyExclusive("replace", "vacate")
	return command
}

func newEpochStartCommand() *cobra.Command {
	options := epoch.StartOptions{Client: client.Config{Timeout: statusTimeout}}
	var keyFile, caFile string
	command := &cobra.Command{
		Use:   "start APPROVAL_FILE...",
		Short: "Start an approved key epoch",
		Long: `Start the key epoch that three rotating operators have approved. It cannot be undone, and it is safe to repeat.

Without a platform key, it takes the approvals of four operators.`,
		Example: "  cuvane operator epoch start --url https://node.example --key-file platform.pem epoch-approval-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, approvalFiles []string) (err error) {
			if keyFile != "" {
				key, err := client.LoadKey(keyFile)
				if err != nil {
					return fmt.Errorf("--key-file: %w", err)
				}
				options.PlatformKey = ed25519.PrivateKey(key)
			}
			if caFile != "" {
				if options.Client.RootCAs, err = client.LoadRootCAs(caFile); err != nil {
					return fmt.Errorf("--ca-file: %w", err)
				}
			}
			options.ApprovalFiles = approvalFiles
			return epoch.Start(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Client.URLs, "url", nil, "a node's API `URL`; repeatable, and omitted after approve --offline")
	flags.StringVar(&keyFile, "key-file", "", "the `file` of a current platform key")
	flags.StringVar(&caFile, "ca-file", "", "a PEM `file` of the CAs to trust")
	flags.StringVar(&options.OutputDirectory, "output-dir", ".", "the `directory` for chain.json and the new manifest")
	return command
}

func newEpochEraseCommand() *cobra.Command {
	var options epoch.EraseOptions
	var loadOwnNode func() error
	command := &cobra.Command{
		Use:   "erase",
		Short: "Delete a node's key files of earlier key epochs",
		Long: `Delete a running node's key files of earlier key epochs. The current file takes the name of key_file.

It deletes nothing unless all five operators run and need no earlier key, and the backups alone open every wallet.
Earlier backups of data_dir become useless. Restart the node afterwards, to clear its memory.`,
		Example: "  cuvane operator epoch erase --config node.toml --key-backup /backup/operator.key.2 --backup /mnt/backup/cuvane",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := loadOwnNode(); err != nil {
				return err
			}
			options.Logger = newProgressLogger(command)
			return epoch.Erase(command.Context(), &options, command.OutOrStdout())
		},
	}
	loadOwnNode = addOwnNodeFlags(command, &options.OwnNode)
	command.Flags().StringArrayVar(&options.DataBackups, "backup", nil, "the `directory` of a backup of data_dir; once for each of the operator's nodes")
	command.Flags().BoolVar(&options.AbandonsLostShards, "abandon-lost-shards", false, "give up the wallets of the shards that a recovery has found no log of")
	command.Flags().BoolVar(&options.IsVerifyOnly, "verify-only", false, "make every check and name the old key files, but delete nothing; for a read-only key directory")
	requireFlags(command, "key-backup", "backup")
	return command
}

// addOwnNodeFlags returns the function that completes node from the parsed flags.
func addOwnNodeFlags(command *cobra.Command, node *epoch.OwnNode) (load func() error) {
	configFile := command.Flags().String("config", "", "the node's configuration `file`")
	caFile := command.Flags().String("ca-file", "", "a PEM `file` of CAs to trust beside the system's")
	command.Flags().StringVar(&node.KeyBackup, "key-backup", "", "a backup `file` of this operator's new key")
	requireFlags(command, "config")
	return func() (err error) {
		if node.Node, err = config.Load(*configFile); err == nil {
			node.Client, err = newNodeClientConfig(node.Node, *caFile)
		}
		return err
	}
}
