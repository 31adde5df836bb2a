package policy

import (
	"iter"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// AgentSpending sums the sealed payments with ScopeAgentCaps of one key in one wallet. Its zero value is empty.
type AgentSpending struct {
	Day   DayTotal[api.Amount]
	Total api.Amount
	// Successor is the key to which a rotation has added these sums. It is zero after a later charge.
	Successor api.Key
}

// Charge adds an amount sealed at now, which must not precede the day of an earlier one.
func (s *AgentSpending) Charge(amount api.Amount, now int64) {
	s.Day.Add(amount, now)
	s.Total, s.Successor = addSaturating(s.Total, amount), api.Key{}
}

// Refund removes a part of a Charge at chargedAt.
func (s *AgentSpending) Refund(amount api.Amount, chargedAt int64) {
	s.Day.Refund(amount, chargedAt)
	subtractUnsaturated(&s.Total, amount)
}

// maxSuccessorCount bounds the reads of AgentLoader.listSuccessors.
const maxSuccessorCount = 16

// AgentLoader returns the spending of a key in one wallet.
type AgentLoader func(api.Key) AgentSpending

// listSuccessors yields the Successor of key, the Successor of that, and so on. The sums of each include all payments in those of key.
func (load AgentLoader) listSuccessors(key api.Key) iter.Seq[api.Key] {
	return func(yield func(api.Key) bool) {
		successor := key
		for range maxSuccessorCount {
			if successor = load(successor).Successor; successor == (api.Key{}) || !yield(successor) {
				return
			}
		}
	}
}

// ListChain returns key and then its successors.
func (load AgentLoader) ListChain(key api.Key) []api.Key {
	return slices.AppendSeq([]api.Key{key}, load.listSuccessors(key))
}

func (load AgentLoader) hasSuccessor(key, successor api.Key) bool {
	return slices.Contains(slices.Collect(load.listSuccessors(key)), successor)
}

// FindCurrentKey returns the first of key and its successors that wallet lists in agents, or else the last of them.
func (load AgentLoader) FindCurrentKey(wallet *Wallet, key api.Key) api.Key {
	for successor := range load.listSuccessors(key) {
		//guard:reject I1 ledger.TestLimitedAgentResumesThePaymentsOfItsEarlierKeys
		if slices.Contains(wallet.Agents, key) {
			return key
		}
		key = successor
	}
	return key
}

// ComputeRotation returns the spending of both keys after a rotation, which adds the sums of oldKey to those of newKey.
// oldKey keeps its sums, so it gets no new budget if it is added again.
func (load AgentLoader) ComputeRotation(oldKey, newKey api.Key, now int64) (previous, next AgentSpending) {
	previous, next = load(oldKey), load(newKey)
	dayTotal, total := previous.Day.Get(now), previous.Total
	//guard:reject I4 ledger.TestRepeatedAndCircularRotationsCountNothingTwice
	if load.hasSuccessor(newKey, oldKey) || load.hasSuccessor(oldKey, newKey) { // The larger sums include the smaller ones.
		dayTotal, total = computeRemainder(dayTotal, next.Day.Get(now), 0), computeRemainder(total, next.Total, 0)
	}
	next.Day.Add(dayTotal, now)
	next.Total, next.Successor, previous.Successor = addSaturating(next.Total, total), api.Key{}, newKey
	return previous, next
}

// ComputeBudget returns the use of valid limits at now.
func (s *AgentSpending) ComputeBudget(limits api.AgentLimits, reserved api.Amount, now int64) api.AgentBudget {
	budget := api.AgentBudget{
		DailyCap: limits.DailyCap, TotalCap: limits.TotalCap, Signed: s.Day.Get(now), SignedTotal: s.Total, Reserved: reserved, Remaining: math.MaxUint64,
	}
	considerCap := func(name api.CapName, limit *api.Amount, sealed api.Amount) {
		if limit != nil && computeRemainder(*limit, sealed, reserved) <= budget.Remaining {
			budget.Remaining, budget.LimitedBy = computeRemainder(*limit, sealed, reserved), name
		}
	}
	considerCap(api.CapAgentDaily, limits.DailyCap, budget.Signed)
	considerCap(api.CapAgentTotal, limits.TotalCap, s.Total)
	return budget
}

// CheckAgentBudget returns a refusal if amount exceeds a cap of budget. The total cap comes first, because no wait ends its refusals.
func CheckAgentBudget(budget api.AgentBudget, amount api.Amount) *Refusal {
	if limit := budget.TotalCap; limit != nil {
		if remaining := computeRemainder(*limit, budget.SignedTotal, budget.Reserved); amount > remaining {
			return &Refusal{Code: api.ReasonAgentTotalCapExceeded, Limit: uint64(*limit), Remaining: uint64(remaining)}
		}
	}
	if amount > budget.Remaining {
		return &Refusal{Code: api.ReasonAgentDailyCapExceeded, Limit: uint64(*budget.DailyCap), Remaining: uint64(budget.Remaining)}
	}
	return nil
}

// Append appends the stored form of s.
func (s *AgentSpending) Append(data []byte) []byte {
	if data = codec.AppendUvarints(s.Day.Append(data), uint64(s.Total)); s.Successor != (api.Key{}) {
		data = append(data, s.Successor[:]...)
	}
	return data
}

// Read sets an empty s to what Append wrote.
func (s *AgentSpending) Read(d *codec.Decoder) {
	s.Day.Read(d)
	if s.Total = api.Amount(d.ReadUvarint()); d.Len() > 0 {
		d.ReadFixed(s.Successor[:])
	}
}
