package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/backup"
)

func init() { operatorCommand.AddCommand(newOperatorBackupCommand()) }

func newOperatorBackupCommand() *cobra.Command {
	var configFile, keyBackup string
	var shouldVerify bool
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
			if keyBackup != "" {
				if shouldVerify, err = true, substituteKeyFile(settings, keyBackup); err != nil {
					return err
				}
			}
			result, err := backup.Create(command.Context(), backup.Options{
				Node: settings, Directory: arguments[0], ShouldVerify: shouldVerify, Logger: newProgressLogger(command),
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %d bytes copied, %d shared with the previous backup.\n", result.Path, result.CopiedSize, result.SharedSize)
			if shouldVerify {
				fmt.Fprintf(command.OutOrStdout(), "Every checksum matches, and %s, with any numbered key files beside it, opens the share of each wallet (count %d).\n", settings.KeyFile, result.WalletCount)
			}
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	command.Flags().BoolVar(&shouldVerify, "verify", false, "check every checksum of the backup, and open the operator's key shares in it")
	command.Flags().StringVar(&keyBackup, "key-backup", "", "verify with this copy of the key `file`")
	requireFlags(command, "config")
	return command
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
