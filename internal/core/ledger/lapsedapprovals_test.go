package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestEditThatEndsAnApprovalWritesAnEvent(t *testing.T) {
	for name, edit := range map[string]func(*fixture){
		"removed approver": func(f *fixture) { f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver2) }) },
		"raised tier":      func(f *fixture) { f.requireApprovals(2) },
	} {
		t.Run(name, func(t *testing.T) {
			compareVersions(t, "approved", "pending_approval", func(f *fixture, expected string) {
				for _, id := range []string{"a", "b"} {
					f.reserve(id, 300)
					f.expect(f.decide(approver1, id, api.DecisionApprove), "approved")
				}
				edit(f)
				var latest *api.Payment
				for _, event := range must(f.openLister(admin1.key).ListEvents(0, 100)).Items {
					if event.Payment != nil {
						latest = event.Payment
					}
				}
				expectEqual(t, "request ID", f.expect(Outcome{Payment: latest}, expected).Payment.RequestID, "b")
				f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
				f.expect(f.finish(f.reserve("a", 300)), "signed")
			})
		})
	}
}

func TestEditOfASharedListThatEndsAnApprovalWritesAnEvent(t *testing.T) {
	f := newFixture(t)
	setList := func(payee int) {
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"shared": {newPayee(payee)}} }), "ok")
	}
	setList(unlistedPayee)
	f.editScopedCaps(func(p *api.WalletPolicy) {
		p.PayeeLists, p.UnlistedPayees = []string{"shared"}, &api.UnlistedPayees{PerPaymentLimit: 1, DailyCap: 1, RequiredApprovals: 2}
	})
	f.expect(f.pay(agent1, "a", unlistedPayee, 300), "pending_approval")
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	setList(unlistedPayee + 1)
	events := must(f.openLister(admin1.key).ListEvents(0, 100)).Items
	f.expect(Outcome{Payment: events[len(events)-1].Payment}, "pending_approval")
	f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
	f.expect(f.finish(f.pay(agent1, "a", unlistedPayee, 300)), "signed")
}
