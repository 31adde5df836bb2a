package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

var reader1 = newActor("reader")

func (f *fixture) setReaders(readers ...actor) {
	document := *must(f.GetBusiness(admin1.key, "acme", f.now))
	document.Version, document.Readers = document.Version+1, listKeys(readers...)
	f.expect(f.call(admin1, "PUT", "?policy_schema=3", document), "ok")
}

func TestReaderReadsEverythingUntilItIsRemoved(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 1)
	expectReads := func(expected string) {
		key, r := reader1.key, f.openLister(reader1.key)
		for i, err := range []error{
			getError(f.GetBusiness(key, "acme", f.now)), getError(f.GetBusinessBudget(key, "acme", f.now)),
			getError(f.GetWallet(key, "acme", "w", f.now)), getError(f.GetPayment(key, "acme", "w", "a", f.now)),
			getError(f.CheckPayment(key, "acme", "w", f.newPayment("w", "b", 0, 1), f.now)), f.CheckAnyRole(key, "acme", "w", f.now),
			getError(r.ListWallets("", "", "", 1)), getError(r.ListChanges("", 1)), getError(r.ListHistory("w", "", "", 1)),
			getError(r.ListEvents(0, 1)), getError(r.ListPayments(api.PaymentFilter{}, "", 1)),
			getError(r.ListAuditRecords(0, 1)), r.CheckAuditHead(f.GetAuditHead("acme")),
		} {
			expectEqual(t, fmt.Sprint("result of read ", i), summarizeError(err), expected)
		}
	}
	f.setReaders(reader1)
	expectReads("ok")
	expectEqual(t, "stored readers", must(f.openLister(admin1.key).ListHistory("", "", "", 1)).Items[0].BusinessPolicy.Readers, listKeys(reader1))
	expectEqual(t, "a reader's events", must(f.openLister(reader1.key).ListEvents(0, 100)), must(f.openLister(admin1.key).ListEvents(0, 100)))
	f.setReaders()
	expectReads("forbidden")
}

func TestReaderChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.setReaders(reader1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 1}} }), "ok")
	intent := f.expect(f.reserve("a", 1), "pending_approval").Payment.Intent
	businessPolicy, walletPolicy, head := newBusinessPolicy(), newWalletPolicy(), f.GetAuditHead("acme")
	businessPolicy.Version, walletPolicy.Version = 3, 3
	for _, call := range []struct {
		method, path string
		body         any
	}{
		{"PUT", "", businessPolicy}, {"POST", "/freeze", struct{}{}}, {"POST", "/wallets", newCreation(newWalletPolicy(), "x")},
		{"PUT", "/wallets/w/policy", walletPolicy}, {"POST", "/wallets/w/freeze", struct{}{}}, {"POST", "/wallets/w/close", struct{}{}},
		{"PUT", "/wallets/w/payments/b", f.newPayment("w", "b", 0, 1)}, {"DELETE", "/wallets/w/payments/a", struct{}{}},
		{"POST", "/wallets/w/payments/a/approvals", api.DecisionRequest{Decision: api.DecisionApprove, Intent: intent}},
		{"POST", "/wallets/w/payments/a/approvals", api.DecisionRequest{Decision: api.DecisionReject, Intent: intent}},
		{"PUT", "/wallets/w/withdrawals/c", map[string]any{"asset": "USDC", "payee": intent.Payee, "units": "1"}},
		{"POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}},
	} {
		f.expect(f.call(reader1, call.method, call.path, call.body), "forbidden")
	}
	expectEqual(t, "head of the history", f.GetAuditHead("acme"), head)
}

func TestReadersAreMalformedInEntryVersion3(t *testing.T) {
	for _, readers := range []string{"", `, "readers": null`, `, "readers": []`, fmt.Sprintf(`, "readers": ["%s"]`, reader1.key)} {
		f := newEmptyFixture(t, 1)
		request := f.signBody(platform, "PUT", "", fmt.Appendf(nil, `{"version": 1, "admins": ["%s"]%s}`, admin1.key, readers))
		entry := logformat.EncodeEntry(f.now, logformat.AppendRequest(nil, request))
		entry[0] = byte(logformat.EntryVersion3)
		f.applyEntry(entry)
		expectEqual(t, "business exists with "+readers, f.GetAuditHead("acme").Count > 0, readers == "")
	}
}
