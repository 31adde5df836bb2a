package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// readList runs list as the admin of the first business.
func readList[T any](s *scenario, list func(*query.Lister) (api.Page[T], error)) (page api.Page[T], err error) {
	s.read(0, func(state *ledger.Ledger, now int64) (ledger.Outcome, error) {
		lister := must(state.OpenLister(s.credentials.admin.key, s.businesses[0].name, now))
		defer lister.Close()
		page, err = list(lister)
		return ledger.Outcome{}, nil
	}, func(response) {})
	s.waitForCalls(completionTimeout)
	return page, err
}

func (s *scenario) listEvents(after uint64) (api.Page[api.Event], error) {
	return readList(s, func(lister *query.Lister) (api.Page[api.Event], error) {
		return lister.ListEvents(after, api.MaxPageSize)
	})
}

func (s *scenario) listPolicyChanges() []api.Change {
	return must(readList(s, func(lister *query.Lister) (api.Page[api.Change], error) {
		return lister.ListHistory("", api.ChangeBusinessPolicy, "", api.MaxPageSize)
	})).Items
}

// repeatedRecoveryRun is one seed of TestRandomRepeatedRecoveries.
type repeatedRecoveryRun struct {
	*scenario
	dataDirectory string
	// signedTimes holds, by request ID, the log time of each payment that any log has signed since the last reconciliation.
	signedTimes map[string]time.Time
	// eventLists holds the result of each read of all events. Each of their sequence numbers is some consumer's cursor.
	eventLists [][]api.Event
	// appliedApprovals stands for the files that recovery.Participant.Apply stores.
	appliedApprovals []*recovery.SignedPlan
	// previousApprovals stands for the files that approve gets with --previous.
	previousApprovals []*recovery.SignedPlan
}

func newRepeatedRecoveryRun(s *scenario, dataDirectory string) *repeatedRecoveryRun {
	s.wallet = s.addWallet(1000 * paymentAmount)
	s.monitor.references = nil
	return &repeatedRecoveryRun{scenario: s, dataDirectory: dataDirectory, signedTimes: map[string]time.Time{}}
}

func (r *repeatedRecoveryRun) recordEvents() {
	r.runFor(time.Second)
	r.eventLists = append(r.eventLists, must(r.listEvents(0)).Items)
}

// sendPayment bypasses the history, which allows one outcome for each request ID.
func (r *repeatedRecoveryRun) sendPayment(p *payment, expected api.Status) {
	r.submit(r.signPayment(p), func(answer response) {
		if !answer.isFirst {
			return
		}
		r.require(answer.Payment != nil && answer.Payment.Status == expected, "payment %s has answer %+v, expected status %s", p.requestID, answer, expected)
		if expected == api.StatusSigned {
			r.signedTimes[p.requestID] = answer.Payment.CreatedAt
		}
	})
	r.waitForCalls(completionTimeout)
	r.recordEvents()
}

// newPaymentPair returns two payments with one request ID, of which the second does not match its intent.
func (r *repeatedRecoveryRun) newPaymentPair() (valid, invalid *payment) {
	valid, invalid = r.newValidPayment(), r.newValidPayment()
	invalid.requestID = valid.requestID
	invalid.body.Intent.Amount--
	return valid, invalid
}

func (r *repeatedRecoveryRun) runOnly(nodes ...*node) {
	r.killAll()
	r.startInOrder(nodes...)
}

func wipeNodes(nodes ...*node) {
	for _, n := range nodes {
		n.kill()
		n.storage.wipe()
	}
}

// loseSigners loses three nodes that have signed a payment. The leader may have an uncommitted refusal of it.
func (r *repeatedRecoveryRun) loseSigners(nodes []*node) {
	valid, invalid := r.newPaymentPair()
	leaderIndex := slices.Index(nodes, r.findLeader(0))
	nodes[0], nodes[leaderIndex] = nodes[leaderIndex], nodes[0]
	if r.network.partition(nodes[:2], nodes[2:]); r.drawPercent(70) {
		submitCommand(nodes[0].process.set, 0, r.signPayment(invalid), func(ledger.Outcome, error) {})
	}
	r.runFor(2 * time.Second)
	r.runOnly(nodes[2:]...)
	r.network.heal()
	r.sendPayment(valid, api.StatusSigned)
	wipeNodes(nodes[2:]...)
}

// forkLog runs nodes[0] on two sides, each of which refuses the payment that the other signs.
func (r *repeatedRecoveryRun) forkLog(nodes []*node) { r.forkLogWithRefusals(nodes, 0) }

// forkLogWithRefusals is forkLog with refusalCount more entries at the end of each side.
func (r *repeatedRecoveryRun) forkLogWithRefusals(nodes []*node, refusalCount int) {
	r.killAll()
	image := nodes[0].storage.disks.clone()
	var valid, invalid [2]*payment
	for side := range valid {
		valid[side], invalid[side] = r.newPaymentPair()
	}
	for side := range valid {
		r.killAll()
		nodes[0].storage.disks = image.clone()
		nodes[0].storage.segments.restoreBackup()
		r.runOnly(nodes[0], nodes[1+2*side], nodes[2+2*side])
		r.sendPayment(invalid[1-side], api.StatusRefused)
		r.sendPayment(valid[side], api.StatusSigned)
		r.appendRefusals(refusalCount)
	}
}

// applyPlan follows the guide for a fork up to the start of the nodes.
func (r *repeatedRecoveryRun) applyPlan() (plan recovery.Plan, source *node) {
	r.killAll()
	r.runFor(time.Second)
	approvals := r.approvePlans(r.inspectNodes(r.inspectNodes(nil), r.appliedApprovals...), r.previousApprovals...)
	plan, r.appliedApprovals = approvals[0].Plans[0], append(r.appliedApprovals, approvals[0])
	for _, n := range r.nodes {
		must(n.newParticipantAt(r.dataDirectory).ApplyToStore(stoppedStore{n.storage}, nil, approvals))
		n.storeRequiredFreezes(approvals[0])
		if n.id == plan.GetSourceNode() {
			source = n
		}
	}
	for _, n := range r.nodes {
		if n != source && plan.BaseIndex > 0 {
			must(n.newParticipantAt(r.dataDirectory).ApplyToStore(stoppedStore{n.storage}, stoppedStore{source.storage}, approvals))
		}
	}
	return plan, source
}

// recoverShard may lose the first source, after that has told the other logs that their entries are committed.
func (r *repeatedRecoveryRun) recoverShard(losesSource bool) {
	if plan, source := r.applyPlan(); losesSource {
		wipeNodes(source)
		for _, n := range r.nodes {
			if stored := n.storage.disks[0]; stored != nil && plan.Fork == nil {
				hardState := disk.HardState{Term: plan.Term, Commit: must(stored.Log().Load()).LastIndex}
				synchronousLog{stored.Log(), stored}.Append(disk.LogWrite{HardState: hardState}, mustSucceed)
			}
		}
		r.applyPlan()
	}
	r.startInOrder(r.nodes...)
	r.waitForRecovery(cluster.AllOperators)
}

// checkCursors requires each earlier cursor to be a conflict, or to continue the events that precede it.
func (r *repeatedRecoveryRun) checkCursors(current []api.Event) {
	isSameEvent := func(a, b api.Event) bool { return a.Time.Equal(b.Time) && (a.Payment == nil) == (b.Payment == nil) }
	for _, events := range r.eventLists {
		for _, count := range []int{len(events), 1 + r.random.IntN(len(events))} {
			page, err := r.listEvents(events[count-1].Sequence)
			if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Code != api.ProblemVersionConflict {
				r.require(slices.EqualFunc(slices.Concat(events[:count], page.Items), current, isSameEvent),
					"cursor %d skips or repeats events, with error %v", events[count-1].Sequence, err)
			}
		}
	}
}

// checkSignedPayments returns an error if a signed payment reads as refused without before_recovery, or was lost before the time that admins are told.
func (r *repeatedRecoveryRun) checkSignedPayments() error {
	freeze := must(review.MergeRecoveryFreezes(func(yield func(api.Change, error) bool) {
		slices.Values(r.listPolicyChanges())(func(change api.Change) bool { return yield(change, nil) })
	}))
	statuses := map[string]api.Status{}
	for _, listed := range must(readList(r.scenario, func(lister *query.Lister) (api.Page[api.Payment], error) {
		return lister.ListPayments(api.PaymentFilter{}, "", api.MaxPageSize)
	})).Items {
		if !listed.IsBeforeRecovery {
			statuses[listed.RequestID] = listed.Status
		}
	}
	for requestID, signedTime := range r.signedTimes {
		if statuses[requestID] == api.StatusRefused {
			return fmt.Errorf("signed payment %s reads as refused", requestID)
		}
		if statuses[requestID] != api.StatusSigned && signedTime.Before(freeze.LostSince) {
			return fmt.Errorf("payment %s of %s is lost, but lost_since is %s", requestID, signedTime, freeze.LostSince)
		}
	}
	return nil
}

// confirmRestrictions sends the platform's confirmation to the first shard.
func (s *scenario) confirmRestrictions() {
	var summary *api.DeniedPayees
	s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		lister := must(state.OpenLister(s.credentials.platform.key, "", now))
		defer lister.Close()
		outcome.DeniedPayees, err = lister.GetDeniedPayees(false)
		return outcome, err
	}, func(answer response) { summary = answer.DeniedPayees })
	s.waitForCalls(completionTimeout)
	change := api.DeniedPayeesChange{Previous: summary.Revision, ConfirmedRecovery: &summary.UnconfirmedRecovery}
	s.submit(s.signRequest(s.credentials.platform, "PUT", "/v1/shards/0/denied-payees", change), func(response) {})
	s.waitForCalls(completionTimeout)
}

// reconcileAndUnfreeze lists payments for the first business.
func (s *scenario) reconcileAndUnfreeze(payments ...api.LostPayment) {
	s.confirmRestrictions()
	policy, path := *s.listPolicyChanges()[0].BusinessPolicy, s.businesses[0].getPath()
	s.submitChange(s.credentials.admin, "POST", path+"/reconciliations", s.planList(payments), func(response) {})
	s.waitForCalls(completionTimeout)
	s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		outcome.BusinessPolicy, err = state.GetBusiness(s.credentials.admin.key, s.businesses[0].name, now)
		return outcome, err
	}, func(answer response) { policy.FreezeID = answer.BusinessPolicy.FreezeID })
	s.waitForCalls(completionTimeout)
	policy.Version, policy.Frozen = policy.Version+1, false
	s.submitChange(s.credentials.admin, "PUT", path, &policy, func(response) {})
	s.waitForCalls(completionTimeout)
}

func (r *repeatedRecoveryRun) reconcileBusiness(payments ...api.LostPayment) {
	r.reconcileAndUnfreeze(payments...)
	clear(r.signedTimes)
}

func (r *repeatedRecoveryRun) run() {
	isFrozen := false
	for range 3 {
		r.recordEvents()
		nodes := slices.Clone(r.nodes)
		r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		if isFrozen {
			// This entry advances log time past the payments that are already lost.
			r.createBusiness(0)
			r.waitForCalls(setupTimeout)
			r.runFor(time.Second)
			wipeNodes(nodes[2:]...)
		} else {
			drawItem(r.world, r.loseSigners, r.forkLog)(nodes)
		}
		r.recoverShard(r.drawPercent(40))
		r.checkCursors(must(r.listEvents(0)).Items)
		mustSucceed(r.checkSignedPayments())
		if isFrozen = r.drawPercent(40); !isFrozen {
			r.reconcileBusiness()
		}
	}
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomRepeatedRecoveries -first-seed N -recovery-seeds 1 -log
func TestRandomRepeatedRecoveries(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) { newRepeatedRecoveryRun(newScenario(w), t.TempDir()).run() })
		})
	}
}

// recoverFromBackup loses all data, and restores backup on the first node.
func (r *repeatedRecoveryRun) recoverFromBackup(backup diskImage) {
	wipeNodes(r.nodes...)
	r.nodes[0].storage.disks, r.nodes[0].storage.trust = backup.clone(), disk.TrustRestored
	r.nodes[0].storage.segments.restoreBackup()
	r.recoverShard(false)
}

// signAfterRecovery signs a payment on a log that is recovered from an older backup. It returns a backup that refuses it.
func (r *repeatedRecoveryRun) signAfterRecovery() (newerBackup diskImage) {
	valid, invalid := r.newPaymentPair()
	r.runFor(time.Second)
	olderBackup := r.nodes[0].storage.disks.clone()
	r.sendPayment(invalid, api.StatusRefused)
	r.sendPayment(r.newValidPayment(), api.StatusSigned)
	newerBackup = r.nodes[0].storage.disks.clone()
	r.recoverFromBackup(olderBackup)
	r.reconcileBusiness()
	r.sendPayment(valid, api.StatusSigned)
	return newerBackup
}

func TestRecoveryFromANewerBackupRefusesNoSignedPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.recoverFromBackup(r.signAfterRecovery())
		mustSucceed(r.checkSignedPayments())
	})
}

// Nothing in the newer backup shows that a recovery from the older one has signed a payment.
func TestRecoveryWithoutStoredApprovalsRefusesNoSignedPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		newerBackup := r.signAfterRecovery()
		r.appliedApprovals = nil
		r.recoverFromBackup(newerBackup)
		mustSucceed(r.checkSignedPayments())
	})
}

// restoreOriginalsAfterRecovery loses a recovered log. The original machines return, and advance their log time past its payment.
func (r *repeatedRecoveryRun) restoreOriginalsAfterRecovery() {
	r.runFor(time.Second)
	r.killAll()
	var originals []diskImage
	for _, n := range r.nodes {
		originals = append(originals, n.storage.disks.clone())
	}
	r.recoverFromBackup(originals[0])
	r.reconcileBusiness()
	r.sendPayment(r.newValidPayment(), api.StatusSigned)
	r.killAll()
	for i, n := range r.nodes {
		n.storage.restore(originals[i])
	}
	r.startInOrder(r.nodes...)
	r.sendPayment(r.newValidPayment(), api.StatusSigned)
}

func TestLostSincePrecedesThePaymentsOfALostRecovery(t *testing.T) {
	t.Parallel()
	for _, survivorCount := range []int{2, 3} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				r := newRepeatedRecoveryRun(s, t.TempDir())
				r.restoreOriginalsAfterRecovery()
				wipeNodes(r.nodes[survivorCount:]...)
				r.recoverShard(false)
				mustSucceed(r.checkSignedPayments())
			})
		})
	}
}

func TestSecondRecoveryFromOneBackupKeepsItsLastRefusal(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		_, common := r.newPaymentPair()
		r.sendPayment(common, api.StatusRefused)
		backup := r.nodes[0].storage.disks.clone()
		r.recoverFromBackup(backup)
		r.recoverFromBackup(backup)
		r.requireRefusal(common)
	})
}

// Two recoveries start from one backup. The first log refuses a payment that the second signs.
func TestRecoveryFromTheFirstOfTwoRecoveredLogsKeepsCommonRefusals(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		_, common := r.newPaymentPair()
		valid, invalid := r.newPaymentPair()
		r.sendPayment(common, api.StatusRefused)
		backup := r.nodes[0].storage.disks.clone()
		r.recoverFromBackup(backup)
		r.reconcileBusiness()
		r.sendPayment(invalid, api.StatusRefused)
		firstRecovered := r.nodes[0].storage.disks.clone()
		r.recoverFromBackup(backup)
		r.reconcileBusiness()
		r.sendPayment(valid, api.StatusSigned)
		r.recoverFromBackup(firstRecovered)
		r.requireRefusal(common)
		mustSucceed(r.checkSignedPayments())
	})
}

func TestForkTimeIsKnownIfTheCommonLogIsArchived(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		common := r.newValidPayment()
		r.sendPayment(common, api.StatusSigned)
		for _, n := range r.nodes {
			n.archiveLog(0, must(n.storage.disks[0].Log().Load()).LastIndex)
		}
		r.runFor(time.Second)
		r.forkLog(r.nodes)
		plan, _ := r.applyPlan()
		expected := uint64(r.signedTimes[common.requestID].UnixMilli())
		r.require(plan.BaseIndex > 0 && plan.LossTime == expected && !plan.HasUnknownStart(), "plan = %+v, expected a BaseIndex and LossTime %d", plan, expected)
	})
}

// requireRefusal requires that the recovery has not rewritten the refusal of p.
func (r *repeatedRecoveryRun) requireRefusal(p *payment) {
	listed := must(readList(r.scenario, func(lister *query.Lister) (api.Page[api.Payment], error) {
		return lister.ListPayments(api.PaymentFilter{RequestID: p.requestID}, "", 1)
	})).Items[0]
	r.require(listed.Status == api.StatusRefused && listed.IsBeforeRecovery, "the payment is %+v, expected a refusal with before_recovery", listed)
}

func TestForkRecoveryKeepsTheLastCommonRefusal(t *testing.T) {
	t.Parallel()
	for name, isArchived := range map[string]bool{"stored": false, "archived": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				r := newRepeatedRecoveryRun(s, t.TempDir())
				_, common := r.newPaymentPair()
				r.sendPayment(common, api.StatusRefused)
				for _, n := range r.nodes {
					if isArchived {
						n.archiveLog(0, must(n.storage.disks[0].Log().Load()).LastIndex)
					}
				}
				r.runFor(time.Second)
				r.forkLog(r.nodes)
				r.recoverShard(false)
				r.requireRefusal(common)
				mustSucceed(r.checkSignedPayments())
				r.reconcileBusiness()
				r.requireSignedTotal(2 * paymentAmount)
			})
		})
	}
}

// recoverTwiceAfterRefusal recovers from a backup that ends with the returned refusal, and then from a newer one.
// If isPlanReported is false, only the approvers of the second recovery know the first.
func (r *repeatedRecoveryRun) recoverTwiceAfterRefusal(isPlanReported bool) (common *payment) {
	_, common = r.newPaymentPair()
	r.sendPayment(common, api.StatusRefused)
	newerBackup := r.signAfterRecovery()
	if !isPlanReported {
		r.previousApprovals, r.appliedApprovals = r.appliedApprovals, nil
	}
	r.recoverFromBackup(newerBackup)
	mustSucceed(r.checkSignedPayments())
	return common
}

func TestReportedMissedRecoveryKeepsTheLastCommonRefusal(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.requireRefusal(r.recoverTwiceAfterRefusal(true))
	})
}

func TestUnreportedMissedRecoveryKeepsTheLastCommonRefusal(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		r.requireRefusal(r.recoverTwiceAfterRefusal(false))
	})
}

// The side that the first plan keeps is lost before the other side has applied it.
func TestForkRecoveryThatChangesSidesKeepsTheLastCommonRefusal(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		_, common := r.newPaymentPair()
		r.sendPayment(common, api.StatusRefused)
		r.forkLog(r.nodes)
		r.killAll()
		r.previousApprovals = r.approvePlans(r.inspectNodes(r.inspectNodes(nil)))
		for _, n := range r.nodes {
			if slices.Contains(r.previousApprovals[0].Plans[0].Fork.Kept, n.id.String()) {
				wipeNodes(n)
			}
		}
		r.recoverShard(false)
		r.requireRefusal(common)
		mustSucceed(r.checkSignedPayments())
	})
}

// appendRefusals commits each refusal in an entry of its own.
func (r *repeatedRecoveryRun) appendRefusals(count int) {
	for range count {
		_, invalid := r.newPaymentPair()
		r.submit(r.signPayment(invalid), func(response) {})
		r.waitForCalls(completionTimeout)
	}
}

// recoverLongFork returns two refusals that both sides have. Only early precedes the fork by over an eighth of its entries.
func (r *repeatedRecoveryRun) recoverLongFork() (early, last *payment) {
	const commonEntryCount, forkEntryCount = 400, 600
	_, early = r.newPaymentPair()
	r.sendPayment(early, api.StatusRefused)
	r.appendRefusals(commonEntryCount)
	_, last = r.newPaymentPair()
	r.sendPayment(last, api.StatusRefused)
	r.forkLogWithRefusals(r.nodes, forkEntryCount)
	r.recoverShard(false)
	plan := r.appliedApprovals[0].Plans[0]
	r.require(plan.Index > commonEntryCount+forkEntryCount, "plan.Index = %d, expected more than %d", plan.Index, commonEntryCount+forkEntryCount)
	return early, last
}

func TestLongForkRecoveryKeepsTheLastCommonRefusal(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		early, last := r.recoverLongFork()
		r.requireRefusal(early)
		r.requireRefusal(last)
		mustSucceed(r.checkSignedPayments())
	})
}
