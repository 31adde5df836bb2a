package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Phase is the stage of a payment. The values are part of the stored formats.
type Phase uint8

// The stages of a payment. Its amount is reserved in the first three, and charged from PhaseSealed on.
const (
	PhasePendingApproval Phase = iota + 1
	PhaseApproved
	PhaseSigning
	PhaseSealed
	PhaseFinal
)

func (p Phase) isAwaiting() bool { return p == PhasePendingApproval || p == PhaseApproved }

func (p Phase) isReserved() bool { return p.isAwaiting() || p == PhaseSigning }

// Evaluation is the result of checking a payment against its policies at one point of the log. It
// is immutable; a payment that is evaluated again gets a new one.
type Evaluation struct {
	Index  uint64
	Time   int64
	Digest [32]byte
	// Request is the agent's request, whose signature the ledger has not verified.
	Request *logformat.Request
	Intent  api.Intent
	Chain   api.Chain
	Address api.Address
	// Payload is what the wallet's key signs.
	Payload []byte
	Key     KeyRef
}

// Payment is a payment in memory. It changes as the Ledger applies entries, so only the Ledger's
// goroutine may use it, except for DescribeSigned.
type Payment struct {
	ID    logformat.PaymentID
	Phase Phase
	// Evaluation is the last one that allowed the payment.
	Evaluation *Evaluation
	// Seal is set from PhaseSealed on, and is immutable.
	Seal *logformat.Seal
	// SealIndex is set with Seal. It is the index of the seal's entry, or a later applied index if the seal was
	// loaded from the state, which does not store it. So it may differ between replicas.
	SealIndex uint64

	record      PaymentRecord
	transaction []byte
	business    *business
	wallet      *wallet
	transactionTerms
	callOrder
	// deadline is the result of Ledger.computeDeadline while the payment is reserved.
	deadline int64
	// approvalDeadline is set when the payment first needs approval, and never extended.
	approvalDeadline       int64
	requestKey, payloadKey indexKey
	heapIndex              int
	// decisionSize is the payment's part of the sums of that name in its business and its ledger.
	decisionSize int
	// dirtyPosition is the index in Ledger.dirtyPayments plus one, or zero.
	dirtyPosition       int
	isStored, isIndexed bool

	// The fields below make a payment one allocation. They back the first Evaluation, Seal and the results
	// of copyBytes. Each is written only once, so other goroutines may read what points to it.
	usedSize        uint8
	firstEvaluation Evaluation
	seal            logformat.Seal
	data            [paymentDataSize]byte
}

// paymentDataSize fits a standard compact transaction, a seal's R and a signature of Solana.
const paymentDataSize = 33 + 32 + 64

// copyBytes returns the concatenation of first and second, inside p if it has room.
func (p *Payment) copyBytes(first, second []byte) []byte {
	free := p.data[p.usedSize:]
	if len(first)+len(second) > len(free) {
		return slices.Concat(first, second)
	}
	p.usedSize += uint8(len(first) + len(second))
	return slices.Clip(append(append(free[:0], first...), second...))
}

// transactionTerms holds what the ledger keeps of a chain.Accepted. It is zero after an evaluation under entry version 1.
type transactionTerms struct {
	fee        uint64
	validUntil int64
	// hasOwnMemo says that the memo is the request ID, so that the payment has no payload key.
	hasOwnMemo bool
}

// Describe returns the payment as the API shows it. In PhaseSealed the result lacks only the final
// status and the signature.
func (p *Payment) Describe() *api.Payment {
	r := &p.record
	description := p.describeWithStatus(r.Status, r.Signature)
	if r.Refusal != nil {
		transfer := p.wallet.makeTransfer(&r.Intent)
		if r.Withdrawal != nil {
			transfer = chain.NewWithdrawalTransfer(p.wallet.address, r.Withdrawal)
		}
		description.Reason = r.Refusal.Describe(p.wallet.chain, p.transaction, transfer)
	}
	if p.Phase.isAwaiting() {
		current := r.withCurrentApprovals(p.business, p.wallet)
		description.Status, description.ApprovalsRequired, description.ApprovedBy = current.Status, current.ApprovalsRequired, listCallers(current.Approvals)
	}
	if p.Phase == PhaseApproved && description.Status == api.StatusApproved {
		description.LatestTimestamp = p.getLatestTimestamp()
	}
	return description
}

// getLatestTimestamp returns the timestamp that a PUT must exceed to complete p, which must be open.
func (p *Payment) getLatestTimestamp() int64 {
	return max(p.Evaluation.Request.Timestamp, p.conflictTimestamp)
}

// DescribeSigned returns what Describe will return once the log has recorded signature. p must have reached
// PhaseSealed. Any goroutine may call it, because it reads only fields that never change after the seal.
func (p *Payment) DescribeSigned(signature []byte) *api.Payment {
	return p.describeWithStatus(api.StatusSigned, signature)
}

func (p *Payment) describeWithStatus(status api.Status, signature []byte) *api.Payment {
	r := &p.record
	description := &api.Payment{
		RequestID: r.RequestID, Wallet: r.Wallet, Status: status, Intent: r.Intent, Transaction: p.transaction,
		Agent: r.Agent, PolicyVersion: r.PolicyVersion, Signature: signature,
		ApprovalsRequired: r.ApprovalsRequired, ApprovedBy: listCallers(r.Approvals),
		CreatedAt: convertTime(r.CreatedAt), Withdrawal: r.Withdrawal,
	}
	if r.ExpiresAt != 0 {
		description.ExpiresAt = convertTime(r.ExpiresAt)
	} else {
		description.DecidedAt = convertTime(r.DecidedAt)
	}
	if r.Signers != 0 || status == api.StatusFailed {
		description.Day = policy.FormatDay(r.DecidedAt)
	}
	if r.Signers != 0 {
		description.ApprovalDigest, description.Signers = p.Evaluation.Digest, r.Signers.ListNumbers()
	}
	return description
}

func convertTime(logTime int64) time.Time { return time.UnixMilli(logTime).UTC() }

// setEvaluation derives p.Evaluation from p's record.
func (s *store) setEvaluation(p *Payment, request *logformat.Request, payload []byte) {
	r, w := &p.record, p.wallet
	approval := logformat.SigningStatement{
		ClusterID: s.clusterID, Shard: s.shard, Business: p.business.id, Wallet: r.Wallet, RequestID: r.RequestID,
		Intent: r.Intent, Transaction: p.transaction, PolicyVersion: r.PolicyVersion,
		Index: r.EvaluationIndex, Time: r.EvaluatedAt,
	}
	if p.Evaluation == nil {
		p.Evaluation = &p.firstEvaluation
	} else {
		p.Evaluation = new(Evaluation)
	}
	*p.Evaluation = Evaluation{
		Index: r.EvaluationIndex, Time: r.EvaluatedAt, Digest: approval.ComputeDigest(), Request: request,
		Intent: r.Intent, Chain: w.chainID, Address: w.address, Payload: payload, Key: w.key,
	}
}

// restorePayment rebuilds a final payment from its stored record, with enough fields for Describe and for
// comparing it with a retry. It does not read the policy or the counters of w, which may therefore be
// unset.
func (s *store) restorePayment(b *business, w *wallet, record *PaymentRecord) *Payment {
	p := &Payment{Phase: PhaseFinal, record: *record, business: b, wallet: w}
	transaction, err := w.chain.Expand(record.CompactTransaction, w.makeTransfer(&record.Intent), record.RequestID)
	if err != nil {
		s.fail(fmt.Errorf("expand the transaction of payment %q: %w", record.RequestID, err))
	}
	if p.transaction = transaction; record.Signers != 0 {
		s.setEvaluation(p, nil, nil)
	}
	return p
}
