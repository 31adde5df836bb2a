package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// A run is one execution of a schedule.
type run struct {
	options
	schedule *schedule
	cluster  *testCluster
	start    time.Time // Second 0, on the machine's clock.
	// outageFlags has the checker's flag for each applied step with an outage mark.
	outageFlags []string
}

// runSchedule returns an error unless all steps were applied, no node crashed, and no check found a violation.
func runSchedule(ctx context.Context, scheduleFile string, o options) (err error) {
	r := &run{options: o}
	if r.schedule, err = loadSchedule(scheduleFile); err != nil {
		return err
	}
	if err := os.Mkdir(o.outputDirectory, 0o700); err != nil {
		return fmt.Errorf("create the output directory: %w", err)
	}
	if r.cluster, err = startCluster(ctx, r.schedule, o); err != nil {
		return err
	}
	if err := r.setStartTime(ctx); err != nil {
		return errors.Join(err, r.cluster.close())
	}
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	waitForClients := r.startClients(clientContext, scheduleFile)
	if err := r.applySteps(ctx); err != nil {
		stopClients()
		return errors.Join(err, waitForClients(), r.cluster.close())
	}
	err = errors.Join(waitForClients(), r.cluster.close())
	for index := range r.schedule.RecorderCount {
		arguments := append([]string{"blackbox", "check", r.getRecordPath(index)}, r.outageFlags...)
		err = errors.Join(err, r.runProgram(ctx, fmt.Sprintf("check-%d", index+1), arguments))
	}
	return err
}

// setStartTime chooses second 0, and sets all clocks if the schedule has a midnight.
func (r *run) setStartTime(ctx context.Context) error {
	if r.start = time.Now().Add(r.setupTime); r.schedule.MidnightAt == 0 {
		return nil
	}
	r.cluster.clockOffset = r.schedule.computeClockOffset(r.start)
	// A running node distrusts a step of its clock, so the clocks are set while the nodes are stopped.
	all := step{Nodes: r.schedule.listAllNodes()}
	return errors.Join(r.cluster.applyAction(ctx, workload.ActionStop, all.Nodes...), r.cluster.offsetClocks(ctx, all),
		r.cluster.startNodes(ctx, all), r.cluster.applyAction(ctx, workload.ActionWaitReady, all.Nodes...))
}

func (r *run) getRecordPath(index int) string {
	return filepath.Join(r.outputDirectory, fmt.Sprintf("record-%d.jsonl", index+1))
}

// startClients starts the recorders and the background workloads. wait returns their errors once all have ended.
func (r *run) startClients(ctx context.Context, scheduleFile string) (wait func() error) {
	clusterFile := filepath.Join(r.outputDirectory, clusterDirectoryName, "dev.json")
	clients := map[string][]string{}
	for index := range r.schedule.RecorderCount {
		clients[fmt.Sprintf("record-%d", index+1)] = []string{
			"blackbox", "record", clusterFile, scheduleFile, r.getRecordPath(index), fmt.Sprint("--seed=", r.seed+uint64(index)),
			fmt.Sprint("--setup-time=", time.Until(r.start)), fmt.Sprint("--http2=", r.usesHTTP2), fmt.Sprint("--stream=", r.usesStream),
		}
	}
	for name, paymentRate := range r.schedule.Background {
		if !r.skipsBackground {
			clients["background-"+name] = []string{
				"cuvane-bench", "run", filepath.Join(r.workloadDirectory, name+".json"), "--json", "--cluster=" + clusterFile,
				fmt.Sprint("--rate=", paymentRate), fmt.Sprint("--seconds=", r.schedule.getWorkloadSeconds(name)),
				"--start-at=" + r.start.Format(time.RFC3339Nano),
			}
		}
	}
	results := make(chan error)
	for name, arguments := range clients {
		go func() {
			results <- r.runProgram(ctx, name, append(arguments, fmt.Sprint("--clock-offset=", r.cluster.clockOffset)))
		}()
	}
	return func() (err error) {
		for range clients {
			err = errors.Join(err, <-results)
		}
		return err
	}
}

// runProgram runs a program of binaryDirectory. Its standard output goes to NAME.out, and its errors to NAME.log.
func (r *run) runProgram(ctx context.Context, name string, arguments []string) error {
	prefix := filepath.Join(r.outputDirectory, name)
	output, err := os.Create(prefix + ".out")
	if err != nil {
		return err
	}
	defer output.Close()
	log, err := os.Create(prefix + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, filepath.Join(r.binaryDirectory, arguments[0]), arguments[1:]...)
	command.Stdout, command.Stderr = output, log
	r.logger.Info("running", "command", command.String())
	if err := command.Run(); err != nil {
		r.logger.Error("failed", "program", name)
		return fmt.Errorf("%s: %w: see %s.out and .log", name, err, prefix)
	}
	r.logger.Info("passed", "program", name)
	return nil
}

// applySteps applies each step at its time, but never before the previous one has completed.
func (r *run) applySteps(ctx context.Context) error {
	for _, next := range r.schedule.Steps {
		due := r.start.Add(next.At.ToDuration())
		if err := faults.SleepUntil(ctx, due); err != nil {
			return err
		}
		began := time.Now()
		if err := actions[next.Action](r.cluster, ctx, next); err != nil {
			return fmt.Errorf("%s at second %v: %w", next.Action, next.At, err)
		}
		r.logger.Info("applied a step", "second", next.At, "action", next.Action, "nodes", next.Nodes, "sides", next.Sides,
			"lag", began.Sub(due).Round(time.Millisecond), "duration", time.Since(began).Round(time.Millisecond))
		if next.Outage != "" {
			r.outageFlags = append(r.outageFlags, fmt.Sprintf("--outage-times=%.3f", float64(began.Add(r.cluster.clockOffset).UnixMilli())/1000))
		}
	}
	return nil
}
