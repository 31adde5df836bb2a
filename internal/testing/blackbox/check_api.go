package main

// This file checks status codes, events, the nodes' final health, and that the record is complete.

import (
	"bytes"
	"net/http"
	"slices"
	"time"
)

// extraStatusCodes has the codes beside 200, 429 and 503 that the recorder's calls can get. Other rules check when.
var extraStatusCodes = map[callKind][]int{
	putPolicy:     {http.StatusAccepted, http.StatusConflict},
	freezePolicy:  {http.StatusConflict},
	rotateAgent:   {http.StatusBadRequest, http.StatusConflict},
	createWallets: {http.StatusAccepted},
	putPayment:    {http.StatusAccepted, http.StatusConflict, http.StatusUnprocessableEntity},
	decidePayment: {http.StatusConflict},
	getPayment:    {http.StatusNotFound},
}

// putStatusCodes has the HTTP status of a payment's PUT, by the payment's status.
var putStatusCodes = map[string]int{
	"signed": http.StatusOK, "pending_approval": http.StatusAccepted, "approved": http.StatusAccepted,
	"refused": http.StatusUnprocessableEntity, "failed": http.StatusUnprocessableEntity,
}

// retryProblemCodes has the code of each status that any call can get. No plan reaches a quota, and the recorder
// sends whole requests with short headers, so quota_exceeded, 408 and 431 are violations.
var retryProblemCodes = map[int]string{http.StatusTooManyRequests: "overloaded", http.StatusServiceUnavailable: "unavailable"}

// unexpectedFields occur only after an offline recovery, which no schedule has.
var unexpectedFields = [][]byte{[]byte(`"may_have_other_signature":`)}

func (h *history) checkStatus(request *call, answer *attempt) {
	for _, field := range unexpectedFields {
		if bytes.Contains(answer.Body, field) {
			h.addViolation("API.unexpected_field", request, "status %d has %s in %.300s", answer.Status, field, answer.Body)
		}
	}
	switch {
	case answer.Status == 0:
	case retryProblemCodes[answer.Status] != "":
		if code := decodeBody[problem](h, request, answer.Body).Code; code != retryProblemCodes[answer.Status] {
			h.addViolation("API.problem_code", request, "status %d has the code %q: %s", answer.Status, code, answer.Body)
		}
		if answer.RetryAfter < 1 {
			h.addViolation("API.retry_after", request, "status %d has no Retry-After", answer.Status)
		}
	case h.checkRole(request, answer):
	case request.Kind == putPayment && answer.Status == http.StatusBadRequest:
		h.checkTransactionRejection(request, answer)
	case request.isRestriction() && answer.Status == http.StatusConflict: // A replay, or a race for a shard's list.
	case answer.Status != http.StatusOK && !slices.Contains(extraStatusCodes[request.Kind], answer.Status):
		h.addViolation("API.status", request, "unexpected status %d: %s", answer.Status, answer.Body)
	case request.Version > 0:
		h.checkAdminAnswer(request, answer)
	case answer.Status == http.StatusNotFound:
		if views := h.getPayment(request).views; len(views) > 0 && views[0].End < answer.Start {
			h.addViolation("P3.payment_lost", request, "got 404 after it was %s", views[0].value.Status)
		}
	case answer.Status == http.StatusConflict && request.Kind == decidePayment:
		if !h.getPayment(request).mayHaveOtherDecision(request, answer.End) {
			h.addViolation("P3.wrong_conflict", request, "its key had sent no other decision: %s", answer.Body)
		}
	case answer.Status == http.StatusConflict:
		if len(h.getPayment(request).views) == 0 {
			h.addViolation("P3.conflict_without_payment", request, "got 409, but no answer shows the payment: %s", answer.Body)
		}
	}
}

// checkEvents checks that the events have no gap, and hold each final payment once with its outcome.
func (h *history) checkEvents() {
	eventCounts := map[*paymentHistory]int{}
	sequence := 0
	for _, page := range h.events {
		for _, item := range page.value.Items {
			if item.Sequence != sequence+1 {
				h.addViolation("API.event_gap", page.call, "sequence %d follows %d", item.Sequence, sequence)
			}
			sequence = item.Sequence
			if item.Payment == nil || !item.Payment.isFinal() {
				continue
			}
			var p *paymentHistory
			if w := h.wallets[item.Payment.Wallet]; w != nil {
				p = w.payments[item.Payment.RequestID]
			}
			if eventCounts[p]++; p == nil || !p.hasOutcome(*item.Payment) {
				h.addViolation("API.event_content", page.call, "no client got the outcome %s", encodeJSON(item.Payment))
			}
		}
		if last := page.value.LastSequence; last < sequence || last > sequence && len(page.value.Items) == 0 {
			h.addViolation("API.last_sequence", page.call, "last_sequence is %d, but the events end at %d", last, sequence)
		}
	}
	for _, p := range h.payments {
		if p.isFinal() && eventCounts[p] != 1 {
			h.addViolation("API.event_count", p, "%d events show it as final, expected 1", eventCounts[p])
		}
	}
}

// checkFinalReads checks that all that exists was read after the traffic. Otherwise its loss could go unnoticed.
// The proofs of those reads must be of the newest key epoch.
func (h *history) checkFinalReads() {
	wasRead := map[[2]string]bool{} // By wallet ID and request ID.
	for _, request := range h.calls {
		isRead := request.Kind == getBusiness || request.Kind == getWallet || request.Kind == getPayment
		if isRead && request.Scheduled >= time.Duration(h.Schedule.Seconds)*time.Second {
			wasRead[[2]string{request.Wallet, request.RequestID}] = true
			for _, answer := range request.Attempts {
				if epoch, ok := answer.getProofEpoch(request.Kind); ok && epoch < len(h.epochs)-1 {
					h.addViolation("API.stale_epoch", request, "its proof names epoch %d, expected %d", epoch, len(h.epochs)-1)
				}
			}
		}
	}
	for walletID := range h.policies {
		if !wasRead[[2]string{walletID, ""}] {
			h.addViolation("record.policy_unread", h.business+"/"+walletID, "it has no final read")
		}
	}
	for _, p := range h.payments {
		if !wasRead[[2]string{p.Wallet, p.RequestID}] {
			h.addViolation("record.payment_unread", p, "it has no final read")
		}
	}
}

func (c *checker) checkNodes() {
	for index, status := range c.statuses {
		url := c.Nodes[index].URL
		if !status.Ready {
			c.addViolation("P5.node_unready", url, "it is not ready %v after the traffic", finalReadyTimeout)
		}
		if len(status.BannedOperators) > 0 {
			c.addViolation("API.ban", url, "it has banned the honest operators %v", status.BannedOperators)
		}
		for _, raised := range status.Alarms {
			if raised.Kind != "replica_rebuilt" {
				c.addViolation("API.alarm", url, "%s: %s", raised.Kind, raised.Message)
			}
		}
	}
}
