package ledger

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// confirmKeys lets each of admins send the current policy again.
func (f *fixture) confirmKeys(admins ...actor) {
	for _, admin := range admins {
		f.expect(f.submitAsLeader(f.sign(admin, "PUT", "", must(f.GetBusiness(admin.key, "acme", f.now)))), "ok")
	}
}

func TestKeysMustBePoints(t *testing.T) {
	offCurve := api.Key{2}
	f, document := newFixture(t), newWalletPolicy()
	document.Agents = append(document.Agents, offCurve)
	for field, outcome := range map[string]Outcome{
		"admins[3]":                    f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = append(p.Admins, offCurve) }),
		"approvers[2]":                 f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = append(p.Approvers, offCurve) }),
		"agents[2]":                    f.editWallet(func(p *api.WalletPolicy) { p.Agents = document.Agents }),
		"wallets[0]: policy.agents[2]": f.call(admin1, "POST", "/wallets", newCreation(document, "new")),
		"admins[0]":                    newEmptyFixture(t, 1).call(platform, "PUT", "", api.BusinessPolicy{Version: 1, Admins: []api.Key{offCurve}}),
	} {
		if detail := f.expect(outcome, "invalid_request").Problem.Detail; !strings.HasPrefix(detail, field+" "+offCurve.String()) {
			t.Errorf("detail is %q, expected it to name %s", detail, field)
		}
	}
}

func TestSoleAdminCannotLockTheBusiness(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.call(platform, "PUT", "", api.BusinessPolicy{Version: 1, Admins: listKeys(admin1)})
	setAdmins := func(quorum int, admins ...actor) Outcome {
		return f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum, p.Admins = quorum, listKeys(admins...) })
	}
	if detail := f.expect(setAdmins(1, admin2), "invalid_request").Problem.Detail; !strings.Contains(detail, admin2.key.String()) {
		t.Errorf("detail %q does not name the unproven key", detail)
	}
	f.expect(setAdmins(1, admin1, admin2), "ok")
	f.expect(setAdmins(1, admin2), "invalid_request")
	f.expect(setAdmins(2, admin1, admin2), "invalid_request")

	forged := *f.sign(unauthorized, "POST", "/freeze", nil)
	forged.Key = admin2.key
	f.expect(f.submit(&forged), "unauthenticated")
	f.expect(setAdmins(1, admin2), "invalid_request")
	f.confirmKeys(admin2)
	f.expect(setAdmins(1, admin2), "ok")
}

func TestVotesProveKeys(t *testing.T) {
	f, document := newEmptyFixture(t, 1), newBusinessPolicy()
	document.AdminQuorum = 2
	f.call(platform, "PUT", "", document)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, unauthorized) }), "invalid_request")
	document.Version, document.AdminQuorum = 2, 3
	f.expect(f.call(admin1, "PUT", "", document), "pending")
	f.expect(f.call(admin2, "PUT", "", document), "invalid_request")
	f.expect(f.call(admin3, "PUT", "", document), "ok")
}
