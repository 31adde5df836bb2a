package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

func init() {
	register(newNodeCommand())
	operatorCommand.AddCommand(newOperatorInitCommand(node.Bootstrap))
}

func newNodeCommand() *cobra.Command {
	var configFile string
	options := node.Options{Now: time.Now}
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node until SIGTERM or SIGINT",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeConfig, err := config.Load(configFile)
			if err != nil {
				return err
			}
			return node.Run(command.Context(), nodeConfig, options)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	command.Flags().BoolVar(&options.DiscardsIncomplete, "discard-incomplete", false, "set aside and rebuild the replicas that recover inspect found damaged")
	requireFlags(command, "config")
	return command
}
