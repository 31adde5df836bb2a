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

// A pinned payment can be charged a day after one of a later version, so periods have two orders.

func compareByDay(a, b AgentPeriod) int {
	return cmp.Or(cmp.Compare(a.DayStart, b.DayStart), compareByVersion(a, b))
}

func compareByVersion(a, b AgentPeriod) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.DayStart, b.DayStart), compareKeys(a.Agent, b.Agent))
}

// VisitPeriods passes each period to both functions, with the agent's sum under that and all earlier versions: on the period's day,
// and in total.
func (h *AgentHistory) VisitPeriods(visitDay, visitTotal func(AgentPeriod, api.Amount)) {
	h.replay(compareByVersion, func(period AgentPeriod, spending AgentSpending) { visitTotal(period, spending.Total) })
	h.replay(compareByDay, func(period AgentPeriod, spending AgentSpending) { visitDay(period, spending.Day.Get(period.DayStart)) })
}

// Replay returns each agent's final spending. isLowerBound says that entry version 4 would have counted a payment twice.
func (h *AgentHistory) Replay() (_ map[api.Key]AgentSpending, isLowerBound bool) {
	return h.replay(compareByDay, func(AgentPeriod, AgentSpending) {})
}

func (h *AgentHistory) replay(compare func(a, b AgentPeriod) int, visit func(AgentPeriod, AgentSpending)) (_ map[api.Key]AgentSpending, isLowerBound bool) {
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
	for _, period := range slices.SortedFunc(maps.Keys(h.sums), compare) {
		for len(rotations) > 0 && rotations[0].version <= period.Version {
			rotateNext()
		}
		spending := agents[period.Agent]
		spending.Charge(h.sums[period].amount, h.sums[period].fee, period.DayStart)
		agents[period.Agent] = spending
		visit(period, spending)
	}
	for len(rotations) > 0 {
		rotateNext()
	}
	return agents, isLowerBound
}
