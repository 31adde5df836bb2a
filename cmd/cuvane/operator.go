package main

import (
	"log/slog"

	"github.com/spf13/cobra"
)

// operatorCommand groups the commands of a node operator. Other files add theirs from init.
var operatorCommand = &cobra.Command{
	Use:   "operator",
	Short: "Create and administer an operator's part of a cluster",
	Long: `To create a cluster, each of the five operators runs keygen, sends the public part to the
others, runs manifest, writes a configuration file and runs init.`,
	Args: cobra.NoArgs,
	RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
}

func init() { register(operatorCommand) }

// requireFlags panics if command lacks one of the flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func newProgressLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
