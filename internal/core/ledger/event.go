package ledger

import (
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// appendEvent stores event at the current log time, with the sequence b.EventCount+1.
func (l *Ledger) appendEvent(b *state.Business, event record.Event) {
	event.Time, event.SequenceOffset, event.KeyEpoch = l.meta.Head.Time, l.meta.SequenceOffset, l.store.Manifest.Epoch
	l.indexIfDelayed(b, &event)
	l.buffer = event.Append(l.buffer[:0])
	b.EventCount++
	b.EventHead = record.ExtendEventChain(b.EventHead, l.buffer)
	l.store.WriteCost += 1 + len(l.buffer)>>10
	if len(l.buffer) > maxIdleBufferSize { // Apply would drop this buffer, so it needs no copy.
		b.UnflushedEvents, l.buffer = append(b.UnflushedEvents, l.buffer), nil
	} else {
		b.UnflushedEvents = append(b.UnflushedEvents, l.store.CopyToArena(l.buffer))
	}
	l.markBusinessDirty(b)
	l.verdicts = append(append(l.verdicts, verdictEvent), b.EventHead[:]...)
	if l.store.Err == nil {
		l.observer.HandleEvent(b.ID)
		if event.IsAlert() {
			l.observer.HandleTopic(Topic{Business: b.ID, IsAlertsOnly: true})
		}
	}
}

func (l *Ledger) indexIfDelayed(b *state.Business, event *record.Event) {
	if l.hasRule(rule.DelayedRecordIndex) && event.IsDelayedPayment() {
		l.store.Set(l.store.MakeDelayKey(b, event.Payment), codec.AppendUvarints(nil, uint64(event.Time)))
	}
}
