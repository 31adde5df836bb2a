package ledger

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

func (f *fixture) openLister(caller api.Key) *query.Lister {
	lister := must(f.OpenLister(caller, "acme", f.now))
	f.t.Cleanup(func() { f.check(lister.Close()) })
	return lister
}

func collectPages[T any](getPage func(cursor string) (api.Page[T], error)) (items []T) {
	for page := must(getPage("")); ; page = must(getPage(page.NextCursor)) {
		if items = append(items, page.Items...); page.NextCursor == "" {
			return items
		}
	}
}

func TestListWallets(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "wb", "v", "wa", "x", "w.")
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "w0-without-key"))
	f.finish(f.reserve("a", 1))
	f.reserve("b", 300)
	lister := f.openLister(admin1.key)
	var expected []api.Wallet
	for _, id := range []string{"w", "w.", "wa", "wb"} {
		expected = append(expected, *f.getWallet(id))
	}
	f.reserve("after-the-snapshot", 1)
	for limit := 1; limit < 6; limit++ {
		wallets := collectPages(func(cursor string) (api.Page[api.Wallet], error) { return lister.ListWallets("w", "", cursor, limit) })
		expectEqual(t, "wallets", wallets, expected)
	}
}

func TestListHistoryAndEvents(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "a", "b")
	f.editWallet(func(*api.WalletPolicy) {})
	f.reserve("p", 300)
	f.decide(approver1, "p", api.DecisionApprove)
	f.finish(f.reserve("p", 300))
	f.call(admin2, "POST", "/wallets/b/freeze", nil)
	summarizeChange := func(c *api.Change) string { return fmt.Sprint(c.Kind, ":", c.Wallet, len(c.Wallets)) }
	lister := f.openLister(admin1.key)
	for filter, expected := range map[struct {
		walletID string
		kind     api.ChangeKind
	}][]string{
		{}: {"wallet_policy:b0", "wallet_policy:w0", "create_wallets:2", "create_wallets:1", "business_policy:0"},

		{walletID: "b"}:                  {"wallet_policy:b0", "create_wallets:1"},
		{kind: api.ChangeBusinessPolicy}: {"business_policy:0"},
		{kind: api.ChangeWalletPolicy}:   {"wallet_policy:b0", "wallet_policy:w0"},
		{kind: api.ChangeCreateWallets}:  {"create_wallets:2", "create_wallets:1"},
	} {
		var history []string
		for _, c := range collectPages(func(cursor string) (api.Page[api.Change], error) {
			return lister.ListHistory(filter.walletID, filter.kind, cursor, 1)
		}) {
			history = append(history, summarizeChange(&c))
		}
		expectEqual(t, "history", history, expected)
	}

	var statuses []string
	lister, after := f.openLister(approver1.key), uint64(0)
	for range 4 {
		page := must(lister.ListEvents(after, 1))
		after = must(strconv.ParseUint(page.NextCursor, 10, 64))
		for _, event := range page.Items {
			statuses = append(statuses, fmt.Sprint(event.Sequence, event.Payment.Status))
		}
	}
	expectEqual(t, "an approver's events", statuses, []string{"5pending_approval", "6approved", "7signed"})
	expectEqual(t, "last cursor", after, 8)
	expectEqual(t, "an admin's events", len(must(f.openLister(admin1.key).ListEvents(0, 100)).Items), 8)
}

func TestListHistoryOfKindSkipsOtherKinds(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(*api.WalletPolicy) {})
	f.call(admin1, "POST", "/freeze", nil)
	lister := f.openLister(admin1.key)
	page := must(lister.ListHistory("", api.ChangeBusinessPolicy, "", 1))
	expectEqual(t, "newest version", page.Items[0].BusinessPolicy.Version, 2)
	expectEqual(t, "next cursor", page.NextCursor, "h1")
	for name, err := range map[string]error{
		"an unknown kind":          getError(lister.ListHistory("", "payment", "", 1)),
		"a kind and a wallet":      getError(lister.ListHistory("w", api.ChangeWalletPolicy, "", 1)),
		"a cursor of another kind": getError(lister.ListHistory("", api.ChangeWalletPolicy, "h1", 1)),
	} {
		expectEqual(t, "result for "+name, summarizeError(err), "invalid_request")
	}
}

func TestCursorCannotReachAnotherWallet(t *testing.T) {
	f := newFixture(t)
	private := newWalletPolicy()
	private.Agents = listKeys(agent2)
	f.createWallets(private, "private")
	f.finish(f.call(agent2, "PUT", "/wallets/private/payments/a", f.newPayment("private", "a", 0, 1)))
	lister := f.openLister(agent1.key)
	for _, cursor := range []string{"f1", "f4", "f5", "f0", "f", "x1", "f-1", "fzzzzzzzzzzzzzzzzzzzz"} {
		_, err := lister.ListPayments(api.PaymentFilter{Wallet: "w"}, cursor, 10)
		expectEqual(t, "result for cursor "+cursor, summarizeError(err), "invalid_request")
	}
}

func TestPageEndsAtItsSizeBound(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	large := newWalletPolicy()
	for i := range 9000 {
		large.Payees = append(large.Payees, newPayee(i))
	}
	for range 4 {
		f.editWallet(func(p *api.WalletPolicy) { p.Payees = large.Payees })
	}
	lister := f.openLister(admin1.key)
	if page := must(lister.ListHistory("w", "", "", 100)); len(page.Items) >= 5 || page.NextCursor == "" {
		t.Fatalf("page has %d items and cursor %q, expected it to end early", len(page.Items), page.NextCursor)
	}
	changes := collectPages(func(cursor string) (api.Page[api.Change], error) { return lister.ListHistory("w", "", cursor, 100) })
	expectEqual(t, "change count", len(changes), 5)
}

func TestWalletSearchIgnoresCase(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "GPU-1", "ads", "eu-Gpu", "gp", "gpu-2")
	lister := f.openLister(admin1.key)
	for limit := 1; limit < 5; limit++ {
		var ids []string
		for _, wallet := range collectPages(func(cursor string) (api.Page[api.Wallet], error) { return lister.ListWallets("", "gPu", cursor, limit) }) {
			ids = append(ids, wallet.ID)
		}
		expectEqual(t, "IDs", ids, []string{"GPU-1", "eu-Gpu", "gpu-2"})
	}
}

func TestListPaymentsFindsARequestIDInEveryWallet(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "open", "refused", "unused")
	f.finish(f.reserve("a", 1))
	f.finish(f.reserve("b", 1))
	f.reserve("c", 300)
	f.call(agent1, "PUT", "/wallets/open/payments/a", f.newPayment("open", "a", 0, 300))
	f.call(agent1, "PUT", "/wallets/refused/payments/a", f.newPayment("refused", "a", 0, 900))
	lister := f.openLister(approver1.key)
	for filter, expected := range map[api.PaymentFilter][]string{
		{RequestID: "a"}:                           {"open/a", "refused/a", "w/a"},
		{RequestID: "a", Wallet: "refused"}:        {"refused/a"},
		{RequestID: "a", Status: api.StatusSigned}: {"w/a"},
		{RequestID: "A"}:                           nil,
	} {
		var found []string
		for _, payment := range collectPages(func(cursor string) (api.Page[api.Payment], error) { return lister.ListPayments(filter, cursor, 1) }) {
			found = append(found, payment.Wallet+"/"+payment.RequestID)
		}
		expectEqual(t, fmt.Sprintf("payments for %+v", filter), found, expected)
	}
	_, err := f.openLister(agent1.key).ListPayments(api.PaymentFilter{Wallet: "w", RequestID: "a"}, "wrefused", 10)
	expectEqual(t, "result for an agent's cursor into another wallet", summarizeError(err), "invalid_request")
}
