package main

// This file checks that agents and readers can do what their roles allow, and only while they have them.

import (
	"net/http"
	"slices"
	"time"
)

// mayBeInForce reports whether a version that matches can have been in force at some time from start to end.
func (p *policyHistory) mayBeInForce(start, end time.Duration, matches func(*policy) bool) bool {
	for _, version := range p.versions {
		if version.earliest <= end && version.replaced >= start && matches(&version.content) {
			return true
		}
	}
	return false
}

// isFromReader reports whether the call's key is or was a reader. The recorder adds none after version 1.
func (h *history) isFromReader(request *call) bool {
	business := h.policies[""]
	return business != nil && slices.Contains(business.versions[1].content.Readers, request.Key)
}

// checkRole checks an answer to a payment's PUT or to a reader. It reports whether the role explains its status.
func (h *history) checkRole(request *call, answer *attempt) bool {
	isAllowed := answer.Status != http.StatusForbidden
	var isJustified bool
	switch method, _ := request.getRoute(); {
	case h.isFromReader(request):
		isJustified = h.policies[""].mayBeInForce(answer.Start, answer.End, func(p *policy) bool {
			return isAllowed == (method == http.MethodGet && slices.Contains(p.Readers, request.Key))
		})
	case request.Kind == putPayment: // The verdict on the first copy holds for all.
		isJustified = h.mayBeAgent(request, answer.End, isAllowed)
	default:
		return false
	}
	if !isJustified {
		h.addViolation("P1.role", request, "status %d contradicts the key's role in each version that can have been in force", answer.Status)
	}
	return !isAllowed
}

// mayBeAgent reports whether the call's key can have had the state isAgent between the call's send time and end.
func (h *history) mayBeAgent(request *call, end time.Duration, isAgent bool) bool {
	return h.policies[request.Wallet].mayBeInForce(request.getSendTime(), end, func(p *policy) bool {
		return slices.Contains(p.Agents, request.Key) == isAgent
	})
}
