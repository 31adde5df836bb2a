// Command cuvane-bench generates load, injects faults, and checks a cluster's answers against its promises.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/node"
)

// maxCores is enough for 50,000 requests/s. On more, Go spends the rest on waking idle threads, which
// slows nodes on the same machine.
const maxCores = 10

func main() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxCores))
	// The first signal cancels the command's context, and a second one terminates the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		// The result lists the violations, and stays the last line even if both streams are merged.
		if !errors.Is(err, errViolation) {
			fmt.Fprintln(os.Stderr, "cuvane-bench:", err)
		}
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cuvane-bench",
		Short:         "Load generator, fault injector and promise checker for Cuvane",
		Version:       node.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newSearchCommand(), newPlanCommand(), newMergeCommand(), newSkewedNodeCommand(), newNetworkCommand())
	return root
}
