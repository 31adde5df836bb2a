package ledger

import (
	"bytes"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// openPaymentRecord is the stored form of a payment that was open at a Flush.
type openPaymentRecord struct {
	PaymentRecord
	transactionTerms
	callOrder
	phase            Phase
	approvalDeadline int64
	request          logformat.SignedCall
	seal             logformat.Seal // only R and Masked
}

func (l *Ledger) makeOpenPaymentKey(p *Payment) []byte {
	return l.makeSerialKey(prefixOpenPayment, p.business.number, uint64(p.ID))
}

func (l *Ledger) markPaymentDirty(p *Payment) {
	if p.dirtyPosition == 0 {
		l.dirtyPayments = append(l.dirtyPayments, p)
		p.dirtyPosition = len(l.dirtyPayments)
	}
}

// deleteOpenRecord drops the stored and unflushed open forms of a payment that has become final.
func (l *Ledger) deleteOpenRecord(p *Payment) {
	if p.isStored {
		l.delete(l.makeOpenPaymentKey(p))
	}
	if p.dirtyPosition != 0 {
		l.dirtyPayments[p.dirtyPosition-1] = nil
	}
}

func (l *Ledger) flushPayment(batch disk.Batch, p *Payment) {
	p.dirtyPosition = 0
	baseTime := max(p.record.EvaluatedAt, p.record.DecidedAt)
	data := codec.AppendUvarints(append(l.buffer[:0], byte(p.Phase)), uint64(p.approvalDeadline), uint64(baseTime))
	data = p.Evaluation.Request.AppendSignedCall(p.record.append(data, baseTime))
	if p.Phase == PhaseSealed {
		data = append(codec.AppendBytes(data, p.Seal.R), p.Seal.Masked[:]...)
	}
	if p.transactionTerms != (transactionTerms{}) || p.hasCallOrder() {
		data = codec.AppendBool(codec.AppendUvarints(data, p.fee, uint64(p.validUntil)), p.hasOwnMemo)
	}
	if p.hasCallOrder() {
		data = p.appendCallOrder(data)
	}
	batch.Set(l.makeOpenPaymentKey(p), data)
	l.buffer, p.isStored = data, true
}

func (r *openPaymentRecord) read(d *codec.Decoder) {
	r.phase, r.approvalDeadline = Phase(d.ReadUint8()), int64(d.ReadUvarint())
	r.PaymentRecord.read(d, int64(d.ReadUvarint()))
	r.request = logformat.ReadSignedCall(d)
	if r.phase == PhaseSealed {
		r.seal.R = d.ReadBytes()
		d.ReadFixed(r.seal.Masked[:])
	}
	if d.Len() > 0 {
		r.fee, r.validUntil, r.hasOwnMemo = d.ReadUvarint(), int64(d.ReadUvarint()), d.ReadBool()
	}
	if d.Len() > 0 {
		r.readCallOrder(d)
	}
}

func (l *Ledger) loadOpenPayments() {
	type storedPayment struct{ key, value []byte }
	var payments []storedPayment
	l.scan(l.makeKey(prefixOpenPayment), nil, false, func(key, value []byte) bool {
		payments = append(payments, storedPayment{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	var b *business
	for _, stored := range payments {
		if number := readBusinessNumber(stored.key); b == nil || b.number != number {
			b = l.loadBusinessByNumber(number)
		}
		var record openPaymentRecord
		if !l.decodeValue(stored.key, stored.value, record.read) || b == nil {
			return
		}
		if err := l.reopenPayment(b, logformat.PaymentID(readSerial(stored.key)), &record); err != nil {
			l.fail(fmt.Errorf("load open payment %q: %w", record.RequestID, err))
		}
	}
}

func (l *Ledger) reopenPayment(b *business, id logformat.PaymentID, stored *openPaymentRecord) error {
	w := l.loadWallet(b, stored.Wallet)
	if w == nil {
		return errMissingKey
	}
	request, err := stored.request.Parse()
	if err != nil {
		return err
	}
	payload, err := w.chain.DerivePayload(request.Transaction)
	if err != nil {
		return err
	}
	p := &Payment{
		ID: id, record: stored.PaymentRecord, transaction: request.Transaction, business: b, wallet: w,
		approvalDeadline: stored.approvalDeadline, isStored: true, transactionTerms: stored.transactionTerms, callOrder: stored.callOrder,
		requestKey: makeWalletIndexKey(prefixRequestID, w.walletKey, stored.RequestID),
	}
	l.setEvaluation(p, request, payload)
	if stored.phase == PhaseSealed {
		p.Seal = &logformat.Seal{
			Payment: id, Digest: p.Evaluation.Digest, Signers: stored.Signers, R: stored.seal.R, Masked: stored.seal.Masked,
		}
		//guard:effect I10 sim.TestPlainShareWaitsForClearingOfExactlyItsSeal
		p.SealIndex = l.head.Index
	}
	if !p.hasOwnMemo {
		p.payloadKey = makeWalletIndexKey(prefixPayload, w.walletKey, payload)
	}
	l.attachPayment(p, stored.phase)
	return nil
}
