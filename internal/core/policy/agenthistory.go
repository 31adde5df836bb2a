package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// AgentHistory recomputes each AgentSpending of a wallet from its events. A payment's event can follow a rotation that its
// seal preceded, so payments are ordered by the versions of the wallet's policy. Its zero value is empty.
type AgentHistory struct {
	sums      map[AgentPeriod]api.Amount
	rotations []agentRotation
}

// An AgentPeriod groups the payments of one agent under one policy version, on the UTC day that starts at DayStart.
type AgentPeriod struct {
	Agent    api.Key
	Version  uint64
	DayStart int64
}

type agentRotation struct {
	oldKey, newKey api.Key
	version        uint64
	logTime        int64
}

// AddPayment takes the payments with ScopeAgentCaps, in any order.
func (h *AgentHistory) AddPayment(agent api.Key, amount api.Amount, version uint64, sealedAt int64) {
	if h.sums == nil {
		h.sums = make(map[AgentPeriod]api.Amount)
	}
	period := AgentPeriod{agent, version, sealedAt / day * day}
	h.sums[period] = addSaturating(h.sums[period], amount)
}

// AddRotation takes, in order, each rotation and the policy version that it made.
func (h *AgentHistory) AddRotation(rotation *api.AgentRotation, version uint64, logTime int64) {
	if rotation.NewKey != nil {
		h.rotations = append(h.rotations, agentRotation{rotation.OldKey, *rotation.NewKey, version, logTime})
	}
}

// Replay returns each agent's final spending. It passes visit, which may be nil, the spending at the end of each period.
func (h *AgentHistory) Replay(visit func(AgentPeriod, AgentSpending)) map[api.Key]AgentSpending {
	agents, rotations := make(map[api.Key]AgentSpending), h.rotations
	load := AgentLoader(func(key api.Key) AgentSpending { return agents[key] })
	rotateNext := func() {
		r := rotations[0]
		agents[r.oldKey], agents[r.newKey] = load.ComputeRotation(r.oldKey, r.newKey, r.logTime)
		rotations = rotations[1:]
	}
	for _, period := range slices.SortedFunc(maps.Keys(h.sums), func(a, b AgentPeriod) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.DayStart, b.DayStart), compareKeys(a.Agent, b.Agent))
	}) {
		for len(rotations) > 0 && rotations[0].version <= period.Version {
			rotateNext()
		}
		spending := agents[period.Agent]
		spending.Charge(h.sums[period], 0, period.DayStart)
		if agents[period.Agent] = spending; visit != nil {
			visit(period, spending)
		}
	}
	for len(rotations) > 0 {
		rotateNext()
	}
	return agents
}
