package main

// This file checks P1 (every signature is approved) and P3 (a payment has one durable outcome).

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"time"
)

// hasContent reports whether the payment is stored with the intent and the bytes of the submission.
func (p *paymentHistory) hasContent(s submission) bool {
	return s.Intent == p.Intent && bytes.Equal(s.Transaction, p.Transaction)
}

func (p *paymentHistory) isUnlisted() bool {
	return !slices.Contains(p.walletPolicy.Payees, p.Intent.Payee)
}

// listBrokenRules returns the refusal codes that apply to the payment whatever other payments did.
func (p *paymentHistory) listBrokenRules() (codes []string) {
	addIf := func(broken bool, code string) {
		if broken {
			codes = append(codes, code)
		}
	}
	addIf(p.businessPolicy.Frozen, "business_frozen")
	addIf(p.walletPolicy.Frozen, "wallet_frozen")
	addIf(slices.ContainsFunc(p.submissions, func(s submission) bool { return s.Forged && p.hasContent(s) }), "transaction_mismatch")
	unlistedLimit := p.walletPolicy.UnlistedPayees.PerPaymentLimit
	addIf(p.isUnlisted() && unlistedLimit == 0, "payee_not_allowed")
	addIf(p.isUnlisted() && unlistedLimit > 0 && p.Intent.Amount > unlistedLimit, "unlisted_limit_exceeded")
	addIf(p.Intent.Amount > p.walletPolicy.PerPaymentLimit, "per_payment_limit_exceeded")
	return codes
}

// isDeniedBy reports whether the operator has a deny rule that matches the payment.
func (h *history) isDeniedBy(p *paymentHistory, operator int) bool {
	return p.Intent.Payee == h.Plan.Deny.Payees[p.wallet.chain] && slices.Contains(h.Plan.Deny.Operators, operator)
}

// hasSentRetraction reports whether approver had sent a retraction by time at. The recorder never approves after one.
func (p *paymentHistory) hasSentRetraction(approver string, at time.Duration) bool {
	return slices.ContainsFunc(p.retractions, func(c *call) bool { return c.Key == approver && c.getSendTime() <= at })
}

// mayHaveOtherDecision reports whether, by time at, the key of decision can have had a decision that its query does not name.
func (p *paymentHistory) mayHaveOtherDecision(decision *call, at time.Duration) bool {
	if decision.Query != "" { // Only a retraction follows a named approval.
		return slices.Contains(p.approvals, decision) && p.hasSentRetraction(decision.Key, at)
	}
	mayHaveTakenEffect := func(a *attempt) bool { return a.Start <= at && a.Status != http.StatusConflict }
	return p.hasSentRetraction(decision.Key, at) || slices.ContainsFunc(p.approvals, func(c *call) bool {
		return c.Key == decision.Key && c.Signature != decision.Signature && slices.ContainsFunc(c.Attempts, mayHaveTakenEffect)
	})
}

// isRetracted reports whether an answer to approver's retraction showed that the payment still waited.
func (p *paymentHistory) isRetracted(approver string) bool {
	return slices.ContainsFunc(p.views, func(seen view[payment]) bool {
		return seen.call.Key == approver && seen.value.isWaiting() && slices.Contains(p.retractions, seen.call)
	})
}

func (h *history) checkSignature(p *paymentHistory) {
	if !verifyTransaction(p.wallet.chain, p.wallet.address, p.Transaction, p.Signature) {
		h.addViolation("P1.signature", p, "signature %x does not verify for address %s", p.Signature, p.wallet.address)
	}
	if !slices.ContainsFunc(p.submissions, func(s submission) bool {
		return p.hasContent(s) && (s.ValidUntil == 0 || p.DecidedAt.UnixMilli() < s.ValidUntil)
	}) {
		h.addViolation("P1.valid_until", p, "no agent asked to have its bytes signed at %v", p.DecidedAt)
	}
	signers := slices.Compact(slices.Sorted(slices.Values(p.Signers)))
	if len(p.Signers) != threshold || len(signers) != threshold || signers[0] < 1 || signers[threshold-1] > len(h.Manifest.Operators) {
		h.addViolation("P1.signers", p, "signers %v are not three distinct operators", p.Signers)
	}
	if slices.ContainsFunc(signers, func(operator int) bool { return h.isDeniedBy(p, operator) }) {
		h.addViolation("P1.deny_rule", p, "one of the signers %v denies payee %s", signers, p.Intent.Payee)
	}
	if codes := p.listBrokenRules(); len(codes) > 0 {
		h.addViolation("P1.policy", p, "it is signed despite %v under versions %+v", codes, p.PolicyVersion)
	}
	approvers := map[string]bool{}
	for _, approval := range p.approvals {
		if approval.getSendTime() <= p.confirmed && !p.isRetracted(approval.Key) && slices.Contains(p.businessPolicy.Approvers, approval.Key) {
			approvers[approval.Key] = true
		}
	}
	for _, tier := range p.walletPolicy.Approvals {
		if p.Intent.Amount > tier.Above && len(approvers) < tier.Required {
			h.addViolation("P1.approvals", p, "%d of %d approvers had sent an approval", len(approvers), tier.Required)
		}
	}
}

// checkSubmissions checks that an agent sent the stored content, that other content gets 409, and that only other content does.
func (h *history) checkSubmissions(p *paymentHistory) {
	isFromAgent := func(s submission) bool {
		return p.hasContent(s) && (slices.Contains(p.walletPolicy.Agents, s.Key) || p.isRefused() && h.mayBeAgent(s.call, p.confirmed, true))
	}
	if !slices.ContainsFunc(p.submissions, isFromAgent) {
		h.addViolation("P1.content", p, "no agent sent its intent %+v with its bytes", p.Intent)
	}
	mayHaveBeenApproved := len(p.approvals) > 0 || h.sumExcusedTime(p.sent, p.confirmed) >= signingExpiry-latencyLimit
	for _, s := range p.submissions {
		for _, answer := range s.Attempts {
			// An approved payment takes new bytes, so its last bytes bind only attempts that start once it is final.
			mayHaveOtherBytes := mayHaveBeenApproved && answer.Start <= p.confirmed &&
				slices.ContainsFunc(p.submissions, func(other submission) bool { return other.Intent == p.Intent && !p.hasContent(other) })
			switch answer.Status {
			case http.StatusConflict:
				if p.hasContent(s) && !mayHaveOtherBytes {
					h.addViolation("P3.wrong_conflict", s.call, "the stored content got 409: %s", answer.Body)
				}
			case http.StatusOK, http.StatusAccepted, http.StatusUnprocessableEntity:
				isEarlierContent := mayHaveOtherBytes && s.Intent == p.Intent && answer.Status == http.StatusAccepted
				if !p.hasContent(s) && !isEarlierContent {
					h.addViolation("P3.missed_conflict", s.call, "other content than the stored one got %d", answer.Status)
				}
			}
		}
	}
}

// hasOutcome reports whether other equals the payment in all but the transaction, which some answers omit.
func (p *paymentHistory) hasOutcome(other payment) bool {
	if other.Transaction == nil {
		other.Transaction = p.Transaction
	}
	return reflect.DeepEqual(p.payment, other)
}

func (h *history) checkViews(p *paymentHistory) {
	for index, seen := range p.views {
		switch {
		case seen.value.isFinal() && !p.hasOutcome(seen.value):
			h.addViolation("P3.outcome_changed", seen.call, "got %s after %s", seen.Body, encodeJSON(p.payment))
		case !seen.value.isFinal() && seen.Start > p.confirmed:
			h.addViolation("P3.reopened", seen.call, "it is %s after it was %s", seen.value.Status, p.Status)
		}
		for _, earlier := range p.views[:index] {
			isMissing := func(key string) bool {
				return !slices.Contains(seen.value.ApprovedBy, key) && !p.hasSentRetraction(key, seen.End)
			}
			if earlier.End < seen.Start && slices.ContainsFunc(earlier.value.ApprovedBy, isMissing) {
				h.addViolation("P3.approval_lost", seen.call, "approved_by is %v after %v", seen.value.ApprovedBy, earlier.value.ApprovedBy)
			}
		}
		if seen.call.Kind == putPayment && seen.Status != putStatusCodes[seen.value.Status] {
			h.addViolation("API.payment_status", seen.call, "status %d for a payment that is %s", seen.Status, seen.value.Status)
		}
		if seen.value.Status == "approved" && seen.value.LatestTimestamp == 0 {
			h.addViolation("API.latest_timestamp", seen.call, "an approved payment has no latest_timestamp")
		}
		h.checkPaymentReceipt(seen)
	}
}

// checkUniqueness checks that no bytes are signed twice, and that no two signatures of the record share a nonce.
func (h *history) checkUniqueness() {
	signedBytes := map[[2]string]*paymentHistory{}
	for _, p := range h.payments {
		if !p.isSigned() {
			continue
		}
		key := [2]string{p.Wallet, string(p.Transaction)}
		if other := signedBytes[key]; other != nil {
			h.addViolation("P3.bytes_signed_twice", p, "it has the bytes of %v", other)
		}
		signedBytes[key] = p
		nonce := p.Signature[:min(32, len(p.Signature))] // R on Solana, and r on Base.
		if other, used := h.nonces.LoadOrStore(string(nonce), p.submissions[0].call); used {
			h.addViolation("P3.nonce_reused", p, "its signature has the nonce of %v", other)
		}
	}
}
