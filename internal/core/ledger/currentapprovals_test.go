package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

type eventCounter struct {
	Observer
	count int
}

func (c *eventCounter) HandleEvent(string) { c.count++ }

func TestReadsCountOnlyCurrentApprovals(t *testing.T) {
	for name, test := range map[string]struct {
		edit               func(*fixture)
		approved, required int
	}{
		"removed approver": {func(f *fixture) {
			f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver2, admin1) })
		}, 0, 1},
		"raised tier": {func(f *fixture) {
			f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Above: 250, Required: 2}} })
		}, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reserve("a", 300)
			f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
			test.edit(f)

			lister := f.openLister(approver2.key)
			expectEqual(t, "approved payments", len(must(lister.ListPayments(api.PaymentFilter{Status: api.StatusApproved}, "", 9)).Items), 0)
			pending := must(lister.ListPayments(api.PaymentFilter{Status: api.StatusPendingApproval}, "", 9)).Items
			expectEqual(t, "pending payments", len(pending), 1)
			for _, payment := range append(pending, *f.getPayment("a").Payment) {
				expectEqual(t, "status and approvals", []any{payment.Status, len(payment.ApprovedBy), payment.ApprovalsRequired},
					[]any{api.StatusPendingApproval, test.approved, test.required})
			}

			counter := &eventCounter{Observer: f.observer}
			f.observer = counter
			f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
			expectEqual(t, "notifications of long polls", counter.count, 1)
			f.expect(f.put(agent1, "a", f.newPayment("w", "renewed", 0, 300)), "signing")
		})
	}
}
