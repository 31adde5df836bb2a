package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestVerifyRejectsASealOfAListedRequestID(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	document := *must(f.admin.FreezeBusiness(ctx, business))
	list := api.Reconciliation{PolicyVersion: document.Version, Payments: []api.LostPayment{
		{Wallet: walletID, RequestID: "lost", Payee: payee, Amount: 1, Offsets: []api.Offset{{Counter: api.CounterWallet, Amount: 1}}},
		{Wallet: walletID, RequestID: "other", Payee: payee, Amount: 1, Offsets: []api.Offset{}},
	}}
	_, _ = f.admin.ReconcileWithMissingTransactions(ctx, business, list)
	must(f.secondAdmin.ReconcileWithMissingTransactions(ctx, business, list))
	document.Version, document.Frozen = document.Version+1, false
	_, _ = f.admin.PutBusiness(ctx, business, document)
	must(f.secondAdmin.PutBusiness(ctx, business, document))
	must(f.wallet.Pay(ctx, "later", newIntent(1), builder))
	f.export(ctx)
	if summary := must(f.verify(f.lines)); summary.FailedCount != 2 {
		t.Errorf("summary = %+v, expected two failed payments", summary)
	}

	const reconciliation, lostPayment, laterPayment = walletEdit + 3, walletEdit + 4, walletEdit + 8
	f.expectEditsRejected(t, map[string]func([]*record.Event){
		"1 authorized keys signed":      func(e []*record.Event) { e[reconciliation].Change.Calls = e[reconciliation].Change.Calls[:1] },
		"was listed as lost before":     func(e []*record.Event) { e[laterPayment].Payment.RequestID = "lost" },
		"recorded as lost, but it is s": func(e []*record.Event) { e[lostPayment].Payment.Signature = []byte{1} },
		"its business was not frozen":   func(e []*record.Event) { e[laterPayment].Payment = e[lostPayment].Payment },
	})
}

// Three dishonest operators hide the list that has withdrawn an offset, so their history signs a payment beyond the cap.
func TestVerifyAddsOffsetsToTheCaps(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	document := *must(f.admin.FreezeBusiness(ctx, business))
	var withdrawingID api.Hash
	for _, offsets := range [][]api.Offset{{{Counter: api.CounterWallet, Amount: 300 * api.Dollar}}, {}} {
		list := api.Reconciliation{PolicyVersion: document.Version, Payments: []api.LostPayment{{Wallet: walletID, RequestID: "lost", Payee: payee, Offsets: offsets}}}
		_, _ = f.admin.ReconcileWithMissingTransactions(ctx, business, list)
		withdrawingID = must(f.secondAdmin.ReconcileWithMissingTransactions(ctx, business, list))
	}
	document.Version, document.Frozen = document.Version+1, false
	_, _ = f.admin.PutBusiness(ctx, business, document)
	must(f.secondAdmin.PutBusiness(ctx, business, document))
	must(f.wallet.Pay(ctx, "later", newIntent(1), builder))
	f.export(ctx)
	records := f.decodeRecords()
	forged := slices.DeleteFunc(slices.Clone(records), func(stored []byte) bool {
		change := must(record.DecodeEvent(stored)).Change
		return change != nil && change.ID == withdrawingID
	})
	if len(forged) != len(records)-1 {
		t.Fatalf("the forged history has %d of %d records, expected one fewer", len(forged), len(records))
	}
	var violation error
	if _, err := f.verify(f.signExport(forged)); err == nil {
		violation = errors.New("the export is valid, although an offset had used the whole daily_cap before a payment")
	}
	knownbug.ExpectFailure(t, violation)
}
