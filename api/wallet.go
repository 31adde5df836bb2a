package api

import "fmt"

// NewWallet describes a wallet to create.
type NewWallet struct {
	ID     string       `json:"id"`
	Chain  Chain        `json:"chain"`
	Policy WalletPolicy `json:"policy"`
}

// CreateWalletsRequest is the body of POST /v1/businesses/{business}/wallets.
type CreateWalletsRequest struct {
	Wallets []NewWallet `json:"wallets"`
}

// Validate checks the number of wallets, and that their IDs are valid and distinct.
func (r *CreateWalletsRequest) Validate() error {
	ids := make([]string, len(r.Wallets))
	for i := range r.Wallets {
		ids[i] = r.Wallets[i].ID
	}
	return checkWalletIDs(ids)
}

func checkWalletIDs(ids []string) error {
	if len(ids) < 1 || len(ids) > MaxWalletsPerRequest {
		return fmt.Errorf("wallets has %d items, and must have 1 to %d", len(ids), MaxWalletsPerRequest)
	}
	seen := make(map[string]bool, len(ids))
	for i, id := range ids {
		if err := CheckID("id", id); err != nil {
			return fmt.Errorf("wallets[%d]: %w", i, err)
		}
		if seen[id] {
			return fmt.Errorf("wallets[%d]: id %q appears twice", i, id)
		}
		seen[id] = true
	}
	return nil
}

// CreateWalletsResponse lists the wallets in the order of the request.
type CreateWalletsResponse struct {
	Wallets []Wallet `json:"wallets"`
}

// Wallet is a wallet with its current policy and budget. Address and Proof are zero while its key is being
// generated; only a list that asks for such wallets has them. Policy and Budget are zero in the answer to a
// repeated creation, once the policies before them exceed MaxItemsPerCreation.
type Wallet struct {
	ID      string       `json:"id"`
	Chain   Chain        `json:"chain"`
	Address Address      `json:"address,omitzero"`
	Policy  WalletPolicy `json:"policy,omitzero"`
	Budget  Budget       `json:"budget,omitzero"`
	Proof   AddressProof `json:"address_proof,omitzero"`
	// Closed says that the wallet takes no more payments or edits. Withdrawals remain possible.
	Closed bool `json:"closed,omitzero"`
	// FreezeCount is the number of times that an admin has frozen the wallet or its business.
	FreezeCount uint64 `json:"freeze_count,omitzero"`
	// AddressMayHaveChanged says that a recovery found the key generation unfinished. If the creation returned
	// another address before that, nobody has its key.
	AddressMayHaveChanged bool `json:"address_may_have_changed,omitzero"`
	// UnconfirmedOperators lists the operators that have not yet confirmed that they hold a share of the
	// key. Until it is empty, one dishonest operator may be able to block the wallet's funds. The SDKs set
	// it from Proof, which they have verified.
	UnconfirmedOperators []int `json:"unconfirmed_operators,omitempty"`
}

// Budget is the use of a daily cap. Signed and Reserved are disjoint.
type Budget struct {
	// Day is the UTC date, as YYYY-MM-DD.
	Day      string  `json:"day"`
	DailyCap *Amount `json:"daily_cap,omitzero"`
	Signed   Amount  `json:"signed"`
	Reserved Amount  `json:"reserved"`
	// IsBusinessFrozen and IsBusinessSuspended each say that no payment is signed, whatever the caps leave.
	IsBusinessFrozen    bool `json:"business_frozen,omitzero"`
	IsBusinessSuspended bool `json:"business_suspended,omitzero"`
	// Unreconciled is set for a business from a recovery until its reconciliation. It sums the payments that were open at
	// the recovery or that a dropped log sealed, and UnreconciledHash identifies their list unless that is empty.
	Unreconciled     *Amount `json:"unreconciled,omitzero"`
	UnreconciledHash Hash    `json:"unreconciled_hash,omitzero"`

	// WalletEditCount is, for a frozen business, the number of changes since the freeze that created or edited wallets.
	WalletEditCount uint64 `json:"wallet_edit_count,omitzero"`
	// Remaining is the least that is left under any cap on the whole total or on the caller, and LimitedBy names that cap.
	// Both are zero for a business without a cap.
	Remaining *Amount `json:"remaining,omitzero"`
	LimitedBy CapName `json:"limited_by,omitzero"`

	// The next fields are set only for a business. Signed is the current day's part of SignedInMonth.

	MonthlyCap    *Amount                `json:"monthly_cap,omitzero"`
	SignedInMonth *Amount                `json:"signed_in_month,omitzero"`
	Groups        map[string]GroupBudget `json:"groups,omitempty"`

	// The fields below are set only for a wallet.

	Fees *FeeBudget `json:"fees,omitzero"`
	// Unlisted is set if the policy has unlisted_payees.
	Unlisted *UnlistedBudget `json:"unlisted_payees,omitzero"`
	// Agents has the agents with limits, except in the answer to a creation. Such an agent gets only its own entry.
	Agents map[Key]AgentBudget `json:"agents,omitempty"`
}

// CapName names a cap on a sum of payments.
type CapName string

// The caps on the total of a wallet's payments.
const (
	CapDaily           CapName = "daily_cap"
	CapBusinessDaily   CapName = "business_daily_cap"
	CapBusinessMonthly CapName = "business_monthly_cap"
	CapGroupDaily      CapName = "group_daily_cap"
	CapGroupMonthly    CapName = "group_monthly_cap"
	CapMonthly         CapName = "monthly_cap"
	CapRolling24Hour   CapName = "rolling_24h_cap"
)

// FeeBudget is the use of a wallet's daily cap on fees and rent, in lamports on Solana and in wei on
// Base. A payment whose fee and rent another account pays needs none of it.
type FeeBudget struct {
	DailyCap uint64 `json:"daily_cap"`
	Signed   uint64 `json:"signed"`
	Reserved uint64 `json:"reserved"`
	// Remaining is the least that is left under any cap on the fees of the wallet or of the caller. LimitedBy names the
	// dollar cap from which that follows, and is empty for DailyCap.
	Remaining uint64  `json:"remaining"`
	LimitedBy CapName `json:"limited_by,omitzero"`
}

// AddressProof shows which operators verified their key shares and derived the wallet's address
// from their own replicas. Each signed the root of a Merkle tree over the wallets created together.
type AddressProof struct {
	// Epoch is that of all the signatures.
	Epoch KeyEpoch `json:"epoch,omitzero"`
	// Holders is nil if the signers are the holders. Otherwise the shares are of an earlier key epoch, and the signers
	// attest that their logs have the confirmations of these operators.
	Holders []int `json:"holders,omitzero"`
	// Path lists the sibling hashes from the wallet's leaf to the root.
	Path       []Hash              `json:"path"`
	Signatures []OperatorSignature `json:"signatures"`
}

// OperatorSignature is a signature by an operator's identity key.
type OperatorSignature struct {
	Operator  int    `json:"operator"`
	Signature []byte `json:"signature"`
}
