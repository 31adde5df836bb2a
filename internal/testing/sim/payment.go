package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// pollInterval is the time between an agent's PUTs of a payment that waits for approval.
const pollInterval = 300 * time.Millisecond

// transactionLifetime is the time from the build of a payment's bytes to their valid_until. It is the SDKs' longest,
// which they use on Base. It exceeds the signing timeout, so an outage can also restart a signing with the same bytes.
const transactionLifetime = 35 * time.Second

// payment is one content under one request ID.
type payment struct {
	id        history.PaymentID
	wallet    *wallet
	requestID string
	body      api.PaymentRequest
	transfer  chain.Transfer
	// validUntil is the api.ValidUntilParameter of body, or zero. replacementCount is the number of its predecessors.
	validUntil       int64
	replacementCount int
	// isAwaitingApproval says that an answer has shown the payment pending.
	isAwaitingApproval bool
	// hasRival says that another content has been sent under the same request ID.
	hasRival bool
	// answer is the latest answer that showed the payment.
	answer *api.Payment
}

func (p *payment) getPath() string { return p.wallet.getPath() + "/payments/" + p.requestID }

// newPayment records a payment without sending it. Of request, the caller sets Payee, Amount and any of
// Defect (the bytes then pay someone else), ToleratedReason and ConflictsWith.
func (w *world) newPayment(paying *wallet, request history.Request) *payment {
	p := &payment{wallet: paying, requestID: fmt.Sprint("p", len(w.payments)+1)}
	if request.ConflictsWith != 0 {
		p.requestID = w.payments[request.ConflictsWith-1].requestID
	}
	p.transfer = chain.Transfer{Wallet: paying.address, Payee: request.Payee, Amount: request.Amount}
	if request.Defect != "" {
		p.transfer.Payee = w.drawAddress(paying.address.Chain)
	}
	p.body.Intent = api.Intent{Asset: api.AssetUSDC, Payee: request.Payee, Amount: request.Amount}
	p.body.Transaction = chainModels[paying.address.Chain].buildTransaction(p.transfer, p.requestID, w.getUnixMilli())
	request.Wallet, request.Agent, request.Sent = paying.id, w.credentials.agent.key, w.getTime()
	request.ToleratedReason = cmp.Or(request.ToleratedReason, w.toleratedReason)
	p.id = w.history.AddPayment(request)
	w.payments = append(w.payments, p)
	return p
}

func (w *world) signPayment(p *payment) *logformat.Request {
	target := p.getPath()
	if p.validUntil != 0 {
		target += fmt.Sprintf("?%s=%d", api.ValidUntilParameter, p.validUntil)
	}
	return w.signRequest(w.credentials.agent, "PUT", target, &p.body)
}

// replaceTransaction gives p fresh bytes if problem rejects its current ones as late.
func (w *world) replaceTransaction(p *payment, problem *api.Problem) {
	switch {
	case problem == nil:
		return
	case problem.Code == api.ProblemTransactionRejected && problem.ClusterTime >= p.validUntil:
		p.validUntil = problem.ClusterTime + transactionLifetime.Milliseconds()
	case problem.Code != api.ProblemInvalidRequest || p.replacementCount > 0:
		return
	}
	w.coverage["transaction replaced"]++
	p.body.Transaction = chainModels[p.wallet.address.Chain].buildTransaction(p.transfer, p.requestID, w.getUnixMilli())
	p.replacementCount++
}

// putPayment sends a payment, and calls next, if it is not nil, after the first answer to its latest bytes.
func (w *world) putPayment(p *payment, next func()) {
	start, sent := w.getTime(), *p
	w.submit(w.signPayment(p), func(answer response) {
		if p.replacementCount == sent.replacementCount {
			w.replaceTransaction(p, answer.Problem)
		}
		isReplaced := p.replacementCount != sent.replacementCount
		if p.replacementCount > 0 && answer.Problem != nil && answer.Problem.Code == api.ProblemRequestIDConflict {
			w.getPayment(p) // The conflict may be with its own other bytes.
		} else {
			recorded := w.noteAnswer(p, answer)
			recorded.SignedAt, recorded.ValidUntil = start, history.ConvertMilliseconds(sent.validUntil)
			w.history.RecordAnswer(p.id, recorded)
		}
		if !answer.isFirst {
			return
		}
		if w.history.RecordWait(p.id, start, answer.received); isReplaced {
			w.putPayment(p, next)
		} else if next != nil {
			next()
		}
	})
}

func (w *world) noteAnswer(p *payment, answer response) history.Answer {
	if shown := answer.Payment; shown != nil {
		p.answer = shown
		w.logger.Debug("answer", "payment", p.id, "status", shown.Status, "wait", answer.received.Sub(answer.sent))
		if w.trace.Write(shown.Signature); shown.Status == api.StatusSigned && shown.Intent == p.body.Intent {
			w.monitor.noteSignature(p, shown.Signature)
		}
	}
	return history.Answer{Sent: answer.sent, Received: answer.received, Payment: answer.Payment, Problem: answer.Problem}
}

// completePayment sends a payment until it is final. If it needs approval, an approver acts on it.
func (w *world) completePayment(p *payment) {
	w.putPayment(p, func() {
		if w.history.GetState(p.id) != history.StateOpen {
			return
		}
		if !p.isAwaitingApproval {
			p.isAwaitingApproval = true
			w.schedule(w.drawDuration(pollInterval), func() { w.decidePayment(p) })
		}
		w.schedule(pollInterval, func() { w.completePayment(p) })
	})
}

// decidePayment approves, rejects or cancels a payment, or lets it expire.
func (w *world) decidePayment(p *payment) {
	record := func(answer response) { w.history.RecordRead(p.id, w.noteAnswer(p, answer)) }
	switch w.random.IntN(8) {
	case 0:
	case 1:
		w.history.RecordCancellation(p.id, w.getTime())
		w.submit(w.signRequest(w.credentials.agent, "DELETE", p.getPath(), nil), record)
	case 2:
		w.submit(w.signDecision(p, api.DecisionReject, ""), record)
	case 3:
		w.overtakeDecision(p, record)
	default:
		w.submit(w.signDecision(p, api.DecisionApprove, ""), record)
	}
}

// signDecision also records the decision in the history.
func (w *world) signDecision(p *payment, decision api.Decision, query string) *logformat.Request {
	approver := w.credentials.approver
	w.history.RecordDecision(p.id, approver.key, decision, w.getTime())
	return w.signRequest(approver, "POST", p.getPath()+"/approvals"+query, &api.DecisionRequest{Decision: decision, Intent: p.body.Intent})
}

// overtakeDecision delivers a decision only after its retraction, and then may approve the payment.
func (w *world) overtakeDecision(p *payment, record func(response)) {
	approver, delayed := w.credentials.approver.key, w.signDecision(p, drawItem(w, api.DecisionApprove, api.DecisionReject), "")
	w.submit(w.signDecision(p, api.DecisionRetract, ""), func(retracted response) {
		if record(retracted); !retracted.isFirst || retracted.Payment == nil || retracted.Payment.Status != api.StatusPendingApproval {
			return
		}
		w.history.AcknowledgeRetraction(p.id, approver)
		w.submit(delayed, func(answer response) {
			if record(answer); answer.isFirst && w.drawPercent(70) {
				w.submit(w.signDecision(p, api.DecisionApprove, "?previous="+retracted.Payment.DecisionIDs[approver].String()), record)
			}
		})
	})
}

func (w *world) getPayment(p *payment) {
	owner := p.wallet.business
	w.readBusiness(owner.shard, owner.name, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		outcome.Payment, err = state.GetPayment(w.credentials.agent.key, owner.name, p.wallet.name, p.requestID, now)
		return outcome, err
	}, func(answer response) { w.history.RecordRead(p.id, w.noteAnswer(p, answer)) })
}

func (w *world) arePaymentsFinal() bool {
	for _, p := range w.payments {
		if !w.history.GetState(p.id).IsFinal() {
			return false
		}
	}
	return true
}

// checkHistory holds all that clients have seen against P1 to P5.
func (w *world) checkHistory() {
	result := w.history.Check(history.CheckOptions{
		ListTransactions: func(id history.PaymentID) [][]byte { return [][]byte{w.payments[id-1].body.Transaction} },
		// A node's estimate of a peer's clock is off by up to the delay of a status message.
		ClockError: w.clockError + maxMessageDelay,
	})
	if len(result.Violations) > 0 {
		w.fail("the history has %d violations; the first is %v", len(result.Violations), result.Violations[0])
	}
	for state, count := range result.StateCounts {
		w.coverage["payment "+state.String()] += count
	}
	for reason, count := range result.RefusalCounts {
		w.coverage["refusal "+string(reason)] += count
	}
}
