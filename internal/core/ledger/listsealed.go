package ledger

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// SealedPayment is a payment for which a signature may exist.
type SealedPayment struct {
	Business  string     `json:"business"`
	Wallet    string     `json:"wallet"`
	RequestID string     `json:"request_id"`
	Intent    api.Intent `json:"intent"`
	SealedAt  time.Time  `json:"sealed_at"`
}

// ListSealedPayments flushes, and returns every payment that was sealed after the entry at index, oldest
// first. A seal records its time and not its index, so the list can start with a few earlier payments.
func (l *Ledger) ListSealedPayments(index uint64) ([]SealedPayment, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	var payments []SealedPayment
	// StartTime is the latest known log time that is not after that of index.
	var startTime int64
	addRecord := func(b *state.Business, record *record.Payment) {
		if record.EvaluationIndex <= index {
			startTime = max(startTime, record.EvaluatedAt)
		}
		if record.Signers != 0 {
			payments = append(payments, SealedPayment{b.ID, record.Wallet, record.RequestID, record.Intent, time.UnixMilli(record.DecidedAt).UTC()})
		}
	}
	for _, open := range l.ListOpenPayments() {
		addRecord(open.Business, &open.Record)
	}
	for number := uint32(1); number <= l.meta.BusinessCount && l.store.Err == nil; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		l.store.Scan(l.store.MakeBusinessKey(state.PrefixEvent, number), nil, true, func(key, value []byte) bool {
			var event record.Event
			if b == nil || !l.store.DecodeValue(key, value, event.Read) || event.Time < startTime {
				return false
			}
			if event.Payment != nil {
				addRecord(b, event.Payment)
			}
			return true
		})
	}
	payments = slices.DeleteFunc(payments, func(p SealedPayment) bool { return p.SealedAt.UnixMilli() < startTime })
	slices.SortStableFunc(payments, func(a, b SealedPayment) int { return a.SealedAt.Compare(b.SealedAt) })
	return payments, l.store.Err
}

// FindLastSignedIndex returns the highest evaluation index among each business's latest signed payment, or
// zero. A log that lacks that entry lacks a payment whose signature exists.
func (l *Ledger) FindLastSignedIndex() (index uint64, err error) {
	for number := uint32(1); number <= l.meta.BusinessCount; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		if b == nil {
			break
		}
		for position := b.EventCount; position > 0 && l.store.Err == nil; position-- {
			if event, _ := l.store.LoadEvent(b, position); event != nil && event.Payment != nil && event.Payment.Status == api.StatusSigned {
				index = max(index, event.Payment.EvaluationIndex)
				break
			}
		}
	}
	return index, l.store.Err
}

// FindLastEvaluationTime returns the latest log time at which an event's payment was evaluated in an entry up to
// index, or zero. It is a lower bound on the log time at index that needs no log. GetError reports a failed read.
func (l *Ledger) FindLastEvaluationTime(index uint64) (logTime int64) {
	for number := uint32(1); number <= l.meta.BusinessCount && index > 0; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		if b == nil {
			break
		}
		for position := b.EventCount; position > 0; position-- {
			event, _ := l.store.LoadEvent(b, position)
			if event == nil || event.Time <= logTime {
				break
			}
			if event.Payment != nil && event.Payment.EvaluationIndex <= index {
				logTime = max(logTime, event.Payment.EvaluatedAt)
			}
		}
	}
	return logTime
}

// FindFirstRefusalTime returns a lower bound on the log time of each refusal, and of each open payment's seal, in an
// entry after index. minTime must be at most the log time at index. GetError reports a failed read.
func (l *Ledger) FindFirstRefusalTime(index, minTime uint64) uint64 {
	logTime := l.meta.Head.Time + 1
	for p := range l.index.byID.All() {
		if p.Phase == record.PhaseSealed && uint64(p.Record.DecidedAt) >= minTime {
			//guard:effect I3 TestFirstRefusalTimeExcludesOnlyEarlierEvaluations
			logTime = min(logTime, p.Record.DecidedAt)
		}
	}
	for number := uint32(1); number <= l.meta.BusinessCount; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		if b == nil {
			break
		}
		for event := l.loadUnsignedSince(b, b.LastUnsigned, minTime); event != nil; event = l.loadUnsignedSince(b, event.Links.InBusiness, minTime) {
			if event.IsRefusal() && mayBeRefusedAfter(event.Payment, index) {
				logTime = min(logTime, event.Time)
			}
		}
	}
	return uint64(logTime)
}

// mayBeRefusedAfter reports whether r's refusal can be in an entry after index. Only an evaluation stores its index.
func mayBeRefusedAfter(r *record.Payment, index uint64) bool {
	laterCodes := []api.ReasonCode{api.ReasonApprovalRejected, api.ReasonCanceled, api.ReasonExpired, api.ReasonSignerDisagreement}
	//guard:reject I10 TestFirstRefusalTimeExcludesOnlyEarlierEvaluations
	return r.EvaluationIndex > index || slices.Contains(laterCodes, r.Refusal.Code)
}
