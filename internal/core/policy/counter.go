package policy

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A Period is the span after which a total restarts.
type Period uint8

// The periods are those of the UTC calendar.
const (
	PeriodDay Period = iota
	PeriodMonth
)

// Format returns the period that has logTime, as YYYY-MM-DD or YYYY-MM.
func (p Period) Format(logTime int64) string {
	if p == PeriodDay {
		return FormatDay(logTime)
	}
	return time.UnixMilli(logTime).UTC().Format("2006-01")
}

// PeriodTotal is a sum for each Period. Within one day it changes only Day. Its zero value is empty.
type PeriodTotal struct {
	Day DayTotal[api.Amount]
	// EarlierDays sums the days before that of Day in the same month.
	EarlierDays api.Amount
}

// Get returns the sum for the period that has now.
func (t *PeriodTotal) Get(period Period, now int64) api.Amount {
	if period == PeriodDay {
		return t.Day.Get(now)
	}
	//guard:reject I4 ledger.TestWalletsReachASharedCapExactlyAcrossAMonthsEnd
	if t.Day.day != now/day && !IsSameMonth(t.Day.GetStart(), now) {
		return 0
	}
	return addSaturating(t.EarlierDays, t.Day.total)
}

// Add adds value at now, which must not precede the day of an earlier call.
func (t *PeriodTotal) Add(value api.Amount, now int64) {
	if t.Day.day != now/day {
		//guard:effect I4 ledger.TestSharedCapsCountPaymentsFromBeforeThem
		t.EarlierDays = t.Get(PeriodMonth, now)
	}
	t.Day.Add(value, now)
}

// addTotal adds what other has at now, so that each of its parts can be refunded from t.
func (t *PeriodTotal) addTotal(other PeriodTotal, now int64) {
	other.Add(0, now)
	t.Add(other.Day.total, now)
	t.EarlierDays = addSaturating(t.EarlierDays, other.EarlierDays)
}

// Refund removes a part of what Add has added at chargedAt, from the sums that still have it.
func (t *PeriodTotal) Refund(value api.Amount, chargedAt int64) {
	if t.Day.Refund(value, chargedAt); chargedAt/day < t.Day.day && IsSameMonth(chargedAt, t.Day.GetStart()) {
		//guard:effect I4 ledger.TestLostPaymentCountsInEachGroupOfItsWallet
		subtractUnsaturated(&t.EarlierDays, min(value, t.EarlierDays)) // It is always zero before entry version 6.
	}
}

// A Counter sums the payments of a business or of one of its groups. Its zero value is empty.
type Counter struct {
	// Fees and ReservedFees have the results of ConvertFee for the payments with ScopeSharedFees.
	Signed, Fees PeriodTotal
	// These are not stored, because they follow from the open payments.
	Reserved, ReservedFees api.Amount
}

// AddCharges adds the signed sums that other has at now.
func (c *Counter) AddCharges(other *Counter, now int64) {
	c.Signed.addTotal(other.Signed, now)
	c.Fees.addTotal(other.Fees, now)
}

// AssumeReserved adds to the reserved sums, and saturates them.
func (c *Counter) AssumeReserved(amount, fee api.Amount) {
	c.Reserved, c.ReservedFees = addSaturating(c.Reserved, amount), addSaturating(c.ReservedFees, fee)
}

// AppendCharges appends the stored form of c.
func (c *Counter) AppendCharges(data []byte) []byte {
	for _, total := range [...]*PeriodTotal{&c.Signed, &c.Fees} {
		data = binary.AppendUvarint(total.Day.Append(data), uint64(total.EarlierDays))
	}
	return data
}

// ReadCharges reads what AppendCharges wrote.
func (c *Counter) ReadCharges(d *codec.Decoder) {
	for _, total := range [...]*PeriodTotal{&c.Signed, &c.Fees} {
		total.Day.Read(d)
		total.EarlierDays = api.Amount(d.ReadUvarint())
	}
}

// An Owner is an index of Counters.
type Owner uint8

// The owners of a Counter.
const (
	OwnerBusiness Owner = iota
	OwnerGroup
	ownerCount
)

// Counters holds the counters in which one payment counts. That of an owner in which it does not count is nil.
type Counters [ownerCount]*Counter

// Reserve adds a reservation. The negations of amount and fee remove it.
func (c Counters) Reserve(amount, fee api.Amount) {
	for _, counter := range c {
		if counter != nil {
			counter.Reserved, counter.ReservedFees = counter.Reserved+amount, counter.ReservedFees+fee
		}
	}
}

// Charge adds a payment that is sealed at now.
func (c Counters) Charge(amount, fee api.Amount, now int64) {
	for _, counter := range c {
		if counter == nil {
			continue
		}
		if counter.Signed.Add(amount, now); fee > 0 {
			//guard:effect I4 ledger.TestBusinessCapBoundsTheFeesOfAllWallets
			counter.Fees.Add(fee, now)
		}
	}
}

// Refund removes a part of a Charge at chargedAt.
func (c Counters) Refund(amount, fee api.Amount, chargedAt int64) {
	for _, counter := range c {
		if counter != nil {
			counter.Signed.Refund(amount, chargedAt)
			counter.Fees.Refund(fee, chargedAt)
		}
	}
}

// SumEarlierDays adds, to total, what s has charged in the month of now before the day of now. s has no charge after that day.
func (s *Spending) SumEarlierDays(total api.Amount, now int64) api.Amount {
	earlierDays := s.getMonthTotal(now)
	if earlierDays != math.MaxUint64 {
		earlierDays -= s.GetDayTotal(now)
	}
	return addSaturating(total, earlierDays)
}
