package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestVerifyRejectsReusedVotesAndApprovals(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	withdrawal := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal)
	must(0, f.secondAdmin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal))
	must(f.admin.FreezeWallet(ctx, business, walletID))
	_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal)
	must(must(f.secondAdmin.OpenWallet(ctx, business, walletID)).Withdraw(ctx, "exit", withdrawal, builder))
	f.export(ctx)
	must(f.verify(f.lines))

	const firstGrant, freeze, secondGrant, withdrawn = walletEdit + 2, walletEdit + 3, walletEdit + 5, walletEdit + 6
	f.expectEditsRejected(t, map[string]func([]*record.Event){
		"has counted for an earlier change": func(e []*record.Event) { e[secondGrant].Change = e[firstGrant].Change },
		"cannot count for a change at":      func(e []*record.Event) { e[secondGrant].Time += record.ProposalLifetime + time.Hour.Milliseconds() },
		"before that of the previous":       func(e []*record.Event) { e[secondGrant].Time = e[secondGrant-1].Time - 1 },
		`"exit" of wallet "travel": its request ID is already final`: func(e []*record.Event) {
			first := *e[withdrawn].Payment
			first.PolicyVersion.Wallet--
			e[freeze].Time, e[secondGrant].Time = e[withdrawn].Time, e[withdrawn].Time
			e[freeze], e[freeze+1] = &record.Event{Time: e[withdrawn].Time, Payment: &first}, e[freeze]
		},
		`"approved" of wallet "travel": its request ID is already final`: func(e []*record.Event) {
			e[approvedPayment-1] = moveToPreviousDay(e[approvedPayment])
		},
		"exceed daily_cap": func(e []*record.Event) {
			e[approvedPayment-1], e[approvedPayment] = moveToPreviousDay(e[approvedPayment]), moveToPreviousDay(e[approvedPayment])
		},
	})
}

func TestOnlyAnUnknownOutcomeSupersedesARefusal(t *testing.T) {
	records := map[string]*record.Payment{
		"refused": {Status: api.StatusRefused}, "signed": {Status: api.StatusSigned},
		"unknown":   {Status: api.StatusFailed, Refusal: &policy.Refusal{Code: api.ReasonOutcomeUnknown, Detail: "expired"}},
		"lost":      {Status: api.StatusFailed, Refusal: &policy.Refusal{Code: api.ReasonOutcomeUnknown}},
		"bad share": {Status: api.StatusFailed, Refusal: &policy.Refusal{Code: api.ReasonBadShare}},
	}
	for firstName, first := range records {
		for secondName, second := range records {
			history := walletHistory{finalRequestIDs: map[string]api.Status{}}
			first.Withdrawal = new(api.Withdrawal)
			must(0, history.consumeRequestID(first))
			if err := history.consumeRequestID(second); (err == nil) != (firstName == "refused" && secondName == "unknown") {
				t.Errorf("consumeRequestID of %q after %q = %v", secondName, firstName, err)
			}
		}
	}
}

func moveToPreviousDay(event *record.Event) *record.Event {
	payment := *event.Payment
	payment.DecidedAt -= (24 * time.Hour).Milliseconds()
	return &record.Event{Time: event.Time, Payment: &payment}
}

func TestVerifyReportsAnInvalidSignatureAsFailed(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.cluster.CorruptRecords()
	// That replays the log under entry version 2, which ignores the fixture's unfreeze for its freeze_id.
	lifted := must(f.admin.GetWallet(ctx, business, walletID)).Policy
	lifted.Version, lifted.Frozen, lifted.FreezeID = lifted.Version+1, false, nil
	_, _ = f.admin.PutWalletPolicy(ctx, business, walletID, lifted)
	must(f.secondAdmin.PutWalletPolicy(ctx, business, walletID, lifted))
	_, _ = f.wallet.Pay(ctx, "invalid", newIntent(1), builder)
	f.export(ctx)
	var last *api.Payment
	summary, err := Verify(f.manifest, bytes.NewReader(bytes.Join(f.lines, nil)), func(event *api.Event, _ api.AuditHead) error {
		last = event.Payment
		return nil
	})
	if err != nil || summary.SignedAmount != 201*api.Dollar || summary.FailedCount != 1 || summary.InvalidSignatureCount != 1 {
		t.Fatalf("Verify = %+v, %v, expected 201 dollars signed and 1 payment failed with an invalid signature", summary, err)
	}
	if last.Status != api.StatusFailed || last.Signature != nil {
		t.Errorf("the last event has %+v, expected a failed payment without a signature", last)
	}
}

func TestVerifyNamesTheChangedOrMissingLine(t *testing.T) {
	f := newFixture(t)
	for i := firstRecordLine; i < len(f.lines); i++ {
		var changed line
		must(0, json.Unmarshal(f.lines[i], &changed))
		event := must(record.DecodeEvent(changed.Record))
		event.Time++
		changed.Record = event.Encode()
		for _, replacement := range [][]byte{nil, encodeLine(changed)} {
			if _, err := f.verify(slices.Replace(slices.Clone(f.lines), i, i+1, replacement)); !strings.HasPrefix(fmt.Sprint(err), fmt.Sprintf("line %d:", i+1)) {
				t.Errorf("Verify = %v, expected an error for line %d", err, i+1)
			}
		}
	}
}

func TestVerifyCountsASupersededRefusalOnlyAsFailed(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	must(f.admin.FreezeBusiness(ctx, business))
	_, _ = f.wallet.Pay(ctx, "frozen", newIntent(1), builder)
	f.export(ctx)
	records := f.decodeRecords()
	refusal := must(record.DecodeEvent(records[approvedPayment-1]))
	refusal.Payment.Status, refusal.Payment.Refusal = api.StatusRefused, &policy.Refusal{Code: api.ReasonExpired}
	refusal.Payment.Signers, refusal.Payment.Signature = 0, nil
	records[approvedPayment-1] = refusal.Encode()
	before, last := must(f.verify(f.signExport(records))), must(record.DecodeEvent(records[len(records)-1]))
	superseding := refusal.Payment
	superseding.PolicyVersion, superseding.DecidedAt = last.Payment.PolicyVersion, last.Time
	last.Payment.RequestID = "lost"
	for refusalCode, payment := range map[string]*record.Payment{"expired": superseding, "": last.Payment} {
		payment.Status, payment.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonOutcomeUnknown, Detail: refusalCode}
		records = append(records, (&record.Event{Time: last.Time, Payment: payment}).Encode())
	}
	after := must(f.verify(f.signExport(records)))
	actual, expected := [...]uint64{after.RefusedCount, after.FailedCount, after.ApprovalCount}, [...]uint64{before.RefusedCount - 1, 2, 1}
	if actual != expected {
		t.Errorf("the counts of refusals, failures and approvals are %d, expected %d", actual, expected)
	}
}

func TestVerifyChecksADiscardedSealAsASealedPayment(t *testing.T) {
	f := newFixture(t)
	discardSeal := func(record *record.Payment) {
		record.Status, record.Signature, record.Refusal = api.StatusFailed, nil, &policy.Refusal{Code: api.ReasonOutcomeUnknown}
	}
	records := f.decodeRecords()
	event := must(record.DecodeEvent(records[approvedPayment-1]))
	discardSeal(event.Payment)
	records[approvedPayment-1] = event.Encode()
	if summary, err := f.verify(f.signExport(records)); err != nil || summary.FailedCount != 1 {
		t.Errorf("Verify = %+v, %v, expected one failed payment", summary, err)
	}
	f.expectEditsRejected(t, map[string]func([]*record.Event){"0 approvers approved it": func(e []*record.Event) {
		discardSeal(e[approvedPayment].Payment)
		e[approvedPayment].Payment.Approvals = nil
	}})
}
