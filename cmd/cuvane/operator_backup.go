package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/backup"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

func init() { operatorCommand.AddCommand(newOperatorBackupCommand()) }

func newOperatorBackupCommand() *cobra.Command {
	var configFile, keyBackup string
	var shouldVerify, isFull bool
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the data of a running or stopped node",
		Long: `Copy a node's logs, states and local history segments into a new subdirectory of DIRECTORY, named after the time.
Files that have not changed are hard links to the previous backup, and any backup can be deleted.

Run it on the node's machine, as the node's user.`,
		Example: "  cuvane operator backup --config node.toml --verify /mnt/backup/cuvane",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			if shouldVerify = shouldVerify || isFull || keyBackup != ""; keyBackup != "" {
				if err := substituteKeyFile(settings, keyBackup); err != nil {
					return err
				}
			}
			result, err := backup.Create(command.Context(), backup.Options{
				Node: settings, Directory: arguments[0], ShouldVerify: shouldVerify, IsFull: isFull, Logger: newProgressLogger(command),
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %d bytes copied, %d shared with the previous backup.\n", result.Path, result.CopiedSize, result.SharedSize)
			if !shouldVerify {
				return nil
			}
			scope := ""
			if result.IsIncremental {
				scope = " in the store, the new files and a sample of the others"
			}
			fmt.Fprintf(command.OutOrStdout(), "Every checksum matches%s, and %s, with any numbered key files beside it, opens the share of each wallet (count %d).\n",
				scope, settings.KeyFile, result.WalletCount)
			return verifyImport(command, settings, result.Path, isFull)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	command.Flags().BoolVar(&shouldVerify, "verify", false, "check the checksums of what the backup adds, open the operator's key shares in it, and verify it as a recovery would")
	command.Flags().BoolVar(&isFull, "verify-all", false, "like --verify, but read every segment and archive, and check every payment")
	command.Flags().StringVar(&keyBackup, "key-backup", "", "verify with this copy of the key `file`")
	requireFlags(command, "config")
	return command
}

// verifyImport keeps a backup that fails, because its own node can still restore it.
func verifyImport(command *cobra.Command, settings *config.Node, path string, isFull bool) error {
	participant, err := recovery.NewParticipant(settings, newProgressLogger(command), audit.VerifyState)
	if err != nil {
		return err
	}
	participant.VerifiesAllHistory = isFull
	if err := participant.VerifyBackup(path); err != nil {
		return fmt.Errorf("the backup is kept, but `recover apply --copy-from` would refuse it: %w", err)
	}
	fmt.Fprintln(command.OutOrStdout(), "A recovery can import each of its shards.")
	return nil
}

// substituteKeyFile rejects another operator's file, which would open that operator's shares just as well.
func substituteKeyFile(settings *config.Node, path string) error {
	original, err := settings.LoadKeyring()
	if err != nil {
		return err
	}
	settings.KeyFile = path
	copied, err := settings.LoadKeyring()
	if err == nil && copied.Store.GetOperator() != original.Store.GetOperator() {
		return fmt.Errorf("%s holds the keys of operator %d, expected operator %d", path, copied.Store.GetOperator(), original.Store.GetOperator())
	}
	return err
}
