package ledger

import (
	"bytes"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (l *Ledger) makeOpenPaymentKey(p *Payment) []byte {
	return l.store.MakeSerialKey(state.PrefixOpenPayment, p.Business.Number, uint64(p.ID))
}

func (l *Ledger) markPaymentDirty(p *Payment) {
	if p.DirtyPosition == 0 {
		l.dirtyPayments = append(l.dirtyPayments, p)
		p.DirtyPosition = len(l.dirtyPayments)
	}
}

// deleteOpenRecord drops the stored and unflushed open forms of a payment that has become final.
func (l *Ledger) deleteOpenRecord(p *Payment) {
	if p.IsStored {
		l.store.Delete(l.makeOpenPaymentKey(p))
	}
	if p.DirtyPosition != 0 {
		l.dirtyPayments[p.DirtyPosition-1] = nil
	}
}

func (l *Ledger) flushPayment(batch disk.Batch, p *Payment) {
	p.DirtyPosition = 0
	stored := record.OpenPayment{
		Payment: p.Record, TransactionTerms: p.TransactionTerms, CallOrder: p.CallOrder, Phase: p.Phase, ApprovalDeadline: p.ApprovalDeadline,
		HasRequestDigest: p.Evaluation.CoversRequest(), Pin: p.Pin.MakeRecord(),
	}
	if p.Seal != nil {
		stored.Seal = *p.Seal
	}
	data := stored.Append(l.buffer[:0], p.Evaluation.Request)
	batch.Set(l.makeOpenPaymentKey(p), data)
	l.buffer, p.IsStored = data, true
}

func (l *Ledger) loadOpenPayments() {
	type storedPayment struct{ key, value []byte }
	var payments []storedPayment
	l.store.Scan(l.store.MakeKey(state.PrefixOpenPayment), nil, false, func(key, value []byte) bool {
		payments = append(payments, storedPayment{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	defer l.rounds.orderLoadedRounds()
	var b *state.Business
	for _, stored := range payments {
		if number := state.ReadBusinessNumber(stored.key); b == nil || b.Number != number {
			b = l.store.LoadBusinessByNumber(number)
		}
		var record record.OpenPayment
		if !l.store.DecodeValue(stored.key, stored.value, record.Read) || b == nil {
			return
		}
		if err := l.reopenPayment(b, logformat.PaymentID(state.ReadSerial(stored.key)), &record); err != nil {
			l.store.Fail(fmt.Errorf("load open payment %q: %w", record.RequestID, err))
		}
	}
}

func (l *Ledger) reopenPayment(b *state.Business, id logformat.PaymentID, stored *record.OpenPayment) error {
	w := l.store.LoadWallet(b, stored.Wallet)
	if w == nil {
		return state.ErrMissingKey
	}
	request, err := stored.Request.Parse()
	if err != nil {
		return err
	}
	payload, err := w.Chain.DerivePayload(request.Transaction)
	if err != nil {
		return err
	}
	p := &Payment{
		ID: id, Record: stored.Payment, Transaction: request.Transaction, Business: b, Wallet: w,
		ApprovalDeadline: stored.ApprovalDeadline, IsStored: true, TransactionTerms: stored.TransactionTerms, CallOrder: stored.CallOrder,
		RequestKey: state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, stored.RequestID),
	}
	l.store.SetEvaluation(p, request, payload, stored.HasRequestDigest)
	if err := l.rounds.byID.RestorePin(p, &stored.Pin); err != nil {
		return err
	}
	if stored.Phase.HasSeal() {
		if p.Seal = &p.InlineSeal; p.Pin != nil {
			*p.Seal = p.Pin.MakeSeal(logformat.Sum{R: stored.Seal.R, Masked: stored.Seal.Masked}, stored.Pin.OtherSums)
		} else {
			*p.Seal = logformat.Seal{
				Payment: id, Digest: p.Evaluation.Digest, Signers: stored.Signers, Keys: stored.Seal.Keys, R: stored.Seal.R, Masked: stored.Seal.Masked,
			}
		}
		//guard:effect I10 sim.TestPlainShareWaitsForForkCheckOfExactlyItsSeal
		p.SealIndex = l.meta.Head.Index
	}
	if !p.HasOwnMemo {
		p.PayloadKey = state.MakeWalletIndexKey(state.PrefixPayload, w.WalletKey, payload)
	}
	l.attachPayment(p, stored.Phase)
	return nil
}
