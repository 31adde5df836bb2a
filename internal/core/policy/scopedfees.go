package policy

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The wallet's daily fee cap does not bound the fees of one agent, of the unlisted payees, of a month, of a group or of a business.
// Each of those dollar caps therefore has a fee cap of its own. Their sums are micro-dollars, at the rates of fees.go.

// ConvertFee returns the value of a fee in lamports or wei, rounded up.
func ConvertFee(fee uint64, walletChain api.Chain) api.Amount {
	if fee == 0 {
		return 0
	}
	if walletChain == api.ChainBase {
		return api.Amount((fee-1)/weiPerMicroDollar + 1)
	}
	return api.Amount((fee-1)/lamportsPerMicroDollar + 1)
}

// SelectFee returns fee if s has member, and otherwise zero.
func (s Scope) SelectFee(member Scope, fee api.Amount) api.Amount {
	if !s.Has(member) {
		return 0
	}
	return fee
}

// SelectFeeScope returns the sums in which a payment with scope counts a fee, whichever caps are set. A wallet with an explicit
// daily fee cap counts none for its month, its group or its business.
func SelectFeeScope(wallet *Wallet, scope Scope) (feeScope Scope) {
	if scope.Has(ScopeUnlistedCap) {
		feeScope |= ScopeUnlistedFees
	}
	if scope.Has(ScopeAgentCaps) {
		feeScope |= ScopeAgentFees
	}
	if !SetsFeeCap(&wallet.WalletPolicy) {
		feeScope |= ScopeMonthFees | ScopeSharedFees
	}
	return feeScope
}

// SelectCappedFeeScope is SelectFeeScope without the sums that no cap bounds.
func SelectCappedFeeScope(business *Business, wallet *Wallet, scope Scope) Scope {
	feeScope := SelectFeeScope(wallet, scope)
	if wallet.MonthlyCap == nil {
		feeScope &^= ScopeMonthFees
	}
	if business.GetSharedLimits(wallet.Group) == (SharedLimits{}) {
		feeScope &^= ScopeSharedFees
	}
	return feeScope
}

// FeeCheck finds, among the fee caps that follow from dollar caps, the one with the least left.
type FeeCheck struct {
	// Name is empty until AddCap has had a cap.
	Name             api.CapName
	Limit, Remaining api.Amount
	chain            api.Chain
	rate             uint64
	allowance        api.Amount
	// An explicitCap above smallestCap raises each fee cap by their ratio. It is zero if the wallet has the default.
	explicitCap, smallestCap api.Amount
}

// NewFeeCheck returns a check without any cap.
func NewFeeCheck(business *Business, wallet *Wallet, walletChain api.Chain) FeeCheck {
	explicit, rate, maxFee := getFeeTerms(wallet, walletChain)
	return FeeCheck{
		Remaining: math.MaxUint64, chain: walletChain, rate: rate,
		allowance:   api.Amount(multiplySaturating(uint64(ConvertFee(maxFee, walletChain)), feeAllowanceCount)),
		explicitCap: ConvertFee(getOrDefault(explicit, 0), walletChain), smallestCap: findSmallestCap(business, wallet),
	}
}

// AddCap takes the sealed and the reserved fees under dollarCap, which may be nil.
func (c *FeeCheck) AddCap(name api.CapName, dollarCap *api.Amount, sealed, reserved api.Amount) {
	if dollarCap == nil {
		return
	}
	limit := addSaturating(c.scaleCap(*dollarCap), c.allowance)
	if remaining := computeRemainder(limit, sealed, reserved); remaining < c.Remaining {
		c.Name, c.Limit, c.Remaining = name, limit, remaining
	}
}

// CheckFee returns a refusal if fee, in lamports or wei, exceeds c.Remaining.
func (c FeeCheck) CheckFee(fee uint64) *Refusal {
	if ConvertFee(fee, c.chain) <= c.Remaining {
		return nil
	}
	return &Refusal{Code: api.ReasonFeeCapExceeded, Limit: uint64(c.Limit), Remaining: uint64(c.Remaining), Detail: string(c.Name)}
}

// ComputeLargestFee returns the largest fee that CheckFee accepts.
func (c FeeCheck) ComputeLargestFee() uint64 { return multiplySaturating(uint64(c.Remaining), c.rate) }

// LimitBudget lowers what budget has left to ComputeLargestFee.
func (c FeeCheck) LimitBudget(budget *api.FeeBudget) {
	if largestFee := c.ComputeLargestFee(); largestFee < budget.Remaining {
		budget.Remaining, budget.LimitedBy = largestFee, c.Name
	}
}

func (c *FeeCheck) scaleCap(dollarCap api.Amount) api.Amount {
	if c.explicitCap <= c.smallestCap {
		return dollarCap
	}
	high, low := bits.Mul64(uint64(dollarCap), uint64(c.explicitCap))
	if high >= uint64(c.smallestCap) {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(high, low, uint64(c.smallestCap))
	return api.Amount(quotient)
}

// AddScopedFee adds a reserved fee to the sums that scope selects. Its negation removes it.
func (r *Reservations) AddScopedFee(scope Scope, agent api.Key, fee api.Amount) {
	r.UnlistedFees += scope.SelectFee(ScopeUnlistedFees, fee)
	if r.MonthFees += scope.SelectFee(ScopeMonthFees, fee); scope.Has(ScopeAgentFees) {
		if r.AgentFees == nil {
			r.AgentFees = make(map[api.Key]api.Amount)
		}
		if r.AgentFees[agent] += fee; r.AgentFees[agent] == 0 {
			delete(r.AgentFees, agent)
		}
	}
}

// MonthTotal is a sum that restarts with each UTC month. Its zero value is empty.
type MonthTotal struct {
	month int
	total api.Amount
}

// Get returns the sum for the month of now.
func (t *MonthTotal) Get(now int64) api.Amount {
	if t.month != getMonth(now) {
		return 0
	}
	return t.total
}

// Add adds value to the month of now, which must not precede that of an earlier call.
func (t *MonthTotal) Add(value api.Amount, now int64) {
	t.total, t.month = addSaturating(t.Get(now), value), getMonth(now)
}

// Refund removes a part of what Add has added at chargedAt, unless the sum has restarted since.
func (t *MonthTotal) Refund(value api.Amount, chargedAt int64) {
	if t.month == getMonth(chargedAt) {
		subtractUnsaturated(&t.total, value)
	}
}

// Append appends the stored form of t.
func (t *MonthTotal) Append(data []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(t.month)), uint64(t.total))
}

// Read replaces t with what Append wrote.
func (t *MonthTotal) Read(d *codec.Decoder) {
	t.month, t.total = int(d.ReadUvarint()), api.Amount(d.ReadUvarint())
}

// IsSameMonth reports whether two log times are in one UTC month.
func IsSameMonth(a, b int64) bool { return getMonth(a) == getMonth(b) }
