package client_test

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestEditLiftsOnlyTheFreezeThatWasRead(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	liftFreeze := func(policy api.WalletPolicy) error {
		policy.Version, policy.Frozen = policy.Version+1, false
		_, err := f.admin.PutWalletPolicy(ctx, "acme", "travel", policy)
		return err
	}
	first := *must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	must(f.admin.FreezeWallet(ctx, "acme", "travel"))
	expectProblem(t, liftFreeze(first), api.ProblemVersionConflict)
	expectProblem(t, liftFreeze(f.newPolicy(2)), api.ProblemVersionConflict)
	if err := liftFreeze(must(f.admin.GetWallet(ctx, "acme", "travel")).Policy); err != nil {
		t.Error(err)
	}
}

func TestDecisionReplacesOnlyTheOneThatWasRead(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	decide := func(seen *api.Payment, decision api.Decision) (*api.Payment, error) {
		return f.approver.ReplaceDecision(ctx, "acme", "travel", "order", decision, seen.Intent, seen.DecisionIDs[f.approver.PublicKey()])
	}
	pending := must(f.wallet.StartPayment(ctx, "order", newIntent(200), transfer))
	approved := must(decide(pending, api.DecisionApprove))
	must(decide(approved, api.DecisionRetract))
	for _, stale := range []*api.Payment{pending, approved} {
		for _, decision := range []api.Decision{api.DecisionApprove, api.DecisionRetract, api.DecisionReject} {
			_, err := decide(stale, decision)
			expectProblem(t, err, api.ProblemVersionConflict)
		}
	}
	inbox := must(f.approver.ListPayments("acme", api.PaymentFilter{Status: api.StatusPendingApproval}).GetPage(ctx, "", 1))
	if status := must(decide(&inbox.Items[0], api.DecisionApprove)).Status; status != api.StatusApproved {
		t.Errorf("status is %s, expected approved", status)
	}
}
