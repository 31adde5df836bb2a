package history

import (
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
)

// PaymentID counts payments from 1, in the order in which they were added.
type PaymentID uint32

// Request is one content sent under one request ID, however often it is sent.
type Request struct {
	Wallet WalletID    `json:"-"`
	Agent  api.Key     `json:"agent"`
	Payee  api.Address `json:"payee"`
	Amount api.Amount  `json:"amount"`
	// Sent is at or before the moment at which the request was first sent.
	Sent Time `json:"sent"`
	// Defect is the refusal that the transaction's bytes call for, if they do not pay the intent.
	Defect api.ReasonCode `json:"defect,omitzero"`
	// ToleratedReason is a reason outside the policy that the caller provoked, and which may therefore
	// end the payment: duplicate_transaction, signer_disagreement or bad_share.
	ToleratedReason api.ReasonCode `json:"tolerated_reason,omitzero"`
	// ConflictsWith is the first payment with the same request ID, or 0. Payments that share a request
	// ID must differ in payee or amount.
	ConflictsWith PaymentID `json:"conflicts_with,omitzero"`
}

// State is what clients know about a payment.
type State uint8

// The states of a payment. Those from StateSigned on are final.
const (
	// StateUnknown means that no answer has shown whether the cluster took the request.
	StateUnknown State = iota
	// StateAbsent means that the cluster never took the request; see History.RecordAbsence.
	StateAbsent
	// StateOpen stands for pending_approval, approved and signing.
	StateOpen
	StateSigned
	StateRefused
	StateFailed
	// StateConflict means that another content holds the request ID.
	StateConflict
)

func (s State) String() string {
	return [...]string{"unknown", "absent", "open", "signed", "refused", "failed", "conflict"}[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// IsFinal reports whether the state never changes again.
func (s State) IsFinal() bool { return s >= StateSigned }

// maxSignatureSize fits an Ed25519 signature and a recoverable ECDSA signature.
const maxSignatureSize = 65

// record summarizes all calls for one payment in 160 bytes without pointers.
type record struct {
	amount api.Amount

	// Client times.
	sent        Time
	awaitingAt  Time // when the last call was sent that found it pending_approval or approved, else sent
	acceptedBy  Time // when the first answer arrived that showed the payment
	finalizedBy Time // when the first final answer arrived, else never

	// Log times.
	createdAt, decidedAt Time

	id, conflictsWith              PaymentID
	wallet                         WalletID
	payee, agent                   uint32 // indexes in the intern tables
	businessVersion, walletVersion uint32
	sealChecksum                   uint32 // covers the signers and the approval digest

	state                           State
	reason, defect, toleratedReason uint8 // indexes in History.reasons
	wasPending, wasApproved         bool
	signatureSize                   uint8
	signature                       [maxSignatureSize]byte
}

// isAccepted reports whether an answer showed that the cluster holds the payment.
func (r *record) isAccepted() bool { return r.state >= StateOpen && r.state != StateConflict }

// isCharged reports whether the amount was sealed, and so counts as signed.
func (r *record) isCharged() bool { return r.state == StateSigned || r.state == StateFailed }

// AddPayment records a request before it is first sent.
func (h *History) AddPayment(request Request) PaymentID {
	return h.payments.append(&record{
		amount:          request.Amount,
		sent:            request.Sent,
		awaitingAt:      request.Sent,
		acceptedBy:      never,
		finalizedBy:     never,
		conflictsWith:   request.ConflictsWith,
		wallet:          request.Wallet,
		payee:           h.payees.intern(request.Payee),
		agent:           h.agents.intern(request.Agent),
		defect:          h.internReason(request.Defect),
		toleratedReason: h.internReason(request.ToleratedReason),
	})
}

func (h *History) internReason(code api.ReasonCode) uint8 {
	if code == "" {
		return 0
	}
	return uint8(h.reasons.intern(code))
}

func (h *History) getReason(index uint8) api.ReasonCode { return h.reasons.get(uint32(index)) }

// CountPayments returns the number of payments, which is also the last PaymentID.
func (h *History) CountPayments() PaymentID { return PaymentID(h.payments.count.Load()) }

// GetRequest returns what was passed to AddPayment.
func (h *History) GetRequest(id PaymentID) Request {
	r := h.payments.lock(id) // A final answer overwrites the whole record.
	defer h.payments.unlock(id)
	return Request{
		Wallet:          r.wallet,
		Agent:           h.agents.get(r.agent),
		Payee:           h.payees.get(r.payee),
		Amount:          r.amount,
		Sent:            r.sent,
		Defect:          h.getReason(r.defect),
		ToleratedReason: h.getReason(r.toleratedReason),
		ConflictsWith:   r.conflictsWith,
	}
}

// GetState returns what the answers so far say about a payment.
func (h *History) GetState(id PaymentID) State {
	defer h.payments.unlock(id)
	return h.payments.lock(id).state
}

// decision is an approval, a rejection or a cancellation.
type decision struct {
	Kind     decisionKind `json:"kind"`
	Approver api.Key      `json:"approver,omitzero"`
	Sent     Time         `json:"sent"`
	// IsVoid says that a later retraction of its approver was acknowledged.
	IsVoid bool `json:"void,omitzero"`
}

type decisionKind string

const (
	kindApprove = decisionKind(api.DecisionApprove)
	kindReject  = decisionKind(api.DecisionReject)
	kindCancel  = decisionKind("cancel")
)

// RecordDecision records an approver's decision before it is first sent.
func (h *History) RecordDecision(id PaymentID, approver api.Key, kind api.Decision, sent Time) {
	h.addDecision(id, decision{Kind: decisionKind(kind), Approver: approver, Sent: sent})
}

// AcknowledgeRetraction records that a retraction found the payment pending approval or approved. None of
// the approver's decisions so far may count from then on.
func (h *History) AcknowledgeRetraction(id PaymentID, approver api.Key) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i, earlier := range h.decisions[id] {
		h.decisions[id][i].IsVoid = earlier.IsVoid || earlier.Approver == approver
	}
}

// RecordCancellation records a DELETE before it is first sent.
func (h *History) RecordCancellation(id PaymentID, sent Time) {
	h.addDecision(id, decision{Kind: kindCancel, Sent: sent})
}

func (h *History) addDecision(id PaymentID, d decision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.decisions[id] = append(h.decisions[id], d)
}

// paymentLabel identifies a payment in a message. It is formatted only if the message is listed.
type paymentLabel struct {
	history *History
	record  *record
}

func (l paymentLabel) String() string {
	return fmt.Sprintf("payment %d (%s, amount %s, sent %s)",
		l.record.id, l.history.describeWallet(l.record.wallet), l.record.amount, l.record.sent)
}

func (h *History) labelPayment(r *record) paymentLabel { return paymentLabel{h, r} }

func convertTime(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixNano())
}

// ConvertMilliseconds converts Unix time in milliseconds.
func ConvertMilliseconds(milliseconds int64) Time { return Time(milliseconds) * Time(time.Millisecond) }
