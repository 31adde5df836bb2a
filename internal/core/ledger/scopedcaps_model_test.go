package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const (
	modelDailyCap, modelTotalCap         api.Amount = 25, 45
	modelUnlistedLimit, modelUnlistedCap api.Amount = 6, 15
)

// scopedModel judges signed payments without the ledger's totals. A key has a set of payments, and a rotation takes their union.
type scopedModel struct {
	*fixture
	random   *rand.Rand
	agents   []actor
	payments map[api.Key]map[string]*api.Payment
	// unlistedTotals has the unapproved payments of each day.
	unlistedTotals map[string]api.Amount
	// linkedAgent is the key file of the person who approves with a passkey.
	linkedAgent api.Key
	deniedPayee api.Address
	isSuspended bool
}

func (m *scopedModel) checkSignedPayment(payment *api.Payment) {
	document, isApproved := m.getWallet("w").Policy, len(payment.ApprovedBy) > 0
	require := func(condition bool, name string) {
		if !condition {
			m.t.Fatalf("payment %+v violates %s", payment, name)
		}
	}
	require(!m.isSuspended && payment.Intent.Payee != m.deniedPayee, "a restriction")
	require(slices.Contains(document.Agents, payment.Agent), "agents")
	require(!isApproved || payment.Agent != m.linkedAgent, "the separation of agent and approver")
	if !slices.Contains(document.Payees, payment.Intent.Payee) && !isApproved {
		m.unlistedTotals[payment.Day] += payment.Intent.Amount
		require(payment.Intent.Amount <= modelUnlistedLimit && m.unlistedTotals[payment.Day] <= modelUnlistedCap, "unlisted_payees")
	}
	if _, isLimited := document.AgentLimits[payment.Agent]; isLimited {
		m.payments[payment.Agent][payment.RequestID] = payment
		var dayTotal, total api.Amount
		for _, counted := range m.payments[payment.Agent] {
			if total += counted.Intent.Amount; counted.Day == payment.Day {
				dayTotal += counted.Intent.Amount
			}
		}
		require(dayTotal <= modelDailyCap && total <= modelTotalCap, "agent_limits")
	}
}

func (m *scopedModel) drawPolicy(document *api.WalletPolicy) {
	document.Agents, document.AgentLimits, document.Payees = nil, map[api.Key]api.AgentLimits{}, listPayees(m.random.IntN(2), 2)
	document.UnlistedPayees = &api.UnlistedPayees{PerPaymentLimit: modelUnlistedLimit, DailyCap: modelUnlistedCap, RequiredApprovals: pick(m.random, 0, 1, 1)}
	for _, index := range m.random.Perm(len(m.agents))[:3] {
		if document.Agents = append(document.Agents, m.agents[index].key); m.random.IntN(5) > 0 {
			document.AgentLimits[m.agents[index].key] = api.AgentLimits{DailyCap: new(modelDailyCap), TotalCap: new(modelTotalCap)}
		}
	}
}

func (m *scopedModel) linkAgent(agent actor) {
	m.linkedAgent = agent.key
	m.expect(m.editBusinessAs(admin1, func(document *api.BusinessPolicy) {
		document.Readers, document.People = listKeys(agent), map[string]api.Person{"approver": newPerson(&agent.key, phone1)}
	}), "ok")
}

func (m *scopedModel) advancePayment(p *Payment, submitter actor) Outcome {
	switch p.Phase {
	case record.PhasePendingApproval:
		return m.decide(phone1, p.Record.RequestID, api.DecisionApprove)
	case record.PhaseApproved:
		return m.put(submitter, p.Record.RequestID, api.PaymentRequest{Intent: p.Record.Intent, Transaction: p.Transaction})
	}
	outcome := m.finish(Outcome{Payment: p.Describe(), Open: p})
	if outcome.Payment.Status == api.StatusSigned {
		m.checkSignedPayment(outcome.Payment)
	}
	return outcome
}

func (m *scopedModel) runStep(requestID string) (outcome Outcome) {
	agent, other, open := pick(m.random, m.agents...), pick(m.random, m.agents...), m.ListOpenPayments()
	switch choice := m.random.IntN(50); {
	case choice == 0:
		m.advance(pick(m.random, 10*time.Minute, 24*time.Hour))
	case choice < 4:
		m.editScopedCaps(m.drawPolicy)
	case choice < 8:
		if agent.key != other.key && slices.Contains(m.getWallet("w").Policy.Agents, agent.key) {
			m.rotateKey(agent, other)
			maps.Copy(m.payments[other.key], m.payments[agent.key])
		}
	case choice < 10:
		m.linkAgent(agent)
	case choice < 12:
		m.isSuspended = m.random.IntN(8) == 0
		m.expect(m.submit(m.signSuspension(platform, m.isSuspended)), "ok")
	case choice < 14:
		m.deniedPayee = newPayee(m.random.IntN(12))
		m.expect(m.submit(m.signDenial(platform, 0, api.DeniedPayeesChange{Previous: m.store.DeniedRevision, Add: []api.Address{m.deniedPayee}, Remove: listPayees(0, 12)})), "ok")
	case choice < 36 && len(open) > 0:
		return m.advancePayment(pick(m.random, open...), agent)
	default:
		return m.pay(agent, requestID, m.random.IntN(4), api.Amount(1+m.random.IntN(8)))
	}
	return outcome
}

func TestScopedCapsHoldThroughRotationsApprovalsAndRestrictions(t *testing.T) {
	slowtest.SkipIfShort(t)
	outcomeCounts := make(map[string]int)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &scopedModel{
				fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 3)), agents: []actor{agent1, agent2, newActor("agent3"), newActor("agent4")},
				payments: map[api.Key]map[string]*api.Payment{}, unlistedTotals: map[string]api.Amount{},
			}
			for _, agent := range m.agents {
				m.payments[agent.key] = map[string]*api.Payment{}
			}
			m.editScopedCaps(m.drawPolicy)
			m.linkAgent(agent1)
			for step := range 400 {
				outcomeCounts[summarize(m.runStep(fmt.Sprint(step)))]++
			}
		})
	}
	for _, outcome := range []string{"signed", "approved", "agent_total_cap_exceeded", "agent_daily_cap_exceeded", "unlisted_cap_exceeded", "payee_denied", "business_suspended"} {
		expectEqual(t, "a step ended with "+outcome, outcomeCounts[outcome] > 0, true)
	}
}
