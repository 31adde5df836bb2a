package policy

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The wallet's daily fee cap does not bound the fees of one agent, of the unlisted payees, of a month or of a whole business.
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

// FeeCheck compares the fee of one payment with the fee caps that follow from dollar caps.
type FeeCheck struct {
	fee, allowance api.Amount
	// An explicitCap above smallestCap raises each fee cap by their ratio. It is zero if the wallet has the default.
	explicitCap, smallestCap api.Amount
}

// NewFeeCheck takes the fee in lamports or wei.
func NewFeeCheck(business *Business, wallet *Wallet, walletChain api.Chain, fee uint64) FeeCheck {
	explicit, _, maxFee := getFeeTerms(wallet, walletChain)
	return FeeCheck{
		fee: ConvertFee(fee, walletChain), allowance: api.Amount(multiplySaturating(uint64(ConvertFee(maxFee, walletChain)), feeAllowanceCount)),
		explicitCap: ConvertFee(getOrDefault(explicit, 0), walletChain), smallestCap: findSmallestCap(business, wallet),
	}
}

// Compare returns a refusal if the fee and the sealed and reserved ones exceed the fee cap of dollarCap, which may be nil.
func (c *FeeCheck) Compare(name api.CapName, dollarCap *api.Amount, sealed, reserved api.Amount) *Refusal {
	if dollarCap == nil {
		return nil
	}
	limit := addSaturating(c.scaleCap(*dollarCap), c.allowance)
	if remaining := computeRemainder(limit, sealed, reserved); c.fee > remaining {
		return &Refusal{Code: api.ReasonFeeCapExceeded, Limit: uint64(limit), Remaining: uint64(remaining), Detail: string(name)}
	}
	return nil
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
	if scope.Has(ScopeUnlistedCap) {
		r.UnlistedFees += fee
	}
	if scope.Has(ScopeAgentCaps) {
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
