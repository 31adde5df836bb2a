package sim

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", limitUnderRace(40), "number of seeds of TestRandomRecoveries")

// stoppedStore is a stopped node's storage as the recovery tool opens it.
type stoppedStore struct{ *storage }

func (s stoppedStore) Trust() disk.Trust { return s.trust }

func (s stoppedStore) ConfirmTrust() error {
	s.trust = disk.TrustProven
	return nil
}

func (s stoppedStore) OpenShard(id cluster.Shard) (disk.Log, disk.State, error) {
	_, _, err := s.storage.OpenShard(id)
	return synchronousLog{s.disks[id].Log(), s.disks[id]}, s.openHistory(id), err
}

// VisitTruncatedEntries finds none, because a simulated disk keeps nothing after its damage.
func (stoppedStore) VisitTruncatedEntries(cluster.Shard, func(disk.Entry)) error { return nil }

func (s stoppedStore) InspectSegments(id cluster.Shard) (hasSegments bool, missingCount int, err error) {
	service := s.openSegments(&s.segments)
	if s.disks[id] != nil {
		missingCount = must(service.CountAbsentSegments(id, s.disks[id].State()))
	}
	hasSegments, err = service.HasSegments(id)
	return hasSegments, missingCount, err
}

type synchronousLog struct {
	disk.Log
	stored *memorydisk.Disk
}

func (l synchronousLog) Append(write disk.LogWrite, done func(error)) {
	l.Log.Append(write, done)
	l.stored.Sync()
}

func (n *node) newParticipant() *recovery.Participant { return n.newParticipantAt("") }

// newParticipantAt returns a participant that writes its lists of dropped payments to dataDirectory.
func (n *node) newParticipantAt(dataDirectory string) *recovery.Participant {
	w := n.world
	return recovery.NewParticipantWithKeys(&config.Node{NodeNumber: n.id.Number(), DataDir: dataDirectory}, n.manifests, n.keyFiles, w.logger,
		func() time.Time { return w.startTime.Add(w.now) }, audit.VerifyState)
}

func (w *world) enableStoredApprovals() {
	for _, n := range w.nodes {
		n.appliedRecoveryTimes = map[cluster.Shard]uint64{}
	}
}

// storeRequiredFreezes reads the plans from their JSON, as a node does.
func (n *node) storeRequiredFreezes(applied *recovery.SignedPlan) {
	n.requiredFreezes = map[cluster.Shard]shard.RequiredFreeze{}
	for _, plan := range applied.Plans {
		var required shard.RequiredFreeze
		mustSucceed(json.Unmarshal(must(json.Marshal(plan)), &required))
		n.requiredFreezes[plan.Shard] = required
	}
}

func (n *node) storeApproval(applied *recovery.SignedPlan) {
	n.storeRequiredFreezes(applied)
	if n.appliedRecoveryTimes == nil {
		return
	}
	for _, plan := range applied.Plans {
		n.appliedRecoveryTimes[plan.Shard] = plan.Time
	}
}

func (w *world) killAll() {
	for _, n := range w.nodes {
		n.kill()
	}
}

func (w *world) inspectNodes(earlier []*recovery.Report, applied ...*recovery.SignedPlan) (reports []*recovery.Report) {
	for _, n := range w.nodes {
		reports = append(reports, must(n.newParticipant().InspectStore(stoppedStore{n.storage}, earlier, applied...)))
	}
	return reports
}

// chooseSources names a copy of each shard as the guide advises after a fork: on the latest recovery that has finished, with the
// latest signature, and lacking the fewest other copies.
func chooseSources(reports []*recovery.Report) recovery.Sources {
	getRank := func(copied recovery.Copy) []int64 {
		finishedTime := int64(copied.RecoveryTime)
		if copied.IsUnfinished {
			finishedTime = 0
		}
		return []int64{finishedTime, int64(copied.RecoveryTime), int64(copied.SignedIndex), -int64(len(copied.Lacks)), int64(copied.Head.Index)}
	}
	sources, best := recovery.Sources{ByShard: map[cluster.Shard]string{}}, map[cluster.Shard][]int64{}
	for _, copied := range recovery.ListCopies(reports) {
		if !copied.HasRejectedSwitch && slices.Compare(getRank(copied), best[copied.Shard]) > 0 {
			sources.ByShard[copied.Shard], best[copied.Shard] = copied.Name, getRank(copied)
		}
	}
	return sources
}

// approvePlans names sources only if Approve requires them.
func (w *world) approvePlans(reports []*recovery.Report, previous ...*recovery.SignedPlan) (approvals []*recovery.SignedPlan) {
	for _, n := range w.nodes[:cluster.Threshold] {
		participant := n.newParticipant()
		approval, err := participant.Approve(reports, 0, previous...)
		if errors.Is(err, recovery.ErrSourceRequired) {
			participant.Sources = chooseSources(reports)
			approval, err = participant.Approve(reports, 0, previous...)
		}
		approvals = append(approvals, must(approval, err))
	}
	return approvals
}

// runRecoveryTool follows the operator guide up to the start of the nodes, and returns the operators of the sources.
func (w *world) runRecoveryTool() (sources cluster.OperatorSet) {
	w.killAll()
	return w.recoverFromReports(w.inspectNodes(nil))
}

// repeatRecoveryTool is runRecoveryTool after an earlier recovery, for which the guide allows one more inspection, but only
// if mayHaveLeftRecoveredLog.
func (w *world) repeatRecoveryTool() (sources cluster.OperatorSet) {
	w.killAll()
	reports := w.inspectNodes(nil)
	_, err := w.nodes[0].newParticipant().Approve(reports, 0)
	needsComparison := err != nil && strings.Contains(err.Error(), "run inspect again")
	if expected := mayHaveLeftRecoveredLog(reports); needsComparison != expected {
		w.fail("approve returned %v, but whether a log may have left the recovered one is %t", err, expected)
	}
	if compared := w.inspectNodes(reports); needsComparison {
		reports = compared
	} else if actual, expected := w.approvePlans(reports)[0].Plans, w.approvePlans(compared)[0].Plans; !reflect.DeepEqual(actual, expected) {
		w.fail("the plans are %+v without a comparison, but %+v with one", actual, expected)
	}
	return w.recoverFromReports(reports)
}

// mayHaveLeftRecoveredLog reports whether a log lacks another's recovery, and is a backup or has committed entries in its place.
func mayHaveLeftRecoveredLog(reports []*recovery.Report) bool {
	for _, report := range reports {
		for _, log := range report.Logs {
			for _, other := range reports {
				if slices.ContainsFunc(other.Logs, func(recovered recovery.Log) bool {
					return recovered.Shard == log.Shard && recovered.RecoveryTime > log.RecoveryTime && !hasHiddenRecoveryOf(log, recovered) &&
						(report.IsRestored || log.CommitIndex >= recovered.RecoveryIndex)
				}) {
					return true
				}
			}
		}
	}
	return false
}

// hasHiddenRecoveryOf reports whether log names no recovery, as after a rejoin, although its last applied entry is one of
// recovered's since that recovery.
func hasHiddenRecoveryOf(log, recovered recovery.Log) bool {
	return log.RecoveryIndex == 0 && len(log.Heads) > 0 && slices.ContainsFunc(recovered.Heads, func(head recovery.Head) bool {
		return head.Index >= recovered.RecoveryIndex && head.Term != 0 && reflect.DeepEqual(head, log.Heads[0])
	})
}

func (w *world) recoverFromReports(reports []*recovery.Report) (sources cluster.OperatorSet) {
	approvals := w.approvePlans(reports)
	plans := approvals[0].Plans
	if w.logger.Info("recovering", "plans", fmt.Sprintf("%+v", plans)); len(plans) != w.shardCount {
		w.fail("plans are %+v, expected one for each of %d shards", plans, w.shardCount)
	}
	for _, n := range w.nodes {
		for range 1 + w.random.IntN(2) {
			must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
		}
		n.storeApproval(approvals[0])
	}
	for _, plan := range plans {
		source := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == plan.GetSourceNode() })]
		if sources = sources.With(source.id.Operator()); plan.BaseIndex == 0 {
			continue
		}
		copies := w.collectCopies(plan, recovery.ListSegmentGaps(reports, approvals[0]))
		for operator := range cluster.AllOperators.Without(source.id.Operator()).All() {
			n := drawItem(w, w.listNodes(cluster.NewOperatorSet(operator))...)
			result := must(n.newParticipant().ApplyWithCopies(stoppedStore{n.storage}, copies, approvals))
			if slices.Contains(result.MissingShards, plan.Shard) {
				w.fail("node %v cannot import shard %d: %v", n.id, plan.Shard, result.SegmentErr)
			}
		}
	}
	return sources
}

// waitForRecovery requires operators to become caught-up voters, and every business to be frozen.
func (w *world) waitForRecovery(operators cluster.OperatorSet) {
	w.waitUntil(2*recoveryTimeout, "the running operators are caught-up voters", func() bool { return w.listCaughtUp(operators) == operators })
	for _, owner := range w.businesses {
		w.read(owner.shard, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
			outcome.BusinessPolicy, err = state.GetBusiness(w.credentials.admin.key, owner.name, now)
			return outcome, err
		}, func(answer response) {
			if answer.BusinessPolicy == nil || !answer.BusinessPolicy.Frozen {
				w.fail("business %s is not frozen after the recovery: %+v", owner.name, answer)
			}
		})
	}
	w.waitForCalls(completionTimeout)
}

func (w *world) payFromEachWallet() {
	for _, paying := range w.wallets {
		w.putPayment(w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1}), nil)
	}
	w.waitForCalls(completionTimeout)
}

// recoveryRun is one seed of TestRandomRecoveries.
type recoveryRun struct {
	*world
	backups map[*node]diskImage
	// setupIndexes holds each shard's last index after the creation of its wallet.
	setupIndexes []uint64
	// hasStoredApprovals is false for an earlier release, or for lost key directories.
	hasStoredApprovals bool
}

// buildHistory gives the nodes logs with different bases and ends, and backups of different ages. A move may be in progress at the end.
func (r *recoveryRun) buildHistory() {
	shape := r.drawSettings()
	shape.largeOperators = r.drawOperators(cluster.AllOperators, drawItem(r.world, 0, 2, 5))
	r.createCluster(shape)
	for id := range cluster.Shard(r.shardCount) {
		r.createBusiness(id)
		r.waitForCalls(setupTimeout)
		r.createWallets(r.businesses[id], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
		r.waitForCalls(setupTimeout)
		r.setupIndexes = append(r.setupIndexes, uint64(len(r.monitor.references[id].entries)))
	}
	for _, i := range r.random.Perm(len(r.nodes)) {
		r.healAll()
		r.payFromEachWallet()
		n := r.nodes[i]
		n.kill()
		if r.backups[n] = n.storage.disks.clone(); r.drawPercent(40) {
			r.monitor.damaged = cluster.NewOperatorSet(n.id.Operator())
			n.storage.wipe()
		}
	}
	r.healAll()
	for _, n := range r.listNodes(r.drawOperators(cluster.AllOperators, r.random.IntN(3))) {
		n.kill()
	}
	r.payFromEachWallet()
	draining := drawItem(r.world, r.nodes...)
	draining.setDraining(true)
	r.runFor(r.drawDuration(time.Second))
	draining.setDraining(false)
}

// replaceDisks gives nodes the backups in images, or empty disks for nil, unless no log of some shard would remain.
func (r *recoveryRun) replaceDisks(images map[*node]diskImage) bool {
	for id, setupIndex := range r.setupIndexes {
		if !slices.ContainsFunc(r.nodes, func(n *node) bool {
			image, isReplaced := images[n]
			if !isReplaced {
				image = n.storage.disks
			}
			return image != nil && image[id] != nil && must(image[id].Log().Load()).LastIndex >= setupIndex
		}) {
			return false
		}
	}
	for n, image := range images {
		if n.storage.wipe(); image != nil {
			n.storage.disks, n.storage.trust = image, disk.TrustRestored
			n.storage.segments.restoreBackup()
		}
	}
	return true
}

// loseVoters leaves three to five operators with only empty disks and backups.
func (r *recoveryRun) loseVoters() {
	r.killAll()
	r.monitor.references = nil // The recovered logs may lack committed entries.
	for isDone := false; !isDone; {
		images, backupPercent := map[*node]diskImage{}, drawItem(r.world, 0, 50, 100)
		for _, n := range r.listNodes(r.drawOperators(cluster.AllOperators, drawItem(r.world, 3, 3, 4, 5))) {
			if images[n] = nil; r.drawPercent(backupPercent) {
				images[n] = r.backups[n]
			}
		}
		isDone = r.replaceDisks(images)
	}
}

// startInRandomOrder also restarts or reboots the nodes that it has started.
func (r *recoveryRun) startInRandomOrder(operators cluster.OperatorSet) {
	nodes := r.listNodes(operators)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	wait := func() { r.runFor(r.drawDuration(drawItem(r.world, 100*time.Millisecond, 1500*time.Millisecond))) }
	for i, n := range nodes {
		n.start()
		if wait(); r.drawPercent(50) {
			restarted := drawItem(r.world, nodes[:i+1]...)
			if restarted.storage.trust == disk.TrustRestored || r.drawPercent(50) {
				restarted.kill()
			} else {
				restarted.cutPower()
			}
			wait()
			restarted.start()
		}
	}
}

func (r *recoveryRun) run() {
	if r.buildHistory(); r.hasStoredApprovals {
		r.enableStoredApprovals()
	}
	r.loseVoters()
	if r.drawPercent(30) {
		r.startInRandomOrder(cluster.AllOperators)
		r.runFor(2 * time.Second)
		for id := range cluster.Shard(r.shardCount) {
			if leader := r.findLeader(id); leader != nil {
				r.fail("node %v leads shard %d without a recovery", leader.id, id)
			}
		}
	}
	sources := r.runRecoveryTool()
	for r.drawPercent(30) {
		r.startInRandomOrder(r.drawOperators(cluster.AllOperators, r.random.IntN(cluster.Threshold+1)))
		r.killAll()
		lost := drawItem(r.world, r.listNodes(drawItem(r.world, sources, cluster.AllOperators))...)
		r.replaceDisks(map[*node]diskImage{lost: nil})
		sources = r.repeatRecoveryTool()
	}

	// One operator may stop before the fourth has started, and stay down until the shards serve.
	absent := r.drawOperators(cluster.AllOperators&^sources, r.random.IntN(2))
	r.startInRandomOrder(r.drawOperators(cluster.AllOperators, r.random.IntN(cluster.Threshold+1)))
	for _, n := range r.listNodes(absent) {
		n.kill()
	}
	r.startInRandomOrder(cluster.AllOperators &^ absent)
	r.waitForRecovery(cluster.AllOperators &^ absent)
	r.startInRandomOrder(absent)
	r.waitForRecovery(cluster.AllOperators)
	r.checkAlarms()
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomRecoveries -first-seed N -recovery-seeds 1 -log
func TestRandomRecoveries(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRandomRecoveries(t, false)
}

func TestStoredApprovalsBlockNoRandomRecovery(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRandomRecoveries(t, true)
}

func runRandomRecoveries(t *testing.T, hasStoredApprovals bool) {
	for seed := *firstSeed; seed < *firstSeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				(&recoveryRun{world: w, backups: map[*node]diskImage{}, hasStoredApprovals: hasStoredApprovals}).run()
			})
		})
	}
}
