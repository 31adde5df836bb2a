package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/bench"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	nodeBinaryName        = "cuvane"
	skewedNodeCommandName = "skewed-node"
	networkCommandName    = "network"
)

// workloadFlags override a workload file.
type workloadFlags struct {
	rate, loadFraction, seconds, stolenShare float64
	stealBurst, syncDelay                    time.Duration
	baseShare                                *float64
	// network holds the keys that flags have set.
	network workload.Network
}

func (f *workloadFlags) register(command *cobra.Command) {
	command.Flags().Float64Var(&f.rate, "rate", 0, "background payments per second in the first phase; later phases keep their ratio to it")
	command.Flags().Float64Var(&f.loadFraction, "load", 0, "like --rate, as a `FRACTION` of the saturation rate")
	command.MarkFlagsMutuallyExclusive("rate", "load")
	command.Flags().Float64Var(&f.seconds, "seconds", 0, "total length of the phases; phases and fault times keep their shares")
	command.Flags().Float64Var(&f.stolenShare, "steal", 0, "stop each node for this `FRACTION` of the time, from the start")
	command.Flags().DurationVar(&f.stealBurst, "steal-burst", 10*time.Millisecond, "the mean length of one stop of --steal")
	command.Flags().DurationVar(&f.syncDelay, "sync-delay", 0, "the least duration of each node's syncs, from the start")
	command.Flags().Func("base-share", "put this `FRACTION` of the wallets on Base, and the others on Solana", func(text string) error {
		share, err := strconv.ParseFloat(text, 64)
		f.baseShare = &share
		return err
	})
	command.Flags().Func("round-trip", "the same round trip between all nodes, a `DURATION` such as 30ms", func(text string) error {
		duration, err := time.ParseDuration(text)
		f.network.RoundTripsMS = [][]workload.Milliseconds{{workload.ConvertDuration(duration)}}
		return err
	})
	command.Flags().Func("client-round-trip", "the same round trip between clients and all nodes, a `DURATION` such as 15ms", func(text string) error {
		duration, err := time.ParseDuration(text)
		f.network.ClientRoundTripsMS = []workload.Milliseconds{workload.ConvertDuration(duration)}
		return err
	})
	command.Flags().Float64Var(&f.network.LinkMbitPerSecond, "link-mbit", 0, "Mbit/s that each node can send to each other node")
}

func (f *workloadFlags) load(path string) (*workload.Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	w, err := workload.Read(file)
	if err == nil {
		f.override(w)
		err = w.Rescale(f.rate, workload.Seconds(f.seconds))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

func (f *workloadFlags) override(w *workload.Workload) {
	w.Network.Override(f.network)
	w.Load = cmp.Or(f.loadFraction, w.Load)
	if f.baseShare != nil {
		w.Chain, w.BaseShare = api.ChainSolana, *f.baseShare
	}
	// The file's own faults come later, and so replace these on their nodes.
	prependFault := func(action workload.Action, value time.Duration, share *float64) {
		fault := workload.Fault{Action: action, ValueMS: new(float64(workload.ConvertDuration(value))), Share: share}
		for node := range w.CountNodes() {
			fault.Nodes = append(fault.Nodes, node+1)
		}
		w.Faults = slices.Insert(w.Faults, 0, fault)
	}
	if f.stolenShare != 0 {
		prependFault(workload.ActionStealCPU, f.stealBurst, &f.stolenShare)
	}
	if f.syncDelay != 0 {
		prependFault(workload.ActionSlowSync, f.syncDelay, nil)
	}
}

// runFlags are shared by run and search.
type runFlags struct {
	workloadFlags
	options    bench.Options
	printsJSON bool
}

func (f *runFlags) register(command *cobra.Command) {
	f.workloadFlags.register(command)
	flags, options := command.Flags(), &f.options
	flags.BoolVar(&f.printsJSON, "json", false, "print the result as one line of JSON")
	flags.StringVar(&options.ClusterFile, "cluster", "", "use the running nodes in `FILE`, in the form of dev.json")
	flags.IntVar(&options.ShardCount, "shards", 0, fmt.Sprintf("shard count of the local cluster (default %d)", cluster.DefaultShardCount))
	flags.StringVar(&options.ParentDirectory, "dir", "", "create the local cluster under `DIR` instead of the temporary directory")
	flags.BoolVar(&options.KeepFiles, "keep", false, "keep the local cluster's logs and data after a successful run too")
	flags.StringVar(&options.NodeBinary, "node-binary", "", "create and run the local cluster with the cuvane executable `FILE` of another build")
	flags.BoolVar(&options.UsesDigitVOLE, "digit-vole", false, "set digit_vole on every node of the local cluster")
	flags.IntVar(&options.CoresPerNode, "node-cores", 0, "give each node `N` of this process's cores for itself; the generator keeps the rest")
	flags.Float64Var(&options.Saturation.Rate, "saturation", 0, "the saturation `RATE` of an earlier run, instead of measuring it")
	flags.Float64Var(&options.Saturation.QuorumRate, "quorum-saturation", 0, "the same `RATE` with two operators down")
	options.Transport = bench.TransportHTTP1
	flags.Var(&options.Transport, "transport", "send calls over http1 or http2, or payments on a multiplexed stream or through the Go sdk")
	flags.IntVar(&options.ClientCount, "clients", 1, "number of clients with their own connections, up to one for each business")
	flags.IntVar(&options.MaxConnections, "connections", 4096, "most HTTP/1.1 connections from each client to each node")
	flags.DurationVar(&options.HedgeDelay, "hedge-delay", 400*time.Millisecond, "wait for one node before also asking another")
	for _, localFlag := range []string{"shards", "dir", "keep", "node-binary", "node-cores", "digit-vole"} {
		command.MarkFlagsMutuallyExclusive("cluster", localFlag)
	}
}

func (f *runFlags) buildOptions(command *cobra.Command, workloadPath string) (options bench.Options, err error) {
	options = f.options
	if options.ClientCount < 1 || options.MaxConnections < 1 || options.HedgeDelay <= 0 {
		return options, fmt.Errorf("--clients is %d, --connections is %d and --hedge-delay is %s, expected each above 0",
			options.ClientCount, options.MaxConnections, options.HedgeDelay)
	}
	if s := options.Saturation; !(s.Rate >= 0 && s.QuorumRate >= 0) {
		return options, fmt.Errorf("--saturation is %g and --quorum-saturation is %g, expected each above 0", s.Rate, s.QuorumRate)
	}
	if options.Workload, err = f.load(workloadPath); err != nil {
		return options, err
	}
	options.Part, options.Logger = workload.Whole, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if options.ClusterFile != "" {
		return options, nil
	}
	self, err := os.Executable()
	if err != nil {
		return options, err
	}
	options.Commands = faults.Commands{SkewedNode: []string{self, skewedNodeCommandName}, Network: []string{self, networkCommandName}}
	if options.NodeBinary == "" {
		options.NodeBinary, err = findNodeBinary(filepath.Dir(self))
		return options, err
	}
	if slices.ContainsFunc(options.Workload.Faults, func(f workload.Fault) bool { return f.Action == workload.ActionSkewClock }) {
		return options, fmt.Errorf("action %q runs this build's node, so it cannot be combined with --node-binary", workload.ActionSkewClock)
	}
	if options.NodeBinary, err = exec.LookPath(options.NodeBinary); err != nil {
		return options, fmt.Errorf("--node-binary: %w", err)
	}
	return options, nil
}

func findNodeBinary(ownDirectory string) (string, error) {
	for _, candidate := range []string{filepath.Join(ownDirectory, nodeBinaryName), nodeBinaryName} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", errors.New("found no cuvane executable in " + ownDirectory + " or on PATH: build both with `go build -o bin/ ./cmd/...`")
}

func writeJSONLine(writer io.Writer, value any) error {
	if err := json.MarshalWrite(writer, value, json.Deterministic(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	_, err := fmt.Fprintln(writer)
	return err
}
