package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// cloneNodes starts a second node with the same identity and disk for each of originals. An operator
// that runs such clones in different partitions votes and signs in all of them.
func (s *scenario) cloneNodes(originals []*node) (clones []*node) {
	for _, original := range originals {
		clone := s.addNode(original.id)
		clone.isDishonest, clone.storage.disks, clone.storage.trust = true, original.storage.disks.clone(), disk.TrustProven
		clone.keyFiles, clone.manifests = original.keyFiles, original.manifests
		clone.start()
		clones = append(clones, clone)
	}
	return clones
}

// connectSides leaves only the routes within each side, and waits for elections.
func (s *scenario) connectSides(sides ...[]*node) {
	s.network.impair(s.nodes, s.nodes, impairment{isCut: true})
	for _, side := range sides {
		s.network.impair(side, side, impairment{})
	}
	s.runFor(3 * time.Second)
}

// dropMessages is a node's rewrite function that loses the messages of one type.
func dropMessages[T peerproto.Message](sent *packet) []*packet {
	_, message, _ := peerproto.DecodeMessage(sent.data)
	if _, isDropped := message.(T); isDropped {
		return nil
	}
	return []*packet{sent}
}

// spend offers each node of side more than the cap, and returns the amount that was signed.
func (s *scenario) spend(side []*node) api.Amount { return s.spendWithin(side, time.Second) }

func (s *scenario) spendWithin(side []*node, duration time.Duration) (total api.Amount) {
	for _, n := range side {
		for range capPaymentCount + 1 {
			submitCommand(n.process.set, 0, s.signPayment(s.newValidPayment()), func(outcome ledger.Outcome, _ error) {
				if outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned {
					total += paymentAmount
				}
			})
		}
	}
	s.runFor(duration)
	return total
}

// The honest operators of different sides cannot reach each other, which is outside the condition of package fork.
func TestForkedLogMultipliesCapByAtMostForkCount(t *testing.T) {
	runWithDishonest(t, 1, func(s *scenario, dishonest []*node) {
		s.monitor.references = nil
		honest := slices.Clone(s.nodes[len(dishonest):])
		var sides [][]*node
		for members := range slices.Chunk(honest, 3-len(dishonest)) {
			sides = append(sides, slices.Concat(s.cloneNodes(dishonest), members))
		}
		s.connectSides(sides...)
		var total api.Amount
		for _, side := range sides {
			total += s.spend(side)
		}
		expected := api.Amount(1+len(dishonest)) * dailyCap
		s.require(total == expected, "the forks signed %s, expected %s", total, expected)

		// The original dishonest nodes still have an unspent budget. No honest replica follows them back.
		for i, first := range honest {
			for _, second := range honest[:i] {
				side := slices.Concat(s.cloneNodes(dishonest), []*node{first, second})
				s.connectSides(side)
				s.require(s.spend(side) == 0, "nodes %v and %v signed beyond the cap", first.id, second.id)
				for _, clone := range side[:len(dishonest)] {
					clone.kill()
				}
			}
		}
		s.connectSides(honest)
		s.require(s.hasAlarm(alarm.HeadConflict, honest...), "no honest node noticed the fork")
	})
}

// Two honest operators forget the fork on which they signed, so one dishonest operator exceeds twice the cap.
func TestForgottenForkAddsOneCap(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.monitor.references, s.nodes[0].isDishonest = nil, true
		originals := slices.Clone(s.nodes)
		spendOnFork := func(honest []*node) api.Amount {
			side := slices.Concat(s.cloneNodes(originals[:1]), honest)
			s.connectSides(side)
			return s.spend(side)
		}
		restored := originals[1:3]
		backups := []diskImage{restored[0].storage.disks.clone(), restored[1].storage.disks.clone()}
		total := spendOnFork(restored)
		s.require(total == dailyCap, "the first fork signed %s, expected the cap", total)
		for i, n := range restored {
			n.kill()
			n.storage.restore(backups[i])
		}
		s.connectSides(originals)
		for _, n := range restored {
			n.start()
		}
		s.runFor(3 * time.Second)
		total += spendOnFork(restored) + spendOnFork(originals[3:]) + spendOnFork(originals[2:4])
		s.require(total == 3*dailyCap, "the forks signed %s, expected three times the cap", total)
	})
}

// dropLog restarts n with its state and without the log that led to it.
func (s *scenario) dropLog(n *node) {
	mustSucceed(n.process.set.Close())
	stored := n.storage.disks[0].Clone()
	n.kill()
	base := must(stored.Log().Load())
	base.BaseIndex = must(inspect.ReadAppliedIndex(stored.State()))
	base.BaseTerm = readEntries(stored.Log(), base.BaseIndex-1, base.BaseIndex)[0].Term
	base.HardState.Commit = base.BaseIndex
	installation := memorydisk.NewInstallation(func(installed *memorydisk.Disk) { n.storage.disks[0] = installed })
	mustSucceed(stored.State().Scan(nil, nil, false, func(key, value []byte) bool { return installation.Set(key, value) == nil }))
	mustSucceed(installation.Commit(base))
	n.start()
}

// extendLog makes the first node of side apply more than index entries, by payments that it refuses.
func (s *scenario) extendLog(side []*node, index uint64) {
	for side[0].getStatus(0).Applied <= index {
		for _, n := range side {
			refused := s.newValidPayment()
			refused.body.Intent.Amount++
			submitCommand(n.process.set, 0, s.signPayment(refused), func(ledger.Outcome, error) {})
		}
		s.runFor(stepDuration)
	}
}

// forceCheckpoint makes the first node of side lead with a log that starts after that of lagging ends.
func (s *scenario) forceCheckpoint(side []*node, lagging *node) {
	s.extendLog(side, lagging.getStatus(0).LastIndex)
	s.dropLog(side[0])
	s.runFor(time.Second)
	s.forceLeader(side, func() bool { return side[0].getStatus(0).IsLeader })
}

// A dishonest leader offers honest replicas that have spent the cap a checkpoint of a fork that has not.
func TestCheckpointOfAnotherForkIsNotInstalled(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.monitor.references, s.nodes[0].isDishonest = nil, true
				clone := s.cloneNodes(s.nodes[:1])[0]
				spent, unspent := slices.Clone(s.nodes[:3]), []*node{clone, s.nodes[3], s.nodes[4]}
				s.connectSides(spent, unspent)
				s.require(s.spend(spent) == dailyCap, "the first fork did not spend the cap")
				lagging := spent[1:]
				for _, n := range lagging {
					if isRestarted {
						n.kill()
						n.start()
					}
				}
				s.runFor(time.Second)
				s.extendLog(unspent, lagging[1].getStatus(0).LastIndex)
				s.forceCheckpoint(unspent, lagging[0])
				// The other side's heads would block the lagging replicas before they fetch anything.
				for _, n := range s.nodes {
					n.rewrite = dropMessages[*peerproto.Heads]
				}
				s.connectSides(slices.Concat(unspent, lagging))
				for _, n := range lagging {
					s.require(!s.hasAlarm(alarm.ReplicaRebuilt, n), "node %v installed the checkpoint", n.id)
					s.require(slices.ContainsFunc(n.process.set.Alarms.GetAll(), func(raised alarm.Alarm) bool {
						return raised.Kind == alarm.HeadConflict && strings.Contains(raised.Message, "checkpoint")
					}), "node %v raised no alarm about the checkpoint", n.id)
				}

				spent[0] = s.cloneNodes(unspent[:1])[0]
				s.connectSides(spent, unspent)
				for _, n := range s.nodes {
					n.rewrite = nil
				}
				s.require(s.spend(spent) == 0, "the replicas of the first fork spent the cap again")
				s.require(s.spend(unspent) == dailyCap, "the second fork did not spend the cap once")
			})
		})
	}
}

func TestLaggingReplicaInstallsCheckpointOfItsOwnLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.require(s.spend(s.nodes) == dailyCap, "the cluster did not spend the cap")
		side, lagging := s.nodes[:4], s.nodes[4]
		s.connectSides(side)
		s.forceCheckpoint(side, lagging)
		s.connectSides(s.nodes)
		s.require(s.hasAlarm(alarm.ReplicaRebuilt, lagging) && lagging.getStatus(0).IsCaughtUp, "the replica was not rebuilt")
		s.require(!s.hasAlarm(alarm.HeadConflict, s.nodes...), "a node reported a fork")
		s.connectSides(s.nodes[2:])
		s.require(s.spend(s.nodes[2:]) == 0, "the rebuilt replica signed beyond the cap")
	})
}

// The node's disk was unproven at its start, and no third peer answers after the checkpoint.
func TestCaughtUpReplicaStaysProvenAcrossCheckpoint(t *testing.T) {
	runScript(t, func(s *scenario) {
		side, lagging := s.nodes[:4], s.nodes[4]
		lagging.cutPower()
		lagging.start()
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		s.connectSides(side)
		s.forceCheckpoint(side, lagging)
		s.network.heal()
		s.waitUntil(recoveryTimeout, "the checkpoint is installed", func() bool { return s.hasAlarm(alarm.ReplicaRebuilt, lagging) })
		s.connectSides(s.nodes[2:])
		s.require(s.spend(s.nodes[2:]) == dailyCap, "three operators did not sign")
	})
}

func TestCrashForgetsNoEntryAfter100Milliseconds(t *testing.T) {
	runScript(t, func(s *scenario) {
		n := s.nodes[1]
		s.pay(s.newValidPayment(), api.StatusSigned)
		// The entry with the record releases nothing, which would store the commit index at once.
		applied := s.nodes[0].getStatus(0).Applied + 1
		s.waitUntil(time.Second, "the record is applied", func() bool { return n.getStatus(0).Applied == applied })
		s.runFor(100*time.Millisecond + s.syncLatency)
		n.cutPower()
		stored := must(n.storage.disks[0].Log().Load()).HardState.Commit
		s.require(stored >= applied, "the stored commit index is %d, expected at least %d", stored, applied)
	})
}

func TestCrashForgetsNoEntryOfAReleasedShareOrReceipt(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]api.Amount{"mask share": paymentAmount, "receipt": paymentAmount + 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				n, committed := s.nodes[1], s.monitor.references[0]
				var releasedIndex uint64
				n.process.onCrash = func() {
					releasedIndex = uint64(len(committed.entries))
					n.cutPower()
				}
				n.process.crashPoint = func(message peerproto.Message) bool {
					_, isShare := message.(*peerproto.MaskShares)
					_, isReceipt := message.(*peerproto.ReceiptReply)
					return isShare || isReceipt
				}
				s.putPayment(s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: amount}), nil)
				s.waitUntil(time.Second, "the node has crashed", func() bool { return n.process == nil })
				stored := must(n.storage.disks[0].Log().Load()).HardState.Commit
				s.require(stored >= releasedIndex, "the stored commit index is %d, expected at least %d", stored, releasedIndex)
			})
		})
	}
}

// submitOnSide returns the outcome of request from the leader among side.
func (s *scenario) submitOnSide(side []*node, request *logformat.Request) (outcome ledger.Outcome) {
	index := slices.IndexFunc(side, func(n *node) bool { return n.getStatus(0).IsLeader })
	s.require(index >= 0, "the side has no leader")
	submitCommand(side[index].process.set, 0, request, func(result ledger.Outcome, err error) { outcome = must(result, err) })
	s.runFor(time.Second)
	return outcome
}

func TestEachForkSignsARequestIDOnceAndObeysItsOwnFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.monitor.references, s.nodes[0].isDishonest = nil, true
		first := slices.Concat(s.cloneNodes(s.nodes[:1]), s.nodes[1:3])
		second := slices.Concat(s.cloneNodes(s.nodes[:1]), s.nodes[3:5])
		s.connectSides(first, second)
		isSigned := func(side []*node, p *payment) bool {
			answer := s.submitOnSide(side, s.signPayment(p)).Payment
			return answer != nil && answer.Status == api.StatusSigned
		}
		original, conflicting := s.newValidPayment(), s.newValidPayment()
		conflicting.requestID = original.requestID
		s.require(isSigned(first, original) && isSigned(second, conflicting), "a side did not sign %s", original.requestID)
		s.require(!isSigned(first, conflicting) && !isSigned(second, original), "one side signed %s twice", original.requestID)
		unlisted := s.newPayment(s.wallet, history.Request{Payee: s.drawAddress(api.ChainSolana), Amount: 1})
		s.require(!isSigned(second, unlisted), "a side signed for an unlisted payee")

		frozen := s.submitOnSide(first, s.signRequest(s.credentials.admin, "POST", s.wallet.business.getPath()+"/freeze", nil)).BusinessPolicy
		s.require(frozen != nil && frozen.Frozen, "the freeze returned policy %+v, expected a frozen one", frozen)
		s.require(!isSigned(first, s.newValidPayment()), "the frozen side signed a payment")
	})
}
