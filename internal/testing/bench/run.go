// Package bench runs a workload against a cluster, measures it, and checks the recorded history.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/node/usage"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/monitor"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// warmLatency is the latency for which connections are opened before the first phase.
const warmLatency = 150 * time.Millisecond

// monitorLeadTime is how long before Options.StartAt the monitor reads the initial state, which takes at most its timeouts.
const monitorLeadTime = 3 * time.Second

// A node keeps new state in memory for up to 6 s in the ledger and 2 s in the store. A local run with
// at least minFlushedWallets waits setupFlushTime, so that its wallets do not count as its payments' bytes.
const (
	minFlushedWallets = 10_000
	setupFlushTime    = 8500 * time.Millisecond
)

// Options configures Run.
type Options struct {
	Workload *workload.Workload
	Part     workload.Part
	// StartAt is when the first phase begins. The zero value means right after the set-up.
	StartAt   time.Time
	Transport Transport
	// ClientCount is the number of clients, each with its own connections. The businesses are dealt out among them.
	ClientCount    int
	MaxConnections int
	HedgeDelay     time.Duration
	// ClockOffset is how far the clocks of ClusterFile's nodes are ahead of this machine's. TransportSDK ignores it.
	ClockOffset time.Duration
	// Saturation holds the rates that are known. Run measures the others that the workload needs.
	Saturation Saturation
	Logger     *slog.Logger
	// isRamp marks a run that overloads the cluster on purpose.
	isRamp bool

	// ClusterFile names running nodes, in the form of dev.json. Without it, Run starts a local cluster,
	// which the remaining fields configure.
	ClusterFile string
	NodeBinary  string
	Commands    faults.Commands
	ShardCount  int
	// UsesDigitVOLE sets digit_vole on every node.
	UsesDigitVOLE bool
	// CoresPerNode, unless 0, gives each node that many cores of its own. The generator keeps the rest.
	CoresPerNode int
	// ParentDirectory holds the cluster's temporary directory, which is kept after a failure or with KeepFiles.
	ParentDirectory string
	KeepFiles       bool
}

// Outcome is a completed run.
type Outcome struct {
	Result    Result
	part      workload.Part
	generator *traffic.Generator
	details   monitor.Details
}

// run is the state of one call of Run.
type run struct {
	Options
	cores        coreAssignment
	target       *target
	generator    *traffic.Generator
	availability *faults.Availability
	monitor      *monitor.Monitor
	measurements measurements
	// problems are failures of the cluster that the history cannot express.
	problems []error
}

// Run runs a workload. An error means that there is no result; a broken promise is in the result.
func Run(ctx context.Context, options Options) (outcome *Outcome, err error) {
	if err := applyLoad(ctx, &options); err != nil {
		return nil, err
	}
	cores, err := assignCores(options.CoresPerNode, options.Workload.CountNodes())
	if err != nil {
		return nil, err
	}
	var directory string
	switch {
	case options.ClusterFile != "" && len(options.Workload.Faults) > 0:
		return nil, errors.New("the workload has faults, which need a local cluster: remove them, or leave out --cluster")
	case options.ClusterFile != "" && (options.Workload.Network.HasPeerLinks() || options.Workload.Network.HasClientLinks()):
		return nil, errors.New("the workload has a network, which needs a local cluster: remove it, or leave out --cluster")
	case options.ClusterFile == "":
		if directory, err = createDirectory(options.ParentDirectory); err != nil {
			return nil, err
		}
		defer func() {
			if hasFailed := ctx.Err() == nil && (err != nil || outcome.Result.needsFiles(options.isRamp)); hasFailed || options.KeepFiles {
				options.Logger.Warn("kept the nodes' logs and data", "directory", directory)
			} else {
				err = errors.Join(err, os.RemoveAll(directory))
			}
		}()
	}
	population := workload.NewPopulation(options.Workload, options.Part)
	options.ClientCount = min(options.ClientCount, len(population.Businesses))
	r := &run{Options: options, cores: cores}
	if err := cores.restrictGenerator(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cores.releaseGenerator()) }()
	if r.target, err = openTarget(ctx, options, directory, cores); err != nil {
		return nil, err
	}
	if err := r.makeCalls(ctx, population); err != nil {
		return nil, errors.Join(err, errors.Join(r.listCrashes()...), r.target.close())
	}
	// Only a graceful stop shows the state that the nodes still held in memory. It also frees the CPU for the check.
	running := r.target.measureDisks()
	if err := r.target.close(); err != nil {
		r.problems = append(r.problems, err)
	}
	if err := cores.releaseGenerator(); err != nil {
		return nil, err
	}
	var stopped []*int64
	if r.target.injector != nil {
		stopped = r.target.measureDisks()
	}
	r.measurements.diskGrowth = computeMaxGrowth(r.measurements.initialDisks, running, stopped)
	return &Outcome{Result: r.buildResult(r.check()), part: r.Part, generator: r.generator, details: r.measurements.details}, nil
}

// makeCalls makes all calls of the run.
func (r *run) makeCalls(ctx context.Context, population *workload.Population) (err error) {
	r.generator, err = traffic.New(traffic.Config{
		Population: population, Client: r.target.client, PlatformKey: &r.target.platformKey, ClockOffset: r.ClockOffset,
		SDKClients: r.target.sdkClients, BusinessSuffix: r.target.newBusinessSuffix(r.Part.RunID), Logger: r.Logger,
	})
	if err != nil {
		return err
	}
	setupStart := time.Now()
	if err := r.generator.SetUp(ctx); err != nil {
		return err
	}
	r.measurements.setupDuration = time.Since(setupStart)
	if r.target.injector != nil && r.Workload.Wallets >= minFlushedWallets {
		if err := faults.SleepUntil(ctx, time.Now().Add(setupFlushTime)); err != nil {
			return err
		}
	}
	if err := r.verifyConditions(ctx); err != nil {
		return err
	}
	countConnections := func(rate float64) int { return int(rate * warmLatency.Seconds()) }
	backgroundRate, hotRate := population.GetInitialRates()
	// All calls of one business go to one node, which can be any.
	nodeCount, largestRate := float64(len(r.target.describe().Nodes)), population.ComputeLargestBusinessRate()
	r.target.client.OpenConnections(1+countConnections(max(backgroundRate/nodeCount, largestRate)), countConnections(hotRate/nodeCount))
	r.measurements.initialDisks = r.target.measureDisks()
	defer paceCollections(population.GetPeakBackgroundRate() + hotRate)()

	if r.StartAt.After(time.Now()) {
		r.Logger.Info("waiting for the start", "remaining", time.Until(r.StartAt).Round(time.Second))
		_ = faults.SleepUntil(ctx, r.StartAt.Add(-monitorLeadTime)) // The next sleep returns the error.
	}
	r.monitor = r.target.newMonitor(ctx)
	start := time.Now()
	if !r.StartAt.IsZero() {
		if start.After(r.StartAt) {
			return fmt.Errorf("the set-up ended %s after --start-at: choose a later time", start.Sub(r.StartAt).Round(time.Millisecond))
		}
		start = start.Add(r.StartAt.Sub(start)) // This keeps the monotonic reading.
		if err := faults.SleepUntil(ctx, start); err != nil {
			return err
		}
	}
	if err := r.runPhases(ctx, start); err != nil {
		return err
	}
	r.measurements.cluster, r.measurements.details = r.monitor.Summarize()
	if err := r.generator.Resolve(ctx); err != nil {
		r.problems = append(r.problems, err)
	}
	return ctx.Err()
}

// runPhases runs the traffic, the faults and the measurements, until no call is in flight.
func (r *run) runPhases(ctx context.Context, start time.Time) error {
	r.Logger.Info("running the phases", "duration", r.Workload.GetDuration())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	r.availability = r.target.newAvailability()
	meter := usage.NewMeter(len(r.target.describe().Nodes), r.target.readUsage)
	ownMeter := usage.NewMeter(1, func(int) usage.Sample { return usage.ReadProcess(os.Getpid()) })
	watchers.Go(func() { r.availability.Watch(watchContext, r.target.injector == nil) })
	watchers.Go(func() { meter.Watch(watchContext) })
	watchers.Go(func() { r.measurements.verifyDuration = measureVerification(watchContext) })
	// The monitor ends with the traffic, and so before most of the final recovery.
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	watchers.Go(func() { r.monitor.Watch(monitorContext, start) })
	middlePool := make(chan poolSample, 1)
	watchers.Go(func() {
		_ = faults.SleepUntil(watchContext, start.Add(r.Workload.GetDuration()/2)) // An interrupted run has no result.
		middlePool <- r.target.samplePool()
	})

	r.target.takeNetworkStatistics()
	faultsDone := make(chan error, 1)
	go func() { faultsDone <- r.injectFaults(ctx, start, meter) }()
	err := r.generator.Run(ctx, start)
	r.measurements.nodes, r.measurements.generator = meter.GetTotals(), ownMeter.GetTotals()
	r.measurements.conditions.recordNetwork(r.target.takeNetworkStatistics(), time.Since(start), r.Logger)
	stopMonitor()
	if err == nil {
		r.measurements.poolGrowth = computeMinPoolGrowth(<-middlePool, r.target.samplePool())
	}
	if faultError := <-faultsDone; faultError != nil {
		r.problems = append(r.problems, faultError)
	}
	if r.target.injector != nil {
		r.measurements.conditions.Effects = r.target.injector.ListEffects()
	}
	r.generator.Drain()
	r.measurements.client = r.target.client.GetStatistics()
	return err
}

func (r *run) injectFaults(ctx context.Context, start time.Time, meter *usage.Meter) error {
	injector, end := r.target.injector, start.Add(r.Workload.GetDuration())
	if injector == nil || len(r.Workload.Faults) == 0 {
		return nil
	}
	observers := faults.Observers{Availability: r.availability, BeforeExit: meter.Sample, AfterFault: func(fault workload.Fault) {
		r.Logger.Info("applied a fault", "second", fmt.Sprintf("%.2f", time.Since(start).Seconds()), "action", fault.Action, "nodes", fault.Nodes)
	}}
	return errors.Join(injector.Run(ctx, start, end, observers), faults.SleepUntil(ctx, end), injector.Recover(ctx, observers))
}

func (r *run) listCrashes() []error {
	if r.target.injector == nil {
		return nil
	}
	return r.target.injector.ListCrashes()
}

func (r *run) check() history.Result {
	g := r.generator
	r.Logger.Info("checking the history", "payments", g.History.CountPayments())
	for _, outage := range r.availability.ListOutages() {
		g.History.RecordOutage(g.ConvertTime(outage.Start), g.ConvertTime(outage.End))
		r.measurements.outageDuration += outage.End.Sub(outage.Start)
	}
	return g.History.Check(history.CheckOptions{
		ListTransactions: func(id history.PaymentID) [][]byte {
			_, transaction := g.DescribePayment(id)
			return [][]byte{transaction}
		},
		ClockError:  r.target.getClockError(),
		Parallelism: runtime.GOMAXPROCS(0),
	})
}
