package record

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Payment is the stored form of a payment. Times are log times.
type Payment struct {
	Wallet, RequestID string
	Status            api.Status
	Intent            api.Intent
	// Withdrawal is set if the admin quorum authorized the payment, and then determines Intent.
	Withdrawal *api.Withdrawal
	// CompactTransaction is in the form of chain.Chain.Compact.
	CompactTransaction []byte
	// Agent made the payment. Submitter sent the request that was evaluated last, and differs only
	// if another agent of the wallet completed an approved payment.
	Agent, Submitter api.Key
	// RequestIndex is the index of the log entry that holds Submitter's signed request.
	RequestIndex uint64

	// PolicyVersion, EvaluationIndex and EvaluatedAt are those of the last evaluation.
	PolicyVersion          api.PolicyVersion
	EvaluationIndex        uint64
	CreatedAt, EvaluatedAt int64
	// ExpiresAt is zero once DecidedAt, the time of the seal or the refusal, is set.
	ExpiresAt, DecidedAt int64

	ApprovalsRequired int
	// Approvals are the signed decisions that count, and Veto is the rejection or cancellation, if any.
	Approvals, Veto []logformat.SignedCall
	// Retractions holds each approver's latest retraction, and RetractedApprovals the latest approval that it took back.
	// maxRetractionBytes bounds them.
	Retractions, RetractedApprovals []logformat.SignedCall

	// Signers is set once the payment is sealed, and Signature once it is signed.
	Signers   cluster.OperatorSet
	Signature []byte
	Refusal   *policy.Refusal
	Fields    codec.Fields
}

// statuses gives each status its stored number.
var statuses = []api.Status{
	api.StatusSigned, api.StatusRefused, api.StatusFailed,
	api.StatusPendingApproval, api.StatusApproved, api.StatusSigning,
}

// The flags of a stored Payment say which optional fields follow.
const (
	flagSubmitter = 1 << iota
	flagDecisions
	flagRefusal
	flagDecided
	flagRetractions
	flagWithdrawal
	flagFields
)

func (r *Payment) getFlags() (flags byte) {
	for bit, isSet := range [...]bool{
		r.Submitter != r.Agent,
		r.ApprovalsRequired+len(r.Approvals)+len(r.Veto) > 0,
		r.Refusal != nil,
		r.ExpiresAt == 0,
		len(r.Retractions) > 0,
		r.Withdrawal != nil,
		r.Fields != "",
	} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// Append stores times relative to baseTime, which must not precede any of them but ExpiresAt.
func (r *Payment) Append(data []byte, baseTime int64) []byte {
	flags := r.getFlags()
	data = append(data, byte(slices.Index(statuses, r.Status)), flags, byte(r.Signers))
	data = logformat.AppendIntent(codec.AppendBytes(codec.AppendBytes(data, r.Wallet), r.RequestID), &r.Intent)
	data = append(codec.AppendBytes(codec.AppendBytes(data, r.CompactTransaction), r.Signature), r.Agent[:]...)
	data = codec.AppendUvarints(data, r.PolicyVersion.Business, r.PolicyVersion.Wallet,
		r.RequestIndex, r.EvaluationIndex-r.RequestIndex, uint64(baseTime-r.CreatedAt), uint64(baseTime-r.EvaluatedAt))
	if flags&flagDecided != 0 {
		data = codec.AppendUvarints(data, uint64(baseTime-r.DecidedAt))
	} else {
		data = codec.AppendUvarints(data, uint64(r.ExpiresAt))
	}
	if flags&flagSubmitter != 0 {
		data = append(data, r.Submitter[:]...)
	}
	if flags&flagDecisions != 0 {
		data = appendCalls(appendCalls(codec.AppendUvarints(data, uint64(r.ApprovalsRequired)), r.Approvals), r.Veto)
	}
	if flags&flagRetractions != 0 {
		data = appendCalls(appendCalls(data, r.Retractions), r.RetractedApprovals)
	}
	if flags&flagRefusal != 0 {
		data = r.Refusal.Append(data)
	}
	if flags&flagWithdrawal != 0 {
		data = policy.AppendWithdrawal(data, r.Withdrawal)
	}
	if flags&flagFields != 0 {
		data = codec.AppendBytes(data, r.Fields)
	}
	return data
}

func (r *Payment) read(d *codec.Decoder, baseTime int64) {
	statusNumber, flags := int(d.ReadUint8()), d.ReadUint8()
	if statusNumber >= len(statuses) {
		d.Fail("unknown payment status")
		return
	}
	r.Status, r.Signers = statuses[statusNumber], cluster.OperatorSet(d.ReadUint8())
	r.Wallet, r.RequestID, r.Intent = d.ReadString(), d.ReadString(), logformat.ReadIntent(d)
	r.CompactTransaction, r.Signature = d.ReadBytes(), d.ReadBytes()
	d.ReadFixed(r.Agent[:])
	r.PolicyVersion, r.RequestIndex = api.PolicyVersion{Business: d.ReadUvarint(), Wallet: d.ReadUvarint()}, d.ReadUvarint()
	r.EvaluationIndex = r.RequestIndex + d.ReadUvarint()
	r.CreatedAt, r.EvaluatedAt = baseTime-int64(d.ReadUvarint()), baseTime-int64(d.ReadUvarint())
	if flags&flagDecided != 0 {
		r.DecidedAt = baseTime - int64(d.ReadUvarint())
	} else {
		r.ExpiresAt = int64(d.ReadUvarint())
	}
	if r.Submitter = r.Agent; flags&flagSubmitter != 0 {
		d.ReadFixed(r.Submitter[:])
	}
	if flags&flagDecisions != 0 {
		r.ApprovalsRequired, r.Approvals, r.Veto = int(d.ReadUvarint()), readCalls(d), readCalls(d)
	}
	if flags&flagRetractions != 0 {
		r.Retractions, r.RetractedApprovals = readCalls(d), readCalls(d)
	}
	if flags&flagRefusal != 0 {
		r.Refusal = policy.ReadRefusal(d)
	}
	if flags&flagWithdrawal != 0 {
		r.Withdrawal = policy.ReadWithdrawal(d)
		r.Intent = r.Withdrawal.GetIntent()
	}
	if flags&flagFields != 0 {
		r.Fields = d.ReadSizedFields(TagLimit)
	}
}

// appendCalls stores a body once if several calls have it, as the admins of a quorum usually do.
// Each call is followed by the position, from 1, of the call that has its body, or by 0.
func appendCalls(data []byte, calls []logformat.SignedCall) []byte {
	data = codec.AppendUvarints(data, uint64(len(calls)))
	positions := map[string]int{}
	for i, call := range calls {
		position := positions[string(call.Body)]
		if position > 0 {
			call.Body = nil
		} else if i+1 < len(calls) {
			positions[string(call.Body)] = i + 1
		}
		data = codec.AppendUvarints(logformat.AppendSignedCall(data, &call), uint64(position))
	}
	return data
}

func readCalls(d *codec.Decoder) (calls []logformat.SignedCall) {
	for range d.ReadCount(len(logformat.SignedCall{}.Signature)) {
		call, position := logformat.ReadSignedCall(d), d.ReadUvarint()
		if position > uint64(len(calls)) {
			d.Fail("call refers to a later body")
		} else if position > 0 {
			call.Body = calls[position-1].Body
		}
		calls = append(calls, call)
	}
	return calls
}

// ListCallers returns the key of each call.
func ListCallers(calls []logformat.SignedCall) (keys []api.Key) {
	for i := range calls {
		keys = append(keys, calls[i].Key)
	}
	return keys
}

// HasCaller reports whether key signed one of calls.
func HasCaller(calls []logformat.SignedCall, key api.Key) bool {
	return slices.ContainsFunc(calls, func(call logformat.SignedCall) bool { return call.Key == key })
}

// HasUnknownOutcome reports whether a lost log may have signed r.
func (r *Payment) HasUnknownOutcome() bool {
	return r.Status == api.StatusFailed && r.Refusal != nil && r.Refusal.Code == api.ReasonOutcomeUnknown
}

// SupersedesRefusal reports whether r replaces an earlier record that refused its request ID.
func (r *Payment) SupersedesRefusal() bool {
	return r.HasUnknownOutcome() && r.Refusal.Detail != ""
}

// IsRefusal accepts a nil e.
func (e *Event) IsRefusal() bool {
	return e != nil && e.Payment != nil && e.Payment.Status == api.StatusRefused
}
