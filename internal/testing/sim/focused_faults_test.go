package sim

// These runs draw their faults at random too, but from few kinds. They therefore find, within a few seeds,
// bugs for which TestRandomFaults needs dozens. The mutation run requires that of them.

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/history"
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

func (f *injector) slowDownDisk(n *node) {
	n.storage.syncDelay = f.drawDuration(900 * time.Millisecond)
	f.logFault("slow disk", n, "delay", n.storage.syncDelay)
}

// throttleProcess lets a process run for only a part of each 100 ms, for longer than P5 allows a request.
func (f *injector) throttleProcess(n *node) {
	const period = 100 * time.Millisecond
	p, pause := n.process, period/2+f.drawDuration(period/2)
	f.logFault("throttle", n, "pause", pause)
	for delay := time.Duration(0); delay <= history.MaxWait; delay += period {
		f.schedule(delay, func() { p.pause(pause) })
	}
}

// P5 holds throughout. Each round hits any two operators, while those of the last round are still recovering.
func TestRandomFaultsSoonAfterRepairs(t *testing.T) {
	runSeeds(t, *focusedSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		traffic := w.startWorkload()
		for range 3 {
			f := w.newInjector(w.drawOperators(cluster.AllOperators, 2))
			f.faults = []func(*node){
				f.degradeRoutes, f.slowDownDisk, f.throttleProcess, f.pauseProcess, f.shutDownProcess, f.partitionNodes, (*node).kill, (*node).cutPower,
			}
			for _, n := range f.listNodes(f.targets) {
				drawItem(w, f.faults...)(n)
				w.runFor(w.drawDuration(500 * time.Millisecond))
			}
			w.runFor(history.MaxWait + 200*time.Millisecond)
			for _, n := range w.nodes {
				n.storage.syncDelay = 0
			}
			w.healOperators(cluster.AllOperators)
			w.waitUntil(recoveryTimeout, "all nodes are ready", func() bool { return !slices.ContainsFunc(w.nodes, isUnready) })
			w.runFor(w.drawDuration(drawItem(w, 0, time.Second, 5*time.Second)))
		}
		traffic.isStopped = true
		w.waitForCompletion()
		w.healAll()
		w.finishRun()
	})
}
