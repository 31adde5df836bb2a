package ledger

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// model is a naive statement of the payment rules. It keeps no sums: each rule scans all payments.
type model struct {
	now      int64
	business api.BusinessPolicy
	wallets  map[string]api.WalletPolicy
	payments []*modelPayment
	// walletEditCount counts the edits since the business was frozen.
	walletEditCount uint64
	// created holds the current entry's new payments by their ordinals, and roundHashes the first bytes of its rounds' hashes.
	created     map[uint32]*modelPayment
	roundHashes map[byte]bool
}

type modelPayment struct {
	request *logformat.Request // the last one evaluated
	agent   api.Key
	// state is a status, "sealed" or a refusal code.
	state                       string
	version                     api.PolicyVersion
	evaluationCount             int
	approvers                   []api.Key
	expiresAt, approvalDeadline int64
	// countedAt is the time of the charge in the sliding windows.
	sealedAt, countedAt        int64
	decisionIDs                map[api.Key]api.Hash
	hasLateStop, isLapsed      bool
	evaluatedAt, interruptedAt int64
	remainingSteps             int
	// These say what the last evaluation counted the payment in.
	isInUnlistedCap, needsUnlistedApprovals, isInAgentCaps bool
	group                                                  string
	modelPin
}

func (p *modelPayment) isAwaiting() bool {
	return p.state == "pending_approval" || p.state == "approved"
}
func (p *modelPayment) isReserved() bool { return p.isAwaiting() || p.state == "signing" }

// summarize matches the function of that name.
func (p *modelPayment) summarize() string {
	if p.state == "sealed" {
		return "signing"
	}
	return p.state
}

func (m *model) findPayment(walletID, requestID string) *modelPayment {
	for _, p := range m.payments {
		if p.request.Wallet == walletID && p.request.RequestID == requestID {
			return p
		}
	}
	return nil
}

func (m *model) setTime(now int64) {
	m.now = now
	for _, p := range m.payments {
		switch {
		case !p.isReserved() || p.pin != record.PinNone || now < p.expiresAt:
		case p.isAwaiting() && p.approvalDeadline == 0 && now > p.expiresAt+500 && now < p.evaluatedAt+24*time.Hour.Milliseconds():
			p.remainingSteps, p.expiresAt = 5, now+5000
		case p.isAwaiting() && p.approvalDeadline == 0 && p.remainingSteps > 0:
			p.remainingSteps, p.expiresAt = p.remainingSteps-1, now+5000
		case p.isAwaiting() || p.hasLateStop || p.approvalDeadline != 0 && now >= p.approvalDeadline:
			p.state = "expired"
		case !m.isApproved(p):
			m.awaitApprovals(p)
		default:
			p.state, p.interruptedAt = "approved", cmp.Or(p.interruptedAt, p.evaluatedAt)
			p.remainingSteps, p.expiresAt = 5, cmp.Or(p.approvalDeadline, now+5000)
		}
	}
}

func (m *model) setWalletPolicy(walletID string, document api.WalletPolicy) {
	m.wallets[walletID] = document
	for _, p := range m.payments {
		if p.isReserved() && p.pin == record.PinNone && p.request.Wallet == walletID && (!slices.Contains(document.Agents, p.agent) || !slices.Contains(document.Agents, p.request.Key)) {
			p.state = "agent_revoked"
		}
	}
	m.recountApprovals()
}

// recountApprovals follows each edit.
func (m *model) recountApprovals() {
	for _, p := range m.payments {
		if p.state == "approved" && !m.readsAsApproved(p) {
			p.isLapsed = true
			m.isApproved(p)
			m.awaitApprovals(p)
		}
	}
}

func (m *model) getVersion(walletID string) api.PolicyVersion {
	return api.PolicyVersion{Business: m.business.Version, Wallet: m.wallets[walletID].Version}
}

func (m *model) sumAmounts(matches func(*modelPayment) bool) (total api.Amount) {
	for _, p := range m.payments {
		if matches(p) {
			total += p.request.Intent.Amount
		}
	}
	return total
}

func (m *model) isSealedThisMonth(p *modelPayment) bool {
	sealedAt, now := record.ConvertTime(p.sealedAt), record.ConvertTime(m.now)
	return sealedAt.Year() == now.Year() && sealedAt.Month() == now.Month()
}

func (m *model) isSealedToday(p *modelPayment) bool {
	return m.isSealedThisMonth(p) && record.ConvertTime(p.sealedAt).Day() == record.ConvertTime(m.now).Day()
}

func (m *model) findBrokenRule(p *modelPayment) string {
	r, w := p.request, m.wallets[p.request.Wallet]
	exceeds := func(limit *api.Amount, inScope, inPeriod func(*modelPayment) bool) bool {
		used := m.sumAmounts(func(q *modelPayment) bool { return q != p && inScope(q) && (q.isReserved() || inPeriod(q)) })
		return limit != nil && used+r.Intent.Amount > *limit
	}
	inWallet := func(q *modelPayment) bool { return q.request.Wallet == r.Wallet }
	toPayee := func(q *modelPayment) bool { return inWallet(q) && q.request.Intent.Payee == r.Intent.Payee }
	byAgent := func(q *modelPayment) bool { return inWallet(q) && q.isInAgentCaps && q.agent == p.agent }
	unlisted, isUnlisted := cmp.Or(w.UnlistedPayees, new(api.UnlistedPayees)), !slices.Contains(w.Payees, r.Intent.Payee)
	exceedsUnlistedLimit := r.Intent.Amount > unlisted.PerPaymentLimit
	exceedsUnlistedCap := exceeds(&unlisted.DailyCap, func(q *modelPayment) bool { return inWallet(q) && q.isInUnlistedCap }, m.isSealedToday)
	p.needsUnlistedApprovals = isUnlisted && unlisted.RequiredApprovals > 0 && (p.needsUnlistedApprovals || exceedsUnlistedLimit || exceedsUnlistedCap)
	p.isInUnlistedCap = isUnlisted && !p.needsUnlistedApprovals
	_, p.isInAgentCaps = w.AgentLimits[p.agent]
	p.group = w.Group
	inBusiness, inGroup := func(*modelPayment) bool { return true }, func(q *modelPayment) bool { return q.group == w.Group }
	rate, maxRate := 0, math.MaxInt
	if w.PaymentsPerMinute != nil {
		maxRate = int(*w.PaymentsPerMinute)
	}
	for _, q := range m.payments {
		if q != p && inWallet(q) && (q.state == "signing" || q.countedAt > m.now-time.Minute.Milliseconds()) {
			rate++
		}
	}
	for _, rule := range []struct {
		code     string
		isBroken bool
	}{
		{"business_frozen", m.business.Frozen},
		{"wallet_frozen", w.Frozen},
		{"duplicate_transaction", m.isDuplicate(r)},
		{"payee_not_allowed", isUnlisted && w.UnlistedPayees == nil},
		{"per_payment_limit_exceeded", r.Intent.Amount > w.PerPaymentLimit},
		{"daily_cap_exceeded", exceeds(&w.DailyCap, inWallet, m.isSealedToday)},
		{"business_cap_exceeded", exceeds(m.business.DailyCap, inBusiness, m.isSealedToday)},
		{"business_monthly_cap_exceeded", exceeds(m.business.MonthlyCap, inBusiness, m.isSealedThisMonth)},
		{"group_cap_exceeded", exceeds(m.business.Groups[w.Group].DailyCap, inGroup, m.isSealedToday)},
		{"group_cap_exceeded", exceeds(m.business.Groups[w.Group].MonthlyCap, inGroup, m.isSealedThisMonth)},
		{"payee_cap_exceeded", exceeds(w.PayeeDailyCap, toPayee, m.isSealedToday)},
		{"monthly_cap_exceeded", exceeds(w.MonthlyCap, inWallet, m.isSealedThisMonth)},
		{"rolling_cap_exceeded", exceeds(w.Rolling24HourCap, inWallet, func(q *modelPayment) bool {
			return q.countedAt > m.now-24*time.Hour.Milliseconds()
		})},
		{"rate_limit_exceeded", rate >= maxRate},
		{"agent_total_cap_exceeded", exceeds(w.AgentLimits[p.agent].TotalCap, byAgent, func(q *modelPayment) bool { return q.sealedAt != 0 })},
		{"agent_daily_cap_exceeded", exceeds(w.AgentLimits[p.agent].DailyCap, byAgent, m.isSealedToday)},
		{"unlisted_limit_exceeded", p.isInUnlistedCap && exceedsUnlistedLimit},
		{"unlisted_cap_exceeded", p.isInUnlistedCap && exceedsUnlistedCap},
	} {
		if rule.isBroken {
			return rule.code
		}
	}
	return ""
}

func (m *model) isApproved(p *modelPayment) bool {
	p.approvers = slices.DeleteFunc(p.approvers, func(key api.Key) bool { return !slices.Contains(m.business.Approvers, key) })
	w, intent := m.wallets[p.request.Wallet], p.request.Intent
	if unlisted := w.UnlistedPayees; unlisted != nil && !slices.Contains(w.Payees, intent.Payee) &&
		(p.needsUnlistedApprovals || intent.Amount > unlisted.PerPaymentLimit) && len(p.approvers) < unlisted.RequiredApprovals {
		return false
	}
	return !slices.ContainsFunc(w.Approvals, func(tier api.ApprovalTier) bool {
		return p.request.Intent.Amount > tier.Above && len(p.approvers) < tier.Required
	})
}

// readsAsApproved changes no payment.
func (m *model) readsAsApproved(p *modelPayment) bool {
	counted := *p
	counted.approvers = slices.Clone(p.approvers)
	return p.isAwaiting() && m.isApproved(&counted) && (p.state == "approved" || len(counted.approvers) > 0)
}

// wouldRefuse reports whether p breaks a rule with the bytes of r. It changes no payment.
func (m *model) wouldRefuse(p *modelPayment, r *logformat.Request) bool {
	defer func(saved modelPayment) { *p = saved }(*p)
	p.request = r
	return m.findBrokenRule(p) != ""
}

func (m *model) evaluate(p *modelPayment) {
	p.version = m.getVersion(p.request.Wallet)
	p.evaluationCount++
	switch code := m.findBrokenRule(p); {
	case code != "":
		p.state = code
	case m.isApproved(p):
		p.state, p.evaluatedAt, p.expiresAt = "signing", m.now, min(m.now+30_000, cmp.Or(p.request.ValidUntil, math.MaxInt64))
	case p.hasLateStop:
		p.state = "expired"
	default:
		if m.awaitApprovals(p); m.now >= p.expiresAt {
			p.state = "expired"
		}
	}
}

func (m *model) awaitApprovals(p *modelPayment) {
	if p.approvalDeadline == 0 {
		p.approvalDeadline = m.now + 1000*int64(*m.wallets[p.request.Wallet].ApprovalTimeoutSeconds)
	}
	p.state, p.expiresAt, p.interruptedAt = "pending_approval", p.approvalDeadline, 0
}

func (m *model) isDuplicate(r *logformat.Request) bool {
	return slices.ContainsFunc(m.payments, func(q *modelPayment) bool {
		return q.request.Wallet == r.Wallet && q.request.RequestID != r.RequestID && (q.isReserved() || q.sealedAt != 0) && slices.Equal(q.request.Transaction, r.Transaction)
	})
}

func (m *model) applyPut(r *logformat.Request) string {
	p := m.findPayment(r.Wallet, r.RequestID)
	isApproved := p != nil && (p.state == "approved" || p.state == "pending_approval" && p.isLapsed || m.readsAsApproved(p))
	isStale := isApproved && p.interruptedAt != 0 && (m.now >= p.interruptedAt+45_000 || r.ValidUntil == 0 && m.now >= p.interruptedAt+30_000) &&
		slices.Equal(p.request.Transaction, r.Transaction)
	switch {
	case !slices.Contains(m.wallets[r.Wallet].Agents, r.Key) && (p == nil || r.Key != p.agent && r.Key != p.request.Key):
		return "forbidden"
	case m.wallets[r.Wallet].AgentLimits[r.Key] != api.AgentLimits{} && p != nil && r.Key != p.agent && r.Key != p.request.Key:
		return "request_id_conflict"
	case r.ValidUntil != 0 && (p == nil || isApproved) && (isStale || m.now >= r.ValidUntil || m.isDuplicate(r)):
		return "transaction_rejected"
	case isStale:
		return "invalid_request"
	case p == nil:
		p = &modelPayment{request: r, agent: r.Key, decisionIDs: map[api.Key]api.Hash{}}
		m.payments = append(m.payments, p)
		m.evaluate(p)
	case p.request.Intent != r.Intent || !isApproved && !slices.Equal(p.request.Transaction, r.Transaction):
		return "request_id_conflict"
	case isApproved && !m.readsAsApproved(p) && m.wouldRefuse(p, r):
		p.isLapsed = false
		m.isApproved(p)
		m.awaitApprovals(p)
	case isApproved && r.Timestamp > p.request.Timestamp:
		if !slices.Equal(p.request.Transaction, r.Transaction) {
			p.interruptedAt = 0
		}
		p.request, p.isLapsed = r, false
		m.evaluate(p)
	}
	return p.summarize()
}

func (m *model) applyDecision(r *logformat.Request) string {
	p := m.findPayment(r.Wallet, r.RequestID)
	canApply := p.isAwaiting() || p.state == "signing" && r.Decision == api.DecisionReject && !p.hasLateStop
	switch {
	case r.Kind == logformat.DecidePayment && !slices.Contains(m.business.Approvers, r.Key):
		return "forbidden"
	case r.Kind == logformat.DecidePayment && canApply && !r.ReplacesDecision(p.decisionIDs[r.Key]):
		return "version_conflict"
	case !p.isAwaiting():
		p.hasLateStop = p.hasLateStop || r.Decision != api.DecisionApprove
	case r.Kind == logformat.CancelPayment:
		p.state = "canceled"
	case r.Decision == api.DecisionReject:
		p.state = "approval_rejected"
	default:
		p.decisionIDs[r.Key] = sha256.Sum256(r.Signature[:])
		if !slices.Contains(p.approvers, r.Key) {
			p.approvers = append(p.approvers, r.Key)
		}
		if p.state = "pending_approval"; m.isApproved(p) {
			p.state = "approved"
		}
	}
	return p.summarize()
}

// applySeal applies the seal of a round for the given evaluation of p.
func (m *model) applySeal(p *modelPayment, evaluationCount int) {
	switch {
	case p.state != "signing" || p.evaluationCount != evaluationCount || p.isUndecided():
	case p.pin == record.PinNone && p.version != m.getVersion(p.request.Wallet):
		m.evaluate(p)
	default:
		m.charge(p, m.now, "sealed")
	}
}
