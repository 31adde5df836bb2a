package history

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	signingTimeout         = 30 * time.Second
	defaultApprovalTimeout = 24 * time.Hour
	// minReplacementTime is the least time without an outage in which a client can replace bytes that were not signed.
	// The cluster allows 30 s, and each outage can take 5 s of that.
	minReplacementTime = 15 * time.Second
	// blockhashLifetime is the time after which the cluster no longer signs Solana bytes without a valid_until that it once failed to sign.
	blockhashLifetime = signingTimeout
)

// mayHaveBeenInterrupted reports whether an outage can have made the payment approved. All bytes are valid for longer than MaxWait.
func (c *checker) mayHaveBeenInterrupted(r *record) bool {
	return c.overlapsOutage(r.sent, r.finalizedBy) && r.finalizedBy > r.sent.Add(MaxWait-c.options.ClockError)
}

// checkVerdict checks one payment against the rules that do not depend on other payments. It returns
// false if the answer names a policy version that does not exist, which later checks could not look up.
func (c *checker) checkVerdict(r *record) bool {
	if (r.wasPending || r.wasApproved && !c.mayHaveBeenInterrupted(r)) && !c.mayNeedApproval(r) {
		c.report(P5, r, "waited for approvals, which no policy version requires")
	}
	if !r.state.IsFinal() {
		return true
	}
	w := &c.wallets[r.wallet]
	owner := &c.businesses[w.business]
	// A seal follows every call that still found the payment waiting.
	firstWallet, lastWallet := w.policies.findVersions(r.awaitingAt, r.finalizedBy)
	firstBusiness, lastBusiness := owner.policies.findVersions(r.awaitingAt, r.finalizedBy)
	if r.walletVersion == 0 || r.walletVersion > lastWallet || r.businessVersion == 0 || r.businessVersion > lastBusiness {
		c.report(P1, r, "is %s under policy version %d/%d, but the last one sent was %d/%d",
			r.state, r.businessVersion, r.walletVersion, lastBusiness, lastWallet)
		return false
	}
	rules := c.getRules(r)
	isSuperseded := r.walletVersion < firstWallet || r.businessVersion < firstBusiness

	if r.state != StateSigned {
		if !c.isReasonJustified(r, rules, isSuperseded) {
			c.reportWrongRefusal(r, "is %s with %q under policy version %d/%d (acknowledged: %d/%d), which nothing justifies",
				r.state, c.getReason(r.reason), r.businessVersion, r.walletVersion, firstBusiness, firstWallet)
		}
		return true
	}
	if isSuperseded {
		c.report(P4, r, "was signed after %s under policy version %d/%d, but version %d/%d had been acknowledged",
			r.awaitingAt, r.businessVersion, r.walletVersion, firstBusiness, firstWallet)
	}
	for _, reason := range requestReasons {
		if c.breaksRule(r, rules, reason, r.createdAt) {
			c.report(P1, r, "was signed, but policy version %d/%d calls for %s", r.businessVersion, r.walletVersion, reason)
		}
	}
	for _, reason := range restrictionReasons {
		if !c.mayHaveRestriction(r, reason, false) {
			c.report(P4, r, "was signed after %s, when the platform's acknowledged change called for %s", r.awaitingAt, reason)
		}
	}
	if r.defect != 0 {
		c.report(P1, r, "was signed, but its transaction calls for %s", c.getReason(r.defect))
	}
	required := rules.countRequiredApprovals(r.amount)
	if c.exceedsUnlistedLimit(r, rules) {
		required = max(required, rules.wallet.UnlistedPayees.RequiredApprovals)
	}
	if given := len(c.listDeciders(r, kindApprove)); given < required {
		c.report(P1, r, "was signed with %d of %d required approvals", given, required)
	}
	return true
}

// rules is the pair of policies that an answer names.
type rules struct {
	business *api.BusinessPolicy
	wallet   *api.WalletPolicy
}

func (c *checker) getRules(r *record) rules {
	w := &c.wallets[r.wallet]
	return rules{c.businesses[w.business].policies.get(r.businessVersion), w.policies.get(r.walletVersion)}
}

func (c *checker) exceedsUnlistedLimit(r *record, rules rules) bool {
	return rules.isUnlisted(c.payees.get(r.payee)) && r.amount > rules.wallet.UnlistedPayees.PerPaymentLimit
}

// requestReasons are the rules that depend only on the request and the policies.
var requestReasons = []api.ReasonCode{
	api.ReasonBusinessFrozen, api.ReasonWalletFrozen, api.ReasonAgentRevoked,
	api.ReasonPayeeNotAllowed, api.ReasonPerPaymentLimitExceeded, api.ReasonUnlistedLimitExceeded,
}

// breaksRule reports whether one of requestReasons applies at a log time.
func (c *checker) breaksRule(r *record, rules rules, reason api.ReasonCode, logTime Time) bool {
	switch reason {
	case api.ReasonBusinessFrozen:
		return rules.business.Frozen
	case api.ReasonWalletFrozen:
		return rules.wallet.Frozen
	case api.ReasonAgentRevoked:
		return !isAgent(rules.wallet, c.agents.get(r.agent), logTime)
	case api.ReasonPayeeNotAllowed:
		payee := c.payees.get(r.payee)
		return payee == c.wallets[r.wallet].address || rules.wallet.UnlistedPayees == nil && !rules.listsPayee(payee)
	case api.ReasonUnlistedLimitExceeded:
		return c.exceedsUnlistedLimit(r, rules) && rules.wallet.UnlistedPayees.RequiredApprovals == 0
	case api.ReasonPerPaymentLimitExceeded:
		return r.amount > rules.wallet.PerPaymentLimit
	}
	return false
}

func isAgent(policy *api.WalletPolicy, key api.Key, logTime Time) bool {
	expiry, expires := policy.AgentExpiry[key]
	return slices.Contains(policy.Agents, key) && (!expires || logTime.toUTC().Before(expiry))
}

func (r rules) listsPayee(payee api.Address) bool {
	return slices.Contains(r.wallet.Payees, payee) || slices.ContainsFunc(r.wallet.PayeeLists, func(name string) bool {
		return slices.Contains(r.business.PayeeLists[name], payee)
	})
}

func (r rules) countRequiredApprovals(amount api.Amount) (required int) {
	for _, tier := range r.wallet.Approvals {
		if amount > tier.Above {
			required = max(required, tier.Required)
		}
	}
	return required
}

// isReasonJustified reports whether a refused or failed payment can have ended for its reason. The
// amounts behind a cap's refusal are left to checkLimit.
func (c *checker) isReasonJustified(r *record, rules rules, isSuperseded bool) bool {
	reason := c.getReason(r.reason)
	switch {
	case reason == api.ReasonSignerDisagreement: // It fails a payment whose direct round only three operators have voided.
		return r.reason == r.defect || r.reason == r.toleratedReason
	case r.reason == 0 || (r.state == StateFailed) != (reason == api.ReasonBadShare || reason == api.ReasonOutcomeUnknown):
		return false
	case r.reason == r.defect || r.reason == r.toleratedReason:
		return true
	case reason == api.ReasonApprovalRejected:
		return len(c.listDeciders(r, kindReject)) > 0
	case reason == api.ReasonCanceled:
		return slices.ContainsFunc(c.decisions[r.id], func(d decision) bool { return d.Kind == kindCancel && d.Sent <= r.finalizedBy })
	case reason == api.ReasonExpired:
		return c.canHaveExpired(r)
	case slices.Contains(restrictionReasons, reason):
		return c.mayHaveRestriction(r, reason, true)
	}
	return !isSuperseded && (isLimitReason(reason) || c.breaksRule(r, rules, reason, r.decidedAt))
}

func (c *checker) canHaveExpired(r *record) bool {
	age := r.decidedAt.Sub(r.createdAt)
	// An outage ends only a payment whose client did not retry after it. One that had waited for approval keeps its deadline.
	if !r.wasPending && age >= signingTimeout && c.overlapsOutage(r.sent, r.finalizedBy) && c.sumAvailableTime(r.sent, r.finalizedBy) >= minReplacementTime {
		return true
	}
	return c.mayNeedApproval(r) && c.wallets[r.wallet].policies.containsFunc(r.sent, r.finalizedBy, func(policy *api.WalletPolicy) bool {
		if seconds := policy.ApprovalTimeoutSeconds; seconds != nil {
			return age >= time.Duration(*seconds)*time.Second
		}
		return age >= defaultApprovalTimeout
	})
}

func (c *checker) mayNeedApproval(r *record) bool {
	return c.mayHaveRules(r, func(rules rules) bool {
		return rules.countRequiredApprovals(r.amount) > 0 || rules.isUnlisted(c.payees.get(r.payee)) && rules.wallet.UnlistedPayees.RequiredApprovals > 0
	})
}

// listDeciders returns the distinct approvers whose decision of a kind can have counted.
func (c *checker) listDeciders(r *record, kind decisionKind) (deciders []api.Key) {
	policies := c.businesses[c.wallets[r.wallet].business].policies
	for _, d := range c.decisions[r.id] {
		if d.Kind != kind || d.IsVoid || d.Sent > r.finalizedBy || slices.Contains(deciders, d.Approver) {
			continue
		}
		isApprover := func(policy *api.BusinessPolicy) bool { return slices.Contains(policy.Approvers, d.Approver) }
		if d.Approver != c.agents.get(r.agent) && policies.containsFunc(d.Sent, r.finalizedBy, isApprover) {
			deciders = append(deciders, d.Approver)
		}
	}
	return deciders
}

// checkProblems checks the error responses to PUTs. Clients send only well-formed, authenticated requests, so the
// justified errors are a 403 for a key that may not have been an agent, and a 400 for bytes that need a replacement.
func (c *checker) checkProblems() {
	for _, p := range c.problems {
		if r := c.payments.get(p.payment); !c.isProblemJustified(r, &p) {
			c.reportWrongRefusal(r, "got error %d %s at %s: %s", p.Status, p.Code, p.call.End, p.Detail)
		}
	}
}

func (c *checker) isProblemJustified(r *record, p *problem) bool {
	switch p.Code {
	case api.ProblemForbidden:
		return c.mayHaveLackedRole(r, p.signedAt, p.call.End) // The log remembers the rejection of an earlier copy.
	case api.ProblemTransactionRejected:
		return p.validUntil != 0 && (r.defect != 0 || p.call.End.Add(c.options.ClockError) >= p.validUntil)
	case api.ProblemInvalidRequest:
		return p.validUntil == 0 && c.wallets[r.wallet].address.Chain == api.ChainSolana &&
			c.overlapsOutage(r.sent, p.call.End) && p.call.End.Add(c.options.ClockError).Sub(r.sent) >= blockhashLifetime
	}
	return false
}
