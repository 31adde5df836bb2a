package ledger

import (
	"sync"

	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A recordBatch verifies the signatures of records together. Any goroutine may use one.
type recordBatch struct {
	records     []*preparedRecord
	evaluations []*Evaluation
}

// add does nothing unless record has a signature and p, which may be nil, is sealed or undecided.
func (b *recordBatch) add(record *preparedRecord, p *Payment, findKeyBatch func(logformat.KeyBatchID) *KeyBatch) {
	if p == nil || record.Signature == nil {
		return
	}
	evaluation, seal := p.SealedEvaluation.Load(), p.PublishedSeal.Load()
	if evaluation == nil || evaluation == record.evaluation || seal == nil && record.OmitsR {
		return
	}
	signature := append(append(record.signatureData[:0], getOmittedR(seal, record.Record)...), record.Signature...)
	//guard:require I3 TestRecordNeedsTheSignatureThatThisNodeVerified only=signature
	if known := evaluation.ValidSignature.Load(); known != nil && *known == string(signature) {
		record.evaluation, record.signature.IsValid = evaluation, true
	} else if key := state.SelectPublicKey(&evaluation.Address, evaluation.Key, findKeyBatch); key != nil {
		record.signature = state.RecordedSignature{Chain: evaluation.Chain, PublicKey: key, Payload: evaluation.Payload, Signature: signature}
		prefetch.Slice(evaluation.Payload)
		if b.records == nil {
			b.records, b.evaluations = make([]*preparedRecord, 0, maxPartSize), make([]*Evaluation, 0, maxPartSize)
		}
		b.records, b.evaluations = append(b.records, record), append(b.evaluations, evaluation)
	}
}

func (b *recordBatch) verify(preparer *Preparer) {
	signatures := make([]*state.RecordedSignature, len(b.records))
	for i, record := range b.records {
		signatures[i] = &record.signature
	}
	preparer.verifySignatures(signatures)
	for i, record := range b.records {
		record.evaluation = b.evaluations[i]
	}
}

// isValidRecord reports whether commands[0], a record, has a valid signature for a result of findRecordablePayment. If that is not known yet,
// it verifies the other records of commands too. A replica that is behind prepares a record before it applies the seal.
func (l *Ledger) isValidRecord(commands []logformat.Command) bool {
	first := commands[0].(*preparedRecord)
	p := l.findRecordablePayment(first.Payment)
	if p == nil || first.Signature == nil {
		return false
	}
	if first.evaluation != p.Evaluation {
		var batch recordBatch
		for _, command := range commands[:min(len(commands), maxPartSize)] {
			if record, isRecord := command.(*preparedRecord); isRecord {
				batch.add(record, l.findRecordablePayment(record.Payment), l.store.LoadKeyBatch)
			}
		}
		batch.verify(l.preparer)
	}
	return first.evaluation == p.Evaluation && first.signature.IsValid
}

// A RecordPreview holds records that are not in the log of Preparer's ledger yet.
type RecordPreview struct {
	Preparer *Preparer
	Records  logformat.RecordBlock
}

// VerifyRecordPreviews verifies the signatures of previews together, so that the valid ones need no verification when their
// entries arrive. Any goroutine may call it.
func VerifyRecordPreviews(previews []RecordPreview) {
	defer ignoreDefect()
	records := previewPool.Get().(*[]preparedRecord)
	defer func() {
		*records = truncate(*records)
		previewPool.Put(records)
	}()
	for _, preview := range previews {
		for i := range preview.Records {
			*records = append(*records, preparedRecord{Record: &preview.Records[i]})
			preview.Preparer.findPayment(&(*records)[len(*records)-1])
		}
	}
	var batch recordBatch
	remaining := *records
	for _, preview := range previews {
		for i := range preview.Records {
			batch.add(&remaining[i], remaining[i].payment, preview.Preparer.loader.FindFinalKeyBatch)
		}
		remaining = remaining[len(preview.Records):]
	}
	batch.verify(previews[0].Preparer)
	for _, record := range batch.records {
		//guard:require I3 TestPreviewSparesOnlyTheVerificationOfAValidRecord
		if record.signature.IsValid {
			record.evaluation.ValidSignature.Store(new(string(record.signature.Signature)))
		}
	}
}

var previewPool = sync.Pool{New: func() any { return new([]preparedRecord) }}
