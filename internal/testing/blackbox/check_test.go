package main

import (
	"compress/gzip"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A fixture is a copy of testdata/record.jsonl.gz, a real run without faults in which two operators had a deny rule.
type fixture struct {
	*history
	t *testing.T
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readCompressedRecord(path string) *record {
	file := must(os.Open(path))
	defer file.Close()
	return must(readRecord(must(gzip.NewReader(file))))
}

var getOriginalRecord = sync.OnceValue(func() *record { return readCompressedRecord("testdata/record.jsonl.gz") })

func loadRecord() *record {
	copied := *getOriginalRecord()
	copied.calls, copied.probes, copied.statuses = slices.Clone(copied.calls), slices.Clone(copied.probes), slices.Clone(copied.statuses)
	for index, original := range copied.calls {
		c := *original
		c.Attempts = nil
		for _, a := range original.Attempts {
			c.Attempts = append(c.Attempts, new(*a))
		}
		copied.calls[index] = &c
	}
	return &copied
}

// removeUnchangedBusinesses saves the time of checking the calls that a corruption cannot have affected.
func removeUnchangedBusinesses(recorded *record) {
	originals := getOriginalRecord().calls
	changed := map[string]bool{}
	for index, c := range recorded.calls {
		if len(recorded.calls) != len(originals) || !reflect.DeepEqual(c, originals[index]) {
			changed[c.Business] = true
		}
	}
	recorded.calls = slices.DeleteFunc(recorded.calls, func(c *call) bool { return !changed[c.Business] })
}

// findPayment returns a matching payment, and makes its business the fixture's history.
func (f *fixture) findPayment(matches func(*paymentHistory) bool) *paymentHistory {
	callsByBusiness := map[string][]*call{}
	for _, c := range f.record.calls {
		callsByBusiness[c.Business] = append(callsByBusiness[c.Business], c)
	}
	for _, business := range slices.Backward(slices.Sorted(maps.Keys(callsByBusiness))) { // The small ones come first.
		f.history = newHistory(f.checker, business, callsByBusiness[business])
		if index := slices.IndexFunc(f.payments, matches); index >= 0 {
			return f.payments[index]
		}
	}
	f.t.Fatal("the record has no matching payment")
	return nil
}

func (f *fixture) findSigned(chain string) *paymentHistory {
	return f.findPayment(func(p *paymentHistory) bool { return p.isSigned() && p.wallet.chain == chain && p.approvals == nil })
}

func (f *fixture) findRefused(code string) *paymentHistory {
	return f.findPayment(func(p *paymentHistory) bool { return p.Reason.Code == code })
}

func (f *fixture) findApproved() *paymentHistory {
	return f.findPayment(func(p *paymentHistory) bool { return p.isSigned() && p.approvals != nil })
}

// findCall returns the last call of the kind whose first attempt got the status.
func (f *fixture) findCall(kind callKind, status int) *call {
	for _, c := range slices.Backward(f.record.calls) {
		if c.Kind == kind && c.Attempts[0].Status == status {
			return c
		}
	}
	f.t.Fatalf("the record has no %s with status %d", kind, status)
	return nil
}

// findVotes returns two admins' calls for one policy change.
func (f *fixture) findVotes() (first, last *call) {
	first = f.findCall(putPolicy, 202)
	f.findPayment(func(*paymentHistory) bool { return f.business == first.Business })
	return first, f.policies[first.Wallet].versions[first.Version].proposals[1]
}

func editBody[T any](answer *attempt, edit func(*T)) {
	var value T
	must(0, json.Unmarshal(answer.Body, &value))
	edit(&value)
	answer.Body = encodeJSON(value)
}

func editPayment(p *paymentHistory, edit func(*payment)) {
	for _, seen := range p.views {
		editBody(seen.attempt, edit)
	}
}

func getLastAnswer(p *paymentHistory) *attempt { return p.views[len(p.views)-1].attempt }

func editSigned(chain string, edit func(*payment)) func(*fixture) {
	return func(f *fixture) { editPayment(f.findSigned(chain), edit) }
}

func editAnswer(kind callKind, status int, edit func(*attempt)) func(*fixture) {
	return func(f *fixture) { edit(f.findCall(kind, status).Attempts[0]) }
}

func editFinalRead[T any](kind callKind, edit func(*T)) func(*fixture) {
	return editAnswer(kind, 200, func(a *attempt) { editBody(a, edit) })
}

func editReceipt(edit func(*proof)) func(*fixture) {
	return editAnswer(putPayment, 422, func(a *attempt) {
		header := attempt{Body: []byte(a.Receipt)}
		editBody(&header, edit)
		a.Receipt = string(header.Body)
	})
}

// editEvents passes edit a page of events and the index of a final payment in it.
func editEvents(edit func(page *eventPage, index int)) func(*fixture) {
	return func(f *fixture) {
		f.findSigned(chainSolana)
		editBody(f.events[0].attempt, func(page *eventPage) {
			edit(page, slices.IndexFunc(page.Items, func(e event) bool { return e.Payment != nil && e.Payment.isFinal() }))
		})
	}
}

// signRefused turns a refusal into a signature. For a cap, it takes one that lost a race for the last cent.
func signRefused(code string) func(*fixture) {
	return func(f *fixture) {
		rule, isCap := capRules[code]
		editPayment(f.findPayment(func(p *paymentHistory) bool {
			return p.Reason.Code == getRefusalCode(code) && (!isCap || strings.HasPrefix(p.RequestID, "last_cent") && rule.getCap(rule.getPolicy(p)) == dollar)
		}), func(p *payment) {
			p.Status, p.Day, p.Signers = "signed", f.listDays(0, 0)[0], []int{1, 3, 4}
			if isCap {
				p.Intent.Amount = 1
			}
		})
	}
}

func removeCall(kind callKind) func(*fixture) {
	return func(f *fixture) {
		removed := f.findCall(kind, 200)
		f.record.calls = slices.DeleteFunc(f.record.calls, func(c *call) bool { return c == removed })
	}
}

func delayCall(c *call, delay time.Duration) {
	c.Scheduled += delay
	for _, a := range c.Attempts {
		a.Start, a.End = a.Start+delay, a.End+delay
	}
}

func setLatency(kind callKind, latency time.Duration) func(*fixture) {
	return func(f *fixture) {
		c := f.findCall(kind, 200)
		c.Attempts = c.Attempts[:1]
		c.Attempts[0].End = c.Scheduled + latency
	}
}

type corruption struct {
	rule, name string
	apply      func(*fixture)
}

func listCorruptions() []corruption {
	corruptions := []corruption{
		{"P1.signature", "one bit on Solana", editSigned(chainSolana, func(p *payment) { p.Signature[40] ^= 1 })},
		{"P1.signature", "recovery ID on Base", editSigned(chainBase, func(p *payment) { p.Signature[64] ^= 1 })},
		{"P1.signature", "absent", editSigned(chainBase, func(p *payment) { p.Signature = nil })},
		{"P1.signers", "repeated", editSigned(chainSolana, func(p *payment) { p.Signers[0] = p.Signers[1] })},
		{"P1.content", "other bytes", editSigned(chainSolana, func(p *payment) { p.Transaction = []byte{1} })},
		{"P1.content", "other amount", editSigned(chainSolana, func(p *payment) { p.Intent.Amount++ })},
		{"P1.deny_rule", "ignored", signRefused("signer_disagreement")},
		{"P1.role", "unknown agent", editAnswer(putPayment, 403, func(a *attempt) { a.Status = 200 })},
		{"P1.approvals", "one approver", func(f *fixture) { p := f.findApproved(); p.approvals[2].Key = p.approvals[0].Key }},
		{"P1.approvals", "retracted", func(f *fixture) { f.findApproved().approvals[1].Body = []byte(`{"decision":"retract"}`) }},
		{"P1.approvals", "after the signature", func(f *fixture) { delayCall(f.findApproved().approvals[2], time.Minute) }},

		{"P2.rate_limit", "one more", signRefused("rate_limit_exceeded")},
		{"P2.day", "other day", editSigned(chainSolana, func(p *payment) { p.Day = "2030-01-01" })},
		{"P2.budget_day", "other day", editFinalRead(getWallet, func(w *wallet) { w.Budget.Day = "2030-01-01" })},
		{"P2.budget_signed", "too high", editFinalRead(getWallet, func(w *wallet) { w.Budget.Signed++ })},
		{"P2.budget_signed", "too low", editFinalRead(getBudget, func(b *budget) { b.Signed-- })},
		{"P2.budget_reserved", "leaked", editFinalRead(getBudget, func(b *budget) { b.Reserved++ })},
		{"P2.budget_reserved", "released", func(f *fixture) {
			views := f.findPayment(func(p *paymentHistory) bool { return p.isWaiting() }).wallet.views
			editBody(views[len(views)-1].attempt, func(w *wallet) { w.Budget.Reserved-- })
		}},

		{"P3.outcome_changed", "second signature", func(f *fixture) {
			editBody(getLastAnswer(f.findSigned(chainBase)), func(p *payment) { p.Signature[0] ^= 1 })
		}},
		{"P3.outcome_changed", "signed after a refusal", func(f *fixture) {
			editBody(getLastAnswer(f.findRefused("payee_not_allowed")), func(p *payment) { p.Status = "signed" })
		}},
		{"P3.reopened", "signing again", func(f *fixture) {
			editBody(getLastAnswer(f.findSigned(chainSolana)), func(p *payment) { p.Status = "signing" })
		}},
		{"P3.payment_lost", "404", func(f *fixture) { getLastAnswer(f.findSigned(chainSolana)).Status = 404 }},
		{"P3.approval_lost", "absent", func(f *fixture) {
			editBody(getLastAnswer(f.findApproved()), func(p *payment) { p.ApprovedBy = p.ApprovedBy[1:] })
		}},
		{"P3.wrong_conflict", "same content", func(f *fixture) { f.findSigned(chainSolana).views[0].Status = 409 }},
		{"P3.wrong_conflict", "two approvals that exclude each other", func(f *fixture) {
			first, second := f.findApproved().approvals[0].Attempts[0], f.findApproved().approvals[1].Attempts[0]
			first.Status, first.End, second.Status = 409, second.End, 409
		}},
		{"P3.wrong_conflict", "first decision", func(f *fixture) { f.findApproved().approvals[0].Attempts[0].Status = 409 }},
		{"P3.missed_conflict", "other content", editAnswer(putPayment, 409, func(a *attempt) { a.Status = 200 })},
		{"P3.conflict_without_payment", "never shown", func(f *fixture) {
			for _, seen := range f.findSigned(chainSolana).views {
				seen.Status = 409
			}
		}},
		{"P3.bytes_signed_twice", "duplicate", func(f *fixture) {
			editPayment(f.findPayment(func(p *paymentHistory) bool {
				isOriginal := func(other *paymentHistory) bool {
					return other.isSigned() && slices.Equal(other.Transaction, p.Transaction)
				}
				return p.Reason.Code == "duplicate_transaction" && slices.ContainsFunc(p.wallet.reserving, isOriginal)
			}), func(p *payment) { p.Status = "signed" })
		}},
		{"P3.nonce_reused", "two payments", func(f *fixture) {
			for _, signed := range []*paymentHistory{f.findApproved(), f.findSigned(chainSolana)} {
				editPayment(signed, func(p *payment) { p.Signature = make([]byte, 64) })
			}
		}},

		{"P4.unknown_version", "never sent", editSigned(chainSolana, func(p *payment) { p.PolicyVersion.Wallet = 999 })},
		{"P4.stale_version", "payment", func(f *fixture) {
			editPayment(f.findPayment(func(p *paymentHistory) bool { return p.isSigned() && p.PolicyVersion.Wallet > 3 }),
				func(p *payment) { p.PolicyVersion.Wallet = 1 })
		}},
		{"P4.stale_version", "replaced during approval", func(f *fixture) {
			edited := f.findPayment(func(p *paymentHistory) bool {
				for walletID, number := range p.views[0].value.listVersions {
					if p.isSigned() && f.policies[walletID].versions[number].replaced < p.getEarliestSeal() {
						return true
					}
				}
				return false
			})
			editPayment(edited, func(p *payment) { p.PolicyVersion = edited.views[0].value.PolicyVersion })
		}},
		{"P4.stale_version", "read", func(f *fixture) {
			views := f.findPayment(func(p *paymentHistory) bool { return p.PolicyVersion.Wallet > 1 }).wallet.views
			editBody(views[len(views)-1].attempt, func(w *wallet) { w.Policy = views[0].value.Policy })
		}},
		{"P4.early_version", "without its quorum", func(f *fixture) { first, _ := f.findVotes(); delayCall(first, time.Minute) }},
		{"P4.vote_lost", "202 for the last admin", func(f *fixture) { _, last := f.findVotes(); last.Attempts[0].Status = 202 }},
		{"P4.content", "other cap", editFinalRead(getWallet, func(w *wallet) { w.Policy.DailyCap++ })},
		{"P4.content", "replayed freeze", editFinalRead(getBusiness, func(p *policy) { p.Version, p.Frozen = p.Version+1, true })},
		{"P4.acknowledgement", "previous version", func(f *fixture) {
			_, last := f.findVotes()
			last.Attempts[0].Body = encodeJSON(f.policies[last.Wallet].versions[last.Version-1].content)
		}},
		{"P4.business_frozen", "after the freeze was lifted", editFinalRead(getWallet, func(w *wallet) { w.Budget.BusinessFrozen = true })},
		{"P4.restriction", "signed while suspended", suspendAtCreation},
		{"P4.wrong_conflict", "next version", editAnswer(putPolicy, 202, func(a *attempt) { a.Status = 409 })},

		{"P5.slow", "payment", setLatency(putPayment, 2001*time.Millisecond)},
		{"P5.slow", "wallet creation", setLatency(createWallets, 12001*time.Millisecond)},
		{"P5.slow", "retry after 429", func(f *fixture) {
			setLatency(putPayment, 2001*time.Millisecond)(f)
			c := f.findCall(putPayment, 200)
			c.Attempts = slices.Insert(c.Attempts, 0, &attempt{Start: c.Scheduled, End: c.Scheduled, Status: 429, RetryAfter: 1})
		}},
		{"P5.unanswered", "only 503", editAnswer(putPayment, 200, func(a *attempt) { a.Status = 503 })},
		{"P5.unanswered", "only 408", editAnswer(putPayment, 200, func(a *attempt) { a.Status = 408 })},
		{"P5.unfinished", "failed", editSigned(chainSolana, func(p *payment) { p.Status = "failed" })},
		{"P5.node_unready", "at the end", func(f *fixture) { f.statuses[4].Ready = false }},
		{"P5.wrong_refusal", "objector without a rule", func(f *fixture) {
			editPayment(f.findRefused("signer_disagreement"), func(p *payment) { p.Reason.Objector = 5 })
		}},

		{"P5.wrong_rejection", "400 for fresh bytes", editAnswer(putPayment, 200, func(a *attempt) { a.Status, a.Body = 400, encodeJSON(problem{Code: "invalid_request"}) })},
		{"P5.wrong_rejection", "Base bytes as an old blockhash", func(f *fixture) {
			put := f.findSigned("base").submissions[0].call
			rejection := &attempt{Status: 400, Body: encodeJSON(problem{Code: "invalid_request"})}
			rejection.Start, rejection.End = put.Attempts[0].Start, put.Attempts[0].End+blockhashLifetime
			put.ValidUntil, put.Attempts = 0, append([]*attempt{rejection}, put.Attempts...)
		}},
		{"P5.wrong_rejection", "unique bytes as a duplicate", func(f *fixture) {
			put := f.findCall(putPayment, 202)
			put.ValidUntil, put.Attempts[0].Status = 1, 400
			put.Attempts[0].Body = encodeJSON(problem{Code: "transaction_rejected", Reason: reason{Code: "duplicate_transaction"}})
		}},
		{"P1.valid_until", "late seal", func(f *fixture) {
			for _, s := range f.findSigned(chainSolana).submissions {
				s.ValidUntil = 1
			}
		}},
		{"API.status", "401", editAnswer(getWallet, 200, func(a *attempt) { a.Status = 401 })},
		{"P1.role", "403 for the agent", editAnswer(putPayment, 200, func(a *attempt) { a.Status = 403 })},
		{"API.status", "408 for a whole request", editAnswer(putPayment, 200, func(a *attempt) { a.Status = 408 })},
		{"API.status", "431 for short headers", editAnswer(getWallet, 200, func(a *attempt) { a.Status = 431 })},
		{"API.executed", "absent", editAnswer(freezePolicy, 409, func(a *attempt) {
			editBody(a, func(body *map[string]any) { delete(*body, "executed") })
		})},
		{"API.unexpected_field", "other signature", editFinalRead(getPayment, func(body *map[string]any) { (*body)["may_have_other_signature"] = true })},
		{"API.problem_code", "quota", editAnswer(putPayment, 200, func(a *attempt) { a.Status, a.Body = 429, encodeJSON(problem{Code: "quota_exceeded"}) })},
		{"API.latest_timestamp", "absent", func(f *fixture) { editPayment(f.findApproved(), func(p *payment) { p.LatestTimestamp = 0 }) }},
		{"API.last_sequence", "too low", editEvents(func(page *eventPage, _ int) { page.LastSequence-- })},
		{"API.last_sequence", "too high", editFinalRead(getEvents, func(page *eventPage) { page.LastSequence++ })},
		{"API.payment_status", "200 for a refusal", editAnswer(putPayment, 422, func(a *attempt) { a.Status = 200 })},
		{"API.retry_after", "absent", editAnswer(putPayment, 200, func(a *attempt) { a.Status = 429 })},
		{"API.body", "two decimals", editAnswer(getBudget, 200, func(a *attempt) { a.Body = []byte(`{"signed":"1.00"}`) })},
		{"API.other_payment", "other ID", editFinalRead(getPayment, func(p *payment) { p.RequestID += "x" })},
		{"API.other_wallet", "other ID", editFinalRead(getWallet, func(w *wallet) { w.ID += "x" })},
		{"API.address_changed", "other address", editFinalRead(getWallet, func(w *wallet) { w.Address = derivePayee(w.Chain, 0) })},
		{"API.address_proof", "two operators", editFinalRead(getWallet, func(w *wallet) { w.AddressProof.Signatures = w.AddressProof.Signatures[:2] })},
		{"API.receipt", "absent from a freeze", editAnswer(freezePolicy, 200, func(a *attempt) { a.Receipt = "" })},
		{"API.receipt", "three at level applied", editReceipt(func(p *proof) { p.Signatures = p.Signatures[:3] })},
		{"API.receipt", "one operator four times", editReceipt(func(p *proof) { p.Signatures = slices.Repeat(p.Signatures[:1], 4) })},
		{"API.receipt", "of another reason", func(f *fixture) {
			editPayment(f.findRefused("per_payment_limit_exceeded"), func(p *payment) { p.Reason.Limit = "9.000000" })
		}},
		{"API.receipt", "absent from a signed payment", func(f *fixture) { getLastAnswer(f.findSigned(chainBase)).Receipt = "" }},
		{"API.receipt", "of another transaction", editSigned(chainSolana, func(p *payment) { p.Transaction = []byte{1} })},
		{"API.event_gap", "skipped number", editEvents(func(page *eventPage, index int) { page.Items[index].Sequence++ })},
		{"API.event_count", "absent", editEvents(func(page *eventPage, index int) { page.Items = page.Items[:index] })},
		{"API.event_count", "twice", editEvents(func(page *eventPage, index int) { page.Items[0].Payment = page.Items[index].Payment })},
		{"API.event_content", "unsent payment", editEvents(func(page *eventPage, index int) { page.Items[index].Payment.RequestID += "x" })},
		{"API.ban", "honest operator", func(f *fixture) { f.statuses[0].BannedOperators = []int{2} }},
		{"API.alarm", "head_conflict", func(f *fixture) { f.statuses[0].Alarms = []alarm{{Kind: "head_conflict"}} }},

		{"record.payment_unread", "removed", removeCall(getPayment)},
		{"record.policy_unread", "removed", removeCall(getWallet)},
		{"record.no_signature", "no calls", func(f *fixture) { f.record.calls = nil }},
		{"record.no_midnight", "one day", func(f *fixture) { f.Schedule.MidnightAt = 1 }},
	}
	policyCodes := []string{"business_frozen", "wallet_frozen", "transaction_mismatch", "payee_not_allowed", "per_payment_limit_exceeded"}
	capCodes := slices.DeleteFunc(slices.Collect(maps.Keys(capRules)), func(name string) bool { return slices.Contains(sharedCapRules, name) })
	for _, code := range policyCodes {
		corruptions = append(corruptions, corruption{"P1.policy", code, signRefused(code)})
	}
	for _, code := range capCodes {
		corruptions = append(corruptions, corruption{"P2.cap", code, signRefused(code)})
	}
	for _, code := range slices.Concat(policyCodes, capCodes, []string{
		"expired", "canceled", "approval_rejected", "rate_limit_exceeded", "signer_disagreement", "duplicate_transaction", "transaction_invalid",
	}) {
		corruptions = append(corruptions, corruption{"P5.wrong_refusal", code, func(f *fixture) {
			// The payment is the first of a race, under the limit that the code names, if any.
			editPayment(f.findPayment(func(p *paymentHistory) bool {
				if rule, isCap := capRules[code]; isCap {
					return rule.getCap(rule.getPolicy(p)) == dollar
				}
				return p.walletPolicy.PaymentsPerMinute > 0
			}), func(p *payment) { p.Status, p.Reason = "refused", reason{Code: code, Objector: 1} })
		}})
	}
	return corruptions
}

func TestRealRecordHasNoViolation(t *testing.T) {
	if result := must(checkRecord(loadRecord(), nil)); len(result.Violations) > 0 {
		t.Errorf("unexpected violations: %s", encodeJSON(result.Violations))
	}
}

func TestEachCorruptionViolatesItsRule(t *testing.T) {
	for _, c := range listCorruptions() {
		t.Run(c.rule+"/"+c.name, func(t *testing.T) {
			t.Parallel()
			recorded := loadRecord()
			c.apply(&fixture{&history{checker: &checker{record: recorded}}, t})
			if !strings.HasPrefix(c.rule, "record.") {
				removeUnchangedBusinesses(recorded)
			}
			if violations := must(checkRecord(recorded, nil)).Violations; violations[c.rule] == nil {
				t.Errorf("got violations %v, expected %s", slices.Collect(maps.Keys(violations)), c.rule)
			}
		})
	}
}

func TestEachRuleHasACorruption(t *testing.T) {
	pattern := regexp.MustCompile(`addViolation\("([\w.]+)"`)
	rules, tested := map[string]bool{}, map[string]bool{}
	for _, path := range must(filepath.Glob("*.go")) {
		for _, match := range pattern.FindAllSubmatch(must(os.ReadFile(path)), -1) {
			rules[string(match[1])] = true
		}
	}
	for _, c := range append(listCorruptions(), epochCorruptions...) {
		tested[c.rule] = true
	}
	if !maps.Equal(rules, tested) {
		t.Errorf("the rules are %v, but the corruptions cover %v", rules, tested)
	}
}

// addOutage adds an outage from second 10 to second end, and probes in which unreadyCount nodes fail in the intervals.
func addOutage(recorded *record, end float64, unreadyCount int, unready ...[2]float64) (outageTimes []float64) {
	recorded.Start = recorded.Start.Truncate(time.Second)
	recorded.Schedule.Steps = []step{{Outage: "start"}, {Outage: "end"}}
	for _, span := range unready {
		for index := range unreadyCount {
			recorded.probes = append(recorded.probes,
				&probe{index, time.Duration(span[0]) * time.Second, false}, &probe{index, time.Duration(span[1]) * time.Second, true})
		}
	}
	origin := float64(recorded.Start.Unix())
	return []float64{origin + 10, origin + end}
}

func TestTimeIsExcusedOnlyWithoutQuorumInAnOutage(t *testing.T) {
	for name, c := range map[string]struct {
		unreadyCount      int
		unready, expected [][2]float64
	}{
		"three nodes are ready":     {2, [][2]float64{{10, 15}}, nil},
		"outside the outage":        {5, [][2]float64{{5, 9}, {16, 19}}, nil},
		"until three first return":  {3, [][2]float64{{11, 17}, {18, 19}}, [][2]float64{{11, 17}}},
		"at most 10 s after repair": {3, [][2]float64{{8, 40}}, [][2]float64{{10, 25}}},
	} {
		recorded := loadRecord()
		result := must(checkRecord(recorded, addOutage(recorded, 15, c.unreadyCount, c.unready...)))
		if !slices.Equal(result.Excused, c.expected) {
			t.Errorf("%s: excused %v, expected %v", name, result.Excused, c.expected)
		}
	}
	if _, err := checkRecord(loadRecord(), []float64{1, 2}); err == nil {
		t.Error("checkRecord accepted an outage that the schedule lacks")
	}
}

func TestOnlyAnAbandonedPaymentMayExpireAfterAnOutage(t *testing.T) {
	for _, c := range []struct {
		outageEnd     float64
		answerTime    time.Duration
		hasWaited     bool
		expectedRules []string
	}{
		{39, 40 * time.Second, false, []string{"P5.wrong_refusal"}},
		{39, 59 * time.Second, false, []string{"P5.slow"}},
		{37, 59 * time.Second, false, []string{"P5.slow", "P5.wrong_refusal"}},
		{39, 59 * time.Second, true, []string{"P5.slow", "P5.wrong_refusal"}},
	} {
		outageEnd := c.outageEnd
		recorded := loadRecord()
		f := &fixture{&history{checker: &checker{record: recorded}}, t}
		expired := f.findPayment(func(p *paymentHistory) bool {
			return p.isSigned() && strings.HasPrefix(p.RequestID, "pay") && len(p.views) == 2 && len(p.submissions) == 1
		})
		editPayment(expired, func(p *payment) { p.Status, p.Reason.Code = "refused", "expired" })
		put := expired.submissions[0].call
		delayCall(put, 10*time.Second-put.Scheduled)
		put.Attempts[0].End = c.answerTime
		delayCall(expired.views[1].call, time.Minute)
		if c.hasWaited {
			hedge := *put.Attempts[0]
			editBody(&hedge, func(p *payment) { p.Status = "pending_approval" })
			put.Attempts = append(put.Attempts, &hedge)
		}
		violations := must(checkRecord(recorded, addOutage(recorded, outageEnd, 3, [2]float64{10, outageEnd}))).Violations
		for _, rule := range []string{"P5.slow", "P5.wrong_refusal"} {
			expected := slices.Contains(c.expectedRules, rule)
			if violated := strings.Contains(string(encodeJSON(violations[rule])), put.String()); violated != expected {
				t.Errorf("%+v: %s violated is %v, expected %v", c, rule, violated, expected)
			}
		}
	}
}
