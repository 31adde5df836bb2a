package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The lost log added the payee and then paid it. Only the admins know that order, so the plan points out its assumption.
func TestLostPaymentToAPayeeOfALostEditUsesNoUnlistedCap(t *testing.T) {
	f, lost := newFixture(t), newLostPayment("lost", 100)
	lost.Payee = newPayee(unlistedPayee + 1)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	f.recoverShard(logformat.Recovery{})
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = append(p.Payees, lost.Payee) })
	expectEqual(t, "AssumedUnlistedCount", must(f.planList([]api.LostPayment{lost}, reconcile.Options{})).AssumedUnlistedCount, 1)
	lost.IsUnlistedPayee = new(false)
	f.reconcileAndUnfreeze(lost)
	f.expect(f.pay(agent1, "allowed", unlistedPayee, 100), "signing")
}

func newFixtureWithWaitingUnlistedPayment(t *testing.T) *fixture {
	f := newFixture(t)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 10, DailyCap: 100, RequiredApprovals: 1})
	f.expect(f.pay(agent1, "waiting", unlistedPayee, 100), "pending_approval")
	return f
}

func TestWaitingPaymentUsesNoUnlistedCapAfterARecovery(t *testing.T) {
	f := newFixtureWithWaitingUnlistedPayment(t)
	f.recoverShard(logformat.Recovery{})
	plan := must(f.planList(nil, reconcile.Options{}))
	expectEqual(t, "AssumedUnlistedCount", plan.AssumedUnlistedCount, 1)
	line := plan.Lines[0]
	line.IsDropped, line.IsUnlistedPayee = false, new(false)
	f.reconcileAndUnfreeze(line)
	f.expectBudget(100, 0)
	f.expect(f.pay(agent1, "allowed", unlistedPayee, 1), "signing")
}

func TestAdminsKeepAWaitingPaymentOutOfTheUnlistedCap(t *testing.T) {
	line := newLostPayment("waiting", 100)
	line.Payee, line.IsUnlistedPayee = newPayee(unlistedPayee), new(false)
	for _, lines := range [][]api.LostPayment{nil, {line}} {
		f := newFixtureWithWaitingUnlistedPayment(t)
		f.recoverShard(logformat.Recovery{})
		f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: len(lines) == 0}, lines...), "ok")
		f.expect(f.unfreezeBusiness(), "ok")
		f.expectUnlistedBudget(0, 0)
	}
}

// A recovery that loses the approval, the edit and the seal has the state of newFixtureWithWaitingUnlistedPayment.
func TestWaitingPaymentThatALostEditMayHaveAllowedUsesTheUnlistedCap(t *testing.T) {
	limits := &api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100}
	lost, recovered := newFixtureWithWaitingUnlistedPayment(t), newFixtureWithWaitingUnlistedPayment(t)
	lost.expect(lost.decide(approver1, "waiting", api.DecisionApprove), "approved")
	lost.setUnlistedPayees(limits)
	lost.expect(lost.finish(lost.pay(agent1, "waiting", unlistedPayee, 100)), "signed")
	lost.expectUnlistedBudget(100, 0)

	recovered.recoverShard(logformat.Recovery{})
	recovered.reconcileAndUnfreeze()
	recovered.setUnlistedPayees(limits)
	recovered.expect(recovered.pay(agent1, "excess", unlistedPayee, 1), "unlisted_cap_exceeded")
}
