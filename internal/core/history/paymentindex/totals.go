package paymentindex

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// The indexes of the pairs in DayTotals.values, which are part of the stored format. Up to lamports, a pair is a count and
// an amount. The others are the low and the high half of a fee.
const (
	purchases = 2 * iota
	internalTransfers
	withdrawals
	failures
	lamports
	wei
	valueCount
)

// DayTotals sums payments of one UTC day.
type DayTotals struct {
	// Day counts from 1970.
	Day    uint64
	values [valueCount]uint64
}

// A paymentCost is what one final payment adds to DayTotals.
type paymentCost struct {
	day, amount, fee uint64
	// These are indexes of DayTotals.values.
	class, feeUnit uint8
	isCounted      bool
}

func computeCost(payment *record.Payment) paymentCost {
	cost := paymentCost{day: uint64(payment.DecidedAt / record.DayLength), amount: uint64(payment.Intent.Amount), feeUnit: lamports, isCounted: true}
	switch {
	// A recovery can supersede a refusal, but no other final event. It then adds a failed one, so totals never need a correction.
	case payment.Status == api.StatusRefused:
		return paymentCost{}
	case payment.Status == api.StatusFailed:
		cost.class = failures
		return cost
	case payment.Withdrawal != nil:
		cost.class = withdrawals
	case payment.GetPayeeWallet() != "":
		cost.class = internalTransfers
	}
	if payment.Intent.Payee.Chain == api.ChainBase {
		cost.fee, cost.feeUnit = evm.DeriveFee(payment.CompactTransaction), wei
	} else {
		cost.fee = solana.DeriveFee(payment.CompactTransaction, &payment.Intent, payment.RequestID)
	}
	return cost
}

func (c *paymentCost) addToDays(days []DayTotals) []DayTotals {
	if !c.isCounted {
		return days
	}
	totals := DayTotals{Day: c.day}
	totals.values[c.class], totals.values[c.class+1], totals.values[c.feeUnit] = 1, c.amount, c.fee
	return addToDays(days, &totals)
}

// Add ignores the days.
func (t *DayTotals) Add(other *DayTotals) {
	for i := range lamports {
		t.values[i] += min(other.values[i], math.MaxUint64-t.values[i])
	}
	for _, i := range [...]int{lamports, wei} {
		var carry uint64
		t.values[i], carry = bits.Add64(t.values[i], other.values[i], 0)
		t.values[i+1] += other.values[i+1] + carry
	}
}

// Describe leaves Key and Day empty.
func (t *DayTotals) Describe() api.Totals {
	getSum := func(i int) api.PaymentSum {
		return api.PaymentSum{Count: t.values[i], Amount: api.Amount(t.values[i+1])}
	}
	return api.Totals{
		Purchases: getSum(purchases), InternalTransfers: getSum(internalTransfers), Withdrawals: getSum(withdrawals), Failed: getSum(failures),
		MaxFeesLamports: api.Units{t.values[lamports], t.values[lamports+1]}, MaxFeesWei: api.Units{t.values[wei], t.values[wei+1]},
	}
}

// append writes the day, a bit for each value that is not zero, and those values.
func (t *DayTotals) append(data []byte) []byte {
	var mask uint64
	for i, value := range t.values {
		mask |= min(value, 1) << i
	}
	data = codec.AppendUvarints(data, t.Day, mask)
	for ; mask != 0; mask &= mask - 1 {
		data = binary.AppendUvarint(data, t.values[bits.TrailingZeros64(mask)])
	}
	return data
}

func readDayTotals(d *codec.Decoder) (t DayTotals) {
	t.Day = d.ReadUvarint()
	for mask := d.ReadUvarint() & (1<<valueCount - 1); mask != 0; mask &= mask - 1 {
		t.values[bits.TrailingZeros64(mask)] = d.ReadUvarint()
	}
	return t
}

// addToDays keeps days in ascending order.
func addToDays(days []DayTotals, added *DayTotals) []DayTotals {
	index, isFound := len(days)-1, len(days) > 0 && days[len(days)-1].Day == added.Day
	if !isFound {
		index, isFound = slices.BinarySearchFunc(days, added.Day, func(t DayTotals, day uint64) int { return cmp.Compare(t.Day, day) })
	}
	if !isFound {
		return slices.Insert(days, index, *added)
	}
	days[index].Add(added)
	return days
}
