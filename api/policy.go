package api

import (
	"fmt"
	"time"
)

// BaseHashParameter is an optional query parameter of a policy's PUT, with the hash of the policy that the sender has
// edited. The cluster rejects the edit if another is in force, so a node cannot hide additions in the policy that it returns.
const BaseHashParameter = "base_hash"

// CallIDParameter is an optional query parameter of a freeze, with a value that is new for each call. A key's freezes with one
// path and query take effect once, so a client can sign such a call again without undoing a later unfreeze.
const CallIDParameter = "call_id"

// FreezeCountParameter is a query parameter of a withdrawal's vote, with the [Wallet.FreezeCount] that its sender has read.
// A vote without it is rejected until its timestamp is MaxClockSkew past the admins' latest freeze.
const FreezeCountParameter = "freeze_count"

// A client that replaces a policy sends the query parameter PolicySchemaParameter, with the version of the set of policy
// keys that it knows. The default is 1. Version 2 adds the daily fee caps, version 3 unlisted_payees, agent_limits,
// people, payee_names and a tier's approvers, and version 4 groups, group, internal_transfers, the withdrawal delay and a
// business's monthly_cap. The cluster rejects an edit that removes a key which its client cannot know.
const (
	PolicySchemaParameter = "policy_schema"
	PolicySchemaVersion   = 4
)

// BusinessPolicy governs a business and all its wallets. A nil cap means no cap.
type BusinessPolicy struct {
	Version uint64 `json:"version"`
	Admins  []Key  `json:"admins"`
	// AdminQuorum is the number of admins that must send a change. Zero stands for the default, 1.
	AdminQuorum int   `json:"admin_quorum,omitzero" decode:"positive"`
	Approvers   []Key `json:"approvers,omitempty"`
	// Readers can read all that admins can, and change nothing.
	Readers []Key `json:"readers,omitempty"`
	// People enrolls passkeys, under the name of their person.
	People     map[string]Person `json:"people,omitempty"`
	DailyCap   *Amount           `json:"daily_cap,omitzero"`
	MonthlyCap *Amount           `json:"monthly_cap,omitzero"`
	// Groups are named budgets that wallet policies can refer to.
	Groups map[string]GroupLimits `json:"groups,omitempty" decode:"nonnull"`
	// PayeeNames are shown beside addresses. A name allows no payment.
	PayeeNames map[Address]string `json:"payee_names,omitempty"`
	// PayeeLists are named lists that wallet policies can refer to.
	PayeeLists map[string][]Address `json:"payee_lists,omitempty"`
	// WithdrawalDelaySeconds, unless it is zero, is how long a withdrawal waits after its quorum, and so does an edit that
	// would let a stolen key avoid that wait.
	WithdrawalDelaySeconds uint32 `json:"withdrawal_delay_seconds,omitzero"`
	// WithdrawalPayees are the addresses to which a withdrawal does not wait.
	WithdrawalPayees []Address `json:"withdrawal_payees,omitempty"`
	Frozen           bool      `json:"frozen" decode:"optional"`
	// FreezeID is no part of the policy. A read of a frozen policy sets it, and each later freeze changes it. An edit
	// with a FreezeID lifts only that freeze, and one without lifts none.
	FreezeID *Hash `json:"freeze_id,omitzero"`
	// BaseVersion is no part of the policy either. A read sets it to the version of the latest edit, and the next edit
	// sends it back unchanged. The cluster rejects an edit that would replace a later edit by another key.
	BaseVersion uint64 `json:"base_version,omitzero"`
}

// BusinessFreeze is the answer to a freeze by a platform key, which cannot read the rest of the policy.
type BusinessFreeze struct {
	Version uint64 `json:"version"`
	Frozen  bool   `json:"frozen"`
}

// WalletPolicy governs one wallet. A nil cap means no cap, and any other nil field its default.
type WalletPolicy struct {
	Version         uint64         `json:"version"`
	Agents          []Key          `json:"agents"`
	Payees          []Address      `json:"payees"`
	PerPaymentLimit Amount         `json:"per_payment_limit"`
	DailyCap        Amount         `json:"daily_cap"`
	Approvals       []ApprovalTier `json:"approvals,omitempty"`
	Frozen          bool           `json:"frozen" decode:"optional"`
	// FreezeID is like [BusinessPolicy.FreezeID].
	FreezeID *Hash `json:"freeze_id,omitzero"`
	// BaseVersion is like [BusinessPolicy.BaseVersion].
	BaseVersion uint64 `json:"base_version,omitzero"`

	// Group, unless it is empty, names the entry of [BusinessPolicy.Groups] whose caps the wallet shares.
	Group string `json:"group,omitzero" decode:"nonempty"`
	// PayeeLists names lists of the business policy whose members are allowed beside Payees.
	PayeeLists        []string `json:"payee_lists,omitempty"`
	PayeeDailyCap     *Amount  `json:"payee_daily_cap,omitzero"`
	MonthlyCap        *Amount  `json:"monthly_cap,omitzero"`
	Rolling24HourCap  *Amount  `json:"rolling_24h_cap,omitzero"`
	PaymentsPerMinute *uint32  `json:"payments_per_minute,omitzero"`
	// AgentExpiry gives the time from which a key in Agents stops being an agent.
	AgentExpiry map[Key]time.Time `json:"agent_expiry,omitempty"`
	// AgentLimits caps the payments of a key in Agents. Such an agent reads and cancels only its own payments.
	AgentLimits map[Key]AgentLimits `json:"agent_limits,omitempty" decode:"nonnull"`
	// UnlistedPayees, unless it is nil, allows the payees that are in neither Payees nor PayeeLists.
	UnlistedPayees *UnlistedPayees `json:"unlisted_payees,omitzero"`
	// InternalTransfers, unless it is nil, allows payments that name a [PaymentRequest.PayeeWallet].
	InternalTransfers *InternalTransfers `json:"internal_transfers,omitzero"`
	// ApprovalTimeoutSeconds is how long a payment waits for approvers; 24 hours by default.
	ApprovalTimeoutSeconds *uint32 `json:"approval_timeout_seconds,omitzero"`

	// MaxFeeLamports bounds a Solana transaction's fee and rent; 100,000 by default.
	MaxFeeLamports *uint64 `json:"max_fee_lamports,omitzero"`
	// MaxFeeWei bounds a Base transaction's gas limit times its fee cap; 10^14 by default.
	MaxFeeWei *uint64 `json:"max_fee_wei,omitzero"`
	// DailyFeeCapLamports and DailyFeeCapWei bound the daily sum of what the two limits above bound for
	// one payment. Their defaults follow the dollar caps, as docs/policy.md describes.
	DailyFeeCapLamports *uint64 `json:"daily_fee_cap_lamports,omitzero"`
	DailyFeeCapWei      *uint64 `json:"daily_fee_cap_wei,omitzero"`
	// MaxAuthorizationSeconds bounds how long a Base authorization stays valid; 3,600 by default.
	MaxAuthorizationSeconds *uint32 `json:"max_authorization_seconds,omitzero"`
}

// CountItems returns what the policy counts toward MaxItemsPerCreation in an [AgentRotation].
func (p *WalletPolicy) CountItems() int {
	return len(p.Payees) + len(p.Agents) + len(p.AgentExpiry) + len(p.AgentLimits) + len(p.PayeeLists)
}

// InternalTransfers lets a wallet pay other wallets of its business. Such a payment counts against the wallet's own caps, and
// not against those of the business or of a group.
type InternalTransfers struct {
	// WalletPrefix, unless it is empty, allows only the wallets whose IDs start with it.
	WalletPrefix string `json:"wallet_prefix,omitzero" decode:"nonempty"`
}

// ApprovalTier requires approvals for payments of more than Above.
type ApprovalTier struct {
	Above    Amount `json:"above"`
	Required int    `json:"required"`
	// Approvers, unless it is empty, has the only ones who count for this tier: names in [BusinessPolicy.People], or keys in hex.
	Approvers []string `json:"approvers,omitempty" decode:"nonnull"`
}

// Validate rejects a list of approvers that is too short, so that an empty one cannot mean every approver.
func (t *ApprovalTier) Validate() error {
	if t.Approvers != nil && len(t.Approvers) < max(t.Required, 1) {
		return fmt.Errorf("approvers has %d names, and required is %d: add names, or omit the key to count every approver", len(t.Approvers), t.Required)
	}
	return nil
}

// PolicyVersion names the two policies that govern a payment.
type PolicyVersion struct {
	Business uint64 `json:"business"`
	Wallet   uint64 `json:"wallet"`
}

// ChangeKind says what an admin change does.
type ChangeKind string

// The kinds of admin change.
const (
	ChangeBusinessPolicy ChangeKind = "business_policy"
	ChangeWalletPolicy   ChangeKind = "wallet_policy"
	ChangeCreateWallets  ChangeKind = "create_wallets"
	ChangeWithdrawal     ChangeKind = "withdrawal"
	ChangeCloseWallet    ChangeKind = "close_wallet"
	ChangeRotateAgent    ChangeKind = "rotate_agent"
	ChangeReconciliation ChangeKind = "reconciliation"
	ChangeSuspension     ChangeKind = "suspension"
	ChangeWalletBatch    ChangeKind = "wallet_batch"
)

// Change is an admin change that is pending or has taken effect. It is also the body of a 202
// response to an admin call. Kind selects at most one of BusinessPolicy, WalletPolicy, Wallets, Rotation,
// Reconciliation, Suspension, Batch, and Withdrawal with its RequestID.
type Change struct {
	ID             Hash            `json:"id"`
	Kind           ChangeKind      `json:"kind"`
	Wallet         string          `json:"wallet,omitzero"`
	BusinessPolicy *BusinessPolicy `json:"business_policy,omitzero"`
	WalletPolicy   *WalletPolicy   `json:"wallet_policy,omitzero"`
	Wallets        []NewWallet     `json:"wallets,omitempty"`
	Rotation       *AgentRotation  `json:"rotation,omitzero"`
	Reconciliation *Reconciliation `json:"reconciliation,omitzero"`
	Suspension     *Suspension     `json:"suspension,omitzero"`
	Batch          *WalletBatch    `json:"batch,omitzero"`
	RequestID      string          `json:"request_id,omitzero"`
	Withdrawal     *Withdrawal     `json:"withdrawal,omitzero"`
	SentBy         []Key           `json:"sent_by"`
	Required       int             `json:"required"`
	// NotBefore is set on a pending change that has its quorum, and waits for [BusinessPolicy.WithdrawalDelaySeconds]. It takes
	// effect when an admin sends it again from that time on.
	NotBefore time.Time `json:"not_before,omitzero"`
	// Cause is the ID of the rotation, closure or batch that this change follows from. In the history, SentBy and
	// Required are then those of the cause. In an event, which follows that of the cause, they are empty.
	Cause Hash `json:"cause,omitzero"`
	// IsObsolete marks, in the list of pending changes, a rotation or a batch that takes no vote in its wallets' current state.
	IsObsolete bool `json:"obsolete,omitzero"`
	// RemovedProposer is, in the list of pending changes, the key that sent the change first, if that is no admin's any more.
	RemovedProposer Key `json:"removed_proposer,omitzero"`
	// LostSince is set on a recovery's freeze. It is the operators' estimate of when the loss began, or in 1970 if
	// they have none.
	LostSince time.Time `json:"lost_since,omitzero"`
	// Time is when the change was first sent, if it is pending, or else when it took effect.
	Time time.Time `json:"time"`
}
