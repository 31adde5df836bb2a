package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// countUsage counts a payment that has become final. A business's latest day is part of its counters, which each payment
// writes anyway. It gets a key of its own when the next day starts.
func (l *Ledger) countUsage(b *state.Business, r *record.Payment) {
	if r.Status == api.StatusFailed || r.Withdrawal != nil || r.GetPayeeWallet() != "" || !l.hasRule(rule.UsageCounts) {
		return
	}
	day := uint64(r.DecidedAt / record.DayLength)
	if day < b.Usage.Day { // The payment was sealed before midnight.
		earlier := record.DayUsage{Day: day}
		l.store.Decode(l.store.MakeSerialKey(state.PrefixUsage, b.Number, day), earlier.Read)
		earlier.AddPayment(r.Status)
		l.saveUsage(b, &earlier)
		return
	}
	if day > b.Usage.Day {
		l.saveUsage(b, &b.Usage)
		b.Usage = record.DayUsage{Day: day}
	}
	b.Usage.AddPayment(r.Status)
}

func (l *Ledger) saveUsage(b *state.Business, usage *record.DayUsage) {
	if !usage.IsEmpty() {
		l.store.SetShared(l.store.MakeSerialKey(state.PrefixUsage, b.Number, usage.Day), usage.Append(nil))
	}
}

// markUsageStart runs at the switch to rule.UsageCounts.
func (l *Ledger) markUsageStart() {
	if l.meta.BusinessCount > 0 {
		l.meta.Fields = l.meta.Fields.WithUint(record.TagUsageStart, uint64(l.meta.Head.Time)).WithUint(record.TagUncountedBusinesses, uint64(l.meta.BusinessCount))
	}
}
