package main

// This file checks P4: each answer names a policy version that can have been in force, with the content that admins sent.

import (
	"bytes"
	"net/http"
	"slices"
	"time"
)

// getQuorum returns the number of keys that must send the admin change. The recorder never changes a business's admins.
func (h *history) getQuorum(request *call) int {
	if request.Kind == freezePolicy || request.Kind == putPolicy && request.Version == 1 {
		return 1
	}
	return h.policies[""].versions[1].content.AdminQuorum
}

// markSeen notes that an answer showed version number at time at.
func (p *policyHistory) markSeen(number int, at time.Duration) {
	for number--; p.versions[number] != nil && p.versions[number].replaced > at; number-- {
		p.versions[number].replaced = at
	}
}

// boundVersions sets the times between which each version can have been in force.
func (h *history) boundVersions() {
	for _, target := range h.policies {
		for _, version := range target.versions {
			senders := map[string]bool{}
			for _, proposal := range version.proposals {
				if senders[proposal.Key] = true; len(senders) >= h.getQuorum(proposal) {
					version.earliest = min(version.earliest, proposal.getSendTime())
				}
			}
		}
		for _, seen := range target.views {
			target.markSeen(seen.value.Version, seen.End)
		}
	}
	for _, p := range h.payments {
		for _, seen := range p.views {
			for walletID, number := range seen.value.listVersions {
				h.policies[walletID].markSeen(number, seen.End)
			}
		}
	}
}

// checkVersion checks that the version can have been in force at some time from start to end.
func (h *history) checkVersion(subject any, version *policyVersion, start, end time.Duration) {
	if version.earliest > end {
		h.addViolation("P4.early_version", subject, "version %d is shown at %v, before its admin quorum sent it", version.content.Version, end)
	}
	if version.replaced < start {
		h.addViolation("P4.stale_version", subject, "version %d was replaced by %v, before %v", version.content.Version, version.replaced, start)
	}
}

func (h *history) checkPolicyViews() {
	for _, target := range h.policies {
		for _, seen := range target.views {
			version := target.versions[seen.value.Version]
			if version == nil || !bytes.Equal(encodeJSON(seen.value), encodeJSON(version.content)) {
				h.addViolation("P4.content", seen.call, "no admin sent the policy %s", encodeJSON(seen.value))
				continue
			}
			if seen.value.Version < seen.call.Version {
				h.addViolation("P4.acknowledgement", seen.call, "it shows version %d, expected %d", seen.value.Version, seen.call.Version)
			}
			h.checkVersion(seen.call, version, seen.Start, seen.End)
		}
	}
}

// checkFrozenFlag checks that a budget's business_frozen is that of a version that can have been in force during the read.
func (h *history) checkFrozenFlag(seen view[budget]) {
	if !h.policies[""].mayBeInForce(seen.Start, seen.End, func(p *policy) bool { return p.Frozen == seen.value.BusinessFrozen }) {
		h.addViolation("P4.business_frozen", seen.call, "business_frozen is %v, unlike each version that can have been in force", seen.value.BusinessFrozen)
	}
}

// getEarliestSeal returns the last time at which the payment is known to have been unsent or waiting for approval.
func (p *paymentHistory) getEarliestSeal() time.Duration {
	earliest := p.sent
	for index := range p.views {
		if seen := &p.views[index]; seen.value.isWaiting() {
			earliest = max(earliest, seen.Start)
		}
	}
	return earliest
}

func (h *history) checkPaymentVersions(p *paymentHistory) {
	start := p.sent // A rejected or canceled payment keeps the versions of its first evaluation.
	if p.isSigned() {
		start = p.getEarliestSeal()
	}
	for walletID, number := range p.listVersions {
		h.checkVersion(p, h.policies[walletID].versions[number], start, p.confirmed)
	}
}

// checkAdminAnswer checks the answer to an admin change. A replayed change that took effect again shows here too,
// because it takes the version of the next change.
func (h *history) checkAdminAnswer(request *call, answer *attempt) {
	switch answer.Status {
	case http.StatusOK:
		h.checkReceipt(request, answer, "acknowledgement", request.Key, request.Signature)
	case http.StatusConflict, http.StatusBadRequest: // A replayed rotation gets 400 if the wallet has neither of its keys.
		if next := h.policies[request.Wallet].versions[request.Version+1]; next == nil || next.earliest > answer.End {
			h.addViolation("P4.wrong_conflict", request, "no later version had been sent: %s", answer.Body)
		} else if !bytes.Contains(answer.Body, []byte(`"executed":true`)) { // The recorder sends a version only after the previous one's 200.
			h.addViolation("API.executed", request, "the change took effect, but a copy got %s", answer.Body)
		}
	case http.StatusAccepted:
		walletID := request.Wallet
		if request.Kind == createWallets {
			walletID = decodeBody[walletList](h, request, request.Body).Wallets[0].ID
		}
		voters := map[string]bool{request.Key: true}
		isEarlierVote := func(a *attempt) bool { return a.Status == http.StatusAccepted && a.End < answer.Start }
		for _, proposal := range h.policies[walletID].versions[request.Version].proposals {
			if slices.ContainsFunc(proposal.Attempts, isEarlierVote) {
				voters[proposal.Key] = true
			}
		}
		if len(voters) >= h.getQuorum(request) {
			h.addViolation("P4.vote_lost", request, "it got 202 with the votes of %d admins", len(voters))
		}
	}
}
