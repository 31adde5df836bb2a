package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

func init() { operatorCommand.AddCommand(newOperatorVerifyCommand()) }

func newOperatorVerifyCommand() *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check all stored data of a node for damage",
		Long: `Check every checksum of a node's logs, states and archives at full speed, and exit with 1 if one fails.

Run it on the node's machine, as the node's user. A running node does the reading itself, and starts
to repair the replicas in which it finds damage. A stopped node repairs them after its next start.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			findings, err := node.VerifyData(command.Context(), settings, newProgressLogger(command))
			for _, finding := range findings {
				fmt.Fprintln(command.OutOrStdout(), finding)
			}
			if len(findings) > 0 {
				err = errors.Join(fmt.Errorf("the node has damaged data (count %d): check its disk", len(findings)), err)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "No damage was found.")
			}
			return err
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	requireFlags(command, "config")
	return command
}
