package sim

import (
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	faultDuration = 6 * time.Second
	// recoveryTimeout bounds the time in which healed nodes become caught-up voters.
	recoveryTimeout = 10 * time.Second
	// completionTimeout bounds the wait for all payments, those that wait for an approver included.
	// The history holds each call to the stricter limit of P5.
	completionTimeout = 10 * time.Second
)

func (w *world) drawSettings() settings {
	midnight := time.Date(2030, time.February, 1, 0, 0, 0, 0, time.UTC)
	return settings{
		shardCount:     drawItem(w, 1, 1, 2),
		largeOperators: w.drawOperators(cluster.AllOperators, drawItem(w, 0, 0, 1, 2)),
		tuning: shard.Tuning{
			NoncePoolSize: drawItem(w, 2, 8, 32), CheckpointThreshold: drawItem[uint64](w, 1, 1, 60, 1<<20), ChunkSize: drawItem(w, 4<<10, 16<<10, 1<<20),
			CacheSize: drawItem(w, 4<<10, 1<<20), MaxCorrelationPoolBytes: maxPoolBytes,
		},
		latency:         drawItem(w, 100*time.Microsecond, 5*time.Millisecond, 35*time.Millisecond),
		syncLatency:     drawItem(w, time.Millisecond, 20*time.Millisecond),
		schedulingDelay: drawItem(w, 50*time.Microsecond, 2*time.Millisecond),
		startTime:       midnight.Add(-drawItem(w, time.Hour, w.drawDuration(faultDuration).Round(time.Millisecond))),
	}
}

// runRandomFaults is the scenario of one seed.
func runRandomFaults(w *world) {
	w.createCluster(w.drawSettings())
	w.runFaultsToCompletion(w.startWorkload())
}

func (w *world) injectRandomFaults() {
	if w.drawPercent(33) {
		w.runMinorityFaults()
	} else {
		w.runOutage()
	}
	w.runFor(time.Second)
}

func (w *world) runFaultsToCompletion(traffic *workload) {
	w.injectRandomFaults()
	traffic.isStopped = true
	w.waitForCompletion()
	w.healAll()
	w.finishRun()
}

// runMinorityFaults injects faults into two operators, so P5 holds throughout: first in bursts whose
// faults stay in place for longer than P5 allows a request, and then without a pause.
func (w *world) runMinorityFaults() {
	f := w.newInjector(w.replaced | w.drawOperators(cluster.AllOperators&^w.replaced, maxDamagedOperators-w.replaced.Len()))
	for range 3 {
		for range w.random.IntN(4) {
			f.injectFault()
			f.runTrackingDamage(w.drawDuration(300 * time.Millisecond))
		}
		f.injectFault()
		f.runTrackingDamage(history.MaxWait + 200*time.Millisecond)
	}
	f.injectFaults(faultDuration)
}

// runOutage injects faults into all operators, and then heals three and isolates the others.
func (w *world) runOutage() {
	start := w.getTime()
	f := w.newInjector(cluster.AllOperators)
	if w.drawPercent(30) && w.replaced == 0 {
		dealer := drawItem(w, w.nodes...)
		f.withoutShares = w.drawOperators(cluster.AllOperators.Without(dealer.id.Operator()), drawItem(w, 1, 1, 2))
		dealer.corruptDealings(f.withoutShares)
		w.createWallets(w.businesses[0], w.wallets[0].address.Chain, 1, *w.wallets[0].policy)
	}
	f.injectFaults(faultDuration)
	if w.drawPercent(3) {
		f.cutAllPower(nil)
		w.runFor(ledger.SigningTimeout * time.Millisecond)
	}
	healed := w.drawOperators(cluster.AllOperators&^w.monitor.damaged&^f.withoutShares, cluster.Threshold)
	if w.needsCheckpoint(healed) {
		w.coverage["three operators cannot catch up alone"]++
		healed = cluster.AllOperators
	}
	w.healOperators(healed)
	w.isolated = cluster.AllOperators &^ healed
	w.network.partition(w.listNodes(healed), w.listNodes(w.isolated))
	w.endOutage(healed, start)
}

// endOutage waits until three of the healed operators have caught up, and records the outage since start.
func (w *world) endOutage(healed cluster.OperatorSet, start history.Time) {
	w.requireCatchUp(healed, w.now+recoveryTimeout)
	w.waitUntil(recoveryTimeout, "three healed operators are caught-up voters", func() bool { return w.listCaughtUp(healed).Len() >= cluster.Threshold })
	w.logger.Info("the outage has ended")
	w.history.RecordOutage(start, w.getTime())
}

// requireCatchUp fails the run unless all of operators are caught-up voters at once by deadline. It returns immediately.
func (w *world) requireCatchUp(operators cluster.OperatorSet, deadline time.Duration) {
	switch lagging := operators &^ w.listCaughtUp(operators); {
	case lagging == 0:
	case w.now >= deadline:
		w.fail("operators %s have not caught up %v after they were healed", formatOperators(lagging), recoveryTimeout)
	default:
		w.schedule(5*time.Millisecond, func() { w.requireCatchUp(operators, deadline) })
	}
}

// needsCheckpoint reports whether one of operators can catch up only from a checkpoint, because none
// of them holds the entries that it lacks. That takes the signatures of three others.
func (w *world) needsCheckpoint(operators cluster.OperatorSet) bool {
	type logRange struct{ base, last uint64 }
	for id, committed := range w.monitor.references {
		var ranges []logRange
		highestBase, lowestLast := uint64(0), uint64(math.MaxUint64)
		for operator := range operators.All() {
			var longest logRange
			for _, n := range w.listNodes(cluster.NewOperatorSet(operator)) {
				if stored := n.storage.disks[id]; stored != nil && committed.findLastMatch(stored.Log()) > longest.last {
					longest = logRange{must(stored.Log().Load()).BaseIndex, committed.findLastMatch(stored.Log())}
				}
			}
			ranges, highestBase, lowestLast = append(ranges, longest), max(highestBase, longest.base), min(lowestLast, longest.last)
		}
		if !slices.ContainsFunc(ranges, func(r logRange) bool { return r.base <= lowestLast && r.last >= highestBase }) {
			return true
		}
	}
	return false
}

// healOperators ends the faults of some operators' nodes, and all faults of the network. Operators that
// have kept their data vouch for it.
func (w *world) healOperators(operators cluster.OperatorSet) {
	w.logger.Info("healing", "operators", formatOperators(operators))
	w.network.heal()
	w.isolated = 0
	for _, n := range w.listNodes(operators) {
		isUnproven := n.storage.trust == disk.TrustUnproven && !w.monitor.damaged.Contains(n.id.Operator())
		if isUnproven || n.storage.isFull || n.process != nil && (n.process.isStopped || n.process.isStopping) {
			n.kill()
		}
		if isUnproven {
			n.storage.trust = disk.TrustProven
		}
		n.clockOffset = 0
		n.start()
		n.process.crashPoint = nil
	}
}

// listCaughtUp returns those of operators that have, in every shard, a running caught-up voter.
func (w *world) listCaughtUp(operators cluster.OperatorSet) cluster.OperatorSet {
	for id := range cluster.Shard(w.shardCount) {
		var caughtUp cluster.OperatorSet
		for _, n := range w.nodes {
			if status := n.getStatus(id); status.IsTrusted() && !status.IsRemoved && n.isResponsive() {
				caughtUp = caughtUp.With(n.id.Operator())
			}
		}
		operators &= caughtUp
	}
	return operators
}

func (n *node) isResponsive() bool {
	return n.process != nil && n.world.now >= max(n.process.pausedUntil, n.storage.stalledUntil)
}

// countBatchesWithoutDealers counts the creations that must wait for an isolated operator, because
// one of the three others is proven to be a dishonest dealer. finishRun requires their answers.
func (w *world) countBatchesWithoutDealers() (count int) {
	for _, committed := range w.monitor.references {
		for _, batch := range committed.batches {
			dealers := cluster.AllOperators &^ w.isolated &^ batch.Excluded
			for _, dealing := range batch.Dealings {
				dealers = dealers.With(dealing.Dealer)
			}
			if batch.IsGeneration() && !batch.IsRemoved && dealers.Len() < cluster.Threshold {
				count++
			}
		}
	}
	return count
}

func (w *world) waitForCompletion() {
	w.waitUntil(completionTimeout, "every payment is final and every call has an answer", func() bool {
		return w.openCallCount == w.countBatchesWithoutDealers() && w.arePaymentsFinal()
	})
}

// healAll ends all faults, and waits until every honest operator has caught up.
func (w *world) healAll() {
	w.healOperators(cluster.AllOperators)
	w.waitUntil(recoveryTimeout+w.estimateFetchTime(), "all replicas have converged", w.hasConverged)
}

// estimateFetchTime returns the time to stream the largest checkpoint, at one chunk per round trip.
func (w *world) estimateFetchTime() (longest time.Duration) {
	for _, committed := range w.monitor.references {
		longest = max(longest, time.Duration(len(committed.encodeState())/w.tuning.ChunkSize)*2*w.latency)
	}
	return longest
}

// hasConverged reports whether each honest operator has confirmed its key shares, and has exactly one
// replica of each shard, which has applied the whole log.
func (w *world) hasConverged() bool {
	honest := cluster.AllOperators
	for _, n := range w.nodes {
		if n.isDishonest {
			honest = honest.Without(n.id.Operator())
		} else if n.process == nil || n.process.set.CheckCaughtUp() != nil {
			return false
		}
	}
	for _, committed := range w.monitor.references {
		replicaCount := 0
		for _, n := range w.listNodes(honest) {
			if status := n.getStatus(committed.shard); status.IsHosted && !status.IsRemoved {
				if replicaCount++; status.Leader == 0 || status.Applied != uint64(len(committed.entries)) {
					return false
				}
			}
		}
		if replicaCount != honest.Len() || !committed.isSettled(honest) {
			return false
		}
	}
	return true
}

// finishRun sends the signed payments again, reads the wallets, and makes the final checks.
func (w *world) finishRun() {
	for _, p := range w.payments {
		if w.history.GetState(p.id) == history.StateSigned && w.drawPercent(50) {
			w.putPayment(p, nil)
		}
	}
	w.waitForCalls(completionTimeout)
	for _, read := range w.wallets {
		w.readFinalWallet(read)
	}
	w.waitForCalls(completionTimeout)
	w.waitUntil(recoveryTimeout, "all replicas have converged", w.hasConverged)
	w.checkHistory()
	w.monitor.checkUnsealedRounds()
	w.checkAlarms()
	w.monitor.checkStates()
	for _, committed := range w.monitor.references {
		committed.checkImport()
	}
}

// checkAlarms requires that no alarm accuses anyone of cheating, unless a node is dishonest.
func (w *world) checkAlarms() {
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.isDishonest }) {
		return
	}
	for _, n := range w.nodes {
		for _, raised := range n.process.set.Alarms.GetAll() {
			if raised.Kind != alarm.ReplicaRebuilt && raised.Kind != alarm.BadKeyShare {
				w.fail("node %v raised alarm %s: %s", n.id, raised.Kind, raised.Message)
			}
		}
	}
}
