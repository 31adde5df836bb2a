package api

import (
	"fmt"
	"time"
)

// AssetUSDC is the only asset that agents can pay.
const AssetUSDC = "USDC"

// Intent is what an agent says that a transaction does.
type Intent struct {
	Asset       string  `json:"asset"`
	Payee       Address `json:"payee"`
	Amount      Amount  `json:"amount"`
	Description string  `json:"description,omitzero"`
}

// Validate returns an error that names the first field that breaks the rules for an intent.
func (i *Intent) Validate() error {
	switch {
	case i.Asset != AssetUSDC:
		return fmt.Errorf("asset %.80q must be %q", i.Asset, AssetUSDC)
	case i.Amount == 0:
		return fmt.Errorf("amount %q must be greater than zero", i.Amount)
	}
	return checkDescription(i.Description)
}

func checkDescription(description string) error {
	if len(description) > MaxDescriptionSize {
		return fmt.Errorf("description %.40q has %d bytes, and the maximum is %d", description, len(description), MaxDescriptionSize)
	}
	return nil
}

// PaymentRequest is the body of PUT .../payments/{request_id}.
type PaymentRequest struct {
	Intent Intent `json:"intent"`
	// Transaction is the bytes to sign.
	Transaction []byte `json:"transaction"`
	// PayeeWallet, unless it is empty, makes the payment one of [InternalTransfers]. It names the wallet whose address is the
	// intent's payee. The first request of a request ID decides it.
	PayeeWallet string `json:"payee_wallet,omitzero" decode:"nonempty"`
}

// Validate checks the form of PayeeWallet.
func (r *PaymentRequest) Validate() error {
	if r.PayeeWallet == "" {
		return nil
	}
	return CheckID("payee_wallet", r.PayeeWallet)
}

// ValidUntilParameter is an optional query parameter of a PUT with a transaction: the cluster's time, in Unix
// milliseconds, from which those bytes must not be signed. It declares that the caller can replace them, so bytes
// that are invalid or late get ProblemTransactionRejected instead of a final refusal.
const ValidUntilParameter = "valid_until"

// TransactionLimits are the limits that a wallet's policy or a withdrawal sets on a transaction.
type TransactionLimits struct {
	MaxFeeLamports          uint64 `json:"max_fee_lamports"`
	MaxFeeWei               uint64 `json:"max_fee_wei"`
	MaxAuthorizationSeconds uint32 `json:"max_authorization_seconds"`
}

// CheckRequest is the body of POST .../check: a [PaymentRequest] that may omit its transaction.
type CheckRequest struct {
	Intent      Intent `json:"intent"`
	Transaction []byte `json:"transaction,omitzero"`
	PayeeWallet string `json:"payee_wallet,omitzero" decode:"nonempty"`
}

// Validate is [PaymentRequest.Validate].
func (r *CheckRequest) Validate() error { return (*PaymentRequest)(r).Validate() }

// Status is the state of a payment.
type Status string

// The states of a payment.
const (
	StatusPendingApproval Status = "pending_approval"
	StatusApproved        Status = "approved"
	StatusSigning         Status = "signing"
	StatusSigned          Status = "signed"
	StatusRefused         Status = "refused"
	StatusFailed          Status = "failed"
)

// IsFinal reports whether a payment in this state never changes again.
func (s Status) IsFinal() bool { return s == StatusSigned || s == StatusRefused || s == StatusFailed }

// Payment is a payment in any state.
type Payment struct {
	RequestID     string        `json:"request_id"`
	Wallet        string        `json:"wallet"`
	Status        Status        `json:"status"`
	Intent        Intent        `json:"intent"`
	Transaction   []byte        `json:"transaction,omitzero"`
	Agent         Key           `json:"agent"`
	Reason        *Reason       `json:"reason,omitzero"`
	PolicyVersion PolicyVersion `json:"policy_version"`
	// Withdrawal is set if the admin quorum authorized the payment. Agent is then the admin who sent its bytes.
	Withdrawal *Withdrawal `json:"withdrawal,omitzero"`
	// PayeeWallet is that of the payment's first [PaymentRequest].
	PayeeWallet string `json:"payee_wallet,omitzero"`
	// IsPayeeUnlisted says that only WalletPolicy.UnlistedPayees allows the payee.
	IsPayeeUnlisted bool `json:"unlisted_payee,omitzero"`

	// These are set once the payment is sealed. Day is the UTC date that it was charged to.
	Signature      []byte `json:"signature,omitzero"`
	Day            string `json:"day,omitzero"`
	Signers        []int  `json:"signers,omitempty"`
	ApprovalDigest Hash   `json:"approval_digest,omitzero"`
	// IsTransactionExpired says that the chain no longer accepts the signed transaction, which may have executed before.
	// On Solana it is an estimate from the payment's age. Lists and events never set it.
	IsTransactionExpired bool `json:"transaction_expired,omitzero"`

	ApprovalsRequired int   `json:"approvals_required,omitzero"`
	ApprovedBy        []Key `json:"approved_by,omitempty"`
	// AwaitedApprovers has, in StatusPendingApproval, those whom an unmet tier names and who have not approved. Events omit it.
	AwaitedApprovers []string `json:"awaited_approvers,omitempty"`
	// RejectedBy accompanies ReasonApprovalRejected.
	RejectedBy Key `json:"rejected_by,omitzero"`
	// ExpectedRefusal is set in StatusPendingApproval and StatusApproved while a freeze, the platform, the payees or the limit for one
	// payment would refuse the agent's next PUT after the approval.
	ExpectedRefusal *Reason `json:"expected_refusal,omitzero"`
	// DecisionIDs identifies the latest decision of each current approver that has made one. It is set until the payment
	// is sealed or refused, except in events. See PreviousDecisionParameter.
	DecisionIDs map[Key]Hash `json:"decision_ids,omitempty"`
	// MayHaveOtherSignature is set only in lists of payments. It says that a log which a recovery has dropped may have
	// signed this request ID too.
	MayHaveOtherSignature bool `json:"may_have_other_signature,omitzero"`
	// IsBeforeRecovery is set in StatusRefused. It says that a log which a later recovery has lost may have signed this
	// request ID, so the refusal has no receipt.
	IsBeforeRecovery bool `json:"before_recovery,omitzero"`
	// LostTransactionIDs is set only in lists of payments. It holds what reconciliations have listed for this request ID.
	LostTransactionIDs []TransactionID `json:"lost_transaction_ids,omitempty"`
	// LatestTimestamp is set in StatusApproved, except in lists and events. Only a PUT whose HeaderTimestamp
	// exceeds it completes the payment.
	LatestTimestamp int64 `json:"latest_timestamp,omitzero"`

	CreatedAt time.Time `json:"created_at"`
	// ExpiresAt is set while the payment is open, and DecidedAt once it is sealed or refused.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	DecidedAt time.Time `json:"decided_at,omitzero"`
}

// ReasonCode names the rule that refused a payment.
type ReasonCode string

// The reasons for a refused or failed payment.
const (
	ReasonPayeeNotAllowed            ReasonCode = "payee_not_allowed"
	ReasonPerPaymentLimitExceeded    ReasonCode = "per_payment_limit_exceeded"
	ReasonDailyCapExceeded           ReasonCode = "daily_cap_exceeded"
	ReasonBusinessCapExceeded        ReasonCode = "business_cap_exceeded"
	ReasonBusinessMonthlyCapExceeded ReasonCode = "business_monthly_cap_exceeded"
	ReasonGroupCapExceeded           ReasonCode = "group_cap_exceeded"
	ReasonPayeeCapExceeded           ReasonCode = "payee_cap_exceeded"
	ReasonMonthlyCapExceeded         ReasonCode = "monthly_cap_exceeded"
	ReasonRollingCapExceeded         ReasonCode = "rolling_cap_exceeded"
	ReasonUnlistedLimitExceeded      ReasonCode = "unlisted_limit_exceeded"
	ReasonUnlistedCapExceeded        ReasonCode = "unlisted_cap_exceeded"
	ReasonAgentDailyCapExceeded      ReasonCode = "agent_daily_cap_exceeded"
	ReasonAgentTotalCapExceeded      ReasonCode = "agent_total_cap_exceeded"
	ReasonRateLimitExceeded          ReasonCode = "rate_limit_exceeded"
	ReasonTransactionMismatch        ReasonCode = "transaction_mismatch"
	ReasonTransactionInvalid         ReasonCode = "transaction_invalid"
	ReasonFeeLimitExceeded           ReasonCode = "fee_limit_exceeded"
	ReasonFeeCapExceeded             ReasonCode = "fee_cap_exceeded"
	ReasonDuplicateTransaction       ReasonCode = "duplicate_transaction"
	ReasonWalletFrozen               ReasonCode = "wallet_frozen"
	ReasonBusinessFrozen             ReasonCode = "business_frozen"
	ReasonBusinessSuspended          ReasonCode = "business_suspended"
	ReasonPayeeDenied                ReasonCode = "payee_denied"
	ReasonAgentRevoked               ReasonCode = "agent_revoked"
	ReasonApprovalRejected           ReasonCode = "approval_rejected"
	ReasonCanceled                   ReasonCode = "canceled"
	ReasonExpired                    ReasonCode = "expired"
	// ReasonSignerDisagreement accompanies StatusFailed if an earlier round of the payment may have given a signature.
	ReasonSignerDisagreement ReasonCode = "signer_disagreement"
	// These accompany StatusFailed. The second follows a loss of data, and the third the departure of a seal's openers.
	ReasonBadShare       ReasonCode = "bad_share"
	ReasonOutcomeUnknown ReasonCode = "outcome_unknown"
	ReasonSealLost       ReasonCode = "seal_lost"
)

// Reason explains a refused or failed payment. Limit and Remaining accompany a limit in dollars.
type Reason struct {
	Code      ReasonCode `json:"code"`
	Message   string     `json:"message"`
	Limit     *Amount    `json:"limit,omitzero"`
	Remaining *Amount    `json:"remaining,omitzero"`
	// Objector is the operator whose signed objection caused a ReasonSignerDisagreement.
	Objector int `json:"objector,omitzero"`
}

// Decision is an approver's answer.
type Decision string

// The answers of an approver.
const (
	DecisionApprove Decision = "approve"
	DecisionReject  Decision = "reject"
	// DecisionRetract takes back the caller's own approval, unless signing has started.
	DecisionRetract Decision = "retract"
)

// PreviousDecisionParameter is the query parameter in which a decision names the one that it replaces: its key's entry
// in Payment.DecisionIDs. A key's first decision on a payment omits it.
const PreviousDecisionParameter = "previous"

// DecisionRequest is the body of POST .../approvals. It repeats the intent that the approver saw.
type DecisionRequest struct {
	Decision Decision `json:"decision"`
	Intent   Intent   `json:"intent"`
}

// Validate returns an error unless the decision is one of the three answers.
func (r *DecisionRequest) Validate() error {
	if r.Decision != DecisionApprove && r.Decision != DecisionReject && r.Decision != DecisionRetract {
		return fmt.Errorf("decision %.80q must be %q, %q or %q", r.Decision, DecisionApprove, DecisionReject, DecisionRetract)
	}
	return nil
}

// CheckResult is what the policy and the operators would say to a payment now. Nothing is reserved.
type CheckResult struct {
	Allowed           bool          `json:"allowed"`
	ApprovalsRequired int           `json:"approvals_required"`
	Reason            *Reason       `json:"reason,omitzero"`
	PolicyVersion     PolicyVersion `json:"policy_version"`
	// DeniedBy lists the operators whose deny rules match. An allowed payment is still refused if one of them is among its
	// three signers.
	DeniedBy []int `json:"denied_by,omitempty"`
}
