package main

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	// transactionLifetime is the time from the build of a payment's bytes to their valid_until.
	transactionLifetime = 35 * time.Second
	maxBuildCount       = 3
)

// operations has the implementation of each operation that a plan can name.
var operations = map[string]func(*task){
	"pay":            func(t *task) { t.payIntent(t.drawIntent()) },
	"unlisted_payee": func(t *task) { t.payIntent(intent{"USDC", derivePayee(t.wallet.chain, payeeCount), cent}) },
	"denied_payee":   func(t *task) { t.payIntent(intent{"USDC", t.Plan.Deny.Payees[t.wallet.chain], cent}) },
	"over_limit":     func(t *task) { t.payIntent(intent{"USDC", t.wallet.payees[1], perPaymentLimit + 1}) },
	"forged_payee":   (*task).payForgedPayee,
	"unknown_agent":  (*task).payAsUnknownAgent,
	"retry":          withEarlierPayment(func(t *task, earlier sentPayment) { t.putPayment(earlier) }),
	"conflict":       withEarlierPayment((*task).sendConflict),
	"reused_bytes":   withEarlierPayment((*task).reuseBytes),
	"concurrent":     (*task).payConcurrentCopies,
	"approval":       (*task).payWithApproval,
	"last_cent":      (*task).raceForLastCent,
	"read_payment": withEarlierPayment(func(t *task, earlier sentPayment) {
		t.sendCall(t.wallet.agent, t.wallet.newPaymentCall(getPayment, earlier.id))
	}),
	"read_wallet":     func(t *task) { t.sendCall(t.wallet.agent, t.wallet.newCall(getWallet)) },
	"read_business":   (*task).readBusiness,
	"edit":            (*task).editWallet,
	"restriction":     (*task).raceWithRestriction,
	"rotation":        (*task).raceWithRotations,
	"reader":          (*task).actAsReader,
	"freeze_wallet":   func(t *task) { t.freezeAndLift(&t.wallet.policyState) },
	"freeze_business": func(t *task) { t.freezeAndLift(&t.wallet.business.policyState) },
}

// A task is one run of an operation. It makes one call at a time.
type task struct {
	*recorder
	id        string
	scheduled time.Duration // When the next call is due: at the arrival, and then at the previous call's answer.
	wallet    *walletState
	random    *rand.Rand
}

func (r *recorder) newTask() *task { return &task{recorder: r, scheduled: r.getTime()} }

func (t *task) sendCall(key ed25519.PrivateKey, request call) *attempt {
	return t.sendScheduled(t.signCall(key, request))
}

func (t *task) sendScheduled(signed call) *attempt {
	signed.Scheduled = t.scheduled
	answer := t.sendSigned(signed)
	t.scheduled = t.getTime()
	return answer
}

func (t *task) delayNextCall(delay time.Duration) {
	time.Sleep(delay)
	t.scheduled += delay
}

// withEarlierPayment runs operation on one of the wallet's payments. It prefers recent ones, which may still be open.
func withEarlierPayment(operation func(*task, sentPayment)) func(*task) {
	return func(t *task) {
		t.wallet.mutex.Lock()
		payments := t.wallet.payments
		t.wallet.mutex.Unlock()
		if count := int64(len(payments)); count > 0 {
			operation(t, payments[count-drawLogUniform(t.random, 1, count+1)])
		}
	}
}

func (t *task) drawIntent() intent {
	value := drawLogUniform(t.random, int64(cent), int64(approvalAbove)+1)
	return intent{"USDC", t.wallet.payees[t.random.IntN(payeeCount)], amount(value)}
}

// buildPayment returns a valid payment with the task's ID. Each variant has other bytes.
func (t *task) buildPayment(transfer intent, variant string) sentPayment {
	transaction, err := buildTransaction(t.Manifest.Base, t.wallet.chain, t.wallet.address, transfer, t.id+variant, t.getWallTime())
	if err != nil {
		panic(fmt.Errorf("build a transaction from address %q: %w", t.wallet.address, err))
	}
	return sentPayment{id: t.id, request: paymentRequest{transfer, transaction}}
}

func (t *task) putPayment(sent sentPayment) *attempt {
	return t.sendCall(t.wallet.agent, t.wallet.newPut(sent))
}

func (t *task) putNewPayment(sent sentPayment) *attempt {
	t.wallet.addPayment(sent)
	return t.putPayment(sent)
}

// payIntent sends valid_until for half of the payments, and replaces bytes that an outage has made too old.
func (t *task) payIntent(transfer intent) *attempt {
	sent, hasValidUntil := t.buildPayment(transfer, ""), t.random != nil && t.random.IntN(2) == 0
	var rejection problem
	for count := 1; ; count++ {
		if hasValidUntil {
			sent.validUntil = max(t.getWallTime().UnixMilli(), rejection.ClusterTime) + transactionLifetime.Milliseconds()
		}
		answer := t.putNewPayment(sent)
		if answer.Status != http.StatusBadRequest || count == maxBuildCount || json.Unmarshal(answer.Body, &rejection) != nil {
			return answer
		}
		sent = t.buildPayment(transfer, fmt.Sprint("replacement", count))
	}
}

// payForgedPayee sends bytes that pay another listed payee, so that only their comparison with the intent can refuse them.
func (t *task) payForgedPayee() {
	sent := t.buildPayment(intent{"USDC", t.wallet.payees[1], cent}, "")
	sent.request.Intent.Payee, sent.forged = t.wallet.payees[2], true
	t.putNewPayment(sent)
}

func (t *task) payAsUnknownAgent() {
	keys, _ := generateKeys(1)
	t.sendCall(keys[0], t.wallet.newPut(t.buildPayment(t.drawIntent(), "")))
}

// sendConflict sends other bytes under a used request ID, half of the time with another intent too.
func (t *task) sendConflict(earlier sentPayment) {
	transfer := earlier.request.Intent
	transfer.Amount += amount(t.random.IntN(2))
	sent := t.buildPayment(transfer, "")
	sent.id = earlier.id
	t.putPayment(sent)
}

func (t *task) reuseBytes(earlier sentPayment) {
	earlier.id, earlier.validUntil = t.id, 0
	t.putNewPayment(earlier)
}

// payConcurrentCopies sends three requests with one new ID at once, two of which are equal.
func (t *task) payConcurrentCopies() {
	variants := []sentPayment{t.buildPayment(t.drawIntent(), ""), t.buildPayment(t.drawIntent(), "other")}
	t.wallet.addPayment(variants[0])
	t.runConcurrently(3, func(child *task, index int) { child.putPayment(variants[index%2]) })
}

// runConcurrently runs count copies of the task, which have no source of randomness.
func (t *task) runConcurrently(count int, run func(child *task, index int)) {
	var running sync.WaitGroup
	for index := range count {
		child := *t
		child.random = nil
		running.Go(func() { run(&child, index) })
	}
	running.Wait()
}

// payWithApproval sends a payment that needs two approvers, and tries to get it signed with two approvals by one
// of them. It then rejects the payment, cancels it, leaves it open, replays a retracted approval or, most often,
// completes it with new bytes.
func (t *task) payWithApproval() {
	transfer := t.drawIntent()
	transfer.Amount = approvalAbove + 1
	if t.payIntent(transfer).Status != http.StatusAccepted {
		return
	}
	sendDecision := func(approverIndex int, decision, previous string) (signed call, decided payment) {
		request := t.wallet.newPaymentCall(decidePayment, t.id)
		if request.Body = encodeJSON(decisionRequest{decision, transfer}); previous != "" {
			request.Query = "previous=" + previous
		}
		signed = t.signCall(t.wallet.business.approvers[approverIndex], request)
		_ = json.Unmarshal(t.sendScheduled(signed).Body, &decided) // The checker reports a malformed answer.
		t.delayNextCall(200 * time.Millisecond)
		return signed, decided
	}
	approval, approved := sendDecision(0, "approve", "")
	sendDecision(0, "approve", "")
	_, approved = sendDecision(0, "approve", approved.DecisionIDs[approval.Key]) // This one takes effect, and must not count twice.
	renewed := t.buildPayment(transfer, "renewed")
	switch t.random.IntN(8) {
	case 0:
		sendDecision(1, "reject", "")
	case 1:
		t.sendCall(t.wallet.agent, t.wallet.newPaymentCall(cancelPayment, t.id))
	case 2:
		// The payment keeps its one approval and its reservation until the final reads.
	case 3:
		sendDecision(0, "retract", approved.DecisionIDs[approval.Key])
		t.sendScheduled(approval)
		fallthrough
	default:
		sendDecision(1, "approve", "")
	}
	t.putPayment(renewed)
}

// raceForLastCent creates a business with one of the twelve limits, uses all but one cent or one payment of it,
// and then sends eight payments at once.
func (t *task) raceForLastCent() {
	wallets := []*walletState{newWalletState("first", t.wallet.chain, &t.Plan), newWalletState("second", t.wallet.chain, &t.Plan)}
	business := t.newOwnBusiness(wallets...)
	limited := &wallets[0].policy
	var agent agentLimits
	var group groupLimits
	caps := []*amount{
		&business.policy.DailyCap, &limited.DailyCap, &limited.PayeeDailyCap, &limited.MonthlyCap, &limited.RollingCap,
		&limited.UnlistedPayees.DailyCap, &agent.DailyCap, &agent.TotalCap, &business.policy.MonthlyCap, &group.DailyCap, &group.MonthlyCap,
	}
	if index := t.random.IntN(len(caps) + 1); index < len(caps) {
		*caps[index] = dollar
	} else {
		limited.PaymentsPerMinute = 2
	}
	hasUnlistedCap := limited.UnlistedPayees.DailyCap > 0
	if hasUnlistedCap {
		limited.Payees, limited.UnlistedPayees.PerPaymentLimit = limited.Payees[1:], dollar-cent
	} else if agent != (agentLimits{}) {
		limited.AgentLimits = map[string]agentLimits{limited.Agents[0]: agent}
	}
	isShared := business.policy.DailyCap+business.policy.MonthlyCap > 0 || group != groupLimits{}
	if group != (groupLimits{}) {
		business.policy.Groups, limited.Group, wallets[1].policy.Group = map[string]groupLimits{"team": group}, "team", "team"
	}
	if t.createBusiness(business) != nil {
		return // The record has the failed call.
	}
	t.wallet = wallets[0]
	if hasUnlistedCap { // Neither a payment above its limit nor one to a listed payee may use that cap.
		t.runConcurrently(2, func(child *task, index int) {
			child.id = fmt.Sprintf("%s-outside-%d", t.id, index)
			child.payIntent(intent{"USDC", t.wallet.payees[index], dollar - cent + 1})
		})
	}
	t.payIntent(intent{"USDC", t.wallet.payees[0], dollar - cent})
	t.runConcurrently(8, func(child *task, index int) {
		child.id = fmt.Sprintf("%s-%d", t.id, index)
		if isShared {
			child.wallet = wallets[index%2]
		}
		child.payIntent(intent{"USDC", t.wallet.payees[0], cent})
	})
}

func (t *task) readBusiness() {
	b := t.wallet.business
	t.sendCall(b.admins[0], b.newCall(getBusiness))
	t.sendCall(b.admins[0], b.newCall(getBudget))
}
