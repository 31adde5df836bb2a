package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// bug is a defect planted in the model cluster.
type bug string

const (
	bugNone              bug = ""
	bugCapOffByOne       bug = "cap allows one more"
	bugCapTooLow         bug = "cap allows one less"
	bugNoReservations    bug = "cap ignores reservations"
	bugLeakedReservation bug = "refusal keeps its reservation"
	bugStalePolicy       bug = "edit acknowledged before it applies"
)

// modelCluster is a naive sequential cluster with clients whose messages are delayed, reordered and lost.
type modelCluster struct {
	*History
	random *rand.Rand
	bug    bug
	now    Time
	// logTime stands still now and then, as it does after a clock jumps back.
	logTime, frozenUntil Time
	steps                []func()

	business *api.BusinessPolicy
	policies [2]*api.WalletPolicy
	// isEditing is indexed like policies, with the business last.
	isEditing [3]bool
	payments  []*modelPayment
}

type modelPayment struct {
	Request
	id               PaymentID
	status           api.Status
	reason           api.ReasonCode
	version          api.PolicyVersion
	created, decided Time
	isApproved       bool
	isLeaked         bool
}

func (m *modelCluster) drawAmount(limit int) *api.Amount {
	if m.random.IntN(3) == 0 {
		return nil
	}
	return new(api.Amount(limit/2 + m.random.IntN(limit)))
}

func (m *modelCluster) drawBusinessPolicy(version uint64) *api.BusinessPolicy {
	policy := newBusinessPolicy()
	policy.Version, policy.DailyCap, policy.Frozen = version, m.drawAmount(150), m.random.IntN(12) == 0
	policy.PayeeLists = map[string][]api.Address{"shared": {getPayee(2 + m.random.IntN(2))}}
	return policy
}

func (m *modelCluster) drawWalletPolicy(version uint64) *api.WalletPolicy {
	policy := newWalletPolicy()
	policy.Version, policy.PayeeLists, policy.Frozen = version, []string{"shared"}, m.random.IntN(12) == 0
	policy.PerPaymentLimit, policy.DailyCap = api.Amount(4+m.random.IntN(3)), api.Amount(30+m.random.IntN(60))
	policy.PayeeDailyCap, policy.MonthlyCap, policy.Rolling24HourCap = m.drawAmount(40), m.drawAmount(150), m.drawAmount(100)
	policy.Approvals = []api.ApprovalTier{{Above: api.Amount(3 + m.random.IntN(3)), Required: 1}}
	if count := m.drawAmount(30); count != nil {
		policy.PaymentsPerMinute = new(uint32(*count))
	}
	return policy
}

func runModel(seed uint64, planted bug) Result {
	m := &modelCluster{History: New(), random: rand.New(rand.NewPCG(seed, 0)), bug: planted}
	m.now = monthEnd.Add(-time.Duration(m.random.IntN(2))*day - time.Duration(m.random.IntN(200))*time.Millisecond)
	m.business = m.drawBusinessPolicy(1)
	owner := m.AddBusiness("acme", m.business)
	for i := range m.policies {
		m.policies[i] = m.drawWalletPolicy(1)
		m.AddWallet(owner, "wallet", walletAddress, m.policies[i])
	}
	for remaining := 120; remaining > 0 || len(m.steps) > 0; {
		m.advanceClocks()
		switch {
		case remaining > 0 && len(m.steps) <= m.random.IntN(12):
			remaining--
			if m.random.IntN(12) == 0 {
				m.sendEdit(m.random.IntN(len(m.isEditing)))
			} else {
				m.sendPayment()
			}
		default:
			index := m.random.IntN(len(m.steps))
			step := m.steps[index]
			m.steps = slices.Delete(m.steps, index, index+1)
			step()
		}
	}
	return checkHistory(m.History)
}

func (m *modelCluster) advanceClocks() {
	m.now += 1 + Time(m.random.Int64N(int64(time.Millisecond)))
	switch m.random.IntN(400) {
	case 0:
		m.now = m.now.Add(time.Duration(m.random.IntN(70)) * time.Second)
	case 1:
		m.now = m.now.Add(time.Duration(m.random.IntN(26)) * time.Hour)
	case 2:
		m.frozenUntil = m.now.Add(50 * time.Millisecond)
	}
	if m.now > m.frozenUntil || m.logTime < m.now.Add(-time.Second/2) {
		m.logTime = m.now / Time(time.Millisecond) * Time(time.Millisecond)
	}
}

func (m *modelCluster) schedule(step func()) { m.steps = append(m.steps, step) }

func (m *modelCluster) sendEdit(index int) {
	if m.isEditing[index] {
		return
	}
	m.isEditing[index] = true
	var apply, acknowledge func()
	if index == len(m.policies) {
		policy := m.drawBusinessPolicy(m.business.Version + 1)
		m.RecordBusinessEdit(0, policy, m.now)
		apply, acknowledge = func() { m.business = policy }, func() { m.AcknowledgeBusinessEdit(0, policy.Version, m.now) }
	} else {
		policy := m.drawWalletPolicy(m.policies[index].Version + 1)
		m.RecordWalletEdit(WalletID(index), policy, m.now)
		apply, acknowledge = func() { m.policies[index] = policy }, func() { m.AcknowledgeWalletEdit(WalletID(index), policy.Version, m.now) }
	}
	first, second := apply, acknowledge
	if m.bug == bugStalePolicy {
		first, second = acknowledge, apply
	}
	m.schedule(func() {
		first()
		m.schedule(func() { second(); m.isEditing[index] = false })
	})
}

func (m *modelCluster) sendPayment() {
	p := &modelPayment{Request: Request{
		Wallet: WalletID(m.random.IntN(2)), Agent: agentKey, Payee: getPayee(m.random.IntN(3)), Amount: api.Amount(1 + m.random.IntN(5)), Sent: m.now,
	}}
	p.id = m.AddPayment(p.Request)
	if m.random.IntN(60) == 0 {
		return // The request is lost.
	}
	m.schedule(func() {
		p.created = m.logTime
		m.evaluate(p)
		m.payments = append(m.payments, p)
		m.proceed(p, p.Sent)
	})
}

func (m *modelCluster) getVersion(p *modelPayment) api.PolicyVersion {
	return api.PolicyVersion{Business: m.business.Version, Wallet: m.policies[p.Wallet].Version}
}

// proceed takes a payment from an evaluation to the answer of the call that was sent at a time.
func (m *modelCluster) proceed(p *modelPayment, sent Time) {
	if p.status == api.StatusSigning {
		m.schedule(func() {
			if p.version != m.getVersion(p) {
				m.evaluate(p)
			} else {
				p.status, p.decided = api.StatusSigned, m.logTime
			}
			m.proceed(p, sent)
		})
		return
	}
	if m.random.IntN(60) == 0 {
		return // The answer is lost.
	}
	payment := describePayment(p.id, p.Request, p.status, p.reason, p.version, p.created, p.decided)
	m.schedule(func() {
		m.RecordAnswer(p.id, Answer{Sent: sent, Received: m.now, Payment: payment})
		if payment.Status == api.StatusPendingApproval {
			m.schedule(func() { m.decide(p) })
		}
	})
}

func (m *modelCluster) decide(p *modelPayment) {
	sent, decision := m.now, []api.Decision{api.DecisionApprove, api.DecisionReject}[m.random.IntN(2)]
	m.RecordDecision(p.id, approverKeys[0], decision, sent)
	m.schedule(func() {
		if p.isApproved = decision == api.DecisionApprove; p.isApproved {
			m.evaluate(p)
		} else {
			p.status, p.reason, p.decided = api.StatusRefused, api.ReasonApprovalRejected, m.logTime
			p.isLeaked = m.bug == bugLeakedReservation
		}
		m.proceed(p, sent)
	})
}

func (m *modelCluster) evaluate(p *modelPayment) {
	p.version, p.reason = m.getVersion(p), m.findReason(p)
	switch {
	case p.reason != "":
		p.status, p.decided = api.StatusRefused, m.logTime
	case p.Amount > m.policies[p.Wallet].Approvals[0].Above && !p.isApproved:
		p.status = api.StatusPendingApproval
	default:
		p.status = api.StatusSigning
	}
}

func (m *modelCluster) findReason(p *modelPayment) api.ReasonCode {
	policy, now := m.policies[p.Wallet], m.logTime.toUTC()
	sums := map[api.ReasonCode]api.Amount{}
	for _, other := range m.payments {
		isOpen := !other.status.IsFinal() && m.bug != bugNoReservations || other.isLeaked
		if other == p || !isOpen && other.status != api.StatusSigned {
			continue
		}
		sealed, isSameWallet := other.decided.toUTC(), other.Wallet == p.Wallet
		isToday := isOpen || sealed.YearDay() == now.YearDay()
		for reason, counts := range map[api.ReasonCode]bool{
			api.ReasonBusinessCapExceeded: isToday,
			api.ReasonDailyCapExceeded:    isSameWallet && isToday,
			api.ReasonPayeeCapExceeded:    isSameWallet && isToday && other.Payee == p.Payee,
			api.ReasonMonthlyCapExceeded:  isSameWallet && (isOpen || sealed.Month() == now.Month()),
			api.ReasonRollingCapExceeded:  isSameWallet && (isOpen || now.Sub(sealed) < 24*time.Hour),
		} {
			if counts {
				sums[reason] += other.Amount
			}
		}
		if isSameWallet && (other.status == api.StatusSigning || other.status == api.StatusSigned && now.Sub(sealed) < time.Minute) {
			sums[api.ReasonRateLimitExceeded]++
		}
	}
	dailyCap := policy.DailyCap
	switch m.bug {
	case bugCapOffByOne:
		dailyCap++
	case bugCapTooLow:
		dailyCap--
	}
	for _, rule := range []struct {
		reason api.ReasonCode
		limit  *api.Amount
	}{
		{api.ReasonPerPaymentLimitExceeded, &policy.PerPaymentLimit}, {api.ReasonDailyCapExceeded, &dailyCap},
		{api.ReasonBusinessCapExceeded, m.business.DailyCap}, {api.ReasonPayeeCapExceeded, policy.PayeeDailyCap},
		{api.ReasonMonthlyCapExceeded, policy.MonthlyCap}, {api.ReasonRollingCapExceeded, policy.Rolling24HourCap},
	} {
		if rule.limit != nil && sums[rule.reason]+p.Amount > *rule.limit {
			return rule.reason
		}
	}
	switch {
	case m.business.Frozen:
		return api.ReasonBusinessFrozen
	case policy.Frozen:
		return api.ReasonWalletFrozen
	case !slices.Contains(policy.Payees, p.Payee) && m.business.PayeeLists["shared"][0] != p.Payee:
		return api.ReasonPayeeNotAllowed
	case policy.PaymentsPerMinute != nil && sums[api.ReasonRateLimitExceeded] >= api.Amount(*policy.PaymentsPerMinute):
		return api.ReasonRateLimitExceeded
	}
	return ""
}

const modelSeedCount = 150

func TestCorrectClusterRaisesNoAlarm(t *testing.T) {
	slowtest.SkipIfShort(t)
	reasons := map[api.ReasonCode]bool{}
	for seed := range uint64(modelSeedCount) {
		result := runModel(seed, bugNone)
		if len(result.Violations) > 0 {
			t.Fatalf("seed %d: %s", seed, result.Violations[0])
		}
		for reason := range result.RefusalCounts {
			reasons[reason] = true
		}
	}
	const expectedReasonCount = 11
	if len(reasons) != expectedReasonCount {
		t.Errorf("the model produced the reasons %v, expected %d different ones", reasons, expectedReasonCount)
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	for planted, promise := range map[bug]Promise{
		bugCapOffByOne: P2, bugNoReservations: P2, bugStalePolicy: P4, bugCapTooLow: P5, bugLeakedReservation: P5,
	} {
		t.Run(string(planted), func(t *testing.T) {
			for seed := range uint64(modelSeedCount) {
				if runModel(seed, planted).ViolationCounts[promise] > 0 {
					return
				}
			}
			t.Errorf("none of %d seeds has a violation of %s", modelSeedCount, promise)
		})
	}
}
