package api

// The paths that `cuvane operator epoch` calls.
const (
	EpochsPath            = "/v1/epochs"
	EndangeredWalletsPath = "/v1/epochs/endangered-wallets"
)

// EpochProposal is the body of POST /v1/epochs.
type EpochProposal struct {
	Proposal []byte `json:"proposal"`
}

// EpochProposalResult is its answer.
type EpochProposalResult struct {
	// Successors is that of Cluster. It includes the proposal once that has a certificate.
	Successors [][]byte `json:"successors,omitempty"`
	// Readiness is the operator's signature if its voters of all shards can continue. The next request includes it.
	Readiness []byte `json:"readiness,omitempty"`
	// UnreadyReason says why Readiness is absent.
	UnreadyReason string `json:"unready_reason,omitempty"`
}

// MaxEndangeredWallets bounds EndangeredWallets.Wallets.
const MaxEndangeredWallets = 1000

// EndangeredWallets describes a shard's wallets of which no three operators have confirmed shares, without a departing one.
type EndangeredWallets struct {
	Count int `json:"count"`
	// UnconfirmedCount is the number of those that never had five holders.
	UnconfirmedCount int `json:"unconfirmed_count"`
	// Wallets holds the first ones, as "business/wallet".
	Wallets []string `json:"wallets,omitempty"`
	// SealCount is the number of sealed payments without a recorded signature that fewer than three of the operators could open.
	SealCount int `json:"seal_count,omitzero"`
}
