package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestAwaitingPaymentPredictsItsRefusal(t *testing.T) {
	for expected, editPolicy := range map[string]func(*fixture){
		"signing":                    func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.PerPaymentLimit = 300 }) },
		"per_payment_limit_exceeded": func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.PerPaymentLimit = 299 }) },
		"payee_not_allowed":          func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(1)} }) },
		"wallet_frozen":              func(f *fixture) { f.call(admin1, "POST", "/wallets/w/freeze", nil) },
		"business_frozen":            func(f *fixture) { f.call(admin1, "POST", "/freeze", nil) },
	} {
		f := newFixture(t)
		f.reserve("a", 300)
		editPolicy(f)
		listed := must(f.openLister(approver1.key).ListPayments(api.PaymentFilter{}, "", 1)).Items[0]
		approved := f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved").Payment
		final := f.expect(f.reserve("a", 300), expected).Payment
		expectEqual(t, "expected refusals in the list, after the approval and at the end",
			[]*api.Reason{listed.ExpectedRefusal, approved.ExpectedRefusal, final.ExpectedRefusal}, []*api.Reason{final.Reason, final.Reason, nil})
	}
}

func TestRejectedPaymentNamesItsFirstRejecter(t *testing.T) {
	f := newFixture(t)
	f.reserve("rejected", 300)
	for _, approver := range []actor{approver2, approver1} {
		expectEqual(t, "RejectedBy", f.decide(approver, "rejected", api.DecisionReject).Payment.RejectedBy, approver2.key)
	}
	f.reserve("canceled", 300)
	expectEqual(t, "RejectedBy after a cancellation", f.call(admin1, "DELETE", "/wallets/w/payments/canceled", nil).Payment.RejectedBy, api.Key{})
}
