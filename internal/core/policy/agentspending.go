package policy

import (
	"iter"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// AgentSums holds a sum for the current day and for all time. Its zero value is empty.
type AgentSums struct {
	Day   DayTotal[api.Amount]
	Total api.Amount
}

func (s *AgentSums) add(value api.Amount, now int64) {
	s.Day.Add(value, now)
	s.Total = addSaturating(s.Total, value)
}

// refund stops at zero, because s may lack the charge at chargedAt.
func (s *AgentSums) refund(value api.Amount, chargedAt int64) {
	s.Day.Refund(min(value, s.Day.Get(chargedAt)), chargedAt)
	subtractUnsaturated(&s.Total, min(value, s.Total))
}

// merge adds other to s. Each of overlaps sums payments that both have, and those count once.
func (s *AgentSums) merge(other AgentSums, overlaps []AgentSums, now int64) {
	var commonDayTotal, commonTotal api.Amount
	for _, overlap := range overlaps {
		commonDayTotal, commonTotal = max(commonDayTotal, overlap.Day.Get(now)), max(commonTotal, overlap.Total)
	}
	s.Day.Add(computeRemainder(other.Day.Get(now), min(commonDayTotal, s.Day.Get(now)), 0), now)
	s.Total = addSaturating(s.Total, computeRemainder(other.Total, min(commonTotal, s.Total), 0))
}

func (s *AgentSums) append(data []byte) []byte {
	return codec.AppendUvarints(s.Day.Append(data), uint64(s.Total))
}

func (s *AgentSums) read(d *codec.Decoder) {
	s.Day.Read(d)
	s.Total = api.Amount(d.ReadUvarint())
}

// AgentSpending sums the sealed payments with ScopeAgentCaps of one key in one wallet. Its zero value is empty.
type AgentSpending struct {
	AgentSums
	// Fees has the results of ConvertFee.
	Fees AgentSums
	// Successor is the key to which a rotation has added these sums. It is zero after a later charge.
	Successor api.Key
	// Inherited holds the previous Successor, and the part of the sums that it has.
	Inherited InheritedSums
}

// InheritedSums are those that a rotation has added to the sums of Key.
type InheritedSums struct {
	Key           api.Key
	Amounts, Fees AgentSums
}

// clearSuccessor must precede a change of the sums that Successor does not get.
func (s *AgentSpending) clearSuccessor() {
	if s.Successor != (api.Key{}) {
		s.Inherited, s.Successor = InheritedSums{s.Successor, s.AgentSums, s.Fees}, api.Key{}
	}
}

// Charge adds an amount and a fee sealed at now, which must not precede the day of an earlier one.
func (s *AgentSpending) Charge(amount, fee api.Amount, now int64) {
	s.clearSuccessor()
	if s.add(amount, now); fee > 0 {
		s.Fees.add(fee, now)
	}
}

// Refund removes a part of a Charge at chargedAt.
func (s *AgentSpending) Refund(amount, fee api.Amount, chargedAt int64) {
	s.Day.Refund(amount, chargedAt)
	subtractUnsaturated(&s.Total, amount)
	s.Fees.refund(fee, chargedAt)
	s.Inherited.Amounts.refund(amount, chargedAt)
	s.Inherited.Fees.refund(fee, chargedAt)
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
	var amountOverlaps, feeOverlaps []AgentSums
	addOverlaps := func(source *AgentSpending, sourceKey, otherKey api.Key) {
		//guard:reject I4 ledger.TestRepeatedAndCircularRotationsCountNothingTwice
		if load.hasSuccessor(sourceKey, otherKey) {
			amountOverlaps, feeOverlaps = append(amountOverlaps, source.AgentSums), append(feeOverlaps, source.Fees)
		}
		if key := source.Inherited.Key; key != (api.Key{}) && slices.Contains(load.ListChain(key), otherKey) {
			amountOverlaps, feeOverlaps = append(amountOverlaps, source.Inherited.Amounts), append(feeOverlaps, source.Inherited.Fees)
		}
	}
	addOverlaps(&previous, oldKey, newKey)
	addOverlaps(&next, newKey, oldKey)
	previous.clearSuccessor()
	next.clearSuccessor()
	if next.merge(previous.AgentSums, amountOverlaps, now); previous.Fees.Total > 0 {
		next.Fees.merge(previous.Fees, feeOverlaps, now)
	}
	previous.Successor = newKey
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

// Append appends the stored form of s. Entry version 4 has only the fields up to Successor.
func (s *AgentSpending) Append(data []byte) []byte {
	hasInherited := s.Inherited != InheritedSums{}
	hasFees := hasInherited || s.Fees != AgentSums{}
	if data = s.append(data); hasFees || s.Successor != (api.Key{}) {
		data = append(data, s.Successor[:]...)
	}
	if hasFees {
		data = s.Fees.append(data)
	}
	if hasInherited {
		data = s.Inherited.Fees.append(s.Inherited.Amounts.append(append(data, s.Inherited.Key[:]...)))
	}
	return data
}

// Read sets an empty s to what Append wrote.
func (s *AgentSpending) Read(d *codec.Decoder) {
	if s.read(d); d.Len() > 0 {
		d.ReadFixed(s.Successor[:])
	}
	if d.Len() > 0 {
		s.Fees.read(d)
	}
	if d.Len() > 0 {
		d.ReadFixed(s.Inherited.Key[:])
		s.Inherited.Amounts.read(d)
		s.Inherited.Fees.read(d)
	}
}
