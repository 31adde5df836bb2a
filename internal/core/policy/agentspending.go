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

// Subtract removes value, which add has added at chargedAt.
func (s *AgentSums) Subtract(value api.Amount, chargedAt int64) {
	s.Day.Refund(value, chargedAt)
	subtractUnsaturated(&s.Total, value)
}

// refund stops at zero, because s may lack the charge at chargedAt.
func (s *AgentSums) refund(value api.Amount, chargedAt int64) {
	s.Day.Refund(min(value, s.Day.Get(chargedAt)), chargedAt)
	subtractUnsaturated(&s.Total, min(value, s.Total))
}

// combine applies operation to the totals of s and other, and to their sums of the day of now.
func (s AgentSums) combine(other AgentSums, operation amountOperation, now int64) (result AgentSums) {
	result.Day.Add(operation(s.Day.Get(now), other.Day.Get(now)), now)
	result.Total = operation(s.Total, other.Total)
	return result
}

type amountOperation func(a, b api.Amount) api.Amount

func subtractSaturating(a, b api.Amount) api.Amount { return a - min(a, b) }

func selectSmaller(a, b api.Amount) api.Amount { return min(a, b) }

func selectLarger(a, b api.Amount) api.Amount { return max(a, b) }

func (s *AgentSums) append(data []byte) []byte {
	return codec.AppendUvarints(s.Day.Append(data), uint64(s.Total))
}

func (s *AgentSums) read(d *codec.Decoder) {
	s.Day.Read(d)
	s.Total = api.Amount(d.ReadUvarint())
}

// AgentTotals sums a set of payments. Its zero value is empty.
type AgentTotals struct {
	AgentSums
	// Fees has the results of ConvertFee.
	Fees AgentSums
}

// Add adds an amount and a fee at now, which must not precede the day of an earlier call.
func (t *AgentTotals) Add(amount, fee api.Amount, now int64) {
	if t.add(amount, now); fee > 0 {
		t.Fees.add(fee, now)
	}
}

// Refund removes a part of an Add at chargedAt.
func (t *AgentTotals) Refund(amount, fee api.Amount, chargedAt int64) {
	t.refund(amount, chargedAt)
	t.Fees.refund(fee, chargedAt)
}

// combine leaves Fees empty if its total is zero, as entry version 4 stores it.
func (t AgentTotals) combine(other AgentTotals, operation amountOperation, now int64) AgentTotals {
	result := AgentTotals{AgentSums: t.AgentSums.combine(other.AgentSums, operation, now)}
	if fees := t.Fees.combine(other.Fees, operation, now); fees.Total > 0 {
		result.Fees = fees
	}
	return result
}

func (t *AgentTotals) appendTotals(data []byte) []byte { return t.Fees.append(t.append(data)) }

func (t *AgentTotals) readTotals(d *codec.Decoder) {
	t.read(d)
	t.Fees.read(d)
}

// AgentSpending sums the sealed payments with ScopeAgentCaps of one key in one wallet. Its zero value is empty.
type AgentSpending struct {
	AgentTotals
	// Successor is the key to which a rotation has added these sums. It is zero after a later charge.
	Successor api.Key
	// RotatedVersion is the Version of the first Rotation from this key since its last charge, or zero.
	RotatedVersion uint64
	// Inherited is the part of the sums that a Rotation has added. The rest is the key's own.
	Inherited AgentTotals
	// MayOverlap is set once a Rotation names this key or passes on payments that it has. It is never cleared.
	MayOverlap bool
	// Unstored is the result of KeepUnstoredRotation, or zero.
	Unstored UnstoredRotation
}

// HasUnstoredRotation reports whether Successor is from entry version 4, which stores no Rotation.
func (s *AgentSpending) HasUnstoredRotation() bool {
	return s.Successor != api.Key{} && s.RotatedVersion == 0
}

// Charge adds an amount and a fee sealed at now, which must not precede the day of an earlier one.
func (s *AgentSpending) Charge(amount, fee api.Amount, now int64) {
	s.Add(amount, fee, now)
	s.Successor, s.RotatedVersion = api.Key{}, 0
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

// areLinked reports whether one key is a successor of the other.
func (load AgentLoader) areLinked(a, b api.Key) bool {
	return load.hasSuccessor(a, b) || load.hasSuccessor(b, a)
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

// boundInheritance returns an upper bound of the sums that oldKey has and newKey lacks. It is too high if a charge has ended a
// chain of successors between the two.
func (load AgentLoader) boundInheritance(oldKey, newKey api.Key, now int64) AgentTotals {
	previous, next := load(oldKey).AgentTotals, load(newKey).AgentTotals
	//guard:reject I4 ledger.TestRotationsOfEntryVersion4CountNothingTwice
	if load.areLinked(oldKey, newKey) {
		return previous.combine(next, subtractSaturating, now)
	}
	return previous
}

func (load AgentLoader) passTotals(oldKey, newKey api.Key, inheritance AgentTotals, now int64) (previous, next AgentSpending) {
	previous, next = load(oldKey), load(newKey)
	next.AgentTotals = next.combine(inheritance, addSaturating, now)
	previous.Successor, next.Successor = newKey, api.Key{}
	return previous, next
}

// ComputeRotation returns the spending of both keys after a rotation of entry version 4, which adds the sums of oldKey to those of
// newKey. oldKey keeps its sums, so it gets no new budget if it is added again.
func (load AgentLoader) ComputeRotation(oldKey, newKey api.Key, now int64) (previous, next AgentSpending) {
	return load.passTotals(oldKey, newKey, load.boundInheritance(oldKey, newKey, now), now)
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
	hasRotations := s.MayOverlap || s.RotatedVersion != 0 || s.Inherited != AgentTotals{}
	hasFees := hasRotations || s.Fees != AgentSums{}
	if data = s.append(data); hasFees || s.Successor != (api.Key{}) {
		data = append(data, s.Successor[:]...)
	}
	if hasFees {
		data = s.Fees.append(data)
	}
	if hasRotations {
		data = s.Inherited.appendTotals(codec.AppendUvarints(data, s.RotatedVersion))
	}
	if s.Unstored.NewKey != (api.Key{}) {
		data = s.Unstored.Passed.appendTotals(append(data, s.Unstored.NewKey[:]...))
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
		s.MayOverlap, s.RotatedVersion = true, d.ReadUvarint()
		s.Inherited.readTotals(d)
	}
	if d.Len() > 0 {
		d.ReadFixed(s.Unstored.NewKey[:])
		s.Unstored.Passed.readTotals(d)
	}
}
