package ledger

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// unlistedPayee and the numbers above it are not in newWalletPolicy.
const unlistedPayee = 10

func (f *fixture) pay(caller actor, requestID string, payee int, amount api.Amount) Outcome {
	f.t.Helper()
	return f.put(caller, requestID, f.newPayment("w", requestID, payee, amount))
}

// editScopedCaps is editWallet by a client that knows all policy keys.
func (f *fixture) editScopedCaps(edit func(*api.WalletPolicy)) {
	f.t.Helper()
	document := f.getWallet("w").Policy
	document.Version++
	edit(&document)
	f.expect(f.call(admin1, "PUT", "/wallets/w/policy?policy_schema=3", document), "ok")
}

func (f *fixture) setUnlistedPayees(limits *api.UnlistedPayees) {
	f.editScopedCaps(func(p *api.WalletPolicy) { p.UnlistedPayees = limits })
}

// limitAgent makes agent and agent2 the agents, and gives only the first limits.
func (f *fixture) limitAgent(agent actor, dailyCap, totalCap api.Amount) {
	f.editScopedCaps(func(p *api.WalletPolicy) {
		p.Agents, p.AgentLimits = listKeys(agent, agent2), map[api.Key]api.AgentLimits{agent.key: {DailyCap: &dailyCap, TotalCap: &totalCap}}
	})
}

// getListedBudget checks that the list of wallets agrees with the read.
func (f *fixture) getListedBudget() api.Budget {
	f.t.Helper()
	budget := must(f.openLister(admin1.key).ListWallets("w", "", "", 1)).Items[0].Budget
	expectEqual(f.t, "listed budget", budget, f.getWallet("w").Budget)
	return budget
}

func (f *fixture) expectUnlistedBudget(signed, reserved api.Amount) {
	f.t.Helper()
	budget := f.getListedBudget().Unlisted
	expectEqual(f.t, "unlisted signed and reserved", [2]api.Amount{budget.Signed, budget.Reserved}, [2]api.Amount{signed, reserved})
}

func (f *fixture) expectAgentBudget(agent actor, signed, signedTotal, reserved api.Amount) {
	f.t.Helper()
	budget := f.getListedBudget().Agents[agent.key]
	expectEqual(f.t, "agent's signed, signed_total and reserved", [3]api.Amount{budget.Signed, budget.SignedTotal, budget.Reserved}, [3]api.Amount{signed, signedTotal, reserved})
}

func (f *fixture) rotateKey(oldAgent, newAgent actor) {
	f.t.Helper()
	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: oldAgent.key, NewKey: &newAgent.key, Wallets: []string{"w"}}), "ok")
}

func (f *fixture) checkIntent(caller actor, payee int, amount api.Amount) *DryRun {
	return must(f.CheckPayment(caller.key, "acme", "w", api.PaymentRequest{Intent: f.newPayment("w", "", payee, amount).Intent}, f.now))
}

func TestUnlistedCapCountsSignedAndReservedAmounts(t *testing.T) {
	f := newFixture(t)
	f.expect(f.pay(agent1, "before", unlistedPayee, 1), "payee_not_allowed")
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 300, DailyCap: 500})
	f.expect(f.pay(agent1, "large", unlistedPayee, 301), "unlisted_limit_exceeded")
	f.expect(f.finish(f.pay(agent1, "listed", 0, 200)), "signed")
	expectEqual(t, "unlisted_payee", f.finish(f.pay(agent1, "signed", unlistedPayee, 100)).Payment.IsPayeeUnlisted, true)
	f.expect(f.pay(agent2, "pending", unlistedPayee+1, 300), "pending_approval")
	expectEqual(t, "dry run", f.checkIntent(admin1, unlistedPayee+2, 101).Reason.Code, api.ReasonUnlistedCapExceeded)
	reason := f.expect(f.pay(agent1, "above", unlistedPayee+2, 101), "unlisted_cap_exceeded").Payment.Reason
	expectEqual(t, "limit and remaining", [2]api.Amount{*reason.Limit, *reason.Remaining}, [2]api.Amount{500, 100})
	f.expectUnlistedBudget(100, 300)

	f.advance(10*time.Minute - time.Second)
	last := f.expect(f.pay(agent1, "last", unlistedPayee+2, 100), "signing")
	f.advance(time.Second)
	f.expectUnlistedBudget(0, 400)
	f.expect(f.finish(last), "signed")
	f.expect(f.call(agent2, "DELETE", "/wallets/w/payments/pending", nil), "canceled")
	f.expect(f.pay(agent1, "expiring", unlistedPayee, 300), "pending_approval")
	f.expectUnlistedBudget(100, 300)
	f.advance(24 * time.Hour)
	f.expectUnlistedBudget(0, 0)

	own := api.PaymentRequest{Intent: api.Intent{Asset: api.AssetUSDC, Payee: f.getWallet("w").Address, Amount: 1}}
	expectEqual(t, "payment to the wallet itself", must(f.CheckPayment(agent1.key, "acme", "w", own, f.now)).Reason.Code, api.ReasonPayeeNotAllowed)
}

func TestUnlistedPaymentBeyondALimitNeedsApprovals(t *testing.T) {
	f := newFixture(t)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 150, RequiredApprovals: 2})
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = p.Approvers[:1] }), "invalid_request")
	f.expect(f.pay(agent1, "huge", unlistedPayee, 501), "per_payment_limit_exceeded")
	f.expect(f.finish(f.pay(agent1, "within", unlistedPayee, 100)), "signed")
	expectEqual(t, "approvals of the dry run", f.checkIntent(agent1, unlistedPayee, 51).ApprovalsRequired, 2)
	amounts := []api.Amount{51, 101}
	for _, amount := range amounts {
		f.expect(f.pay(agent1, amount.String(), unlistedPayee, amount), "pending_approval")
	}
	f.expectUnlistedBudget(100, 0)
	f.advance(time.Hour)
	for _, amount := range amounts {
		requestID := amount.String()
		f.expect(f.decide(approver1, requestID, api.DecisionApprove), "pending_approval")
		f.expect(f.decide(approver2, requestID, api.DecisionApprove), "approved")
		f.expect(f.decide(approver2, requestID, api.DecisionRetract), "pending_approval")
		f.expect(f.decide(approver2, requestID, api.DecisionApprove), "approved")
		f.expect(f.finish(f.pay(agent1, requestID, unlistedPayee, amount)), "signed")
	}
	f.expectUnlistedBudget(0, 0)
	f.expectBudget(152, 0)
}

func TestOpenPaymentFollowsTheListingOfItsPayee(t *testing.T) {
	f := newFixture(t)
	setList := func(payee int) {
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"vendors": {newPayee(payee)}} }), "ok")
	}
	setList(unlistedPayee)
	f.editScopedCaps(func(p *api.WalletPolicy) { p.PayeeLists = []string{"vendors"} })
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	first, second, added := f.pay(agent1, "first", unlistedPayee, 60), f.pay(agent1, "second", unlistedPayee, 60), f.pay(agent1, "added", unlistedPayee+1, 100)
	f.expect(f.pay(agent1, "pending", unlistedPayee, 300), "pending_approval")
	setList(unlistedPayee + 1)
	expectEqual(t, "unlisted_payee", f.expect(f.finish(f.finish(added)), "signed").Payment.IsPayeeUnlisted, false)
	f.expect(f.finish(f.finish(first)), "signed")
	f.expect(f.finish(second), "unlisted_cap_exceeded")
	f.expectUnlistedBudget(60, 0)

	expectEqual(t, "expected refusal", f.getPayment("pending").Payment.ExpectedRefusal.Code, api.ReasonUnlistedLimitExceeded)
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100, RequiredApprovals: 2})
	expectEqual(t, "unlisted_payee", f.expect(f.getPayment("pending"), "pending_approval").Payment.IsPayeeUnlisted, true)
	f.expect(f.pay(agent1, "pending", unlistedPayee, 300), "pending_approval")
	f.expect(f.decide(approver2, "pending", api.DecisionApprove), "approved")
	f.setUnlistedPayees(nil)
	f.expect(f.pay(agent1, "pending", unlistedPayee, 300), "payee_not_allowed")
}

func TestAgentCapsCountSignedAndReservedAmounts(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 400, 600)
	f.expect(f.finish(f.reserve("signed", 99)), "signed")
	f.expect(f.reserve("pending", 300), "pending_approval")
	expectEqual(t, "dry run", f.checkIntent(agent1, 0, 2).Reason.Code, api.ReasonAgentDailyCapExceeded)
	f.expect(f.reserve("above", 2), "agent_daily_cap_exceeded")
	f.expect(f.finish(f.reserve("exact", 1)), "signed")
	f.expect(f.finish(f.pay(agent2, "other", 0, 200)), "signed")
	f.expectAgentBudget(agent1, 100, 100, 300)

	f.advance(time.Hour)
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.expect(f.finish(f.pay(agent2, "pending", 0, 300)), "signed")
	f.expectAgentBudget(agent1, 300, 400, 0)

	f.editScopedCaps(func(p *api.WalletPolicy) { p.Agents, p.AgentLimits = listKeys(agent2), nil })
	f.advance(90 * 24 * time.Hour)
	f.limitAgent(agent1, 400, 600)
	budget := must(f.GetWallet(agent1.key, "acme", "w", f.now)).Budget
	expectEqual(t, "the agent's remaining", fmt.Sprint(*budget.Remaining, budget.LimitedBy), fmt.Sprint(api.Amount(200), api.CapAgentTotal))
	f.expect(f.reserve("beyond", 201), "agent_total_cap_exceeded")
	lowered := f.reserve("lowered", 200)
	f.limitAgent(agent1, 400, 599)
	f.expect(f.finish(lowered), "agent_total_cap_exceeded")
	f.expect(f.finish(f.reserve("last", 199)), "signed")
	events := must(f.openLister(admin1.key).ListEvents(0, 100)).Items
	expectEqual(t, "warnings", events[len(events)-1].CapWarnings, []api.CapWarning{{Name: api.CapAgentTotal, Limit: 599, Signed: 599}})
}

func TestAgentLimitsAndTotalsFollowRotations(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 400, 150)
	seal := newSeal(f.reserve("sealed", 100).Open)
	f.apply(logformat.AppendSeal(nil, seal))
	f.expect(f.reserve("revoked", 50), "signing")
	f.rotateKey(agent1, unauthorized)
	f.apply(logformat.AppendRecord(nil, newRecord(seal)))
	f.expect(f.pay(unauthorized, "above", 0, 51), "agent_total_cap_exceeded")
	f.expect(f.finish(f.pay(unauthorized, "second", 0, 20)), "signed")

	f.rotateKey(unauthorized, agent1)
	f.expectAgentBudget(agent1, 120, 120, 0)
	f.limitAgent(unauthorized, 400, 150)
	f.expectAgentBudget(unauthorized, 120, 120, 0)

	// A new key that is an agent already keeps its own limits, and adds the totals.
	f.editScopedCaps(func(p *api.WalletPolicy) {
		p.AgentLimits = map[api.Key]api.AgentLimits{unauthorized.key: p.AgentLimits[unauthorized.key], agent2.key: {TotalCap: new(api.Amount(200))}}
	})
	f.expect(f.finish(f.pay(agent2, "third", 0, 7)), "signed")
	f.rotateKey(unauthorized, agent2)
	f.expectAgentBudget(agent2, 127, 127, 0)
	expectEqual(t, "limits", f.getWallet("w").Policy.AgentLimits, map[api.Key]api.AgentLimits{agent2.key: {TotalCap: new(api.Amount(200))}})
}

func TestLimitedAgentSeesOnlyItsOwnPayments(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 400, 600)
	foreign := f.newPayment("w", "memo", 1, 321)
	f.expect(f.put(agent2, "foreign", foreign), "pending_approval")
	f.expect(f.decide(approver1, "foreign", api.DecisionApprove), "approved")
	f.expect(f.finish(f.pay(agent2, "final", 0, 5)), "signed")
	f.expect(f.reserve("own", 300), "pending_approval")

	for _, requestID := range []string{"foreign", "final", "absent"} {
		_, err := f.GetPayment(agent1.key, "acme", "w", requestID, f.now)
		expectEqual(t, "read of "+requestID, summarizeError(err), "not_found")
		f.expect(f.call(agent1, "DELETE", "/wallets/w/payments/"+requestID, nil), "not_found")
	}
	f.expect(f.reserve("final", 5), "request_id_conflict")
	completion := f.sign(agent1, "PUT", "/wallets/w/payments/foreign", foreign)
	expectEqual(t, "answer to the same intent", f.expect(f.submit(completion), "request_id_conflict"), f.reserve("foreign", 1))
	duplicate := f.expect(f.put(agent1, "copy", foreign), "duplicate_transaction").Payment
	expectEqual(t, "the refusal names the other payment", strings.Contains(duplicate.Reason.Message, "foreign"), false)

	listIDs := func(caller actor, filter api.PaymentFilter) (ids []string) {
		filter.Wallet = "w"
		for _, payment := range must(f.openLister(caller.key).ListPayments(filter, "", 10)).Items {
			ids = append(ids, payment.RequestID)
		}
		return ids
	}
	expectEqual(t, "own list", listIDs(agent1, api.PaymentFilter{}), []string{"own", "copy"})
	expectEqual(t, "list of another request ID", listIDs(agent1, api.PaymentFilter{RequestID: "final"}), nil)
	expectEqual(t, "list of another agent", listIDs(agent1, api.PaymentFilter{Agent: agent2.key}), nil)
	expectEqual(t, "admin's list of an agent", listIDs(admin1, api.PaymentFilter{Agent: agent2.key}), []string{"foreign", "final"})
	expectEqual(t, "list of an agent without limits", len(listIDs(agent2, api.PaymentFilter{})), 4)
	f.expect(f.call(agent1, "DELETE", "/wallets/w/payments/own", nil), "canceled")

	f.editScopedCaps(func(p *api.WalletPolicy) { p.AgentLimits = nil })
	f.expect(f.submit(completion), "request_id_conflict")
	f.expect(f.getPayment("foreign"), "approved")
}

func TestLostPaymentsCountInScopedCaps(t *testing.T) {
	f, lost := newFixture(t), newLostPayment("lost", 90)
	f.limitAgent(agent1, 1000, 1000)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	f.expect(f.pay(agent1, "open", unlistedPayee, 1), "signing")
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{
		{ID: api.Hash{1}, Business: "acme", Wallet: "w", RequestID: "dropped", Payee: newPayee(0), Agent: agent1.key, Amount: 200},
	}})
	lost.Payee = newPayee(unlistedPayee)
	f.expect(f.reconcile(lost), "invalid_request")
	f.rotateKey(agent1, unauthorized)
	lost.Agent = agent1.key
	f.expect(f.reconcile(lost), "ok")
	f.expectUnlistedBudget(91, 0)
	f.expectAgentBudget(unauthorized, 291, 291, 0)

	lost.Amount = 9
	f.reconcileAndUnfreeze(lost)
	f.expectUnlistedBudget(10, 0)
	f.expectAgentBudget(unauthorized, 210, 210, 0)
	f.expectUnknownOutcome(f.pay(unauthorized, "lost", 0, 1))
	f.limitAgent(admin3, 1000, 1000)
	f.expect(f.pay(admin3, "lost", 0, 1), "request_id_conflict")
	f.limitAgent(agent1, 1000, 1000)
	f.expectUnknownOutcome(f.reserve("lost", 1))
}

// The admins rotate a key after a recovery, and then repeat a lost policy edit that lists the old key.
func TestLostPaymentCountsForItsKeyAndAllSuccessors(t *testing.T) {
	for _, isListedFirst := range []bool{false, true} {
		f, lost := newFixture(t), newLostPayment("lost", 90)
		f.limitAgent(agent1, 100, 100)
		f.recoverShard(logformat.Recovery{})
		f.rotateKey(agent1, admin2)
		if lost.Agent = agent1.key; isListedFirst {
			f.limitAgent(agent1, 100, 100)
		}
		expectTotals := func(agents ...actor) {
			f.expect(f.reconcile(lost), "ok")
			for _, agent := range agents {
				f.limitAgent(agent, 100, 100)
				f.expectAgentBudget(agent, lost.Amount, lost.Amount, 0)
			}
		}
		expectTotals(agent1, admin2)
		f.rotateKey(admin2, admin3)
		lost.Amount = 9
		expectTotals(agent1, admin2, admin3)
	}
}

func TestRecoveryRefusesForgedScopedTotals(t *testing.T) {
	for expected, forge := range map[string]func(*state.Wallet, *policy.AgentSpending){
		"total of unlisted payees":  func(w *state.Wallet, _ *policy.AgentSpending) { w.CounterFields = "" },
		"total of agent":            func(_ *state.Wallet, s *policy.AgentSpending) { s.Total-- },
		"total of the day of agent": func(_ *state.Wallet, s *policy.AgentSpending) { s.AgentSums = policy.AgentSums{Total: s.Total} },
	} {
		f, lost := newFixture(t), newLostPayment("lost", 90)
		f.mirror, lost.Agent = nil, agent1.key
		f.limitAgent(agent1, 1000, 1000)
		f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
		f.expect(f.finish(f.pay(agent1, "signed", unlistedPayee, 1)), "signed")
		f.recoverShard(logformat.Recovery{})
		f.reconcileAndUnfreeze(lost)

		w := f.store.LoadWallet(f.store.LoadBusiness("acme"), "w")
		spending := f.store.LoadAgentSpending(w, agent1.key)
		forge(w, &spending)
		f.store.SaveAgentSpending(w, agent1.key, spending)
		f.check(f.Flush())
		if err := checkDerivedState(f.Ledger); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one about the %s", err, expected)
		}
	}
}

// The fixture also compares the stored totals with those that a recovery computes from the events.
func TestRandomRotationsNeverLowerATotal(t *testing.T) {
	for seed := range uint64(5) {
		f, random, agents := newFixture(t), rand.New(rand.NewPCG(seed, 2)), []actor{agent1, unauthorized, admin3}
		totals, current := make(map[api.Key]api.Amount), agent1
		f.limitAgent(current, 1000, 1000)
		for step := range 40 {
			minimum, next := totals[current.key], pick(random, agents...)
			switch choice := random.IntN(5); {
			case choice == 0:
				f.advance(9 * time.Hour)
			case choice == 1:
				f.limitAgent(next, 1000, 1_000_000)
				current, minimum = next, totals[next.key]
			case choice == 2 && next.key != current.key:
				f.rotateKey(current, next)
				current, minimum = next, max(minimum, totals[next.key])
			default:
				f.expect(f.finish(f.pay(current, fmt.Sprint(step), 0, 1)), "signed")
				minimum++
			}
			if totals[current.key] = f.getWallet("w").Budget.Agents[current.key].SignedTotal; totals[current.key] < minimum {
				t.Fatalf("seed %d, step %d: the total is %s, expected at least %s", seed, step, totals[current.key], minimum)
			}
		}
	}
}

func TestScopedCapsNeedEntryVersion4AndTheirSchema(t *testing.T) {
	for _, setKey := range []func(*api.WalletPolicy){
		func(p *api.WalletPolicy) { p.UnlistedPayees = new(api.UnlistedPayees) },
		func(p *api.WalletPolicy) {
			p.AgentLimits = map[api.Key]api.AgentLimits{agent1.key: {DailyCap: new(api.Amount)}}
		},
	} {
		f, document := newEmptyFixture(t, 1), newWalletPolicy()
		f.entryVersion = logformat.EntryVersion3
		f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
		f.createWallets(document, "w")
		f.expect(f.editWallet(setKey), "no outcome")
		emptyLimits := strings.Replace(string(must(api.Encode(newCreation(document, "v")))), `"agents"`, `"agent_limits":{},"agents"`, 1)
		f.expect(f.submit(f.signBody(admin1, "POST", "/wallets", []byte(emptyLimits))), "no outcome")

		f.entryVersion, document.Version = 0, 3
		f.expect(f.editWallet(setKey), "ok")
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy?policy_schema=2", document), "invalid_request")
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy?policy_schema=3", document), "ok")
	}
}

func TestRotationToAnotherAgentsEarlierKeyAddsTheTotals(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 100, 100)
	f.expect(f.finish(f.pay(agent1, "first", 0, 60)), "signed")
	f.rotateKey(agent1, unauthorized)
	f.limitAgent(admin3, 100, 100)
	f.expect(f.finish(f.pay(admin3, "second", 0, 40)), "signed")
	f.rotateKey(admin3, agent1)
	f.expect(f.pay(agent1, "above", 0, 1), "agent_total_cap_exceeded")
	f.expectAgentBudget(agent1, 100, 100, 0)
}

func TestRepeatedAndCircularRotationsCountNothingTwice(t *testing.T) {
	f, agents := newFixture(t), []actor{agent1, unauthorized, admin3}
	f.limitAgent(agent1, 100, 100)
	for step := range 7 {
		f.expect(f.finish(f.pay(agents[step%3], fmt.Sprint(step), 0, 1)), "signed")
		f.rotateKey(agents[step%3], agents[(step+1)%3])
	}
	f.expectAgentBudget(unauthorized, 7, 7, 0)

	f.limitAgent(agent1, 100, 100) // An outdated policy file undoes the last rotation.
	f.rotateKey(agent1, unauthorized)
	f.expectAgentBudget(unauthorized, 7, 7, 0)
}

func TestLimitedAgentResumesThePaymentsOfItsEarlierKeys(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 100, 100)
	signed := f.expect(f.finish(f.pay(agent1, "order", 0, 100)), "signed").Payment
	f.rotateKey(agent1, admin3)
	f.rotateKey(admin3, unauthorized)
	expectAccess := func(expected string, expectedCount int) Outcome {
		t.Helper()
		_, err := f.GetPayment(unauthorized.key, "acme", "w", "order", f.now)
		expectEqual(t, "the read succeeds", err == nil, expectedCount == 1)
		expectEqual(t, "listed payments", len(must(f.openLister(unauthorized.key).ListPayments(api.PaymentFilter{Wallet: "w"}, "", 10)).Items), expectedCount)
		return f.expect(f.pay(unauthorized, "order", 0, 100), expected)
	}
	expectEqual(t, "signature of the retry", expectAccess("signed", 1).Payment.Signature, signed.Signature)

	// The earlier key is another agent once it is added again.
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Agents = listKeys(agent1, unauthorized) })
	expectAccess("request_id_conflict", 0)
}
