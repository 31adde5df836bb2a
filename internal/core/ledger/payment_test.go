package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestRetryReturnsWhatTheSealDescribed(t *testing.T) {
	f := newFixture(t)
	p := f.expect(f.reserve("a", 100), "signing").Open
	f.expectBudget(0, 100)
	expectEqual(t, "payment of a concurrent duplicate", f.reserve("a", 100).Open, p)
	seal := newSeal(p)
	f.now += 20
	f.apply(logformat.AppendSeal(nil, seal))
	f.expectBudget(100, 0)
	expected := p.Describe()
	expected.Status, expected.Signature = api.StatusSigned, bytes.Repeat(seal.R, 2)

	secondSeal := seal
	secondSeal.R = []byte("another round")
	f.now += 20
	f.apply(logformat.AppendRecord(logformat.AppendSeal(nil, secondSeal), newRecord(seal)))
	f.apply(logformat.AppendRecord(nil, newRecord(secondSeal)))
	f.editWallet(func(p *api.WalletPolicy) { p.Frozen, p.Agents = true, listKeys(agent2) })
	expectEqual(t, "retry by a revoked agent", f.reserve("a", 100).Payment, expected)
	expectEqual(t, "day", expected.Day, "2027-01-31")
	f.expect(f.reserve("b", 100), "forbidden")
	f.expect(f.put(unauthorized, "a", f.newPayment("w", "a", 0, 100)), "forbidden")
	f.expect(f.put(agent2, "a", f.newPayment("w", "a", 0, 101)), "request_id_conflict")
	f.expect(f.put(agent2, "a", f.newPayment("w", "other bytes", 0, 100)), "request_id_conflict")
	f.expectBudget(100, 0)
}

func TestLastCentGoesToOnePaymentOfAnEntry(t *testing.T) {
	f := newFixture(t)
	for i, amount := range []api.Amount{250, 250, 250, 249} {
		f.expect(f.reserve(fmt.Sprint(i), amount), "signing")
	}
	first := f.sign(agent1, "PUT", "/wallets/w/payments/x", f.newPayment("w", "x", 0, 1))
	second := f.sign(agent2, "PUT", "/wallets/w/payments/y", f.newPayment("w", "y", 0, 1))
	f.apply(f.AppendRequest(f.AppendRequest(nil, first), second))
	f.expect(f.outcomes[first.Signature], "signing")
	expectEqual(t, "reason", f.outcomes[second.Signature].Payment.Reason, &api.Reason{
		Code: api.ReasonDailyCapExceeded, Limit: new(api.Amount(1000)), Remaining: new(api.Amount(0)),
		Message: "amount 0.000001 exceeds the 0.000000 left of the wallet's daily_cap of 0.001000",
	})
}

func TestRefusalsAreFinal(t *testing.T) {
	f := newFixture(t)
	address := f.getWallet("w").Address
	f.editWallet(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(0), address} })
	f.finish(f.reserve("signed", 1))
	f.reserve("open", 1)
	honest := f.newPayment("w", "memo", 0, 1)
	for i, c := range []struct {
		body     api.PaymentRequest
		expected string
	}{
		{f.newPayment("w", "memo", 9, 1), "payee_not_allowed"},
		{f.newPayment("w", "memo", 0, 501), "per_payment_limit_exceeded"},
		{f.newPayment("w", "signed", 0, 1), "duplicate_transaction"},
		{f.newPayment("w", "open", 0, 1), "duplicate_transaction"},
		{api.PaymentRequest{Intent: honest.Intent, Transaction: f.newPayment("w", "memo", 9, 1).Transaction}, "transaction_mismatch"},
		{api.PaymentRequest{Intent: honest.Intent, Transaction: []byte("garbage")}, "transaction_invalid"},
		{api.PaymentRequest{Intent: honest.Intent, Transaction: []byte{}}, "transaction_invalid"},
	} {
		check := must(f.CheckPayment(agent1.key, "acme", "w", c.body, f.now))
		first := f.expect(f.put(agent1, fmt.Sprint(i), c.body), c.expected)
		expectEqual(t, "reason of the dry run", check.Reason, first.Payment.Reason)
		expectEqual(t, "reason of a retry", f.put(agent1, fmt.Sprint(i), c.body).Payment.Reason, first.Payment.Reason)
	}
	f.editWallet(func(p *api.WalletPolicy) { p.MaxFeeLamports = new(uint64(0)) })
	refused := f.expect(f.put(agent1, "fee", honest), "fee_limit_exceeded")
	f.editWallet(func(p *api.WalletPolicy) { p.MaxFeeLamports = nil })
	expectEqual(t, "retry after the limit was raised", f.put(agent1, "fee", honest), refused)

	honest.Intent.Payee = address
	check := must(f.CheckPayment(agent1.key, "acme", "w", api.PaymentRequest{Intent: honest.Intent}, f.now))
	expectEqual(t, "code for paying itself", check.Reason.Code, api.ReasonPayeeNotAllowed)
	expectEqual(t, "status for paying itself", f.put(agent1, "self", honest).Payment.Status, api.StatusRefused)
	honest.Intent.Payee = api.Address{Chain: api.ChainBase}
	f.expect(f.put(agent1, "base", honest), "invalid_request")
	f.expectBudget(1, 1)
}

func TestReservationsCarryOverMidnightAndMonthEnd(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) { p.DailyCap, p.MonthlyCap = 300, new(api.Amount(400)) })
	f.advance(10*time.Minute - time.Second)
	f.finish(f.reserve("january", 100))
	carried := f.reserve("carried", 200)
	f.advance(2 * time.Second)
	f.expectBudget(0, 200)
	f.expect(f.reserve("over", 101), "daily_cap_exceeded")
	expectEqual(t, "day", f.finish(carried).Payment.Day, "2027-02-01")
	f.advance(24 * time.Hour)
	f.expect(f.reserve("over-month", 201), "monthly_cap_exceeded")
	f.expect(f.reserve("rest-of-month", 200), "signing")
}

func TestStaleSealEvaluatesAgain(t *testing.T) {
	for expected, edit := range map[string]func(*api.WalletPolicy){
		"signing":            func(*api.WalletPolicy) {},
		"daily_cap_exceeded": func(p *api.WalletPolicy) { p.DailyCap = 99 },
		"payee_not_allowed":  func(p *api.WalletPolicy) { p.Payees = nil },
		"wallet_frozen":      func(p *api.WalletPolicy) { p.Frozen = true },
		"fee_cap_exceeded":   func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(0)) },
		"pending_approval":   func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Above: 99, Required: 1}} },
	} {
		f := newFixture(t)
		outcome := f.reserve("a", 100)
		staleSeal := newSeal(outcome.Open)
		f.editWallet(edit)
		expectEqual(t, "IsCurrent", f.IsCurrent(outcome.Open), false)
		outcome = f.expect(f.finish(outcome), expected)
		expectEqual(t, "reported payments", f.payments, []*api.Payment{outcome.Payment})
		expectEqual(t, "version", outcome.Payment.PolicyVersion, api.PolicyVersion{Business: 1, Wallet: 2})
		f.apply(logformat.AppendAbort(logformat.AppendSeal(nil, staleSeal), signAbort(staleSeal, 1, "")))
		expectEqual(t, "payments reported for a stale digest", len(f.payments), 0)
		if expected == "signing" {
			f.expect(f.finish(outcome), "signed")
		}
	}
}

func TestAbortExpiryAndFailure(t *testing.T) {
	f := newFixture(t)
	aborted, failed, expired := newSeal(f.reserve("aborted", 1).Open), newSeal(f.reserve("failed", 2).Open), newSeal(f.reserve("expired", 4).Open)
	commands := logformat.AppendAbort(nil, signAbort(aborted, 2, "deny.payees"))
	commands = logformat.AppendSeal(logformat.AppendSeal(commands, aborted), failed)
	f.apply(logformat.AppendAbort(commands, signAbort(failed, 1, "")))
	expectEqual(t, "message", f.getPayment("aborted").Payment.Reason.Message, "a signer objected: operator 2: deny.payees")
	expectEqual(t, "next expiry", f.GetNextExpiry(), f.now+SigningTimeout)
	f.now += SigningTimeout
	f.apply(logformat.AppendSeal(nil, expired))
	f.abandonPayments()
	f.expect(f.getPayment("expired"), "expired")
	f.apply(logformat.AppendFailure(nil, newFailure(failed, cluster.NewOperatorSet(3))))
	expectEqual(t, "status", f.expect(f.getPayment("failed"), "bad_share").Payment.Status, api.StatusFailed)
	f.expectBudget(2, 0)
	f.expect(f.put(agent1, "b", f.newPayment("w", "failed", 0, 2)), "duplicate_transaction")
	f.expect(f.put(agent1, "c", f.newPayment("w", "expired", 0, 4)), "signing")
}

func TestApprovals(t *testing.T) {
	f := newFixture(t)
	f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver1, approver2, agent1, agent2) })
	f.editWallet(func(p *api.WalletPolicy) {
		p.Approvals = []api.ApprovalTier{{Above: 300, Required: 2}, {Above: 250, Required: 1}}
	})
	f.expect(f.reserve("exactly-above", 250), "signing")
	original := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 301))
	deadline := f.expect(f.submit(original), "pending_approval").Payment.ExpiresAt
	expectEqual(t, "deadline", deadline, record.ConvertTime(f.now).Add(24*time.Hour))
	renewed := f.newPayment("w", "new blockhash", 0, 301)
	f.expect(f.put(agent1, "a", renewed), "request_id_conflict")
	f.expect(f.decide(agent1, "a", api.DecisionApprove), "forbidden")
	f.expect(f.decide(admin1, "a", api.DecisionApprove), "forbidden")
	otherIntent := api.DecisionRequest{Decision: api.DecisionApprove, Intent: f.newPayment("w", "a", 1, 301).Intent}
	f.expect(f.call(approver1, "POST", "/wallets/w/payments/a/approvals", otherIntent), "request_id_conflict")
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "pending_approval")
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "pending_approval")
	f.expect(f.decide(agent2, "a", api.DecisionApprove), "approved")
	f.expect(f.submit(original), "approved")
	f.expect(f.put(agent2, "a", renewed), "forbidden")

	f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver1, approver2) })
	f.advance(time.Hour)
	pending := f.expect(f.put(agent1, "a", renewed), "pending_approval").Payment
	expectEqual(t, "approvers", pending.ApprovedBy, listKeys(approver1))
	expectEqual(t, "deadline", pending.ExpiresAt, deadline)
	f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
	signing := f.put(agent2, "a", renewed)
	f.expect(f.decide(approver1, "a", api.DecisionReject), "signing")
	f.expect(f.call(admin1, "DELETE", "/wallets/w/payments/a", nil), "signing")
	f.expect(f.finish(signing), "signed")
	expectEqual(t, "transaction", f.getPayment("a").Payment.Transaction, renewed.Transaction)
	f.expect(f.put(agent1, "b", f.newPayment("w", "a", 0, 301)), "pending_approval")
}

func TestPaymentIsEvaluatedTwiceInOneEntry(t *testing.T) {
	f := newFixture(t)
	body := f.newPayment("w", "a", 0, 300)
	first := f.sign(agent1, "PUT", "/wallets/w/payments/a", body)
	approval := f.sign(approver1, "POST", "/wallets/w/payments/a/approvals", api.DecisionRequest{Decision: api.DecisionApprove, Intent: body.Intent})
	second := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "renewed", 0, 300))
	f.apply(f.AppendRequest(f.AppendRequest(f.AppendRequest(nil, first), approval), second))
	f.expect(f.outcomes[first.Signature], "pending_approval")
	outcome := f.outcomes[second.Signature]
	expectEqual(t, "request of the evaluation", outcome.Open.Evaluation.Request, second)
	f.expectBudget(0, 300)
	f.expect(f.finish(outcome), "signed")
}

func TestPayeeCapCountsEarlierPaymentsToManyPayees(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) {
		p.Payees = nil
		for i := range 100 {
			p.Payees = append(p.Payees, newPayee(i))
		}
	})
	pay := func(payee int, amount api.Amount) Outcome {
		id := fmt.Sprint(len(f.entries))
		return f.put(agent1, id, f.newPayment("w", id, payee, amount))
	}
	for payee := range 33 {
		f.finish(pay(payee, 3))
	}
	f.editWallet(func(p *api.WalletPolicy) { p.PayeeDailyCap = new(api.Amount(10)) })
	for _, payee := range []int{0, 32, 50} { // Payee 50 inherits the total of payee 32, which had no slot.
		f.finish(pay(payee, 5))
		f.expect(pay(payee, 3), "payee_cap_exceeded")
		f.expect(pay(payee, 2), "signing")
		f.expect(pay(payee, 1), "payee_cap_exceeded")
	}
	f.advance(24 * time.Hour)
	f.abandonPayments()
	f.expect(pay(50, 10), "signing")
}

func TestTotalsDoNotOverflow(t *testing.T) {
	f := newFixture(t)
	unlimited := newWalletPolicy()
	unlimited.PerPaymentLimit, unlimited.DailyCap, unlimited.Approvals = math.MaxUint64, math.MaxUint64, nil
	f.createWallets(unlimited, "large")
	pay := func(id string, amount api.Amount) Outcome {
		return f.call(agent1, "PUT", "/wallets/large/payments/"+id, f.newPayment("large", id, 0, amount))
	}
	largest := pay("a", math.MaxUint64)
	f.expect(f.reserve("uncapped", 1), "business_cap_exceeded")
	f.finish(largest)
	f.expect(pay("b", 1), "daily_cap_exceeded")
	f.mirror, f.meta.Version = nil, logformat.EntryVersion2
	f.expect(f.submitInVersion1(f.signPayment(agent1, "released", "released", 1)), "business_cap_exceeded")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = &unlimited.DailyCap }), "ok")
	f.expect(f.reserve("c", 1), "business_cap_exceeded")
}

func TestQuotasGive429AndLeaveNoRecord(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test sets the primary's counters in place of 110,000 payments.
	w := f.store.LoadWallet(f.store.LoadBusiness("acme"), "w")
	w.RefusalCount.Add(MaxRefusalsPerDay-1, f.now)
	w.AwaitingCount = MaxAwaitingPerWallet - 1
	f.expect(f.reserve("a", 501), "per_payment_limit_exceeded")
	f.expect(f.reserve("b", 501), "quota_exceeded")
	f.expect(f.reserve("c", 300), "pending_approval")
	f.expect(f.reserve("d", 300), "quota_exceeded")
	f.expect(f.reserve("b", 1), "signing")

	f.now += time.Hour.Milliseconds()
	_, done, _ := f.Precheck(f.sign(agent1, "PUT", "/wallets/w/payments/e", f.newPayment("w", "e", 0, 501)), f.now)
	expectEqual(t, "done for a refusal on the next day, in an idle shard", done, false)
	f.expect(f.reserve("e", 501), "per_payment_limit_exceeded")
}

func TestOneEntryExpiresAllOverduePayments(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = api.Dollar })
	var commands []byte
	for i := range maxExpiriesPerEntry + 2 {
		commands = f.AppendRequest(commands, f.sign(agent1, "PUT", fmt.Sprint("/wallets/w/payments/", i), f.newPayment("w", fmt.Sprint(i), 0, 1)))
	}
	f.apply(commands)
	f.now += SigningTimeout
	f.apply(logformat.AppendSeal(nil, newSeal(f.GetOpenPayment(maxExpiriesPerEntry+2))))
	f.abandonPayments()
	f.expectBudget(0, 0)
	expectEqual(t, "next expiry", f.GetNextExpiry(), 0)
}

type failingState struct {
	disk.State
	err error
}

func (s *failingState) Get(key []byte) ([]byte, bool, error) {
	if s.err != nil && key[0] == state.PrefixRequestID {
		return nil, false, s.err
	}
	return s.State.Get(key)
}

func TestReadErrorNeverLooksLikeANewPayment(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("a", 1))
	state, observer := &failingState{State: memorydisk.New().State()}, &recorder{}
	l := openLedger(state, observer, 0)
	for i, entry := range f.entries {
		f.check(l.Apply(uint64(i+1), entry))
	}
	f.check(l.Flush())
	state.err, observer.outcomes = errors.New("I/O error"), make(map[[64]byte]Outcome)
	conflict := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "other bytes", 0, 1))
	err := l.Apply(100, logformat.EncodeEntry(f.now, l.AppendRequest(nil, conflict)))
	if !errors.Is(err, state.err) || !errors.Is(l.Flush(), state.err) {
		t.Fatalf("Apply returned %v, expected it and Flush to return the read error", err)
	}
	expectEqual(t, "reports and open payments", len(observer.outcomes)+len(observer.payments)+len(l.ListOpenPayments()), 0)
}

func TestStaleSealOfARemovedAgentIsRefusedInEachEntryVersion(t *testing.T) {
	for _, version := range []logformat.EntryVersion{logformat.EntryVersion1, logformat.EntryVersion2} {
		f := newFixture(t)
		staleSeal := newSeal(f.reserve("a", 100).Open)
		f.meta.Version, f.mirror = version, nil // The wallet's dealings needed version 2.
		document := newWalletPolicy()
		document.Version, document.Agents = 2, listKeys(agent2)
		edit := f.AppendRequest(nil, f.sign(admin1, "PUT", "/wallets/w/policy", document))
		entry := logformat.EncodeEntry(f.now, logformat.AppendSeal(edit, staleSeal))
		entry[0] = byte(version)
		f.applyEntry(entry)
		f.expect(f.getPayment("a"), "agent_revoked")
		f.expectBudget(0, 0)
	}
}
