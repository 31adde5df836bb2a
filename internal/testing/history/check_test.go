package history

import (
	"io"
	"testing"
	"time"
	"unsafe"

	"github.com/cuvane/cuvane/api"
)

// scenario is a history with one planted violation, or a legal one if promise is empty.
type scenario struct {
	name, promise, text string
	configure           func(*api.BusinessPolicy, *api.WalletPolicy)
	play                func(*fixture)
}

func runScenarios(t *testing.T, scenarios []scenario) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			business, wallet := newBusinessPolicy(), newWalletPolicy()
			if s.configure != nil {
				s.configure(business, wallet)
			}
			f := newFixture(business, wallet)
			s.play(f)
			requireVerdict(t, checkHistory(f.History), s.promise, s.text)
		})
	}
}

func requireTwoApprovals(_ *api.BusinessPolicy, wallet *api.WalletPolicy) {
	wallet.Approvals = []api.ApprovalTier{{Above: 100, Required: 1}, {Above: 200, Required: 2}}
}

// signAltered signs a payment with an answer that alter changes.
func signAltered(alter func(*api.Payment)) func(*fixture) {
	return func(f *fixture) {
		id := f.send(Request{Amount: 1})
		answer := f.buildAnswer(id, api.StatusSigned, "")
		alter(answer.Payment)
		f.RecordAnswer(id, answer)
	}
}

func signAfterApprovals(approvers ...api.Key) func(*fixture) {
	return func(f *fixture) {
		id := f.hold(Request{Amount: 201})
		for _, approver := range approvers {
			f.RecordDecision(id, approver, api.DecisionApprove, f.tick())
		}
		f.answer(id, api.StatusSigned, "")
	}
}

func TestRetractionVoidsEarlierApprovals(t *testing.T) {
	signAfterRetraction := func(approvesAgain bool) func(*fixture) {
		return func(f *fixture) {
			id := f.hold(Request{Amount: 101})
			f.RecordDecision(id, approverKeys[0], api.DecisionApprove, f.tick())
			if f.AcknowledgeRetraction(id, approverKeys[0]); approvesAgain {
				f.RecordDecision(id, approverKeys[0], api.DecisionApprove, f.tick())
			}
			f.answer(id, api.StatusSigned, "")
		}
	}
	runScenarios(t, []scenario{
		{"a retracted approval", "P1", "0 of 1 required", requireTwoApprovals, signAfterRetraction(false)},
		{"a later approval", "", "", requireTwoApprovals, signAfterRetraction(true)},
	})
}

func TestSignaturesNeedApproval(t *testing.T) {
	signOne := func(f *fixture) { f.sign(Request{Amount: 1}) }
	runScenarios(t, []scenario{
		{"exactly the limit", "", "", nil, func(f *fixture) { f.sign(Request{Amount: 500}) }},
		{"above the limit", "P1", "per_payment_limit_exceeded", nil, func(f *fixture) { f.sign(Request{Amount: 501}) }},
		{"invalid signature", "P1", "not valid", nil, signAltered(func(p *api.Payment) { p.Signature[40]++ })},
		{"signature with trailing bytes", "P1", "not valid", nil, signAltered(func(p *api.Payment) { p.Signature = append(p.Signature, 0, 0) })},
		{"repeated signer", "P1", "three distinct", nil, signAltered(func(p *api.Payment) { p.Signers = []int{1, 1, 2} })},
		{"other intent", "P1", "another intent", nil, signAltered(func(p *api.Payment) { p.Intent.Amount++ })},
		{"unsent policy version", "P1", "last one sent", nil, signAltered(func(p *api.Payment) { p.PolicyVersion.Wallet++ })},
		{"forged payee", "P1", "transaction_mismatch", nil, func(f *fixture) { f.sign(Request{Amount: 1, Defect: api.ReasonTransactionMismatch}) }},
		{"unlisted payee", "P1", "payee_not_allowed", nil, func(f *fixture) { f.sign(Request{Amount: 1, Payee: getPayee(9)}) }},
		{"payee of a named list", "", "", func(b *api.BusinessPolicy, w *api.WalletPolicy) {
			b.PayeeLists, w.PayeeLists, w.Payees = map[string][]api.Address{"vendors": {getPayee(0)}}, []string{"vendors"}, nil
		}, signOne},
		{"payee of another list", "P1", "payee_not_allowed", func(b *api.BusinessPolicy, w *api.WalletPolicy) {
			b.PayeeLists, w.Payees = map[string][]api.Address{"vendors": {getPayee(0)}}, nil
		}, signOne},
		{"frozen wallet", "P1", "wallet_frozen", func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.Frozen = true }, signOne},
		{"frozen business", "P1", "business_frozen", func(b *api.BusinessPolicy, _ *api.WalletPolicy) { b.Frozen = true }, signOne},
		{"expired agent", "P1", "agent_revoked", func(_ *api.BusinessPolicy, w *api.WalletPolicy) {
			w.AgentExpiry = map[api.Key]time.Time{agentKey: monthEnd.Add(-10 * day).toUTC()}
		}, signOne},
		{"two approvers", "", "", requireTwoApprovals, signAfterApprovals(approverKeys...)},
		{"one approver twice", "P1", "1 of 2", requireTwoApprovals, signAfterApprovals(approverKeys[0], approverKeys[0])},
		{"the agent as approver", "P1", "1 of 2", requireTwoApprovals, signAfterApprovals(approverKeys[0], agentKey)},
		{"a key without the role", "P1", "1 of 2", requireTwoApprovals, signAfterApprovals(approverKeys[0], api.Key{9})},
		{"exactly the approval threshold", "", "", requireTwoApprovals, func(f *fixture) { f.sign(Request{Amount: 100}) }},
	})
}

// signAmounts signs one payment for each amount, with a gap after each.
func signAmounts(gap time.Duration, amounts ...api.Amount) func(*fixture) {
	return func(f *fixture) {
		for _, amount := range amounts {
			f.sign(Request{Amount: amount})
			f.advance(gap)
		}
	}
}

func TestCapsHold(t *testing.T) {
	limitMonth := func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.MonthlyCap = new(api.Amount(600)) }
	limitWindow := func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.Rolling24HourCap = new(api.Amount(600)) }
	limitRate := func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.PaymentsPerMinute = new(uint32(2)) }
	limitPayee := func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.PayeeDailyCap = new(api.Amount(500)) }
	readBudget := func(signed, reserved api.Amount) func(*fixture) {
		return func(f *fixture) {
			f.sign(Request{Amount: 7})
			budget := api.Budget{Day: f.now.toUTC().Format(time.DateOnly), Signed: signed, Reserved: reserved}
			f.RecordFinalWallet(0, &api.Wallet{Address: walletAddress, Policy: *f.wallet, Budget: budget})
		}
	}
	runScenarios(t, []scenario{
		{"exactly the daily cap", "", "", nil, signAmounts(0, 500, 499, 1)},
		{"one micro-dollar above the daily cap", "P2", "daily_cap_exceeded", nil, signAmounts(0, 500, 500, 1)},
		{"a race for the last micro-dollar", "P2", "daily_cap_exceeded", nil, func(f *fixture) {
			signAmounts(0, 500, 499)(f)
			first, second, start := f.send(Request{Amount: 1}), f.send(Request{Amount: 1}), f.now
			f.answer(first, api.StatusSigned, "")
			f.now = start
			f.answer(second, api.StatusSigned, "")
		}},
		{"a new day", "", "", nil, signAmounts(13*time.Hour, 500, 500, 500, 500)},
		{"a reservation left out of the cap", "P2", "was reserved", requireTwoApprovals, func(f *fixture) {
			f.hold(Request{Amount: 500})
			second := f.hold(Request{Amount: 500})
			f.sign(Request{Amount: 1})
			f.tick()
			f.answer(1, api.StatusPendingApproval, "")
			f.answer(second, api.StatusPendingApproval, "")
			f.advance(time.Minute)
			for _, id := range []PaymentID{1, second} {
				f.RecordCancellation(id, f.tick())
				f.answer(id, api.StatusRefused, api.ReasonCanceled)
			}
		}},
		{"a cap lowered below the total", "", "", nil, func(f *fixture) {
			f.sign(Request{Amount: 500})
			f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = 100 })
			f.refuse(Request{Amount: 1}, api.ReasonDailyCapExceeded)
		}},
		{"above a lowered cap", "P2", "daily_cap_exceeded", nil, func(f *fixture) {
			f.sign(Request{Amount: 500})
			f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = 500 })
			f.sign(Request{Amount: 1})
		}},
		{"above the business cap", "P2", "business_cap_exceeded", func(b *api.BusinessPolicy, _ *api.WalletPolicy) { b.DailyCap = new(api.Amount(500)) },
			func(f *fixture) { f.sign(Request{Amount: 500}); f.sign(Request{Wallet: 1, Amount: 1}) }},
		{"above the payee cap", "P2", "payee_cap_exceeded", limitPayee, signAmounts(0, 500, 1)},
		{"another payee", "", "", limitPayee, func(f *fixture) { f.sign(Request{Amount: 500}); f.sign(Request{Amount: 1, Payee: getPayee(1)}) }},
		{"above the monthly cap", "P2", "monthly_cap_exceeded", limitMonth, signAmounts(9*day, 500, 101)},
		{"a new month", "", "", limitMonth, signAmounts(10*day, 500, 101)},
		{"above the rolling cap", "P2", "rolling_cap_exceeded", limitWindow, signAmounts(day-time.Second, 500, 101)},
		{"after the rolling window", "", "", limitWindow, signAmounts(day, 500, 101)},
		{"above the rate", "P2", "rate_limit_exceeded", limitRate, signAmounts(29*time.Second, 1, 1, 1)},
		{"at the rate", "", "", limitRate, signAmounts(30*time.Second, 1, 1, 1)},
		{"charged to another day", "P2", "charged to day", nil, signAltered(func(p *api.Payment) { p.Day = "2027-01-01" })},
		{"log time that goes back", "P2", "created_at", nil, func(f *fixture) {
			f.sign(Request{Amount: 1})
			signAltered(func(p *api.Payment) { p.CreatedAt = p.CreatedAt.Add(-10 * time.Millisecond) })(f)
		}},
		{"a matching budget", "", "", nil, readBudget(7, 0)},
		{"a budget that lost a payment", "P2", "ends day", nil, readBudget(0, 0)},
		{"a leaked reservation", "P2", "ends day", nil, readBudget(7, 1)},
	})
}

func TestFinalAnswersAreDurable(t *testing.T) {
	resend := func(alter func(*api.Payment)) func(*fixture) {
		return func(f *fixture) {
			id := f.send(Request{Amount: 1})
			answer := f.buildAnswer(id, api.StatusSigned, "")
			f.RecordAnswer(id, answer)
			alter(answer.Payment)
			answer.Sent, answer.Received = f.tick(), f.tick()
			f.RecordAnswer(id, answer)
		}
	}
	runScenarios(t, []scenario{
		{"the same signature", "", "", nil, resend(func(*api.Payment) {})},
		{"a second signature", "P3", "two final answers", nil, resend(func(p *api.Payment) { p.Signature[0]++ })},
		{"other signers", "P3", "two final answers", nil, resend(func(p *api.Payment) { p.Signers = []int{1, 2, 3} })},
		{"signing again", "P3", "found it signing", nil, resend(func(p *api.Payment) { p.Status = api.StatusSigning })},
		{"a refusal that turns signed", "P3", "two final answers", nil, func(f *fixture) {
			f.answer(f.refuse(Request{Amount: 501}, api.ReasonPerPaymentLimitExceeded), api.StatusSigned, "")
		}},
		{"a lost payment", "P3", "did not find it", nil, func(f *fixture) {
			id := f.sign(Request{Amount: 1})
			f.RecordRead(id, f.buildProblem(api.ProblemNotFound))
		}},
		{"two contents signed", "P3", "same request ID", nil, func(f *fixture) { f.sign(Request{Amount: 2, ConflictsWith: f.sign(Request{Amount: 1})}) }},
		{"the later content wins", "", "", nil, func(f *fixture) {
			first := f.send(Request{Amount: 1})
			f.sign(Request{Amount: 2, ConflictsWith: first})
			f.RecordAnswer(first, f.buildProblem(api.ProblemRequestIDConflict))
		}},
	})
}

func TestEditsTakeEffect(t *testing.T) {
	removePayees := func(p *api.WalletPolicy) { p.Payees = nil }
	signUnderFirstVersion := func(f *fixture, id PaymentID) {
		answer := f.buildAnswer(id, api.StatusSigned, "")
		answer.Payment.PolicyVersion = api.PolicyVersion{Business: 1, Wallet: 1}
		f.RecordAnswer(id, answer)
	}
	runScenarios(t, []scenario{
		{"a request from before the acknowledgement", "", "", nil, func(f *fixture) {
			id := f.send(Request{Amount: 1})
			f.editWallet(removePayees)
			signUnderFirstVersion(f, id)
		}},
		{"a request from after the acknowledgement", "P4", "had been acknowledged", nil, func(f *fixture) {
			f.editWallet(removePayees)
			signUnderFirstVersion(f, f.send(Request{Amount: 1}))
		}},
		{"a superseded business policy", "P4", "had been acknowledged", nil, func(f *fixture) {
			f.RecordBusinessEdit(0, &api.BusinessPolicy{Version: 2, Frozen: true}, f.tick())
			f.AcknowledgeBusinessEdit(0, 2, f.tick())
			signUnderFirstVersion(f, f.send(Request{Amount: 1}))
		}},
		{"a payment that still waited after the acknowledgement", "P4", "had been acknowledged", requireTwoApprovals, func(f *fixture) {
			id := f.hold(Request{Amount: 101})
			f.editWallet(removePayees)
			f.RecordDecision(id, approverKeys[0], api.DecisionApprove, f.tick())
			signUnderFirstVersion(f, f.answer(id, api.StatusApproved, ""))
		}},
		{"a lost edit", "P4", "ends with policy version 1", nil, func(f *fixture) {
			f.editWallet(removePayees)
			f.RecordFinalWallet(0, &api.Wallet{Address: walletAddress, Policy: *newWalletPolicy(), Budget: api.Budget{Day: "2027-01-22"}})
		}},
	})
}

func TestRequestsComplete(t *testing.T) {
	waitWithOutage := func(length, outageStart, outageEnd time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.RecordOutage(f.now.Add(outageStart), f.now.Add(outageEnd))
			f.RecordWait(f.AddPayment(Request{Amount: 1, Sent: f.now}), f.now, f.now.Add(length))
		}
	}
	giveUpAtOnce := func(outageStart time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.RecordOutage(f.now.Add(outageStart), f.now.Add(time.Hour))
			f.RecordUnknownOutcome(f.AddPayment(Request{Amount: 1, Sent: f.now}), f.now, f.now.Add(time.Second), io.EOF)
		}
	}
	refuseFor := func(reason api.ReasonCode) func(*fixture) {
		return func(f *fixture) { f.refuse(Request{Amount: 1}, reason) }
	}
	refuseAfterUnknown := func(isAbsent bool) func(*fixture) {
		return func(f *fixture) {
			f.sign(Request{Amount: 500})
			if unknown := f.send(Request{Amount: 500}); isAbsent {
				f.RecordAbsence(unknown)
			}
			f.refuse(Request{Amount: 1}, api.ReasonDailyCapExceeded)
		}
	}
	expireAfter := func(outage, age time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.RecordOutage(f.now, f.now.Add(outage))
			id := f.answer(f.send(Request{Amount: 1}), api.StatusSigning, "")
			f.advance(age)
			f.answer(id, api.StatusRefused, api.ReasonExpired)
		}
	}
	approveAfter := func(outage time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.RecordOutage(f.now, f.now.Add(outage))
			f.answer(f.send(Request{Amount: 1}), api.StatusApproved, "")
		}
	}
	rejectAfter := func(code api.ProblemCode, age time.Duration) func(*fixture) {
		return func(f *fixture) {
			id, validUntil := f.send(Request{Amount: 1}), f.now.Add(signingTimeout)
			f.RecordOutage(f.now, f.now.Add(age))
			f.advance(age)
			answer := f.buildProblem(code)
			answer.ValidUntil = validUntil
			f.RecordAnswer(id, answer)
		}
	}
	rejectAsInvalid := func(chain api.Chain, age time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.wallets[0].address.Chain = chain
			id := f.send(Request{Amount: 1})
			f.RecordOutage(f.now, f.now.Add(age))
			f.advance(age)
			f.RecordAnswer(id, f.buildProblem(api.ProblemInvalidRequest))
		}
	}
	endAsUnknown := func(status api.Status, tolerated api.ReasonCode) func(*fixture) {
		return func(f *fixture) {
			f.answer(f.send(Request{Amount: 1, ToleratedReason: tolerated}), status, api.ReasonOutcomeUnknown)
		}
	}
	runScenarios(t, []scenario{
		{"a signing timeout after approval", "P5", "expired", nil, func(f *fixture) {
			f.editWallet(func(policy *api.WalletPolicy) { policy.Approvals = []api.ApprovalTier{{Above: 0, Required: 1}} })
			f.RecordOutage(f.now, f.now.Add(time.Minute))
			id := f.hold(Request{Amount: 1})
			f.advance(signingTimeout)
			f.answer(id, api.StatusRefused, api.ReasonExpired)
		}},
		{"an unknown outcome after a recovery", "", "", nil, endAsUnknown(api.StatusFailed, api.ReasonOutcomeUnknown)},
		{"an unknown outcome without a recovery", "P5", "outcome_unknown", nil, endAsUnknown(api.StatusFailed, "")},
		{"an unknown outcome as a refusal", "P5", "outcome_unknown", nil, endAsUnknown(api.StatusRefused, api.ReasonOutcomeUnknown)},
		{"an early unknown outcome", "P5", "had an unknown outcome after 1s", nil, giveUpAtOnce(2 * time.Second)},
		{"an unknown outcome in an outage", "", "", nil, giveUpAtOnce(time.Millisecond)},
		{"exactly 2 s", "", "", nil, waitWithOutage(MaxWait, -2, -1)},
		{"above 2 s", "P5", "without an outage", nil, waitWithOutage(MaxWait+1, -2, -1)},
		{"2 s on each side of an outage", "", "", nil, waitWithOutage(10*time.Second, 2*time.Second, 8*time.Second)},
		{"slow after an outage", "P5", "without an outage", nil, waitWithOutage(10*time.Second, 0, 7*time.Second)},
		{"a listed payee refused", "P5", "payee_not_allowed", nil, refuseFor(api.ReasonPayeeNotAllowed)},
		{"an unprovoked disagreement", "P5", "signer_disagreement", nil, refuseFor(api.ReasonSignerDisagreement)},
		{"a rejection that nobody sent", "P5", "approval_rejected", nil, refuseFor(api.ReasonApprovalRejected)},
		{"a cap that the policy lacks", "P5", "no such limit", nil, refuseFor(api.ReasonMonthlyCapExceeded)},
		{"refused with exactly enough room", "P5", "at most 0.001000 of 0.001000", nil, func(f *fixture) {
			signAmounts(0, 500, 499)(f)
			f.refuse(Request{Amount: 1}, api.ReasonDailyCapExceeded)
			f.sign(Request{Amount: 1})
		}},
		{"room taken by an unknown outcome", "", "", nil, refuseAfterUnknown(false)},
		{"room that an absent request did not take", "P5", "at most", nil, refuseAfterUnknown(true)},
		{"expired in an outage", "P5", "expired", nil, expireAfter(time.Minute, time.Minute+MaxWait)},
		{"abandoned after an outage", "", "", nil, expireAfter(signingTimeout, 2*signingTimeout)},
		{"expired without an outage", "P5", "expired", nil, expireAfter(0, 2*signingTimeout)},
		{"approved after an outage", "", "", nil, approveAfter(signingTimeout)},
		{"approved without an outage", "P5", "waited for approvals", nil, approveAfter(0)},
		{"bytes rejected after valid_until", "", "", nil, rejectAfter(api.ProblemTransactionRejected, signingTimeout)},
		{"bytes rejected before valid_until", "P5", "transaction_rejected", nil, rejectAfter(api.ProblemTransactionRejected, MaxWait)},
		{"an old blockhash rejected", "", "", nil, rejectAsInvalid(api.ChainSolana, blockhashLifetime)},
		{"a recent blockhash rejected", "P5", "invalid_request", nil, rejectAsInvalid(api.ChainSolana, blockhashLifetime-2*time.Second)},
		{"Base bytes rejected like a blockhash", "P5", "invalid_request", nil, rejectAsInvalid(api.ChainBase, blockhashLifetime)},
		{"a blockhash with valid_until rejected as invalid", "P5", "invalid_request", nil, rejectAfter(api.ProblemInvalidRequest, blockhashLifetime)},
		{"an approval that no tier requires", "P5", "waited for approvals", nil, func(f *fixture) { f.hold(Request{Amount: 1}) }},
		{"a conflict without a rival", "P5", "no other content", nil, func(f *fixture) {
			f.RecordAnswer(f.send(Request{Amount: 1}), f.buildProblem(api.ProblemRequestIDConflict))
		}},
		{"a 403 for an agent", "P5", "403", nil, func(f *fixture) { f.RecordAnswer(f.send(Request{Amount: 1}), f.buildProblem(api.ProblemForbidden)) }},
		{"a 403 in the interval of many others", "P5", "403", nil, func(f *fixture) { f.rejectReturningAgent(101, 4*time.Second) }},
		{"a 403 in the interval of few others", "P5", "403", nil, func(f *fixture) { f.rejectReturningAgent(100, 4*time.Second) }},
		{"a 403 after the interval of many others", "P5", "403", nil, func(f *fixture) { f.rejectReturningAgent(101, 5*time.Second) }},
		{"a 403 for a copy that a removed agent signed", "", "", nil, func(f *fixture) { f.rejectRepeatedPayment(true) }},
		{"a 403 for a retry that a restored agent signed", "P5", "403", nil, func(f *fixture) { f.rejectRepeatedPayment(false) }},
		{"a 403 for a removed agent", "", "", nil, func(f *fixture) {
			f.editWallet(func(p *api.WalletPolicy) { p.Agents = nil })
			f.RecordAnswer(f.send(Request{Amount: 1}), f.buildProblem(api.ProblemForbidden))
		}},
	})
}

// rejectReturningAgent rejects rejectionCount payments of a removed agent, and one more at delay after it has its role again.
func (f *fixture) rejectReturningAgent(rejectionCount int, delay time.Duration) {
	f.editWallet(func(p *api.WalletPolicy) { p.Agents = nil })
	for range rejectionCount {
		f.RecordAnswer(f.send(Request{Amount: 1}), f.buildProblem(api.ProblemForbidden))
	}
	f.editWallet(func(p *api.WalletPolicy) { p.Agents = []api.Key{agentKey} })
	f.advance(delay)
	f.RecordAnswer(f.send(Request{Amount: 1}), f.buildProblem(api.ProblemForbidden))
}

// rejectRepeatedPayment rejects a removed agent's payment, and again after the agent has its role back.
func (f *fixture) rejectRepeatedPayment(hasSameSignature bool) {
	f.editWallet(func(p *api.WalletPolicy) { p.Agents = nil })
	id, first := f.send(Request{Amount: 1}), f.buildProblem(api.ProblemForbidden)
	f.RecordAnswer(id, first)
	f.editWallet(func(p *api.WalletPolicy) { p.Agents = []api.Key{agentKey} })
	second := f.buildProblem(api.ProblemForbidden)
	if hasSameSignature {
		second.SignedAt = first.Sent
	}
	f.RecordAnswer(id, second)
}

func TestRateCountsReservationsThatNoOutageInterrupted(t *testing.T) {
	limitRate := func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.PaymentsPerMinute = new(uint32(1)) }
	// The second payment is reserved beside the first, which is signed after delay.
	reserveTwice := func(delay time.Duration) func(*fixture) {
		return func(f *fixture) {
			start := f.now
			first := f.answer(f.send(Request{Amount: 1}), api.StatusSigning, "")
			second := f.answer(f.send(Request{Amount: 1}), api.StatusSigning, "")
			f.RecordCancellation(second, f.tick())
			f.answer(second, api.StatusRefused, api.ReasonCanceled)
			f.advance(delay)
			f.answer(first, api.StatusSigned, "")
			f.RecordOutage(start, f.now)
		}
	}
	runScenarios(t, []scenario{
		{"too short for an interruption", "P2", "was reserved", limitRate, reserveTwice(0)},
		{"long enough for an interruption", "", "", limitRate, reserveTwice(MaxWait)},
	})
}

func TestViolationsAreCountedBeyondTheList(t *testing.T) {
	f := newFixture(newBusinessPolicy(), newWalletPolicy())
	const count = 3 * MaxViolationsPerPromise
	for range count {
		f.refuse(Request{Amount: 1}, api.ReasonWalletFrozen)
	}
	result := checkHistory(f.History)
	if len(result.Violations) != MaxViolationsPerPromise || result.ViolationCounts[P5] != count || result.WronglyRefused != count {
		t.Errorf("%d listed, counts %v, %d wrongly refused; expected %d listed of %d",
			len(result.Violations), result.ViolationCounts, result.WronglyRefused, MaxViolationsPerPromise, count)
	}
}

func TestRecordSize(t *testing.T) {
	if size := unsafe.Sizeof(record{}); size > 160 {
		t.Errorf("a record takes %d bytes, expected at most 160", size)
	}
}

// BenchmarkCheck checks one wallet that is refused at its cap for most of the run, the worst case
// for the cap checks. Signature verification is a fixed cost on top.
func BenchmarkCheck(b *testing.B) {
	const paymentCount = 1_000_000
	f := newFixture(newBusinessPolicy(), newWalletPolicy())
	signAmounts(0, 500, 500)(f)
	for range paymentCount {
		f.refuse(Request{Amount: 1}, api.ReasonDailyCapExceeded)
	}
	for b.Loop() {
		if result := checkHistory(f.History); len(result.Violations) > 0 {
			b.Fatal(result.Violations[0])
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/paymentCount, "ns/payment")
}
