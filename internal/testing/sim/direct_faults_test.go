package sim

import (
	"bytes"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The faults of TestRandomFaults rarely meet a direct round, which lasts milliseconds. Those of this file start during one.

var directSeedCount = flag.Uint64("direct-seeds", limitUnderRace(16), "number of seeds of each run with faults of direct rounds")

func (w *world) hasUndecidedRound() bool {
	return slices.ContainsFunc(w.monitor.references, func(committed *reference) bool {
		return slices.ContainsFunc(committed.currentPins, (*trackedPin).isUndecided)
	})
}

// runUntilUndecidedRound also returns after timeout.
func (w *world) runUntilUndecidedRound(timeout time.Duration) {
	step := max(w.latency/4, 200*time.Microsecond)
	for deadline := w.now + timeout; w.now < deadline; w.runFor(step) {
		if w.hasUndecidedRound() {
			w.coverage["fault during an undecided round"]++
			return
		}
	}
}

// loseRoundMessages makes each of nodes lose some kinds of the messages of direct rounds to some operators, for up to maxDuration.
func (w *world) loseRoundMessages(nodes []*node, maxDuration time.Duration) {
	end := w.now + w.drawDuration(maxDuration)
	for _, n := range nodes {
		var recipients [3]cluster.OperatorSet
		for kind := range recipients {
			recipients[kind] = w.drawOperators(cluster.AllOperators, drawItem(w, 0, 0, 2, 3, 5))
		}
		n.rewrite = func(sent *packet) []*packet {
			if w.now >= end {
				return []*packet{sent}
			}
			_, message, _ := peerproto.DecodeMessage(sent.data)
			m := &sentMessage{Message: message}
			for kind, isMatch := range []bool{m.isDirectReply(), m.isVoteShare(), isMessage[*peerproto.VoteReport](m)} {
				if isMatch && recipients[kind].Contains(sent.to.Operator()) {
					return nil
				}
			}
			return []*packet{sent}
		}
	}
}

// injectFaultsIntoRounds is injectFaults, except that each fault waits for an undecided round, which lost messages prolong.
func (f *injector) injectFaultsIntoRounds(duration time.Duration) {
	targets := slices.DeleteFunc(f.listNodes(f.targets), func(n *node) bool { return n.isDishonest })
	for end := f.now + duration; f.now < end; f.runTrackingDamage(f.drawDuration(drawItem(f.world, 100*time.Millisecond, 1500*time.Millisecond))) {
		// Direct rounds need four operators.
		if f.drawPercent(60) {
			f.network.heal()
			for _, n := range f.nodes {
				n.start()
			}
			f.runTrackingDamage(300 * time.Millisecond)
		}
		if f.drawPercent(70) {
			f.loseRoundMessages(targets, time.Second)
		}
		f.runUntilUndecidedRound(500 * time.Millisecond)
		for range 1 + f.random.IntN(3) {
			f.injectFault()
			f.runFor(f.drawDuration(4 * f.latency))
		}
	}
	for _, n := range targets {
		n.rewrite = nil
	}
}

// startDirectWorkload is startWorkload for a cluster with more moves, on either chain.
func (w *world) startDirectWorkload() *workload {
	shape := w.drawSettings()
	shape.largeOperators = w.drawOperators(cluster.AllOperators, drawItem(w, 0, 2, 3))
	w.hasBaseWallets = w.drawPercent(10)
	w.createCluster(shape)
	traffic := w.startWorkload()
	traffic.maxGap = 60 * time.Millisecond
	return traffic
}

// injectRoundFaults hits faulty, which counts as an outage if it has more than maxFaultyCount operators.
func (w *world) injectRoundFaults(faulty cluster.OperatorSet, maxFaultyCount int, prepare func(*injector)) {
	f, start := w.newInjector(faulty), w.getTime()
	f.faults = append(f.faults, (*node).kill, f.wipeDisk, f.toggleDraining, f.partitionNodes)
	prepare(f)
	f.injectFaultsIntoRounds(faultDuration)
	if faulty.Len() > maxFaultyCount {
		w.healOperators(cluster.AllOperators)
		w.endOutage(cluster.AllOperators, start)
	}
	w.runFor(time.Second)
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomFaultsOfDirectRounds -first-seed N -direct-seeds 1 -log
func TestRandomFaultsOfDirectRounds(t *testing.T) {
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, func(w *world) {
		traffic := w.startDirectWorkload()
		hasEpoch := w.drawPercent(25)
		if hasEpoch {
			proposal := w.draftProposal(w.credentials.manifest, w.drawStates(0))
			w.schedule(w.drawDuration(faultDuration), func() { w.submitProposal(proposal) })
		}
		w.injectRoundFaults(w.drawOperators(cluster.AllOperators, drawItem(w, 2, 5)), maxDamagedOperators, func(*injector) {})
		traffic.isStopped = true
		w.waitForCompletion()
		if hasEpoch {
			w.waitForSwitch(1)
			w.healOperators(cluster.AllOperators)
			w.waitForRetirement()
		}
		w.healAll()
		w.finishRun()
	})
}

// falsifyReport changes a dishonest operator's report in one of several ways.
func (w *world) falsifyReport(sender cluster.Operator, id cluster.Shard, report *peerproto.VoteReport) {
	committed := w.monitor.references[id]
	var members logformat.Members
	var chain api.Chain
	for _, pin := range committed.currentPins {
		if pin.round == report.Round {
			members, chain = members.With(pin.position), pin.evaluation.Chain
		}
	}
	kind := w.random.IntN(6)
	report.Applied, report.Cleared, report.MayHaveVoted, report.Sums = logformat.VoidSignature{}, logformat.VoidSignature{}, 0, nil
	report.MissingSigners, report.IsRetired = w.drawOperators(cluster.AllOperators, w.random.IntN(3)), w.drawPercent(10)
	w.coverage["false report"]++
	switch kind {
	case 0: // It denies its vote, and withholds its signature.
	case 1, 2: // It invents its own sum, or two heard ones.
		for position := range members.All() {
			report.Sums = append(report.Sums, logformat.MemberSums{Position: position, Sums: []logformat.Sum{w.inventSum(chain), w.inventSum(chain)}[:kind]})
		}
		report.MayHaveVoted = drawItem(w, members, members, 0)
	case 3:
		report.MayHaveVoted = ^logformat.Members(0)
	default: // It signs the Void whatever its vote, and may then spoil the signature.
		manifest := committed.ledger.GetManifest()
		identity, subject := w.credentials.keyFiles[sender-1].FindKeyFile(manifest).Identity, committed.ledger.MakeVoidSubject(report.Round)
		report.Applied = logformat.SignVoid(manifest, identity, subject, logformat.VoidApplied, drawItem(w, members, ^logformat.Members(0)))
		if report.Cleared = logformat.SignVoid(manifest, identity, subject, logformat.VoidCleared, members); kind == 5 {
			report.Applied.Signature[0], report.Cleared.Signature[0] = report.Applied.Signature[0]^1, report.Cleared.Signature[0]^1
		}
	}
}

// startLying makes n dishonest in direct rounds. If it spoils shares, some voters get a wrong one.
func (n *node) startLying(spoilsShares bool) {
	w := n.world
	n.isDishonest = true
	withheld, spoiled := w.drawOperators(cluster.AllOperators, drawItem(w, 0, 2, 3, 5)), w.drawOperators(cluster.AllOperators, w.random.IntN(6))
	n.rewrite = func(sent *packet) []*packet {
		id, message, _ := peerproto.DecodeMessage(sent.data)
		switch message := message.(type) {
		case *peerproto.SignReply:
			// All voters' copies of a reply have the same fate.
			if message.RoundID.Index == 0 || message.RoundID.Hash[0] < 100 {
				break
			}
			if message.RoundID.Hash[0] >= 200 && spoilsShares && spoiled.Contains(sent.to.Operator()) {
				message.Members[0].Masked[16] ^= 1
				w.coverage["wrong share of a direct round"]++
			} else if withheld.Contains(sent.to.Operator()) {
				return nil
			}
		case *peerproto.MaskShares:
			if message.IsVote && w.drawPercent(30) {
				return nil
			} else if message.IsVote && w.drawPercent(30) {
				message.Members[0].Share[16] ^= 1
			}
		case *peerproto.VoteReport:
			if w.drawPercent(20) {
				return nil
			}
			w.falsifyReport(n.id.Operator(), id, message)
		default:
			return []*packet{sent}
		}
		sent.data = peerproto.AppendMessage(nil, id, message)
		return []*packet{sent}
	}
}

// removeRollbacks is for a run with a dishonest operator, which leaves no tolerance for an unnoticed one.
func (f *injector) removeRollbacks(dishonest cluster.OperatorSet) {
	f.withoutShares, f.rolledBack = dishonest, slices.Collect(dishonest.All())[0]
}

// One operator lies about votes and withholds its messages, beside faults of another. P5 holds, and no payment fails.
func TestRandomFalseReportsFailNoPayment(t *testing.T) {
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, func(w *world) {
		traffic, dishonest := w.startDirectWorkload(), w.drawOperators(cluster.AllOperators, 1)
		for _, n := range w.listNodes(dishonest) {
			n.startLying(false)
		}
		w.injectRoundFaults(w.drawOperators(cluster.AllOperators&^dishonest, 1), 1, func(f *injector) { f.removeRollbacks(dishonest) })
		traffic.isStopped = true
		w.waitForCompletion()
		w.healAll()
		w.finishRun()
	})
}

// One or two operators also spoil their shares, beside faults of all others. Payments may fail, and all other promises hold.
func TestRandomDishonestVotersGetNoSecondSignature(t *testing.T) {
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, func(w *world) {
		w.toleratedReason = api.ReasonBadShare
		traffic, dishonest := w.startDirectWorkload(), w.drawOperators(cluster.AllOperators, 1+w.random.IntN(2))
		for _, n := range w.listNodes(dishonest) {
			n.startLying(true)
		}
		w.monitor.hasUntimelyLinks = true
		start := w.getTime()
		w.injectRoundFaults(cluster.AllOperators&^dishonest, 0, func(f *injector) { f.removeRollbacks(dishonest) })
		traffic.isStopped = true
		for _, n := range w.listNodes(dishonest) {
			n.rewrite = nil
		}
		w.waitForCompletion()
		w.history.RecordOutage(start, w.getTime())
		w.healAll()
		w.finishRun()
	})
}

// runRecoveryOfOpenRounds stops all nodes under load, and loses three or four operators' disks. The admins list each signature
// that an agent has received. No request then gets another, and each that a survivor knows of returns its own.
func runRecoveryOfOpenRounds(w *world, dataDirectory string) {
	shape := w.drawSettings()
	shape.shardCount, shape.largeOperators, shape.startTime = 1, 0, shape.startTime.Add(-time.Hour)
	w.hasBaseWallets = w.drawPercent(10)
	w.createCluster(shape)
	s := &scenario{world: w}
	w.createBusiness(0)
	w.waitForCalls(setupTimeout)
	w.createWallets(w.businesses[0], map[bool]api.Chain{true: api.ChainBase, false: api.ChainSolana}[w.hasBaseWallets], 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: api.Dollar})
	w.waitForCalls(setupTimeout)
	w.healAll()
	s.wallet = w.wallets[0]

	signatures, committed := map[*payment][]byte{}, w.monitor.references[0]
	for step := range 20 {
		if step == 10 && w.drawPercent(70) {
			w.loseRoundMessages(w.nodes, 5*time.Second)
		}
		if step == 15 && w.drawPercent(50) {
			w.network.partition(w.listNodes(w.drawOperators(cluster.AllOperators, 2)), w.nodes)
		}
		if p, leader := s.newValidPayment(), w.findLeader(0); leader != nil {
			submitCommand(leader.process.set, 0, w.signPayment(p), func(outcome ledger.Outcome, _ error) {
				if outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned && !leader.process.isStopped {
					signatures[p] = outcome.Payment.Signature
				}
			})
		}
		w.runFor(w.drawDuration(2*w.latency + w.syncLatency + drawItem(w, 0, 0, 0, 100*time.Millisecond)))
	}
	w.killAll()
	w.network.heal()
	w.monitor.references = nil
	for _, n := range w.nodes {
		n.rewrite = nil
	}
	lost := w.drawOperators(cluster.AllOperators, drawItem(w, 3, 3, 3, 4))
	wipeNodes(w.listNodes(lost)...)
	r := &repeatedRecoveryRun{scenario: s, dataDirectory: dataDirectory}
	r.recoverShard(false)

	var list []api.LostPayment
	for _, p := range w.payments {
		if signatures[p] != nil {
			list = append(list, p.describeAsLost(signatures[p]))
		}
	}
	r.reconcileAndUnfreeze(list...)
	var total api.Amount
	for _, p := range w.payments {
		answer, returned, pin := r.submitAndWait(p).Payment, signatures[p], committed.findPin(p.wallet.name, p.requestID)
		s.require(answer != nil && answer.Status != api.StatusRefused && answer.Status.IsFinal(), "payment %s has answer %+v after the recovery", p.requestID, answer)
		s.require(returned == nil || answer.Signature == nil || bytes.Equal(returned, answer.Signature), "second signature: payment %s has %x and %x", p.requestID, returned, answer.Signature)
		if total += paymentAmount; returned == nil || pin == nil || !pin.isUndecided() {
			continue
		}
		w.coverage["returned signature of an undecided round"]++
		s.require(answer.Signature != nil || lost.Len() > cluster.Threshold, "payment %s has answer %+v, although a survivor has the vote of its signature", p.requestID, answer)
	}
	r.requireSignedTotal(total)
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomRecoveriesOfDirectRounds -first-seed N -direct-seeds 1 -log
func TestRandomRecoveriesOfDirectRounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, func(w *world) { runRecoveryOfOpenRounds(w, t.TempDir()) })
}
