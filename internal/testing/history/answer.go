package history

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/bits"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Answer is the response to one call. Exactly one of Payment and Problem is set.
type Answer struct {
	Sent, Received Time
	Payment        *api.Payment
	Problem        *api.Problem
	// SignedAt is when a PUT was signed, if that preceded Sent.
	SignedAt Time
	// ValidUntil is the api.ValidUntilParameter of a PUT, or zero.
	ValidUntil Time
}

// RecordAnswer records the response to a PUT of the payment. Record every response, including those
// to hedged calls that lost the race.
func (h *History) RecordAnswer(id PaymentID, answer Answer) {
	r := h.payments.lock(id)
	defer h.payments.unlock(id)
	if answer.Payment != nil {
		if intent := answer.Payment.Intent; !h.matchesIntent(r, intent) {
			h.violations.add(P1, "%s was answered with another intent: %s to %s", h.labelPayment(r), intent.Amount, intent.Payee)
			return
		}
		h.mergePayment(r, answer)
		return
	}
	switch answer.Problem.Code {
	case api.ProblemOverloaded, api.ProblemQuotaExceeded, api.ProblemUnavailable: // The outcome is unknown.
	case api.ProblemRequestIDConflict:
		h.mergeConflict(r, answer.Received)
	default:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.problems = append(h.problems, problem{id, interval{answer.Sent, answer.Received}, cmp.Or(answer.SignedAt, answer.Sent), answer.ValidUntil, *answer.Problem})
	}
}

// RecordRead records the response to a GET, a DELETE or a decision. These name only the request ID,
// so they may show the content that won a conflict.
func (h *History) RecordRead(id PaymentID, answer Answer) {
	r := h.payments.lock(id)
	defer h.payments.unlock(id)
	switch {
	case answer.Payment != nil && h.matchesIntent(r, answer.Payment.Intent):
		h.mergePayment(r, answer)
	case answer.Payment != nil:
		h.mergeConflict(r, answer.Received)
	case answer.Problem.Code == api.ProblemNotFound && min(r.acceptedBy, r.finalizedBy) < answer.Sent:
		h.violations.add(P3, "%s was %s, but a call sent at %s did not find it", h.labelPayment(r), r.state, answer.Sent)
	}
}

// RecordAbsence records that a read did not find the payment at a time when no earlier PUT could
// still take effect. Without it, the checker must assume that the payment may count against its caps.
func (h *History) RecordAbsence(id PaymentID) {
	r := h.payments.lock(id)
	defer h.payments.unlock(id)
	if r.state == StateUnknown {
		r.state = StateAbsent
	}
}

// problem is an error response to a PUT that needs an explanation.
type problem struct {
	payment    PaymentID
	call       interval
	signedAt   Time
	validUntil Time
	api.Problem
}

func (h *History) matchesIntent(r *record, intent api.Intent) bool {
	return intent.Amount == r.amount && intent.Payee == h.payees.get(r.payee) && intent.Asset == api.AssetUSDC
}

func (h *History) mergeConflict(r *record, received Time) {
	if r.isAccepted() {
		h.violations.add(P3, "%s is %s, but another answer gives its request ID to another content", h.labelPayment(r), r.state)
		return
	}
	r.state, r.finalizedBy = StateConflict, min(r.finalizedBy, received)
}

// mergePayment folds an answer into r, and reports any contradiction with earlier answers.
func (h *History) mergePayment(r *record, answer Answer) {
	payment := answer.Payment
	createdAt := convertTime(payment.CreatedAt)
	switch {
	case r.state == StateConflict:
		h.violations.add(P3, "%s had a request ID conflict, but another answer says %s", h.labelPayment(r), payment.Status)
		return
	case r.isAccepted() && createdAt != r.createdAt:
		h.violations.add(P3, "%s was created twice, at %s and at %s", h.labelPayment(r), r.createdAt, createdAt)
	}
	r.createdAt, r.acceptedBy = createdAt, min(r.acceptedBy, answer.Received)

	if payment.Status.IsFinal() {
		h.mergeFinal(r, answer)
		return
	}
	if r.finalizedBy < answer.Sent {
		h.violations.add(P3, "%s was %s by %s, but a call sent at %s found it %s",
			h.labelPayment(r), r.state, r.finalizedBy, answer.Sent, payment.Status)
		return
	}
	r.state = max(r.state, StateOpen)
	if payment.Status != api.StatusSigning { // A signing payment may be sealed already.
		r.awaitingAt = max(r.awaitingAt, answer.Sent)
		r.wasPending = r.wasPending || payment.Status == api.StatusPendingApproval
		r.wasApproved = r.wasApproved || payment.Status == api.StatusApproved
	}
}

func (h *History) mergeFinal(r *record, answer Answer) {
	payment := answer.Payment
	merged := *r
	merged.decidedAt = convertTime(payment.DecidedAt)
	merged.businessVersion = uint32(payment.PolicyVersion.Business)
	merged.walletVersion = uint32(payment.PolicyVersion.Wallet)
	merged.signature = [maxSignatureSize]byte{}
	merged.signatureSize = uint8(min(len(payment.Signature), maxSignatureSize+1))
	copy(merged.signature[:], payment.Signature)
	signers := collectSigners(payment.Signers)
	merged.sealChecksum = crc32.Update(uint32(signers), crc32.IEEETable, payment.ApprovalDigest[:])
	merged.reason = 0
	if payment.Reason != nil {
		merged.reason = h.internReason(payment.Reason.Code)
	}
	switch payment.Status {
	case api.StatusSigned:
		merged.state = StateSigned
	case api.StatusFailed:
		merged.state = StateFailed
	default:
		merged.state = StateRefused
	}

	if !r.state.IsFinal() {
		*r = merged
		h.checkSealFields(r, payment, signers)
	} else if merged != *r {
		h.violations.add(P3, "%s has two final answers: first %s, then %s", h.labelPayment(r), h.describeFinal(r), h.describeFinal(&merged))
	}
	r.finalizedBy = min(r.finalizedBy, answer.Received)
}

// collectSigners returns the set of operators as bits, or 0 unless they are three distinct ones from 1 to 5.
func collectSigners(signers []int) uint8 {
	var set uint8
	for _, signer := range signers {
		if signer >= 1 && signer <= 5 {
			set |= 1 << signer
		}
	}
	if len(signers) != 3 || bits.OnesCount8(set) != 3 {
		return 0
	}
	return set
}

// checkSealFields checks the fields of a final answer that the record does not keep.
func (h *History) checkSealFields(r *record, payment *api.Payment, signers uint8) {
	if r.state != StateSigned {
		if r.signatureSize != 0 {
			h.violations.add(P1, "%s is %s, but has a signature", h.labelPayment(r), r.state)
		}
		return
	}
	if signers == 0 || payment.ApprovalDigest == (api.Hash{}) {
		h.violations.add(P1, "%s has signers %v and approval digest %s, expected three distinct operators and a digest",
			h.labelPayment(r), payment.Signers, payment.ApprovalDigest)
	}
	var buffer [len(time.DateOnly)]byte
	if day := r.decidedAt.toUTC().AppendFormat(buffer[:0], time.DateOnly); string(day) != payment.Day {
		h.violations.add(P2, "%s was sealed at %s, but charged to day %q", h.labelPayment(r), r.decidedAt, payment.Day)
	}
}

func (h *History) describeFinal(r *record) string {
	return fmt.Sprintf("%s (reason %q, signature %x, seal checksum %08x, policy version %d/%d, decided %s)", r.state,
		h.getReason(r.reason), r.getSignature(), r.sealChecksum, r.businessVersion, r.walletVersion, r.decidedAt)
}

// getSignature returns nil for a signature that was too long to keep.
func (r *record) getSignature() []byte {
	if r.signatureSize > maxSignatureSize {
		return nil
	}
	return r.signature[:r.signatureSize]
}
