package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// This file has the flaws of journal/direct-rounds.md in offline recoveries.

// recoverFromLossOf wipes the nodes of lost, and returns once all nodes serve the frozen business.
func (d *directScript) recoverFromLossOf(t *testing.T, lost role) *repeatedRecoveryRun {
	d.monitor.references = nil
	r := &repeatedRecoveryRun{scenario: d.scenario, dataDirectory: t.TempDir()}
	d.killAll()
	d.network.heal()
	wipeNodes(d.listRoles(lost)...)
	r.recoverShard(false)
	return r
}

func (p *payment) describeAsLost(signature []byte) api.LostPayment {
	return api.LostPayment{Wallet: p.wallet.name, RequestID: p.requestID, Payee: p.body.Intent.Payee, Amount: p.body.Intent.Amount, TransactionID: signature}
}

// Flaws 9 and 18. The survivors' disks are those of a round that has opened, but the lost log has signed another.
func TestRecoveryOpensNoVoteThatTheListLacks(t *testing.T) {
	t.Parallel()
	for name, voters := range map[string]role{"no vote": 0, "one vote": firstNonSigner} {
		t.Run(name, func(t *testing.T) {
			runDirect(t, func(d *directScript) {
				d.limitVoters(voters)
				allowDecision := d.preventDecision()
				p, pin := d.pinPayment()
				d.waitForVotes(pin, voters)
				d.killRoles(nonSigners)
				allowDecision()
				d.pay(p, api.StatusSigned)
				d.requireCoverage("Void by three")
				d.killAll()
				d.addFilter(func(m *sentMessage) bool {
					d.require(!m.isSealShare() && !m.isVoteShare(), "second signature: a replica has released a mask share after the recovery")
					return false
				})
				r := d.recoverFromLossOf(t, leaderRole|remoteSigners)
				r.reconcileAndUnfreeze()
				r.runFor(time.Second)
				answer := r.submitAndWait(p).Payment
				d.require(answer != nil && answer.HasUnknownOutcome() && answer.Signature == nil, "the retry has answer %+v, expected an unknown outcome", answer)
				r.requireSignedTotal(paymentAmount)
			})
		})
	}
}

// Flaw 27.
func TestRecoveryReturnsAListedSignatureWithoutARecord(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]role{"signers lost": leaderRole | remoteSigners, "signers kept": leaderRole | nonSigners} {
		t.Run(name, func(t *testing.T) {
			runDirectOnBothChains(t, func(d *directScript) {
				p, signature := d.returnUnrecordedSignature()
				r := d.recoverFromLossOf(t, lost)
				retry := r.submitAndWait(p)
				d.require(retry.Problem != nil && retry.Problem.Code == api.ProblemReconciliationRequired, "the retry of a held vote has answer %+v", retry)
				r.reconcileAndUnfreeze(p.describeAsLost(signature))
				answer := r.submitAndWait(p).Payment
				d.require(answer != nil && bytes.Equal(answer.Signature, signature), "the retry has answer %+v, expected signature %x", answer, signature)
				r.requireSignedTotal(paymentAmount)
			})
		})
	}
}

// Flaw 28. One node has another log, and the round stays undecided on both sides.
func TestRecoveryOfAForkKeepsAnUnrecordedSignature(t *testing.T) {
	runDirect(t, func(d *directScript) {
		p, signature := d.returnUnrecordedSignature()
		d.monitor.references = nil
		r := &repeatedRecoveryRun{scenario: d.scenario, dataDirectory: t.TempDir()}
		r.forkWithoutDecision()
		plan, _ := r.applyPlan()
		d.require(plan.Fork != nil, "plan = %+v, expected a fork", plan)
		r.startInOrder(r.nodes...)
		r.waitForRecovery(cluster.AllOperators)
		r.reconcileAndUnfreeze(p.describeAsLost(signature))
		answer := r.submitAndWait(p).Payment
		d.require(answer != nil && bytes.Equal(answer.Signature, signature), "second signature: the retry has answer %+v, expected signature %x", answer, signature)
		r.requireSignedTotal(paymentAmount)
		d.require(r.submitAndWait(d.newPayment(d.wallet, history.Request{Payee: d.wallet.payees[0], Amount: 1})).Payment.Status == api.StatusSigned, "a new payment is not signed")
	})
}

// forkWithoutDecision writes two committed logs to the stopped nodes, which differ in the timestamp of one entry without commands.
func (r *repeatedRecoveryRun) forkWithoutDecision() {
	var longest disk.Log
	for _, n := range r.nodes {
		if log := n.storage.disks[0].Log(); longest == nil || must(log.Load()).LastIndex > must(longest.Load()).LastIndex {
			longest = log
		}
	}
	common := must(longest.Load())
	timestamp, _ := logformat.ReadEntryTimestamp(readEntries(longest, common.LastIndex-1, common.LastIndex)[0].Data)
	for i, n := range r.nodes {
		stored := n.storage.disks[0]
		entries := append(slices.Clone(readEntries(longest, must(stored.Log().Load()).LastIndex, common.LastIndex)),
			disk.Entry{Index: common.LastIndex + 1, Term: common.HardState.Term, Data: logformat.EncodeEntry(timestamp+int64(i/cluster.FastThreshold), nil)})
		hardState := common.HardState
		hardState.Commit = common.LastIndex + 1
		appendDurably(stored, disk.LogWrite{Entries: entries, HardState: hardState})
		r.runOnly(n) // Alone, it only applies its log.
	}
}

// Only the plan's commands decide the round, and no dropped log has signed.
func TestSourceOfAHarmlessForkCannotLeaveARoundUndecided(t *testing.T) {
	runDirect(t, func(d *directScript) {
		d.returnUnrecordedSignature()
		d.monitor.references = nil
		r := &repeatedRecoveryRun{scenario: d.scenario, dataDirectory: t.TempDir()}
		r.forkWithoutDecision()
		plan, source := r.applyPlan()
		source.isDishonest = true
		source.replaceEntry(plan.Index+1, nil)
		r.startInOrder(r.nodes...)
		r.runFor(2 * recoveryTimeout)
		honest := cluster.AllOperators.Without(source.id.Operator())
		d.require(r.listCaughtUp(honest) == 0 && r.hasAlarm(alarm.ReplicaFailed, r.listNodes(honest)...), "operators %v have joined the source, or none has an alarm", r.listCaughtUp(honest))
	})
}
