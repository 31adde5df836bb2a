package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// droppedRequestID is that of the last dropped seal of newRunWithDroppedSeals.
const droppedRequestID = "dropped"

// newRunWithDroppedSeals leaves data only on the last node. Its recovery takes entryCount entries, which hold the dropped
// seals of a missed recovery.
func newRunWithDroppedSeals(s *scenario, dataDirectory string, entryCount int) *repeatedRecoveryRun {
	r := newRepeatedRecoveryRun(s, dataDirectory)
	r.runFor(time.Second)
	r.killAll()
	wipeNodes(r.nodes[:4]...)
	longID, payee := strings.Repeat("x", api.MaxIDLength), r.newValidPayment().body.Intent.Payee
	filler := logformat.DroppedSeal{Business: longID, Wallet: longID, RequestID: longID, Payee: payee, Amount: 1}
	seals := slices.Repeat([]logformat.DroppedSeal{filler}, (entryCount-1)*(logformat.MaxDroppedSealsSize/filler.Measure()+1))
	for i := range seals {
		seals[i].ID = api.Hash{1, byte(i), byte(i >> 8)}
	}
	seals = append(seals, logformat.DroppedSeal{
		ID: api.Hash{2}, Business: r.businesses[0].name, Wallet: r.wallet.name, RequestID: droppedRequestID, Payee: payee, Amount: paymentAmount,
	})
	missed := recovery.Plan{Term: 1 << 20, Time: uint64(r.startTime.UnixMilli()), LossTime: 1, Seals: recovery.Seals{Dropped: seals}}
	r.appliedApprovals = []*recovery.SignedPlan{{Plans: []recovery.Plan{missed}}}
	return r
}

// requireDroppedSeal starts all nodes, and requires that droppedRequestID is consumed.
func (r *repeatedRecoveryRun) requireDroppedSeal() {
	r.startInOrder(r.nodes...)
	r.waitForRecovery(cluster.AllOperators)
	listed := must(readList(r.scenario, func(lister *query.Lister) (api.Page[api.Payment], error) {
		return lister.ListPayments(api.PaymentFilter{RequestID: droppedRequestID}, "", 1)
	})).Items
	r.require(len(listed) == 1 && listed[0].Status == api.StatusFailed, "request ID %q has the payments %+v, expected a failed one", droppedRequestID, listed)
}

// replaceEntry makes n dishonest, and ends its log with an entry of commands at index.
func (n *node) replaceEntry(index uint64, commands []byte) {
	stored := n.storage.disks[0]
	entry := must(stored.Log().Entries(index, index+1, 1))[0]
	entry.Data = logformat.EncodeEntry(0, commands)
	synchronousLog{stored.Log(), stored}.Append(disk.LogWrite{Entries: []disk.Entry{entry}, HardState: must(stored.Log().Load()).HardState}, mustSucceed)
	n.isDishonest, n.requiredFreezes = true, nil
}

func (n *node) readCommands(index uint64) []logformat.Command {
	return must(new(logformat.CommandDecoder).DecodeCommands(must(n.storage.disks[0].Log().Entries(index, index+1, 1))[0].Data))
}

// requireStoppedReplica starts all nodes, and requires that an honest one detects an incomplete recovery.
func (r *repeatedRecoveryRun) requireStoppedReplica() {
	for _, n := range r.nodes {
		n.expectsDefect = !n.isDishonest
	}
	r.startInOrder(r.nodes...)
	r.runFor(2 * recoveryTimeout)
	r.require(slices.ContainsFunc(r.nodes, func(n *node) bool {
		return strings.Contains(fmt.Sprint(n.process.set.Alarms.GetAll()), "omitted the approved freeze")
	}), "no node names the omission")
}

func TestRecoveryWithSeveralEntriesStopsNoReplica(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		r := newRunWithDroppedSeals(s, t.TempDir(), 3)
		plan, source := r.applyPlan()
		lastIndex := must(source.storage.disks[0].Log().Load()).LastIndex
		r.require(lastIndex == plan.Index+3, "the source's last index is %d, expected %d", lastIndex, plan.Index+3)
		r.requireDroppedSeal()
		r.killAll()
		r.requireDroppedSeal()
	})
}

// The source is lost after the others have received only the first of its two entries.
func TestRecoveryKeepsTheDroppedSealsOfAPartlyReplicatedOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		r := newRunWithDroppedSeals(s, t.TempDir(), 2)
		plan, source := r.applyPlan()
		learner := r.nodes[0]
		learner.start()
		source.start()
		hasFirstEntry := func() bool {
			stored := learner.storage.disks[0]
			return stored != nil && must(stored.Log().Load()).LastIndex > plan.Index
		}
		for deadline := r.now + recoveryTimeout; !hasFirstEntry() && r.now < deadline; {
			r.runFor(20 * time.Microsecond)
		}
		r.killAll()
		lastIndex := must(learner.storage.disks[0].Log().Load()).LastIndex
		r.require(lastIndex == plan.Index+1, "the learner's last index is %d, expected %d", lastIndex, plan.Index+1)
		wipeNodes(source)
		r.applyPlan()
		r.requireDroppedSeal()
	})
}

// The recovery that the alarm asks for must restore the seals that the first source has omitted.
func TestSourceOfARecoveryCannotOmitDroppedSeals(t *testing.T) {
	slowtest.SkipIfShort(t)
	for entryCount := 1; entryCount <= 2; entryCount++ {
		t.Run(fmt.Sprint(entryCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				r := newRunWithDroppedSeals(s, t.TempDir(), entryCount)
				plan, source := r.applyPlan()
				source.replaceEntry(plan.Index+uint64(entryCount), nil)
				r.requireStoppedReplica()
				wipeNodes(source)
				r.applyPlan()
				r.requireDroppedSeal()
			})
		})
	}
}

// Three operators have first approved a plan for the same index, from reports that lacked the dropped seal.
func TestSourceOfARecoveryCannotSubstituteAnAbandonedPlan(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRunWithDroppedSeals(s, t.TempDir(), 1)
		abandoned := r.approvePlans(r.inspectNodes(nil))
		plan, source := r.applyPlan()
		abandonedPlan := abandoned[0].Plans[0]
		r.require(abandonedPlan.Index == plan.Index, "the abandoned plan has index %d, expected %d", abandonedPlan.Index, plan.Index)
		command := &logformat.Recovery{
			Index: plan.Index + 1, LossTime: abandonedPlan.LossTime, HoldsSeals: abandonedPlan.HoldsSeals, CommittedSeals: abandonedPlan.Seals.Committed,
		}
		for _, approval := range abandoned {
			copy(command.Signatures[approval.Operator-1][:], approval.CommandSignatures[0])
		}
		freeze := *source.readCommands(plan.Index + 1)[0].(*logformat.FreezeAll)
		source.replaceEntry(plan.Index+1, logformat.AppendRecovery(logformat.AppendFreezeAll(nil, freeze), command))
		r.requireStoppedReplica()
	})
}

func TestNodesWithoutTheApprovalSignNothingWithoutTheFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRunWithDroppedSeals(s, t.TempDir(), 1)
		plan, source := r.applyPlan()
		source.replaceEntry(plan.Index+1, nil)
		for _, n := range r.nodes {
			n.requiredFreezes = nil
		}
		r.requireStoppedReplica()
		r.require(r.spendWithin(r.nodes, 3*time.Second) == 0, "the recovered shard signs without a freeze")

		// Empty nodes replay the incomplete recovery before the one that repairs it.
		r.killAll()
		wipeNodes(r.nodes[1:]...)
		r.applyPlan()
		for _, n := range r.nodes {
			n.requiredFreezes = nil
		}
		r.requireDroppedSeal()
	})
}

// Three operators have approved two plans, and the source applies the one that the others have abandoned.
func TestSourceOfARecoveryCannotEvadeTheAppliedPlanWithAnAbandonedOne(t *testing.T) {
	for name, delay := range map[string]time.Duration{"later time without the freeze": time.Second, "same time without the dropped seal": 0} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				r := newRunWithDroppedSeals(s, t.TempDir(), 1)
				r.appliedApprovals[0].Plans[0].Term = 1 // Both plans get one term.
				source, applied := r.nodes[4], r.approvePlans(r.inspectNodes(nil, r.appliedApprovals...))
				r.runFor(delay)
				abandoned := r.approvePlans(r.inspectNodes(nil))
				for _, n := range r.nodes[:4] {
					must(n.newParticipantAt(r.dataDirectory).ApplyToStore(stoppedStore{n.storage}, nil, applied))
					n.storeApproval(applied[0])
				}
				must(source.newParticipantAt(r.dataDirectory).ApplyToStore(stoppedStore{source.storage}, nil, abandoned))
				if source.isDishonest = true; delay > 0 {
					source.replaceEntry(abandoned[0].Plans[0].Index+1, nil)
				}
				r.requireStoppedReplica()
				r.require(r.spendWithin(r.nodes, 3*time.Second) == 0, "the recovered shard signs")
			})
		})
	}
}
