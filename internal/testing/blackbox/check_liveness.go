package main

// This file checks P5: calls are answered in time, and no fault refuses a valid payment.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	latencyLimit         = 2 * time.Second
	creationLatencyLimit = 12 * time.Second
	maxRecoveryTime      = 10 * time.Second // How long after an outage's end time can still be excused.
	signingExpiry        = 30 * time.Second
	minReplacementTime   = 15 * time.Second // The least time outside outages in which a client can replace unsigned bytes.
	blockhashLifetime    = 30 * time.Second
)

type interval struct{ start, end time.Duration }

// findExcusedIntervals returns the times at which the schedule had removed the quorum and fewer than three operators
// were ready. After the repair, that lasts until three operators are first ready, and at most maxRecoveryTime.
func findExcusedIntervals(recorded *record, outageTimes []float64) (excused []interval, err error) {
	marks := slices.DeleteFunc(slices.Clone(recorded.Schedule.Steps), func(s step) bool { return s.Outage == "" })
	if len(outageTimes) != len(marks) || len(marks)%2 != 0 || !slices.IsSorted(outageTimes) {
		return nil, fmt.Errorf("--outage-times is %v, expected %d ascending times: the start and end of each outage", outageTimes, len(marks))
	}
	convertTime := func(seconds float64) time.Duration { return time.UnixMicro(int64(seconds * 1e6)).Sub(recorded.Start) }
	unready := findUnreadyIntervals(recorded)
	previousEnd := -never
	for outage := range slices.Chunk(outageTimes, 2) {
		start, end := convertTime(outage[0]), convertTime(outage[1])
		for _, span := range unready {
			part := interval{max(span.start, start, previousEnd), min(span.end, end+maxRecoveryTime)}
			if span.start <= end && part.start < part.end {
				excused, previousEnd = append(excused, part), part.end
			}
		}
	}
	return excused, nil
}

// findUnreadyIntervals returns the times at which fewer than three operators had all their nodes ready.
func findUnreadyIntervals(recorded *record) (intervals []interval) {
	slices.SortFunc(recorded.probes, func(a, b *probe) int { return cmp.Compare(a.Start, b.Start) })
	nodeUnready := make([]bool, len(recorded.Nodes))
	hadQuorum := true
	for _, result := range recorded.probes {
		nodeUnready[result.Node] = !result.Ready
		unreadyOperators := map[int]bool{}
		for index, n := range recorded.Nodes {
			if nodeUnready[index] {
				unreadyOperators[n.Operator] = true
			}
		}
		hasQuorum := len(recorded.Manifest.Operators)-len(unreadyOperators) >= threshold
		if hadQuorum && !hasQuorum {
			intervals = append(intervals, interval{result.Start, never})
		} else if !hadQuorum && hasQuorum {
			intervals[len(intervals)-1].end = result.Start
		}
		hadQuorum = hasQuorum
	}
	return intervals
}

func (c *checker) sumExcusedTime(start, end time.Duration) (total time.Duration) {
	for _, span := range c.excused {
		total += max(0, min(end, span.end)-max(start, span.start))
	}
	return total
}

// checkLatency measures a call from its scheduled time to its first answer. A backlog or a 429 excuses nothing.
func (h *history) checkLatency(request *call) {
	answered, lastEnd := never, request.Scheduled
	for _, a := range request.Attempts {
		if lastEnd = max(lastEnd, a.End); a.isAnswer() {
			answered = min(answered, a.End)
		}
	}
	if answered == never {
		h.addViolation("P5.unanswered", request, "none of %d attempts got an answer", len(request.Attempts))
		answered = lastEnd
	}
	group, limit := "other", latencyLimit
	switch request.Kind {
	case putPayment:
		group = h.wallets[request.Wallet].chain
	case createWallets:
		group, limit = string(createWallets), creationLatencyLimit
	}
	wait := answered - request.Scheduled - h.sumExcusedTime(request.Scheduled, answered)
	if wait > limit {
		h.addViolation("P5.slow", request, "it waited %v outside outages, in %d attempts", wait, len(request.Attempts))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.report.LongestWaits[group] = max(h.report.LongestWaits[group], roundSeconds(wait))
	if wait > limit {
		h.report.SlowCallCounts[group]++
		h.report.SlowCallSeconds[int(request.Scheduled.Seconds())]++
	}
}

// checkTransactionRejection requires the bytes that got a 400 to be a duplicate, past their valid_until or,
// without one, to be Solana bytes that were sent a blockhash's lifetime earlier.
func (h *history) checkTransactionRejection(request *call, answer *attempt) {
	expectedCode, expiry := "invalid_request", h.getPayment(request).sent+blockhashLifetime
	if request.ValidUntil != 0 {
		expectedCode, expiry = "transaction_rejected", time.UnixMilli(request.ValidUntil).Sub(h.Start)
	} else if h.wallets[request.Wallet].chain != chainSolana {
		expiry = never
	}
	rejection, isJustified := decodeBody[problem](h, request, answer.Body), answer.End+clockTolerance >= expiry
	// Only the first copy of a rejected request gets a reason.
	if rejection.Reason.Code == "duplicate_transaction" || rejection.Reason.Code == "" && request.ValidUntil != 0 && !isJustified {
		isJustified = h.getPayment(request).mayBeDuplicate(decodeBody[paymentRequest](h, request, request.Body), answer.End)
	}
	if rejection.Code != expectedCode || !isJustified {
		h.addViolation("P5.wrong_rejection", request, "valid bytes got 400: %s", answer.Body)
	}
}

func (h *history) checkRefusal(p *paymentHistory) {
	if !h.isRefusalJustified(p) {
		h.addViolation("P5.wrong_refusal", p, "reason %+v does not apply under versions %+v", p.Reason, p.PolicyVersion)
	}
}

func (h *history) isRefusalJustified(p *paymentHistory) bool {
	for name, rule := range capRules {
		if getRefusalCode(name) == p.Reason.Code && h.mayExceedCap(p, rule) {
			return true
		}
	}
	wasRequested := func(kind callKind) bool {
		return slices.ContainsFunc(h.calls, func(c *call) bool {
			return c.Kind == kind && c.RequestID == p.RequestID && c.Wallet == p.Wallet &&
				c.getSendTime() <= p.confirmed && !slices.Contains(p.approvals, c)
		})
	}
	switch p.Reason.Code {
	case "business_suspended", "payee_denied":
		return h.mayHaveRestriction(p, p.Reason.Code, true)
	case "agent_revoked":
		return h.mayBeAgent(p.submissions[0].call, p.confirmed, false)
	case "approval_rejected":
		return wasRequested(decidePayment)
	case "canceled":
		return wasRequested(cancelPayment)
	case "rate_limit_exceeded":
		return p.mayExceedRateLimit()
	case "signer_disagreement":
		return h.isDeniedBy(p, p.Reason.Objector)
	case "expired": // An outage must have prevented the signature, and the client must have had time to retry after it.
		// One that had waited for approval keeps its deadline, and no run lasts until then.
		hasWaited := slices.ContainsFunc(p.views, func(seen view[payment]) bool { return seen.value.Status == "pending_approval" })
		excused := h.sumExcusedTime(p.sent, p.confirmed)
		return !hasWaited && excused >= signingExpiry-latencyLimit && p.confirmed-p.sent-excused >= minReplacementTime
	case "duplicate_transaction":
		return p.mayBeDuplicate(paymentRequest{p.Intent, p.Transaction}, p.confirmed)
	default:
		return slices.Contains(p.listBrokenRules(), p.Reason.Code)
	}
}

// mayBeDuplicate reports whether another payment can have held the bytes of request between p.sent and end.
func (p *paymentHistory) mayBeDuplicate(request paymentRequest, end time.Duration) bool {
	hasBytes := func(s submission) bool { return bytes.Equal(s.Transaction, request.Transaction) }
	return slices.ContainsFunc(p.wallet.reserving, func(other *paymentHistory) bool {
		mayHoldBytes := other.sent <= end && (other.isSigned() || other.confirmed >= p.sent)
		return other != p && other.Intent == request.Intent && mayHoldBytes && slices.ContainsFunc(other.submissions, hasBytes)
	})
}
