package record

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// OpenPayment is the stored form of a payment that was open at a Flush.
type OpenPayment struct {
	Payment
	TransactionTerms
	CallOrder
	Phase            Phase
	ApprovalDeadline int64
	Request          logformat.SignedCall
	Seal             logformat.Seal // only Keys, R and Masked
	Pin              Pin
	// HasRequestDigest says that the last evaluation was under rule.RequestDigests.
	HasRequestDigest bool
}

// Append appends the stored form of r, with request instead of r.Request, whose body would need an allocation.
func (r *OpenPayment) Append(data []byte, request *logformat.Request) []byte {
	baseTime := max(r.EvaluatedAt, r.DecidedAt)
	data = codec.AppendUvarints(append(data, byte(r.Phase)), uint64(r.ApprovalDeadline), uint64(baseTime))
	payment := r.Payment
	if r.Seal.Keys != (logformat.SigningKeys{}) {
		payment.Fields = payment.Fields.With(TagSigningKeys, r.Seal.Keys.Append(nil))
	}
	if r.HasRequestDigest {
		payment.Fields = payment.Fields.WithUint(TagHasRequestDigest, 1)
	}
	if r.Pin.State != PinNone {
		payment.Fields = payment.Fields.With(TagPin, r.Pin.append(make([]byte, 0, 64)))
	}
	data = request.AppendSignedCall(payment.Append(data, baseTime))
	if r.Phase.HasSeal() {
		data = append(codec.AppendBytes(data, r.Seal.R), r.Seal.Masked[:]...)
	}
	if r.TransactionTerms != (TransactionTerms{}) || r.hasCallOrder() {
		data = codec.AppendBool(codec.AppendUvarints(data, r.Fee, uint64(r.ValidUntil)), r.HasOwnMemo)
	}
	if r.hasCallOrder() {
		data = r.appendCallOrder(data)
	}
	return data
}

func (r *OpenPayment) Read(d *codec.Decoder) {
	r.Phase, r.ApprovalDeadline = Phase(d.ReadUint8()), int64(d.ReadUvarint())
	r.read(d, int64(d.ReadUvarint()))
	r.Request = logformat.ReadSignedCall(d)
	r.HasRequestDigest, r.Fields = r.Fields.GetUint(TagHasRequestDigest) != 0, r.Fields.With(TagHasRequestDigest, nil)
	d.DecodeField(r.Fields, TagPin, func(field *codec.Decoder) { r.Pin.read(field, r.Phase) })
	if r.Fields = r.Fields.With(TagPin, nil); r.Phase.HasSeal() {
		r.Seal.R = d.ReadBytes()
		d.ReadFixed(r.Seal.Masked[:])
		d.DecodeField(r.Fields, TagSigningKeys, func(field *codec.Decoder) { r.Seal.Keys = logformat.ReadSigningKeys(field) })
		r.Fields = r.Fields.With(TagSigningKeys, nil)
	}
	if d.Len() > 0 {
		r.Fee, r.ValidUntil, r.HasOwnMemo = d.ReadUvarint(), int64(d.ReadUvarint()), d.ReadBool()
	}
	if d.Len() > 0 {
		r.readCallOrder(d)
	}
}

// Phase is the stage of a payment. The values are part of the stored formats.
type Phase uint8

// The stages of a payment. Its amount is reserved in the first three, and charged from PhaseSealed on.
const (
	PhasePendingApproval Phase = iota + 1
	PhaseApproved
	PhaseSigning
	PhaseSealed
	PhaseFinal
	// PhaseHeld is PhaseSealed between a recovery and the reconciliation. No replica releases a mask share in it.
	PhaseHeld
)

// HasSeal reports whether the payment is sealed and not yet final.
func (p Phase) HasSeal() bool { return p == PhaseSealed || p == PhaseHeld }

// IsAwaiting reports whether the payment waits for its approvers or its agent.
func (p Phase) IsAwaiting() bool { return p == PhasePendingApproval || p == PhaseApproved }

// IsReserved reports whether the payment's amount is reserved and not yet charged.
func (p Phase) IsReserved() bool { return p.IsAwaiting() || p == PhaseSigning }

// TransactionTerms holds what the ledger keeps of a chain.Accepted. It is zero after an evaluation under entry version 1.
type TransactionTerms struct {
	Fee        uint64
	ValidUntil int64
	// HasOwnMemo says that the memo is the request ID, so that the payment has no payload key.
	HasOwnMemo bool
}

// ConvertTime returns a log time in UTC.
func ConvertTime(logTime int64) time.Time { return time.UnixMilli(logTime).UTC() }
