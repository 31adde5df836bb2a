package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Durations in milliseconds.
const (
	second = 1000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
)

// payeeTableSize is the number of payees a day whose totals a Spending holds itself.
const payeeTableSize = 32

// FormatDay returns the UTC date of now, as YYYY-MM-DD.
func FormatDay(now int64) string { return time.UnixMilli(now).UTC().Format(time.DateOnly) }

// GetNextMidnight returns the end of the UTC day of now.
func GetNextMidnight(now int64) int64 { return (now/day + 1) * day }

func getMonth(now int64) int {
	year, month, _ := time.UnixMilli(now).UTC().Date()
	return 12*year + int(month)
}

// addSaturating stays at the maximum on overflow, which leaves nothing under any cap.
func addSaturating[T ~uint64](a, b T) T {
	if a+b < a {
		return math.MaxUint64
	}
	return a + b
}

// DayTotal is a sum that restarts at midnight UTC. Its zero value is empty.
type DayTotal[T ~uint64] struct {
	day   int64
	total T
}

// Get returns the sum for the day of now.
func (t *DayTotal[T]) Get(now int64) T {
	if t.day != now/day {
		return 0
	}
	return t.total
}

// GetStart returns the first time of the day of the latest Add.
func (t *DayTotal[T]) GetStart() int64 { return t.day * day }

// Add adds value to the day of now, which must not precede that of an earlier call.
func (t *DayTotal[T]) Add(value T, now int64) {
	t.total, t.day = addSaturating(t.Get(now), value), now/day
}

// Append appends the stored form of t.
func (t *DayTotal[T]) Append(data []byte) []byte {
	return binary.AppendUvarint(binary.AppendVarint(data, t.day), uint64(t.total))
}

// Read replaces t with what Append wrote.
func (t *DayTotal[T]) Read(d *codec.Decoder) { t.day, t.total = d.ReadVarint(), T(d.ReadUvarint()) }

// Spending summarizes a wallet's sealed payments in bounded space. It tracks every rule whether or
// not the policy has it, so a rule that is added counts earlier payments. Where it is inexact it
// counts too much, never too little. Its zero value is empty.
type Spending struct {
	// lastTime is that of the latest payment. The totals below belong to its day or month.
	lastTime       int64
	dayTotal       api.Amount
	monthTotal     api.Amount
	payeeTotals    []payeeTotal
	untrackedTotal api.Amount // paid to payees outside payeeTotals while there was no payee cap
	amountWindow   window
	countWindow    window
}

type payeeTotal struct {
	fingerprint uint32
	// digest is zero in a total that all payees with fingerprint share.
	digest payeeDigest
	total  api.Amount
}

type payeeDigest [12]byte

// hasDigestsFlag is added to the stored number of a Spending's payee totals if each is followed by its digest.
const hasDigestsFlag = 2 * payeeTableSize

func digestPayee(payee *api.Address) payeeDigest {
	hash := sha256.Sum256(payee.Bytes[:])
	return payeeDigest(hash[:len(payeeDigest{})])
}

// fingerprintPayee may collide.
func fingerprintPayee(payee *api.Address) uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	var hash uint64
	for offset := 0; offset < len(payee.Bytes); offset += 8 {
		hash = (hash ^ hash>>32 ^ binary.LittleEndian.Uint64(payee.Bytes[offset:])) * goldenRatio
	}
	return uint32(hash >> 32)
}

func findPayee(totals []payeeTotal, payee *api.Address) int {
	fingerprint := fingerprintPayee(payee)
	return slices.IndexFunc(totals, func(p payeeTotal) bool {
		return p.fingerprint == fingerprint && (p.digest == payeeDigest{} || p.digest == digestPayee(payee))
	})
}

// GetLastTime returns the time of the latest charge, or zero.
func (s *Spending) GetLastTime() int64 { return s.lastTime }

// GetDayTotal returns the amount sealed on the UTC day of now.
func (s *Spending) GetDayTotal(now int64) api.Amount {
	if s.lastTime/day != now/day {
		return 0
	}
	return s.dayTotal
}

func (s *Spending) getMonthTotal(now int64) api.Amount {
	if s.lastTime/day != now/day && getMonth(s.lastTime) != getMonth(now) {
		return 0
	}
	return s.monthTotal
}

func (s *Spending) getPayeeTotal(payee *api.Address, now int64) api.Amount {
	if s.lastTime/day != now/day {
		return 0
	}
	if index := findPayee(s.payeeTotals, payee); index >= 0 {
		return s.payeeTotals[index].total
	}
	return s.untrackedTotal
}

// NeedsPayeeTotal reports whether the policy caps each payee and s has no room for this one today.
// The caller then keeps the payee's DayTotal itself, and passes it in Usage.PayeeTotal.
func (s *Spending) NeedsPayeeTotal(policy *Wallet, payee *api.Address, now int64) bool {
	return policy.PayeeDailyCap != nil && s.lastTime/day == now/day &&
		len(s.payeeTotals) == payeeTableSize && findPayee(s.payeeTotals, payee) < 0
}

// MayNeedPayeeTotal reports whether w caps each payee, and allows more of them than a Spending holds.
func (w *Wallet) MayNeedPayeeTotal() bool {
	return w.PayeeDailyCap != nil && (len(w.Payees) > payeeTableSize || len(w.PayeeLists) > 0 || w.UnlistedPayees != nil)
}

// Prefetch starts to load what Charge changes.
func (s *Spending) Prefetch() {
	prefetch.Slice(s.payeeTotals)
	prefetch.Slice(s.amountWindow[max(0, len(s.amountWindow)-1):])
	prefetch.Slice(s.countWindow[max(0, len(s.countWindow)-1):])
}

// Charge adds a payment sealed at now, which must not precede an earlier one.
func (s *Spending) Charge(policy *Wallet, intent *api.Intent, now int64) {
	if s.lastTime/day != now/day {
		s.payeeTotals, s.untrackedTotal = s.payeeTotals[:0], 0
	}
	s.dayTotal = addSaturating(s.GetDayTotal(now), intent.Amount)
	s.monthTotal = addSaturating(s.getMonthTotal(now), intent.Amount)

	switch index := findPayee(s.payeeTotals, &intent.Payee); {
	case index >= 0:
		s.payeeTotals[index].total = addSaturating(s.payeeTotals[index].total, intent.Amount)
	case len(s.payeeTotals) < payeeTableSize:
		s.payeeTotals = append(s.payeeTotals, payeeTotal{fingerprint: fingerprintPayee(&intent.Payee), total: intent.Amount})
	case policy.PayeeDailyCap == nil:
		s.untrackedTotal = addSaturating(s.untrackedTotal, intent.Amount)
	}
	s.ChargeWindows(policy, intent.Amount, now)
}

// ChargeDistinct is Charge, but no other payee shares a total that it starts.
func (s *Spending) ChargeDistinct(policy *Wallet, intent *api.Intent, now int64) {
	previousCount := len(s.payeeTotals)
	if s.lastTime/day != now/day {
		previousCount = 0
	}
	if s.Charge(policy, intent, now); len(s.payeeTotals) > previousCount {
		s.payeeTotals[previousCount].digest = digestPayee(&intent.Payee)
	}
}

// ChargeWindows is the part of Charge for the rolling cap and the rate. now must be on the day of the latest Charge.
func (s *Spending) ChargeWindows(policy *Wallet, amount api.Amount, now int64) {
	s.lastTime = now
	// A wallet without a rule keeps wide buckets, because its Spending is rewritten at each flush.
	amountBucketWidth, rateBucketWidth := int64(hour), int64(15*second)
	if policy.Rolling24HourCap != nil {
		amountBucketWidth = 5 * minute
	}
	if policy.PaymentsPerMinute != nil {
		rateBucketWidth = second / 4
	}
	s.amountWindow.add(uint64(amount), now, day, amountBucketWidth)
	s.countWindow.add(1, now, minute, rateBucketWidth)
}

// Append appends the stored form of s.
func (s *Spending) Append(data []byte) []byte {
	data = binary.AppendVarint(data, s.lastTime)
	for _, total := range [...]api.Amount{s.dayTotal, s.monthTotal, s.untrackedTotal} {
		data = binary.AppendUvarint(data, uint64(total))
	}
	header, hasDigests := uint64(len(s.payeeTotals)), slices.ContainsFunc(s.payeeTotals, func(p payeeTotal) bool { return p.digest != payeeDigest{} })
	if hasDigests {
		header += hasDigestsFlag
	}
	data = binary.AppendUvarint(data, header)
	for _, payee := range s.payeeTotals {
		data = binary.AppendUvarint(binary.BigEndian.AppendUint32(data, payee.fingerprint), uint64(payee.total))
		if hasDigests {
			data = append(data, payee.digest[:]...)
		}
	}
	return s.countWindow.append(s.amountWindow.append(data, s.lastTime), s.lastTime)
}

// Read replaces s with what Append wrote, and reuses its memory.
func (s *Spending) Read(d *codec.Decoder) {
	s.lastTime = d.ReadVarint()
	s.dayTotal, s.monthTotal = api.Amount(d.ReadUvarint()), api.Amount(d.ReadUvarint())
	s.untrackedTotal = api.Amount(d.ReadUvarint())
	header := d.ReadUvarint()
	count := header &^ hasDigestsFlag
	if count > payeeTableSize {
		d.Fail("too many payee totals")
		return
	}
	s.payeeTotals = resizeList(s.payeeTotals, int(count))
	for i := range s.payeeTotals {
		var fingerprint [4]byte
		d.ReadFixed(fingerprint[:])
		s.payeeTotals[i] = payeeTotal{fingerprint: binary.BigEndian.Uint32(fingerprint[:]), total: api.Amount(d.ReadUvarint())}
		if header != count {
			d.ReadFixed(s.payeeTotals[i].digest[:])
		}
	}
	s.amountWindow, s.countWindow = readWindow(d, s.amountWindow, s.lastTime), readWindow(d, s.countWindow, s.lastTime)
}

// A window is a sliding sum, oldest bucket first. A bucket leaves the window when its latest value
// does, so a value is counted for at most one bucket width too long.
type window []bucket

type bucket struct {
	lastTime int64
	total    uint64
}

// sum returns the total of the values in (now-length, now].
func (w window) sum(now, length int64) (total uint64) {
	for i := len(w) - 1; i >= 0 && w[i].lastTime > now-length; i-- {
		total = addSaturating(total, w[i].total)
	}
	return total
}

func (w *window) add(value uint64, now, length, bucketWidth int64) {
	if last := len(*w) - 1; last >= 0 && (*w)[last].lastTime/bucketWidth == now/bucketWidth {
		(*w)[last] = bucket{now, addSaturating((*w)[last].total, value)}
		return
	}
	*w = append(slices.DeleteFunc(*w, func(b bucket) bool { return b.lastTime <= now-length }), bucket{now, value})
}

func (w window) append(data []byte, baseTime int64) []byte {
	data = binary.AppendUvarint(data, uint64(len(w)))
	for _, b := range w {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(baseTime-b.lastTime)), b.total)
	}
	return data
}

func readWindow(d *codec.Decoder, buffer window, baseTime int64) window {
	w := resizeList(buffer, d.ReadCount(2))
	for i := range w {
		w[i] = bucket{baseTime - int64(d.ReadUvarint()), d.ReadUvarint()}
	}
	return w
}
