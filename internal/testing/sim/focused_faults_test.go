package sim

// These runs draw their faults at random too, but from few kinds. They therefore find, within a few seeds,
// bugs for which TestRandomFaults needs dozens. The mutation run requires that of them.

import (
	"flag"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

var focusedSeedCount = flag.Uint64("focused-seeds", limitUnderRace(16), "number of seeds of each run with few kinds of faults")

// runFocusedFaults calls injectFault at random intervals up to maxGap, under the random workload.
func runFocusedFaults(t *testing.T, maxGap time.Duration, injectFault func(*injector)) {
	runSeeds(t, *focusedSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		traffic, f := w.startWorkload(), w.newInjector(cluster.AllOperators)
		start := w.getTime()
		for end := w.now + faultDuration; w.now < end; f.runTrackingDamage(w.drawDuration(maxGap)) {
			injectFault(f)
		}
		traffic.isStopped = true
		w.healOperators(cluster.AllOperators)
		w.endOutage(cluster.AllOperators, start)
		w.waitForCompletion()
		w.healAll()
		w.finishRun()
	})
}

func TestRandomLinkFaults(t *testing.T) {
	runFocusedFaults(t, time.Second, func(f *injector) {
		f.faults = []func(*node){f.degradeRoutes, f.degradeRoutes, f.resetLinks}
		f.injectFault()
	})
}

func TestRandomRollbacksBetweenPartitions(t *testing.T) {
	runFocusedFaults(t, 2*time.Second, func(f *injector) {
		splitNetwork := func(minority cluster.OperatorSet) {
			f.network.heal()
			f.network.partition(f.listNodes(minority), f.listNodes(cluster.AllOperators&^minority))
		}
		minority := f.drawOperators(cluster.AllOperators, 2)
		target := drawItem(f.world, f.listNodes(cluster.AllOperators&^minority)...)
		f.backups[target] = append(f.backups[target], target.storage.disks.clone())
		splitNetwork(minority)
		f.runTrackingDamage(f.drawDuration(2 * time.Second))
		f.rollBackDisk(target)
		splitNetwork(f.drawOperators(cluster.AllOperators&^minority, 2))
	})
}
