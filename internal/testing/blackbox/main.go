// Command blackbox records what clients send to a Cuvane cluster and receive from it, and checks
// the record against the documented promises. It is written from the documentation and imports
// nothing from this module, so a defect of the product cannot cancel itself out in the check.
// journal/blackbox-check.md lists the rules.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "blackbox", Short: "Check a cluster against its promises through the HTTP API", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newCheckCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRecordCommand() *cobra.Command {
	var seed uint64
	var setupTime, clockOffset time.Duration
	var useHTTP2, useStream bool
	command := &cobra.Command{
		Use:   "record DEV_JSON SCHEDULE RECORD",
		Short: "Send a schedule's traffic to a cluster, and write each call to the new file RECORD",
		Args:  cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			run := header{Seed: seed, Start: time.Now().Add(clockOffset + setupTime), HTTP2: useHTTP2, Multiplexed: useStream, clockOffset: clockOffset}
			var err error
			if run.Schedule, run.Plan, err = loadSchedule(args[1]); err != nil {
				return err
			}
			output, err := os.OpenFile(args[2], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			return errors.Join(recordRun(args[0], run, output), output.Close())
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "the seed of the traffic; each recorder of a cluster needs its own")
	command.Flags().DurationVar(&setupTime, "setup-time", 15*time.Second, "the time until second 0 of the schedule, in which the wallets are created")
	command.Flags().DurationVar(&clockOffset, "clock-offset", 0, "how far the recorder's clock is ahead of the machine's")
	command.Flags().BoolVar(&useHTTP2, "http2", false, "send the calls over HTTP/2; the plan's connections_per_node then limits the streams")
	command.Flags().BoolVar(&useStream, "stream", false, "send payments on the multiplexed stream, and other calls over HTTP/2")
	return command
}

func newCheckCommand() *cobra.Command {
	var outageTimes []float64
	command := &cobra.Command{
		Use:   "check RECORD",
		Short: "Print a record's figures and violations as JSON, and fail if it has a violation",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			input, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer input.Close()
			recorded, err := readRecord(input)
			if err != nil {
				return fmt.Errorf("read %s: %w", args[0], err)
			}
			result, err := checkRecord(recorded, outageTimes)
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			if err := encoder.Encode(result); err != nil {
				return err
			}
			if len(result.Violations) > 0 {
				return fmt.Errorf("the record violates %d rules", len(result.Violations))
			}
			return nil
		},
	}
	command.Flags().Float64SliceVar(&outageTimes, "outage-times", nil, "the start and end of each outage of the schedule, in Unix seconds")
	return command
}
