package sim

import (
	"flag"
	"strconv"
	"testing"
)

var baseSeedCount = flag.Uint64("base-seeds", 2, "number of seeds of TestRandomFaultsOnBase")

func runRandomFaultsOnBase(w *world) {
	w.hasBaseWallets = true
	runRandomFaults(w)
}

// To reproduce a failure: go test ./internal/sim -run TestRandomFaultsOnBase -first-seed N -base-seeds 1 -log
func TestRandomFaultsOnBase(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*baseSeedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, runRandomFaultsOnBase)
		})
	}
}
