// Package sim runs a whole cluster's production code in one goroutine, under a seeded network, disk,
// clock and scheduler.
//
// A world holds the nodes, the clients and two checkers: package history judges what clients see, and
// a monitor judges every peer message and every applied log entry. The first broken rule ends the run.
// A seed determines the cluster's shape, the workload, the faults and the order of all events.
//
// Each family of random tests has its own flag for the number of seeds, which `go test ./internal/testing/sim -args -h` lists.
// These arguments of go test start long runs, with -timeout 0:
//
//	-run 'TestRandomFaults$' -seeds 10000
//	-run OnBase -base-seeds 100
//	-run 'WithArchiving|TestRandom(Link|Rollbacks)' -archive-seeds 1000 -focused-seeds 1000
//	-run 'TestEquivocating|TestTwinNodes|TestForkedRound' -fork-seeds 1000
//	-run 'TestRandom(.*Direct|False|Dishonest|Commands)' -direct-seeds 1000
package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history/historytest"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// settings is the shape of one simulated cluster.
type settings struct {
	shardCount int
	// largeOperators holds the operators that have a second node.
	largeOperators cluster.OperatorSet
	tuning         shard.Tuning
	// latency is the one-way delay between two nodes. The other two are upper bounds.
	latency, syncLatency, schedulingDelay time.Duration
	startTime                             time.Time
}

// world is one run.
type world struct {
	settings
	// hasBaseWallets puts the first random wallets, and half of the later ones, on Base.
	// ECDSA makes a run several times slower.
	hasBaseWallets bool
	// correlationDiskBytes is the space that each node has for the files of its correlation pool.
	correlationDiskBytes int64
	// disablesDirectRounds overrides MinDirectRoundTrip of the tuning.
	disablesDirectRounds bool
	// toleratedReason is that of history.Request, for all payments.
	toleratedReason api.ReasonCode
	// source supplies the nodes' cryptographic randomness, and random all other choices.
	source *rand.ChaCha8
	random *rand.Rand
	logger *slog.Logger

	now         time.Duration
	events      eventQueue
	eventCount  uint64
	credentials *credentials
	nodes       []*node
	// departedNodes holds those of removed operators. Only the network and the monitor know them.
	departedNodes []*node
	network       *network
	monitor       *monitor
	history       *history.History
	businesses    []*business
	wallets       []*wallet
	payments      []*payment
	openCallCount int
	// writtenSegments holds every segment that a node has written.
	writtenSegments historytest.Store
	// isolated holds the operators that an outage has left cut off.
	isolated cluster.OperatorSet
	// replaced holds the operator that a run with random faults replaces. It counts toward maxDamagedOperators.
	replaced cluster.OperatorSet
	// clockError bounds how far wrong clocks can have moved log time.
	clockError time.Duration

	// trace hashes the time, the endpoints and the size of every message, and every signature.
	trace hash.Hash64
	// coverage counts the rare events that the run has reached.
	coverage map[string]int
}

// violation is the panic value with which a checker ends a run.
type violation string

// simulate calls scenario with a new world that has no nodes yet. It returns a checker's violation, or
// a panic of the code under test, as an error. If log is not nil, it receives the nodes' and the
// simulator's logs.
func simulate(seed uint64, log io.Writer, scenario func(*world)) (w *world, err error) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	w = &world{source: rand.NewChaCha8(key), random: rand.New(rand.NewPCG(seed, 0)), history: history.New()}
	w.trace, w.coverage, w.logger = fnv.New64a(), map[string]int{}, slog.New(slog.DiscardHandler)
	if log != nil {
		w.logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: w.replaceLogTime}))
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %s", seed, w.now, cause)
			w.logUnfinishedWork()
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
		}
	}()
	scenario(w)
	w.monitor.checkPredictions()
	return w, nil
}

func (w *world) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, w.now.Round(time.Microsecond))
	}
	return attribute
}

func formatOperators(operators cluster.OperatorSet) string {
	return fmt.Sprintf("%d", slices.Collect(operators.All()))
}

// logUnfinishedWork describes the state in which a run has failed.
func (w *world) logUnfinishedWork() {
	for _, p := range w.payments {
		if !w.history.GetState(p.id).IsFinal() {
			w.logger.Info("unfinished", "payment", p.id, "answer", fmt.Sprintf("%+v", p.answer))
		}
	}
	w.logger.Info("coverage", "counts", w.coverage)
	for _, committed := range w.monitor.references {
		for _, pin := range committed.currentPins {
			w.logger.Info("pin", "shard", committed.shard, "request", pin.evaluation.Request.RequestID, "index", pin.round.Index, "state", pin.state,
				"signers", formatOperators(pin.signers), "releasers", formatOperators(pin.releasers), "void_signers", formatOperators(pin.voidSigners))
		}
		for _, id := range slices.Sorted(maps.Keys(committed.batches)) {
			if batch := committed.batches[id]; batch.Confirmed != cluster.AllOperators && !batch.IsRemoved {
				w.logger.Info("key batch", "shard", committed.shard, "id", id, "epoch", batch.KeyEpoch, "purpose", batch.Batch.Purpose, "dealings", len(batch.Dealings),
					"accepted", formatOperators(batch.Accepted), "confirmed", formatOperators(batch.Confirmed), "excluded", formatOperators(batch.Excluded))
			}
		}
	}
	for _, n := range w.nodes {
		for id := range cluster.Shard(w.shardCount) {
			if status := n.getStatus(id); status.IsHosted {
				w.logger.Info("replica", "node", n.id, "shard", id, "status", fmt.Sprintf("%+v", status))
			}
		}
	}
}

// createCluster starts all nodes.
func (w *world) createCluster(shape settings) {
	shape.tuning.History, shape.tuning.HistoryCacheSize = historyLimits, historyCacheSize
	if w.disablesDirectRounds {
		shape.tuning.MinDirectRoundTrip = time.Hour
	}
	w.settings = shape
	w.logger.Info("creating the cluster", "settings", fmt.Sprintf("%+v", shape))
	w.credentials = newCredentials(w.source, shape.shardCount)
	w.network = newNetwork(w)
	w.monitor = newMonitor(w)
	for operator := range cluster.AllOperators.All() {
		w.addNode(cluster.NewNodeID(operator, 1)).storage.bootstrap()
	}
	for operator := range shape.largeOperators.All() {
		w.addNode(cluster.NewNodeID(operator, 2))
	}
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

// must returns value. It is for errors that only a bug in the simulator can cause.
func must[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface. Events at the same time run in the order of scheduling.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{at: w.now + delay, sequence: w.eventCount, run: run})
}

func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(*event)
		w.now = next.at
		next.run()
	}
	w.now = end
}

// waitUntil runs the world until condition holds, and fails the run after timeout.
func (w *world) waitUntil(timeout time.Duration, description string, condition func() bool) {
	for deadline := w.now + timeout; !condition(); w.runFor(5 * time.Millisecond) {
		if w.now >= deadline {
			w.fail("timed out after %v waiting until %s", timeout, description)
		}
	}
}

// getTime returns the true time, which is also the clients' clock.
func (w *world) getTime() history.Time { return history.Time(w.startTime.UnixNano()).Add(w.now) }

func (w *world) getUnixMilli() int64 { return w.startTime.Add(w.now).UnixMilli() }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) drawPercent(percent int) bool { return w.random.IntN(100) < percent }

func drawItem[T any](w *world, items ...T) T { return items[w.random.IntN(len(items))] }

// drawOperators returns count of the candidates.
func (w *world) drawOperators(candidates cluster.OperatorSet, count int) cluster.OperatorSet {
	for candidates.Len() > count {
		candidates = candidates.Without(cluster.Operator(1 + w.random.IntN(cluster.OperatorCount)))
	}
	return candidates
}
