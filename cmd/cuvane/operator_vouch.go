package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

func init() { operatorCommand.AddCommand(newOperatorVouchCommand()) }

func newOperatorVouchCommand() *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "vouch",
		Short: "State that a rebooted node's disk was not restored",
		Long: `State that a rebooted node's disk was not restored from a backup or an image.

A reboot looks like a restored image, so a rebooted node waits for three other operators before it
votes. After this command, two suffice. Stop the node first. The statement holds until the next
reboot. A false one can lose signed payments. So can one for a copy whose original runs again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			if err := node.VouchForDisk(settings, newProgressLogger(command)); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Vouched for %s until the next reboot. Start the node.\n", settings.DataDir)
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the stopped node's configuration `file`")
	requireFlags(command, "config")
	return command
}
