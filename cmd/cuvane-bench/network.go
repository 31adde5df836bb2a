package main

import (
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/testing/bench/faults"
)

// newNetworkCommand runs the proxies of a local cluster for the parent process.
func newNetworkCommand() *cobra.Command {
	return &cobra.Command{
		Use:    networkCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return faults.ServeNetwork() },
	}
}
