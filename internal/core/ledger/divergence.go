package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// A recovery commits all entries of its source, although the lost log may have replaced the last ones and signed
// a payment that they refuse. Their verdicts cannot change, because another replica may have applied them. So
// each such refusal is superseded by a second final event, with an unknown outcome. A stored request key never
// changes, so it still leads to the refusal, and a key with prefixSuperseded leads on from there.

// A dataLoss holds the LossTime of the recovery whose freezes have sequenceOffset.
type dataLoss struct{ startTime, sequenceOffset uint64 }

func (l *Ledger) applyDivergence(divergence *wire.Divergence) {
	statement, signerCount := divergence.AppendStatement(nil, l.clusterID, l.shard), 0
	for operator := range cluster.AllOperators.All() {
		if l.manifest.VerifyStatement(operator, statement, divergence.Signatures[operator-1]) {
			signerCount++
		}
	}
	//guard:reject I1 TestDivergenceNeedsThreeSignaturesAndItsIndex
	if divergence.Index != l.head.Index || signerCount < cluster.Threshold {
		return
	}
	if divergence.LossTime == 0 || l.sequenceOffset == 0 {
		return
	}
	l.losses = append(l.losses, dataLoss{divergence.LossTime, l.sequenceOffset})
	for number := uint32(1); number <= l.businessCount && divergence.RefusalTime != 0; number++ {
		if b := l.loadBusinessByNumber(number); b != nil && l.mayHaveLostPayments(b) {
			l.supersedeRefusals(b, divergence.RefusalTime)
		}
	}
}

// visitLastUnsigned visits, oldest first, the longest run of b's latest refused or failed payments that satisfy isSelected.
func (l *Ledger) visitLastUnsigned(b *business, isSelected func(*Event) bool, visit func(p *Payment, sequence uint64, event *Event)) {
	var sequences []uint64
	for sequence := b.lastUnsigned; sequence != 0; {
		event, _ := l.loadEvent(b, sequence)
		if event == nil || !isSelected(event) {
			break
		}
		sequences, sequence = append(sequences, sequence), event.links.inBusiness
	}
	for _, sequence := range slices.Backward(sequences) {
		event, _ := l.loadEvent(b, sequence)
		if event == nil {
			return
		}
		if w := l.loadWallet(b, event.Payment.Wallet); w != nil {
			visit(l.restorePayment(b, w, event.Payment), sequence, event)
		}
	}
}

func (l *Ledger) supersedeRefusals(b *business, startTime uint64) {
	isUncommitted := func(event *Event) bool { return uint64(event.Time) >= startTime }
	l.visitLastUnsigned(b, isUncommitted, func(p *Payment, sequence uint64, event *Event) {
		if p.record.Status != api.StatusRefused || l.findSupersedingEvent(b, sequence, event) != 0 {
			return
		}
		p.record.EvaluationIndex, p.record.EvaluatedAt, p.record.DecidedAt = l.head.Index, l.head.Time, l.head.Time
		l.markOutcomeUnknown(p)
		l.finishPayment(p)
		l.set(l.makeSerialKey(prefixSuperseded, b.number, sequence), appendUvarints(nil, b.eventCount))
		l.unchargedIndex = l.head.Index
	})
}

// chargeSupersededRefusals runs in the entry after the recovery's, for the reason given at endAllReservations.
func (l *Ledger) chargeSupersededRefusals() {
	if l.unchargedIndex == 0 {
		return
	}
	isUncharged := func(event *Event) bool { return event.Payment.EvaluationIndex == l.unchargedIndex }
	for number := range l.businessCount {
		b := l.loadBusinessByNumber(number + 1)
		if b == nil {
			return
		}
		l.visitLastUnsigned(b, isUncharged, func(p *Payment, _ uint64, event *Event) {
			w := p.wallet
			if accepted, reason := w.chain.Check(p.transaction, w.makeTransfer(&p.record.Intent), w.policy.GetChainLimits(event.Time)); reason == nil {
				p.fee = accepted.Fee
			}
			l.chargeUnknownOutcome(p, false)
		})
	}
	l.unchargedIndex = 0
}

// findSupersedingEvent returns the sequence of the event that supersedes the one at sequence, or zero. event may be nil.
func (s *store) findSupersedingEvent(b *business, sequence uint64, event *Event) (successor uint64) {
	if event != nil && event.Payment != nil && event.Payment.Status == api.StatusRefused {
		s.decode(s.makeSerialKey(prefixSuperseded, b.number, sequence), func(d *wire.Decoder) { successor = d.ReadUvarint() })
	}
	return successor
}

// isSuperseded reads no key in a shard that has applied no wire.Divergence.
func (r *Lister) isSuperseded(b *business, sequence uint64, event *Event) bool {
	return len(r.losses) > 0 && r.findSupersedingEvent(b, sequence, event) != 0
}

// describeChangeEvent is describeChange for a change that took effect. It adds LostSince to a recovery's freeze.
func (r *Lister) describeChangeEvent(event *Event) *api.Change {
	change := r.describeChange(event.Change, event.Time)
	if change == nil || event.Change.FreezeAll == nil {
		return change
	}
	startTime := uint64(event.Time)
	for _, loss := range r.losses {
		if loss.sequenceOffset == event.SequenceOffset {
			startTime = min(startTime, loss.startTime)
			change.LostSince = convertTime(int64(startTime))
		}
	}
	return change
}
