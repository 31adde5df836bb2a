package sim

import (
	"flag"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", limitUnderRace(24), "number of seeds of TestRandomFaults")
	hasLog    = flag.Bool("log", false, "print the logs of the nodes and of the simulator")
)

// limitUnderRace returns the number of runs to make of count.
func limitUnderRace(count uint64) uint64 {
	if isRaceBuild {
		return 1
	}
	return count
}

// runScenario runs scenario in a new world, and fails the test on a violation. The result has only the trace and the coverage.
func runScenario(t *testing.T, seed uint64, scenario func(*world)) *world {
	t.Helper()
	var log io.Writer
	if *hasLog {
		log = t.Output()
	}
	w, err := simulate(seed, log, func(w *world) {
		w.disablesDirectRounds = disablesDirectRounds(t)
		scenario(w)
	})
	if err != nil {
		t.Fatal(err)
	}
	// Pooled buffers lead from one world to the next, so a world that stays reachable would keep gigabytes of later ones.
	*w = world{trace: w.trace, coverage: w.coverage}
	return w
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomFaults -first-seed N -seeds 1 -log
func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, runRandomFaults) }

// runSeeds runs scenario with count seeds, or one with -short, and logs the sum of their coverage.
func runSeeds(t *testing.T, count uint64, scenario func(*world)) {
	if testing.Short() {
		count = 1
	}
	var mutex sync.Mutex
	coverage := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(coverage)) {
			t.Logf("%9d %s", coverage[name], name)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			w := runScenario(t, seed, scenario)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range w.coverage {
				coverage[name] += count
			}
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var previous uint64
	for seed := range limitUnderRace(3) {
		first, second := runScenario(t, seed, runRandomFaults).trace.Sum64(), runScenario(t, seed, runRandomFaults).trace.Sum64()
		if first != second || first == previous {
			t.Errorf("seed %d gave the traces %x and %x, and the seed before it %x", seed, first, second, previous)
		}
		previous = first
	}
}
