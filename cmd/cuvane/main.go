// Command cuvane runs a node of a threshold-signing cluster and holds the tools of its operators
// and businesses.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node"
)

var rootCommand = &cobra.Command{
	Use:               "cuvane",
	Short:             "Policy-checked 3-of-5 threshold signing for agent payments",
	Version:           node.GetVersion(),
	SilenceUsage:      true,
	SilenceErrors:     true,
	PersistentPreRunE: checkFlagValues,
}

// register adds top-level commands. Each file of this package calls it from init.
func register(commands ...*cobra.Command) { rootCommand.AddCommand(commands...) }

// exitCoder is an error that selects an exit code other than 1.
type exitCoder interface {
	error
	GetExitCode() int
}

func main() {
	// The first signal cancels the command's context, and a second one terminates the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	if err := rootCommand.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "cuvane:", err)
		if coder, ok := errors.AsType[exitCoder](err); ok {
			os.Exit(coder.GetExitCode())
		}
		os.Exit(1)
	}
}
