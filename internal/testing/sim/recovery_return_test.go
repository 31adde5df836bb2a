package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// recoverWithoutSigners lets operators 3 to 5 sign a payment and refuse refusalCount more, and recovers the
// shard without them. Operator 5 keeps its data and stays down.
func (s *scenario) recoverWithoutSigners(refusalCount int) (lost *payment) {
	s.nodes[0].kill()
	s.nodes[1].kill()
	s.runFor(2 * time.Second)
	lost = s.newValidPayment()
	s.pay(lost, api.StatusSigned)
	for range refusalCount {
		refused := s.newValidPayment()
		refused.body.Intent.Amount--
		s.pay(refused, api.StatusRefused)
	}
	s.runFor(time.Second)
	s.nodes[4].kill()
	kept := s.nodes[4].storage.disks.clone()
	s.recoverFromLoss(1, s.nodes[2:]...)
	s.nodes[4].storage.restore(kept)
	s.nodes[4].storage.segments.restoreBackup()
	s.startInOrder(s.nodes[:4]...)
	s.waitForRecovery(cluster.AllOperators.Without(5))
	return lost
}

// expectDroppedPayment follows the guide for a fork, and requires operator 5 to list lost.
func (s *scenario) expectDroppedPayment(t *testing.T, lost *payment) {
	t.Helper()
	s.killAll()
	approvals := s.approvePlans(s.inspectNodes(s.inspectNodes(nil)))
	var listed []byte
	for _, n := range s.nodes {
		for _, path := range must(n.newParticipantAt(t.TempDir()).ApplyToStore(stoppedStore{n.storage}, nil, approvals)).DroppedPaymentFiles {
			listed = append(listed, must(os.ReadFile(path))...)
		}
	}
	s.require(strings.Contains(string(listed), fmt.Sprintf("%q", lost.requestID)), "the dropped payments are %q, expected %s", listed, lost.requestID)
	s.startInOrder(s.nodes...)
	s.waitForRecovery(cluster.AllOperators)
	s.require(!s.hasAlarm(alarm.HeadConflict, s.nodes...), "a conflict outlasted the recovery")
}

// The returning log is first shorter, and then longer, than the recovered one.
func TestReplicaFromBeforeARecoveryHaltsAndListsItsPayments(t *testing.T) {
	t.Parallel()
	for _, refusalCount := range []int{0, 40} {
		t.Run(fmt.Sprint(refusalCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				lost := s.recoverWithoutSigners(refusalCount)
				s.startInOrder(s.nodes[4])
				s.require(s.hasAlarm(alarm.ReplicaHalted, s.nodes[4]), "the returning replica has not halted")
				s.require(!s.hasAlarm(alarm.ReplicaHalted, s.nodes[:4]...), "a recovered replica has halted")
				s.expectDroppedPayment(t, lost)
			})
		})
	}
}

// Operator 5 never starts, so no replica is blocked.
func TestApproveDetectsDataFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		trust              disk.Trust
		laterRecoveryCount int
	}{"machine": {disk.TrustUnproven, 0}, "backup": {disk.TrustRestored, 0}, "backup after two recoveries": {disk.TrustRestored, 1}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				lost, old := s.recoverWithoutSigners(0), s.nodes[4].storage
				image := old.disks.clone()
				for range test.laterRecoveryCount {
					s.recoverFromLoss(1, s.nodes[1:]...)
					s.startInOrder(s.nodes[:4]...)
				}
				s.killAll()
				s.nodes[2].storage.wipe()
				s.nodes[3].storage.wipe()
				old.disks, old.trust = image, test.trust
				_, err := s.nodes[0].newParticipant().Approve(s.inspectNodes(nil), 0)
				s.require(err != nil && strings.Contains(err.Error(), "run inspect again"), "Approve = %v, expected a request for compared heads", err)
				s.expectDroppedPayment(t, lost)
			})
		})
	}
}

// The isolated leader has appended a refusal. The others number another event alike, and are then lost.
func TestCursorSkipsNoEventOfUncommittedEntries(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.runFor(time.Second)
		s.network.partition(s.nodes[:2], s.nodes[2:])
		uncommitted := s.newValidPayment()
		uncommitted.body.Intent.Amount--
		submitCommand(s.nodes[0].process.set, 0, s.signPayment(uncommitted), func(ledger.Outcome, error) {})
		s.runFor(2 * time.Second)
		s.nodes[0].kill()
		s.nodes[1].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		seen := must(s.listEvents(0)).Items

		s.recoverFromLoss(1, s.nodes[2:]...)
		s.network.heal()
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
		isUncommitted := func(event api.Event) bool {
			return event.Payment != nil && event.Payment.RequestID == uncommitted.requestID
		}
		s.require(slices.ContainsFunc(must(s.listEvents(0)).Items, isUncommitted) && !slices.ContainsFunc(seen, isUncommitted),
			"expected the uncommitted payment only on the recovered log")
		_, err := s.listEvents(seen[len(seen)-1].Sequence)
		s.require(strings.Contains(fmt.Sprint(err), "after=0,"), "ListEvents = %v, expected an error that names after=0", err)
	})
}

// returnVotersAfterALostRecovery recovers the shard, and then erases the recovered log. The first returnedCount nodes get
// their earlier data back, and the first unawareCount of them also their earlier key directories. All nodes are then down.
func (s *scenario) returnVotersAfterALostRecovery(returnedCount, unawareCount int, trust disk.Trust) {
	s.runFor(time.Second)
	s.killAll()
	s.enableStoredApprovals()
	var images []diskImage
	for _, n := range s.nodes {
		images = append(images, n.storage.disks.clone())
	}
	s.recoverFromLoss(4, s.nodes[:3]...)
	s.startInOrder(s.nodes...)
	s.waitForRecovery(cluster.AllOperators)
	s.killAll()
	s.monitor.references = nil
	for i, n := range s.nodes {
		if n.storage.wipe(); i < returnedCount {
			n.storage.disks, n.storage.trust = images[i], trust
		}
		if i < unawareCount {
			n.appliedRecoveryTimes = nil
		}
	}
}

func TestVotersFromBeforeAnAppliedRecoveryElectNoLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		returnedCount, unawareCount int
		trust                       disk.Trust
	}{
		"three disks":                       {3, 0, disk.TrustProven},
		"one approval among three":          {3, 2, disk.TrustProven},
		"one approval among four, rebooted": {4, 3, disk.TrustUnproven},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.returnVotersAfterALostRecovery(test.returnedCount, test.unawareCount, test.trust)
				s.startInOrder(s.nodes...)
				s.require(s.findLeader(0) == nil, "the log from before the recovery has a leader")
			})
		})
	}
}

// Operator 4 has its earlier data, and operator 5 has none.
func TestNodesWithAnAppliedRecoveryJoinNoEarlierLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.returnVotersAfterALostRecovery(4, 3, disk.TrustProven)
		getLastIndex := func() uint64 { return must(s.nodes[3].storage.disks[0].Log().Load()).LastIndex }
		expectedIndex := getLastIndex()
		s.startInOrder(s.nodes...)
		s.runFor(recoveryTimeout)
		actual, expected := s.listCaughtUp(cluster.AllOperators), cluster.NewOperatorSet(1, 2, 3)
		s.require(actual == expected, "the caught-up voters are %v, expected %v", actual.ListNumbers(), expected.ListNumbers())
		s.require(getLastIndex() == expectedIndex, "operator 4's log ends at index %d, expected %d", getLastIndex(), expectedIndex)
	})
}

func TestNodesWithAnAppliedRecoveryRejoinTheRecoveredLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.enableStoredApprovals()
		returning := s.nodes[4]
		returning.kill()
		image := returning.storage.disks.clone()
		s.recoverFromLoss(4, s.nodes[:3]...)
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
		s.nodes[0].kill()
		returning.kill()
		s.monitor.damaged = cluster.NewOperatorSet(5)
		returning.storage.restore(image)
		returning.start()
		s.waitForRecovery(cluster.AllOperators.Without(1))

		installedCount := s.coverage["checkpoint installed"]
		s.rebuildNode(s.nodes[0])
		s.waitForRecovery(cluster.AllOperators)
		s.require(s.coverage["checkpoint installed"] > installedCount, "operator 1 has installed no checkpoint")
		s.killAll()
		s.healOperators(cluster.NewOperatorSet(1, 2, 3))
		s.waitForRecovery(cluster.NewOperatorSet(1, 2, 3))
	})
}

// Nothing on the three machines differs from an outage of the other two operators.
func TestMachinesFromBeforeARecoverySignWithinTheirCap(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.returnVotersAfterALostRecovery(3, 3, disk.TrustProven)
		s.startInOrder(s.nodes[:3]...)
		total := s.spend(s.nodes[:3])
		s.require(total == dailyCap, "the log from before the recovery signed %s, expected the cap", total)
	})
}

// Operators 4 and 5 are down, so the target of the move never gets the reports of three other operators.
func TestMoveAfterARecoverySurvivesARestartOfItsTarget(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for delay := time.Duration(0); delay <= 200*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				holder, target := s.nodes[1], s.nodes[5]
				s.enableStoredApprovals()
				s.recoverFromLoss(1, s.nodes[2:]...)
				s.startInOrder(s.nodes...)
				s.waitForRecovery(cluster.AllOperators)
				s.nodes[3].kill()
				s.nodes[4].kill()
				s.runFor(3 * time.Second)
				holder.setDraining(true)
				s.waitUntil(recoveryTimeout, "the move has begun", func() bool { return target.getStatus(0).IsHosted })
				s.runFor(delay)
				target.kill()
				target.start()
				s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return !holder.getStatus(0).IsHosted })
				s.waitForRecovery(cluster.NewOperatorSet(1, 2, 3))
			})
		})
	}
}

// restoreAbandonedLogs recovers the shard without a payment of operators 3 to 5, who then restore their data from before that.
func (r *repeatedRecoveryRun) restoreAbandonedLogs(trust disk.Trust) (first recovery.Plan) {
	r.nodes[0].kill()
	r.nodes[1].kill()
	r.runFor(2 * time.Second)
	r.pay(r.newValidPayment(), api.StatusSigned)
	r.runFor(time.Second)
	r.killAll()
	images := map[*node]diskImage{}
	for _, n := range r.nodes[2:] {
		images[n] = n.storage.disks.clone()
	}
	wipeNodes(r.nodes[2:]...)
	r.monitor.references = nil
	first, _ = r.applyPlan()
	r.startInOrder(r.nodes...)
	r.waitForRecovery(cluster.AllOperators)
	r.killAll()
	for n, image := range images {
		n.storage.disks, n.storage.trust = image, trust
	}
	r.monitor.references = nil
	return first
}

func TestSecondRecoveryRevivesNoAbandonedLog(t *testing.T) {
	for name, trust := range map[string]disk.Trust{"machines": disk.TrustUnproven, "backups": disk.TrustRestored} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				r := &repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}
				first := r.restoreAbandonedLogs(trust)
				second, source := r.applyPlan()
				s.require(second.Origin.RecoveryTime == first.Time, "the second recovery continues the log of node %v, which lacks the first", source.id)
				s.startInOrder(s.nodes...)
				s.waitForRecovery(cluster.AllOperators)
			})
		})
	}
}

// Only the source applies the second recovery and the third, and the other recovered log is lost.
func TestRestartedRecoveryRevivesNoAbandonedLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := &repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}
		r.restoreAbandonedLogs(disk.TrustRestored)
		source := s.nodes[0]
		wipeNodes(s.nodes[1])
		for range 2 {
			s.runFor(time.Second)
			approvals := s.approvePlans(s.inspectNodes(s.inspectNodes(nil), r.appliedApprovals...))
			must(source.newParticipantAt(r.dataDirectory).ApplyToStore(stoppedStore{source.storage}, nil, approvals))
			r.appliedApprovals = append(r.appliedApprovals, approvals[0])
			s.require(approvals[0].Plans[0].GetSourceNode() == source.id, "the plan continues the log of node %v", approvals[0].Plans[0].GetSourceNode())
		}
		_, lastSource := r.applyPlan()
		s.require(lastSource == source, "the last plan continues an abandoned log")
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

// Operators 3 to 5 apply plans without the two voters of the recovered log, and cannot serve. Then those return.
func TestUnservedRecoveryRevivesNoAbandonedLog(t *testing.T) {
	for _, planCount := range []int{1, 2} {
		for _, isStarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("planCount=%d,isStarted=%t", planCount, isStarted), func(t *testing.T) {
				runScript(t, func(s *scenario) {
					r := &repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}
					first, allNodes := r.restoreAbandonedLogs(disk.TrustRestored), s.nodes
					s.nodes = allNodes[2:]
					for range planCount {
						if r.applyPlan(); isStarted {
							s.startInOrder(s.nodes...)
						}
					}
					s.nodes = allNodes
					last, source := r.applyPlan()
					s.require(last.Origin.RecoveryTime == first.Time, "the plan continues the log of node %v, which lacks the first recovery", source.id)
					s.startInOrder(s.nodes...)
					s.waitForRecovery(cluster.AllOperators)
				})
			})
		}
	}
}

// Operators 3 to 5 have restored their key directories too, so only two reports show the recovery.
func TestApproveDropsNoRecoveredLogThatOnlyTwoOperatorsKnow(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := &repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}
		first := r.restoreAbandonedLogs(disk.TrustUnproven)
		reports := s.inspectNodes(s.inspectNodes(nil))
		_, err := s.nodes[2].newParticipant().Approve(reports, 0)
		s.require(errors.Is(err, recovery.ErrSourceRequired), "Approve = %v, expected a request for the source", err)
		second := s.approvePlans(reports, r.appliedApprovals...)[0].Plans[0]
		s.require(second.Origin.RecoveryTime == first.Time, "the plan continues the log of node %v, which lacks the first recovery", second.GetSourceNode())
	})
}

func TestApplyKeepsAReplacedReplicaForALaterRecovery(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging, source := s.nodes[0], s.nodes[4]
		image := lagging.storage.disks.clone()
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.rebuildNode(source)
		s.killAll()
		wipeNodes(s.nodes[:4]...)
		lagging.storage.disks, lagging.storage.trust, s.monitor.references = image, disk.TrustRestored, nil
		result := must(lagging.newParticipant().ApplyToStore(stoppedStore{lagging.storage}, stoppedStore{source.storage}, s.approvePlans(s.inspectNodes(nil))))
		s.require(result.QuarantinedCount == 1, "the result is %+v, expected one quarantined replica", result)
	})
}
