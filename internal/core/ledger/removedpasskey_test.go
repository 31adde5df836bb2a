package ledger

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRetractionOutlastsTheReturnOfARemovedPasskey(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	f.expect(f.reserve("a", 300), "pending_approval")
	f.expect(f.decide(phone1, "a", api.DecisionApprove), "approved")
	f.expect(f.editWalletAs(admin1, func(p *api.WalletPolicy) {
		p.Approvals = slices.Clone(p.Approvals)
		p.Approvals[0].Required = 2
	}), "ok")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.People["first"] = newPerson(nil, laptop1) }), "ok")
	f.expect(f.decide(laptop1, "a", api.DecisionRetract), "pending_approval")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.People["first"] = newPerson(nil, phone1, laptop1) }), "ok")
	f.expect(f.decide(phone2, "a", api.DecisionApprove), "pending_approval")
}
