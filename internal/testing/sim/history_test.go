package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

var (
	storeSeedCount = flag.Uint64("store-seeds", limitUnderRace(6), "number of seeds of TestRandomFaultsOfObjectStores")

	errStoreDown = errors.New("simulated object store is down")
)

// signOldPayment returns a signed payment that every replica has evicted, and has in no cache.
func (s *scenario) signOldPayment() *payment {
	s.wallet = s.addWallet(1000 * dailyCap)
	old := s.newValidPayment()
	s.pay(old, api.StatusSigned)
	s.extendLog(s.nodes[:1], s.nodes[0].getStatus(0).Applied+20)
	s.runFor(7 * time.Second)
	start := s.getTime()
	for _, n := range s.nodes {
		n.stopCleanly()
		n.start()
	}
	s.endOutage(cluster.AllOperators, start)
	s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
	return old
}

// attemptResult is the answer to one attempt, which is neither repeated nor recorded.
type attemptResult struct {
	isDone  bool
	payment *api.Payment
	err     error
}

// submitOnce sends the bytes of p to the leader, under requestID.
func (s *scenario) submitOnce(p *payment, requestID string) *attemptResult {
	sent, result := *p, new(attemptResult)
	sent.requestID = requestID
	submitCommand(s.findLeader(0).process.set, 0, s.signPayment(&sent), func(outcome ledger.Outcome, err error) { *result = attemptResult{true, outcome.Payment, err} })
	return result
}

func (s *scenario) setReadErrors(err error, nodes ...*node) {
	for _, n := range nodes {
		n.storage.segments.ReadErr = err
	}
}

func TestStoresThatAreDownDelayOnlyCallsAboutOldPayments(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		s.setReadErrors(errStoreDown, s.nodes...)
		retry, duplicate := s.submitOnce(old, old.requestID), s.submitOnce(old, "duplicate")
		for range 20 {
			s.runFor(500 * time.Millisecond)
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		s.require(errors.Is(retry.err, disk.ErrNotLoaded) && errors.Is(duplicate.err, disk.ErrNotLoaded), "the old payment's calls got %+v and %+v", retry, duplicate)
		s.rebuildFromCheckpoint(s.nodes[4])
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader(0) })]
		s.setReadErrors(nil, follower)
		s.runFor(6 * time.Second)
		s.requireSameSignature(old)
		s.setReadErrors(nil, s.nodes...)
		s.monitor.checkStates()
	})
}

func TestPeersEvictASegmentThatOnlyTheLeaderHadAndLost(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * dailyCap)
		leader := s.findLeader(0)
		hasPeerWithCount := func(count int) bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool { return n != leader && len(n.storage.segments.ListNames()) >= count })
		}
		var payments []*payment
		segmentCount := 0
		for hasPeerWithCount(segmentCount - 1) {
			s.require(len(payments) < 900, "the leader never had two segments more than its peers")
			for range 10 {
				payments = append(payments, s.newValidPayment())
				s.pay(payments[len(payments)-1], api.StatusSigned)
			}
			segmentCount = len(leader.storage.segments.ListNames())
			s.runFor(500 * time.Millisecond)
		}
		leader.storage.segments.DeleteAll()
		for _, p := range payments[max(len(payments)-40, 0):] {
			s.submitOnce(p, p.requestID)
		}
		s.waitUntil(600*time.Millisecond, "a peer has the lost segments", func() bool { return hasPeerWithCount(segmentCount) })
		s.monitor.checkStates()
	})
}

func TestEntryWaitsForItsSegment(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != s.findLeader(0) })]
		follower.storage.segments.ReadErr, follower.rewrite = errStoreDown, dropMessages[*peerproto.SegmentRequest]
		duplicate := s.submitOnce(old, "duplicate")
		s.runFor(3 * time.Second)
		s.require(duplicate.payment != nil && duplicate.payment.Reason.Code == api.ReasonDuplicateTransaction, "the duplicate got %+v", duplicate)
		s.pay(s.newValidPayment(), api.StatusSigned)
		if !s.disablesDirectRounds {
			s.pay(s.newValidPayment(), api.StatusSigned) // A direct round has one entry less.
		}
		status := follower.getStatus(0)
		s.require(status.Applied+2 < status.Commit && follower.storage.repairCount == 0, "expected a running follower that waits to apply, but its status is %+v", status)
		follower.rewrite = nil
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		s.setReadErrors(nil, follower)
		s.monitor.checkStates()
	})
}

func TestLeaderCannotRestartReplicasWithAnOldPaymentsBytes(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		r := s.startRogue(s.nodes[:1])
		honest, path, intent := s.nodes[1].process.set.GetShards()[0], s.wallet.getPath()+"/withdrawals/copy", old.body.Intent
		withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: intent.Payee, Units: api.NewUnits(uint64(intent.Amount))}
		commands := logformat.AppendRequest(nil, s.signRequest(s.credentials.admin, "PUT", path, withdrawal))
		commands = logformat.AppendRequest(commands, s.signRequest(s.credentials.admin, "PUT", path+"/transaction", api.WithdrawalTransaction{Transaction: old.body.Transaction}))
		opened, appliedIndex := honest.GetHistory(), honest.GetStatus().Applied
		s.setReadErrors(errStoreDown, s.nodes...)
		r.appendEntry(0, commands)
		s.runFor(3 * time.Second)
		s.require(honest.GetStatus().Applied == appliedIndex, "the replica applied the entry without the old payment")
		s.setReadErrors(nil, s.nodes...)
		s.waitUntil(recoveryTimeout, "the replica has applied the entry", func() bool { return honest.GetStatus().Applied > appliedIndex })
		s.require(honest.GetHistory() == opened, "the entry restarted the replica")
	})
}

func TestNewReplicaVotesBeforeItHasSegmentsAndItsSiblingWaitsForThem(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(5))
		old, leaving, successor := s.signOldPayment(), s.nodes[4], s.nodes[5]
		successor.rewrite = dropMessages[*peerproto.SegmentRequest]
		leaving.setDraining(true)
		s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return new(successor.getStatus(0)).IsTrusted() && !leaving.getStatus(0).IsHosted })
		s.require(successor.getStatus(0).History.MissingCount > 0 && leaving.process.set.IsSiblingMissingHistory(), "the missing segments are not reported")
		for _, n := range s.nodes[:4] {
			n.storage.segments.DeleteAll()
		}
		successor.rewrite = nil
		s.waitUntil(recoveryTimeout, "the successor has its segments", func() bool { return !leaving.process.set.IsSiblingMissingHistory() })
		leaving.storage.segments.DeleteAll()
		s.requireSameSignature(old)
		s.monitor.checkStates()
	})
}

func TestLaggingReplicaComparesItsHeadWithASegmentOfTheCheckpoint(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		s.connectSides(s.nodes[:4])
		s.extendLog(s.nodes[:1], 300)
		s.archiveAllLogs()
		lagging.rewrite = dropMessages[*peerproto.SegmentRequest]
		s.network.heal()
		s.runFor(5 * time.Second)
		s.require(s.coverage["checkpoint fetch"] > 0 && s.coverage["checkpoint installed"] == 0, "expected a checkpoint that waits for its comparison")
		lagging.rewrite = nil
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		s.monitor.checkStates()
	})
}

// disturbStore changes the condition of one node's object store, and retries or reads a payment of any age.
func (w *world) disturbStore(n *node) {
	store := &n.storage.segments
	store.ReadErr, store.WriteErr, store.delay = nil, nil, 0
	switch names := store.ListNames(); w.random.IntN(6) {
	case 0:
		store.ReadErr, store.WriteErr = errStoreDown, errStoreDown
	case 1:
		store.WriteErr = errDiskFull
	case 2:
		store.delay = w.drawDuration(50 * time.Millisecond)
	case 3:
		store.DeleteAll()
	case 4:
		if len(names) > 0 {
			object := store.GetObject(drawItem(w, names...))
			object[w.random.IntN(len(object))]++
		}
	}
	if len(w.payments) > 0 {
		drawItem(w, w.getPayment, func(p *payment) { w.putPayment(p, nil) })(drawItem(w, w.payments...))
	}
}

// The stores of two operators fail along with their nodes, so P5 holds for old payments too.
func TestRandomFaultsOfObjectStores(t *testing.T) {
	runSeeds(t, *storeSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		traffic, f := w.startWorkload(), w.newInjector(w.drawOperators(cluster.AllOperators, maxDamagedOperators))
		for range 80 {
			if w.disturbStore(drawItem(w, w.listNodes(f.targets)...)); w.drawPercent(20) {
				f.injectFault()
			}
			f.runTrackingDamage(200 * time.Millisecond)
		}
		for _, n := range w.nodes {
			n.storage.segments.ReadErr, n.storage.segments.WriteErr, n.storage.segments.delay = nil, nil, 0
		}
		traffic.isStopped = true
		w.waitForCompletion()
		w.healAll()
		w.finishRun()
	})
}
