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
	if len(r.Wallets) < 1 || len(r.Wallets) > MaxWalletsPerRequest {
		return fmt.Errorf("wallets has %d items, and must have 1 to %d", len(r.Wallets), MaxWalletsPerRequest)
	}
	seen := make(map[string]bool, len(r.Wallets))
	for i, wallet := range r.Wallets {
		if err := CheckID("id", wallet.ID); err != nil {
			return fmt.Errorf("wallets[%d]: %w", i, err)
		}
		if seen[wallet.ID] {
			return fmt.Errorf("wallets[%d]: id %q appears twice", i, wallet.ID)
		}
		seen[wallet.ID] = true
	}
	return nil
}

// CreateWalletsResponse lists the wallets in the order of the request.
type CreateWalletsResponse struct {
	Wallets []Wallet `json:"wallets"`
}

// Wallet is a wallet with its current policy and budget.
type Wallet struct {
	ID      string       `json:"id"`
	Chain   Chain        `json:"chain"`
	Address Address      `json:"address"`
	Policy  WalletPolicy `json:"policy"`
	Budget  Budget       `json:"budget"`
	Proof   AddressProof `json:"address_proof"`
}

// Budget is the use of a daily cap. Signed and Reserved are disjoint.
type Budget struct {
	// Day is the UTC date, as YYYY-MM-DD.
	Day      string  `json:"day"`
	DailyCap *Amount `json:"daily_cap,omitzero"`
	Signed   Amount  `json:"signed"`
	Reserved Amount  `json:"reserved"`
}

// AddressProof shows which operators verified their key shares and derived the wallet's address
// from their own replicas. Each signed the root of a Merkle tree over the wallets created together.
type AddressProof struct {
	// Path lists the sibling hashes from the wallet's leaf to the root.
	Path       []Hash              `json:"path"`
	Signatures []OperatorSignature `json:"signatures"`
}

// OperatorSignature is a signature by an operator's identity key.
type OperatorSignature struct {
	Operator  int    `json:"operator"`
	Signature []byte `json:"signature"`
}
