package state

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Digests identify an Evaluation.
type Digests struct {
	// Digest is what signers approve and a seal names. From rule.RequestDigests on, it covers the request too.
	Digest [32]byte
	// StatementDigest is that of the logformat.SigningStatement. The API shows it, because a final record has no request.
	StatementDigest [32]byte
}

// ComputeDigests returns the digests of statement. request is read only if coversRequest is set.
func ComputeDigests(statement *logformat.SigningStatement, request *logformat.Request, coversRequest bool) (d Digests) {
	d.StatementDigest = statement.ComputeDigest()
	if d.Digest = d.StatementDigest; coversRequest {
		//guard:effect I1 sim.TestLeaderCannotSealEarlySharesForAForgedRequest
		d.Digest = request.ExtendDigest(&d.StatementDigest)
	}
	return d
}

// CoversRequest returns that argument of ComputeDigests.
func (d *Digests) CoversRequest() bool { return d.Digest != d.StatementDigest }

// Evaluation is the result of checking a payment against its policies at one point of the log. It
// is immutable; a payment that is evaluated again gets a new one.
type Evaluation struct {
	Index uint64
	Time  int64
	Digests
	// Request is the agent's request, whose signature the ledger has not verified.
	Request *logformat.Request
	Intent  api.Intent
	Chain   api.Chain
	Address api.Address
	// Payload is what the wallet's key signs.
	Payload []byte
	Key     KeyRef
	// ValidSignature caches a signature of Payload that this node has verified. It is the only field that changes.
	ValidSignature atomic.Pointer[string]
}

// Payment is a payment in memory. It changes as the Ledger applies entries, so only the Ledger's
// goroutine may use it, except for DescribeSigned.
type Payment struct {
	ID    logformat.PaymentID
	Phase record.Phase
	// The other fields of one byte fill this word, which keeps a Payment in the allocator's size class of 1,280 bytes.
	IsStored, IsIndexed bool
	// IsBeforeRecovery is that of api.Payment.
	IsBeforeRecovery bool
	// usedSize is the number of bytes of data that CopyBytes has returned.
	usedSize uint8

	// Evaluation is the last one that allowed the payment.
	Evaluation *Evaluation
	// Seal is set from PhaseSealed on, and is immutable.
	Seal *logformat.Seal
	// SealIndex is set with Seal. It is the index of the seal's entry, or a later applied index if the seal was
	// loaded from the state, which does not store it. So it may differ between replicas.
	SealIndex uint64
	// Pin is nil unless the payment is pinned to a direct round, or sealed with its sums.
	Pin *Pin
	// ObserverState belongs to the Ledger's observer, which therefore needs no index of its own.
	ObserverState any

	Record      record.Payment
	Transaction []byte
	Business    *Business
	Wallet      *Wallet
	record.TransactionTerms
	record.CallOrder
	// deadline is the result of Ledger.computeDeadline while the payment is reserved.
	Deadline int64
	// ApprovalDeadline is set when the payment first needs approval, and never extended.
	ApprovalDeadline       int64
	RequestKey, PayloadKey IndexKey
	DeadlineIndex          int
	// DecisionSize is the payment's part of the sums of that name in its business and its ledger.
	DecisionSize int
	// DirtyPosition is the index in Ledger.dirtyPayments plus one, or zero.
	DirtyPosition int
	// EventSequence is set in a final payment that was loaded by one of its keys.
	EventSequence uint64
	// SealedEvaluation and PublishedSeal are the results of PublishSeal. Any goroutine may load them.
	SealedEvaluation atomic.Pointer[Evaluation]
	PublishedSeal    atomic.Pointer[logformat.Seal]

	// The fields below make a payment one allocation. They back the first Evaluation, Seal and the results
	// of CopyBytes. Each is written only once, so other goroutines may read what points to it.
	firstEvaluation Evaluation
	InlineSeal      logformat.Seal
	data            [paymentDataSize]byte
}

// paymentDataSize fits a standard compact transaction, a seal's R and a signature of Solana.
const paymentDataSize = 33 + 32 + 64

// PublishSeal lets workers verify a record of p, if it is undecided or has a seal, and otherwise stops them.
func (p *Payment) PublishSeal() {
	switch {
	case p.Seal != nil:
		p.PublishedSeal.Store(p.Seal)
		fallthrough
	case p.Pin.IsUndecided():
		p.SealedEvaluation.Store(p.Evaluation)
	default:
		p.SealedEvaluation.Store(nil)
	}
}

// HasFirstEvaluation reports whether exactly one evaluation has allowed p since it was created or loaded.
func (p *Payment) HasFirstEvaluation() bool { return p.Evaluation == &p.firstEvaluation }

// CopyBytes returns the concatenation of first and second, inside p if it has room.
func (p *Payment) CopyBytes(first, second []byte) []byte {
	free := p.data[p.usedSize:]
	if len(first)+len(second) > len(free) {
		return slices.Concat(first, second)
	}
	p.usedSize += uint8(len(first) + len(second))
	return slices.Clip(append(append(free[:0], first...), second...))
}

// Describe returns the payment as the API shows it, without ExpectedRefusal. In PhaseSealed the result lacks only the final
// status and the signature.
func (p *Payment) Describe() *api.Payment {
	r := &p.Record
	description := p.describeWithStatus(r.Status, r.Signature)
	if r.Refusal != nil {
		transfer := p.Wallet.MakeTransfer(&r.Intent)
		if r.Withdrawal != nil {
			transfer = chain.NewWithdrawalTransfer(p.Wallet.Address, r.Withdrawal)
		}
		description.Reason = r.Refusal.Describe(p.Wallet.Chain, p.Transaction, transfer)
	}
	if p.IsBeforeRecovery {
		MarkBeforeRecovery(description)
	}
	if p.Phase.IsAwaiting() {
		current := WithCurrentApprovals(r, p.Business, p.Wallet)
		description.Status, description.ApprovalsRequired, description.ApprovedBy = current.Status, current.ApprovalsRequired, record.ListCallers(current.Approvals)
		description.IsPayeeUnlisted = current.GetScope().Has(policy.ScopeUnlisted)
		description.AwaitedApprovers = ListAwaitedApprovers(current, p.Business, p.Wallet)
	}
	if len(r.Veto) > 0 && r.Refusal != nil && r.Refusal.Code == api.ReasonApprovalRejected {
		description.RejectedBy = r.Veto[0].Key
	}
	if p.Phase.IsReserved() {
		description.DecisionIDs = p.Business.DescribeDecisionIDs(&p.CallOrder)
	}
	if p.Phase.IsAwaiting() && description.Status == api.StatusApproved {
		description.LatestTimestamp = p.GetLatestTimestamp()
	}
	return description
}

// GetLatestTimestamp returns the timestamp that a new PUT must exceed to complete p, which must be open.
func (p *Payment) GetLatestTimestamp() int64 {
	return max(p.Evaluation.Request.Timestamp, p.getConflictTimestamp())
}

func (p *Payment) getConflictTimestamp() int64 {
	if p.Phase.IsAwaiting() && p.Record.Withdrawal != nil {
		return 0 // Only agents' requests set ConflictTimestamp, and they must not block an admin's.
	}
	return p.ConflictTimestamp
}

// IsUnanswered reports whether no copy of request can have got a 202 or a 409 from p, which must be open.
// Only such a request may complete p.
func (p *Payment) IsUnanswered(request *logformat.Request) bool {
	//guard:require I1 ledger.TestRejectedBytesWithTheSameTimestampAreNoCopy only=Signature
	if p.Phase.IsAwaiting() && p.GetInterruptionTime() != 0 && request.Signature == p.Evaluation.Request.Signature {
		return request.Timestamp > p.getConflictTimestamp()
	}
	return request.Timestamp > p.GetLatestTimestamp()
}

// GetInterruptionTime returns the value of record.TagInterruptedAt, or zero.
func (p *Payment) GetInterruptionTime() int64 {
	return int64(p.Record.Fields.GetUint(record.TagInterruptedAt))
}

// SetInterruptionTime sets the value of record.TagInterruptedAt.
func (p *Payment) SetInterruptionTime(logTime int64) {
	p.Record.Fields = p.Record.Fields.WithUint(record.TagInterruptedAt, uint64(logTime))
}

// DescribeSigned returns what Describe will return once the log has recorded signature. p must have reached
// PhaseSealed. Any goroutine may call it, because it reads only fields that never change after the seal.
func (p *Payment) DescribeSigned(signature []byte) *api.Payment {
	return p.describeWithStatus(api.StatusSigned, signature)
}

func (p *Payment) describeWithStatus(status api.Status, signature []byte) *api.Payment {
	r := &p.Record
	description := &api.Payment{
		RequestID: r.RequestID, Wallet: r.Wallet, Status: status, Intent: r.Intent, Transaction: p.Transaction,
		Agent: r.Agent, PolicyVersion: r.PolicyVersion, Signature: signature,
		ApprovalsRequired: r.ApprovalsRequired, ApprovedBy: record.ListCallers(r.Approvals),
		CreatedAt: record.ConvertTime(r.CreatedAt), Withdrawal: r.Withdrawal, IsPayeeUnlisted: r.GetScope().Has(policy.ScopeUnlisted),
		PayeeWallet: r.GetPayeeWallet(),
	}
	if r.ExpiresAt != 0 {
		description.ExpiresAt = record.ConvertTime(r.ExpiresAt)
	} else {
		description.DecidedAt = record.ConvertTime(r.DecidedAt)
	}
	if r.Signers != 0 || status == api.StatusFailed && r.Fields.GetUint(record.TagIsChargedLater) == 0 {
		description.Day = policy.FormatDay(r.DecidedAt)
	}
	if r.Signers != 0 {
		description.ApprovalDigest, description.Signers = p.Evaluation.StatementDigest, r.Signers.ListNumbers()
	}
	return description
}

// SetEvaluation derives p.Evaluation from p's record. coversRequest is that of ComputeDigests.
func (s *Store) SetEvaluation(p *Payment, request *logformat.Request, payload []byte, coversRequest bool) {
	r := &p.Record
	approval := logformat.SigningStatement{
		ClusterID: s.ClusterID, Shard: s.Shard, Business: p.Business.ID, Wallet: r.Wallet, RequestID: r.RequestID,
		Intent: r.Intent, Transaction: p.Transaction, PolicyVersion: r.PolicyVersion,
		Index: r.EvaluationIndex, Time: r.EvaluatedAt,
	}
	p.SetEvaluation(request, payload, ComputeDigests(&approval, request, coversRequest))
}

// SetEvaluation is Store.SetEvaluation for a caller that has the digests.
func (p *Payment) SetEvaluation(request *logformat.Request, payload []byte, digests Digests) {
	if p.Evaluation == nil {
		p.Evaluation = &p.firstEvaluation
	} else {
		p.Evaluation = new(Evaluation)
	}
	p.Evaluation.Set(p.Wallet, request, &p.Record.Intent, payload, p.Record.EvaluationIndex, p.Record.EvaluatedAt, digests)
}

// Set initializes e for a payment from w.
func (e *Evaluation) Set(w *Wallet, request *logformat.Request, intent *api.Intent, payload []byte, index uint64, logTime int64, digests Digests) {
	*e = Evaluation{Index: index, Time: logTime, Digests: digests, Request: request, Intent: *intent, Chain: w.ChainID, Address: w.Address, Payload: payload, Key: w.Key}
}

// RestorePayment rebuilds a final payment from its stored record, with enough fields for Describe and for
// comparing it with a retry. It does not read the policy or the counters of w, which may therefore be
// unset.
func (s *Store) RestorePayment(b *Business, w *Wallet, decoded *record.Payment) *Payment {
	p := &Payment{Phase: record.PhaseFinal, Record: *decoded, Business: b, Wallet: w}
	if decoded.IsLost() {
		return p
	}
	transaction, err := w.Chain.Expand(decoded.CompactTransaction, w.MakeTransfer(&decoded.Intent), decoded.RequestID)
	if err != nil {
		s.Fail(fmt.Errorf("expand the transaction of payment %q: %w", decoded.RequestID, err))
	}
	if p.Transaction = transaction; decoded.Signers != 0 {
		s.SetEvaluation(p, nil, nil, false)
	}
	return p
}

// IsOwnedBy reports whether key is p's agent or its submitter.
func (p *Payment) IsOwnedBy(key api.Key) bool {
	return key == p.Record.Agent || key == p.Record.Submitter
}

// GetObjector returns the operator whose signed objection refused p, or zero.
func (p *Payment) GetObjector() cluster.Operator {
	if refusal := p.Record.Refusal; refusal != nil && refusal.Code == api.ReasonSignerDisagreement {
		return cluster.Operator(refusal.Limit)
	}
	return 0
}

// Topic is what a long poll waits for: a change of one payment, or, if only Business is set, any event of
// that business. With Key, it is that key's removal from the wallet's policy, or without Wallet from the business's.
type Topic struct {
	Business, Wallet, RequestID string
	Key                         api.Key
	// IsAlertsOnly narrows the events of the business to those of api.AlertsFilter.
	IsAlertsOnly bool
}

// GetTopic returns the topic of p's changes.
func (p *Payment) GetTopic() Topic {
	return Topic{Business: p.Business.ID, Wallet: p.Record.Wallet, RequestID: p.Record.RequestID}
}
