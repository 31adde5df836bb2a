// Command driver runs a schedule of the black-box check on one machine. It starts a cluster, applies the
// schedule's faults, and runs the recorders and the checker as separate programs, which share no code with it.
//
// Its faults differ from those between machines. A partition holds data back until the heal, and a one-way partition does not
// stall the other direction. A lost packet is a delay of 200 ms. A power loss tears no sector. With --write-caches, which
// flushes.json needs, it also drops a random half of the completed writes that were not flushed.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

type options struct {
	// binaryDirectory holds cuvane, cuvane-bench and blackbox.
	binaryDirectory, workloadDirectory, outputDirectory string
	// previousBinary is the cuvane of the release from which a schedule upgrades.
	previousBinary                         string
	seed                                   uint64
	shardCount                             int
	setupTime                              time.Duration
	usesHTTP2, usesStream, skipsBackground bool
	// hasWriteCaches is off by default, because FUSE adds CPU and latency to each write. See journal/check-with-power-loss.md.
	hasWriteCaches bool
	logger         *slog.Logger
}

func main() {
	o := options{logger: slog.Default()}
	command := &cobra.Command{
		Use:          "driver SCHEDULE OUTPUT_DIRECTORY",
		Short:        "Run a schedule on a new local cluster, check the records, and fail on a violation",
		Args:         cobra.ExactArgs(2),
		SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			self, err := os.Executable()
			if err != nil {
				return err
			}
			o.binaryDirectory = filepath.Dir(self)
			if o.outputDirectory, err = filepath.Abs(arguments[1]); err != nil {
				return err
			}
			return runSchedule(command.Context(), arguments[0], o)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&o.seed, "seed", 1, "the first recorder's seed; the others count up from it")
	flags.IntVar(&o.shardCount, "shards", cluster.DefaultShardCount, "the cluster's shard count, unless the schedule has one")
	flags.DurationVar(&o.setupTime, "setup-time", time.Minute, "the time until second 0 of the schedule, in which the wallets are created")
	flags.BoolVar(&o.usesHTTP2, "http2", false, "let the recorders use HTTP/2")
	flags.BoolVar(&o.usesStream, "stream", false, "let the recorders multiplex payments")
	flags.BoolVar(&o.skipsBackground, "no-background", false, "leave out the schedule's background workloads")
	flags.BoolVar(&o.hasWriteCaches, "write-caches", false, "let each power loss also drop completed writes that were not flushed")
	flags.StringVar(&o.workloadDirectory, "workloads", "workloads", "the `DIRECTORY` of the background workloads")
	flags.StringVar(&o.previousBinary, "previous-binary", "", "the `FILE` of the previous release's cuvane, for a schedule that upgrades")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}
