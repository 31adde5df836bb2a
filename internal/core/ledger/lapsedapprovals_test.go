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
