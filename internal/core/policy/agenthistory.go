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
	sums      map[AgentPeriod]periodSums
	rotations []agentRotation
}

// An AgentPeriod groups the payments of one agent under one policy version, on the UTC day that starts at DayStart.
type AgentPeriod struct {
	Agent    api.Key
	Version  uint64
	DayStart int64
}

type periodSums struct{ amount, fee api.Amount }

type agentRotation struct {
	oldKey, newKey api.Key
	version        uint64
	logTime        int64
}

// AddPayment takes the payments with ScopeAgentCaps, in any order. fee is zero without ScopeAgentFees.
func (h *AgentHistory) AddPayment(agent api.Key, amount, fee api.Amount, version uint64, sealedAt int64) {
	if h.sums == nil {
		h.sums = make(map[AgentPeriod]periodSums)
	}
	period := AgentPeriod{agent, version, sealedAt / day * day}
	h.sums[period] = periodSums{addSaturating(h.sums[period].amount, amount), addSaturating(h.sums[period].fee, fee)}
}

// AddRotation takes, in order, each rotation and the policy version that it made.
func (h *AgentHistory) AddRotation(rotation *api.AgentRotation, version uint64, logTime int64) {
	if rotation.NewKey != nil {
		h.rotations = append(h.rotations, agentRotation{rotation.OldKey, *rotation.NewKey, version, logTime})
	}
}

// Replay returns each agent's final spending. It passes visit, which may be nil, the spending at the end of each period.
// isLowerBound says that entry version 4 would have counted a payment twice.
func (h *AgentHistory) Replay(visit func(AgentPeriod, AgentSpending)) (_ map[api.Key]AgentSpending, isLowerBound bool) {
	var stored []Rotation
	listStored := func(yield func(Rotation) bool) {
		for _, rotation := range slices.Backward(stored) {
			if !yield(rotation) {
				return
			}
		}
	}
	agents, rotations := make(map[api.Key]AgentSpending), h.rotations
	load := AgentLoader(func(key api.Key) AgentSpending { return agents[key] })
	rotateNext := func() {
		r := rotations[0]
		rotation := Rotation{OldKey: r.oldKey, NewKey: r.newKey, Version: r.version}
		_, inexact := load.ComputeRotation(r.oldKey, r.newKey, r.logTime)
		agents[r.oldKey], agents[r.newKey] = load.ComputeExactRotation(&rotation, listStored, r.logTime)
		isLowerBound = isLowerBound || inexact.AgentTotals != agents[r.newKey].AgentTotals
		rotations, stored = rotations[1:], append(stored, rotation)
	}
	for _, period := range slices.SortedFunc(maps.Keys(h.sums), func(a, b AgentPeriod) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.DayStart, b.DayStart), compareKeys(a.Agent, b.Agent))
	}) {
		for len(rotations) > 0 && rotations[0].version <= period.Version {
			rotateNext()
		}
		spending := agents[period.Agent]
		spending.Charge(h.sums[period].amount, h.sums[period].fee, period.DayStart)
		if agents[period.Agent] = spending; visit != nil {
			visit(period, spending)
		}
	}
	for len(rotations) > 0 {
		rotateNext()
	}
	return agents, isLowerBound
}
