package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/outputfile"
	"github.com/cuvane/cuvane/internal/testing/bench"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// errViolation makes the exit code 1 after the result has been printed.
var errViolation = errors.New("the run has violations")

func newRunCommand() *cobra.Command {
	var flags runFlags
	var part, runID, startAt, reportPath, historyPath string
	var clockOffset time.Duration
	command := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Run a workload, check its history against P1 to P5, and exit with 1 on a violation",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(command, arguments[0])
			if err != nil {
				return err
			}
			options.ClockOffset = clockOffset
			if options.Part, err = workload.ParsePart(part); err != nil {
				return err
			}
			if options.Part.RunID = runID; runID != "" {
				if err := api.CheckID("--run-id", runID); err != nil {
					return err
				}
			}
			if options.StartAt, err = parseStartTime(startAt); err != nil {
				return err
			}
			// An unwritable path is found now instead of after a long run.
			if err := errors.Join(checkWritable(reportPath, reportKind), checkWritable(historyPath, historyKind)); err != nil {
				return err
			}
			outcome, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			err = errors.Join(
				writeFile(reportPath, func(writer io.Writer) error { return writeJSONLine(writer, outcome.BuildReport()) }),
				writeFile(historyPath, outcome.WriteHistory),
				printResult(command.OutOrStdout(), &outcome.Result, flags.printsJSON))
			if err == nil && len(outcome.Result.Violations) > 0 {
				return errViolation
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().StringVar(&part, "part", "1/1", "run part `K/N` of the businesses and their traffic, on one of N machines")
	command.Flags().StringVar(&runID, "run-id", "", "let the parts share large businesses; give all of them the same `ID`, which is new to the cluster")
	command.Flags().StringVar(&startAt, "start-at", "", "begin the phases at `TIME`, in Unix seconds or RFC 3339")
	command.Flags().StringVar(&reportPath, "report", "", "write the figures of each second, hot wallet and node, and each change of leader, to `FILE`")
	command.Flags().StringVar(&historyPath, "history", "", "write the record of all policies and payments to `FILE`, as JSON lines")
	// Only the black-box driver runs a cluster whose clocks are all offset.
	command.Flags().DurationVar(&clockOffset, "clock-offset", 0, "how far the nodes' clocks are ahead of this machine's")
	command.Flags().Lookup("clock-offset").Hidden = true
	return command
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if seconds, numberError := strconv.ParseUint(text, 10, 33); numberError == nil {
		start, err = time.Unix(int64(seconds), 0), nil
	}
	if err != nil || start.Before(time.Now()) {
		return time.Time{}, fmt.Errorf("--start-at is %.80q, expected a future time in Unix seconds or RFC 3339", text)
	}
	return start, nil
}

var (
	reportKind  = outputfile.Kind{Name: "a report", Prefix: `{"workload":`}
	historyKind = outputfile.Kind{Name: "a history", Prefix: `{"kind":"header",`}
)

// checkWritable creates the file at path unless path is empty, and leaves existing content alone.
func checkWritable(path string, kind outputfile.Kind) error {
	if path == "" {
		return nil
	}
	if err := kind.CheckReplaceable(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	return file.Close()
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}
