package main

// This file has the parts of api/openapi.yaml that the recorder sends and the checker reads.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	chainSolana = "solana"
	chainBase   = "base"
	threshold   = 3 // The number of operators that sign, and that form a quorum.
)

// An amount is a number of micro-dollars.
type amount int64

const (
	cent   amount = 10_000
	dollar amount = 1_000_000
)

func (a amount) String() string { return fmt.Sprintf("%d.%06d", a/dollar, a%dollar) }

//nolint:unparam // encoding.TextMarshaler requires the error.
func (a amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a *amount) UnmarshalText(text []byte) error {
	whole, fraction, _ := strings.Cut(string(text), ".")
	value, err := strconv.ParseUint(whole+fraction, 10, 63)
	if err != nil || len(fraction) != 6 {
		return fmt.Errorf("amount %q is not a number with six decimals", text)
	}
	*a = amount(value)
	return nil
}

type manifest struct {
	ShardCount uint64 `json:"shard_count"`
	Operators  []struct {
		Operator      int    `json:"operator"`
		IdentityKey   string `json:"identity_key"`
		EncryptionKey string `json:"encryption_key"`
		Name          string `json:"name"`
		State         string `json:"state,omitempty"`
	} `json:"operators"`
	Base         baseToken `json:"base"`
	PlatformKeys []string  `json:"platform_keys"`

	// Only a successor has these.
	ClusterID   string `json:"cluster_id,omitempty"`
	Epoch       int    `json:"epoch,omitempty"`
	Predecessor string `json:"predecessor,omitempty"`
}

func (m *manifest) getShard(business string) uint16 {
	hash := sha256.Sum256([]byte(business))
	return uint16(binary.BigEndian.Uint64(hash[:]) % m.ShardCount)
}

type baseToken struct {
	ChainID uint64 `json:"chain_id"`
	Address string `json:"token"`
	Name    string `json:"token_name"`
	Version string `json:"token_version"`
}

// A policy is that of a business or of a wallet. A cap of 0 is absent.
type policy struct {
	Version           int                    `json:"version"`
	Admins            []string               `json:"admins,omitempty"`
	AdminQuorum       int                    `json:"admin_quorum,omitempty"`
	Approvers         []string               `json:"approvers,omitempty"`
	Readers           []string               `json:"readers,omitempty"`
	Agents            []string               `json:"agents,omitempty"`
	Payees            []string               `json:"payees,omitempty"`
	PerPaymentLimit   amount                 `json:"per_payment_limit,omitempty"`
	DailyCap          amount                 `json:"daily_cap,omitempty"`
	PayeeDailyCap     amount                 `json:"payee_daily_cap,omitempty"`
	MonthlyCap        amount                 `json:"monthly_cap,omitempty"`
	RollingCap        amount                 `json:"rolling_24h_cap,omitempty"`
	PaymentsPerMinute int                    `json:"payments_per_minute,omitempty"`
	Approvals         []approvalTier         `json:"approvals,omitempty"`
	UnlistedPayees    unlistedLimits         `json:"unlisted_payees,omitzero"`
	AgentLimits       map[string]agentLimits `json:"agent_limits,omitempty"`
	Groups            map[string]groupLimits `json:"groups,omitempty"`
	Group             string                 `json:"group,omitempty"`
	Frozen            bool                   `json:"frozen,omitempty"`
}

type groupLimits struct {
	DailyCap   amount `json:"daily_cap,omitempty"`
	MonthlyCap amount `json:"monthly_cap,omitempty"`
}

type unlistedLimits struct {
	PerPaymentLimit amount `json:"per_payment_limit"`
	DailyCap        amount `json:"daily_cap"`
}

type agentLimits struct {
	DailyCap amount `json:"daily_cap,omitempty"`
	TotalCap amount `json:"total_cap,omitempty"`
}

// getAgentLimits returns those of the wallet's only agent.
func (p *policy) getAgentLimits() agentLimits {
	for _, limits := range p.AgentLimits {
		return limits
	}
	return agentLimits{}
}

type rotationRequest struct {
	OldKey  string   `json:"old_key"`
	NewKey  string   `json:"new_key"`
	Wallets []string `json:"wallets"`
}

type approvalTier struct {
	Above    amount `json:"above"`
	Required int    `json:"required"`
}

type walletList struct {
	Wallets []wallet `json:"wallets"`
}

type wallet struct {
	ID           string `json:"id"`
	Chain        string `json:"chain"`
	Policy       policy `json:"policy"`
	Address      string `json:"address,omitzero"`
	Budget       budget `json:"budget,omitzero"`
	AddressProof proof  `json:"address_proof,omitzero"`
}

type budget struct {
	Day            string `json:"day"`
	Signed         amount `json:"signed"`
	Reserved       amount `json:"reserved"`
	BusinessFrozen bool   `json:"business_frozen"`
}

// A proof is an address proof or, with a level, a receipt.
type proof struct {
	Epoch      int      `json:"epoch,omitempty"`
	Holders    []int    `json:"holders,omitempty"`
	Level      string   `json:"level,omitempty"`
	Path       []string `json:"path"`
	Signatures []struct {
		Operator  int    `json:"operator"`
		Signature []byte `json:"signature"`
	} `json:"signatures"`
}

type intent struct {
	Asset  string `json:"asset"`
	Payee  string `json:"payee"`
	Amount amount `json:"amount"`
}

type paymentRequest struct {
	Intent      intent `json:"intent"`
	Transaction []byte `json:"transaction"`
}

type decisionRequest struct {
	Decision string `json:"decision"`
	Intent   intent `json:"intent"`
}

type payment struct {
	RequestID     string `json:"request_id"`
	Wallet        string `json:"wallet"`
	Status        string `json:"status"`
	Intent        intent `json:"intent"`
	Transaction   []byte `json:"transaction"`
	Reason        reason `json:"reason"`
	PolicyVersion struct {
		Business int `json:"business"`
		Wallet   int `json:"wallet"`
	} `json:"policy_version"`
	Signature       []byte            `json:"signature"`
	Day             string            `json:"day"`
	Signers         []int             `json:"signers"`
	ApprovalDigest  string            `json:"approval_digest"`
	ApprovedBy      []string          `json:"approved_by"`
	DecisionIDs     map[string]string `json:"decision_ids,omitempty"`
	LatestTimestamp int64             `json:"latest_timestamp"`
	DecidedAt       time.Time         `json:"decided_at,omitzero"`
}

func (p *payment) isSigned() bool  { return p.Status == "signed" }
func (p *payment) isRefused() bool { return p.Status == "refused" }
func (p *payment) isFinal() bool   { return p.isSigned() || p.isRefused() || p.Status == "failed" }

// isWaiting reports whether the payment waits for its approvers or for its agent's next PUT.
func (p *payment) isWaiting() bool { return p.Status == "pending_approval" || p.Status == "approved" }

type reason struct {
	Code      string `json:"code"`
	Limit     string `json:"limit"`
	Remaining string `json:"remaining"`
	Objector  int    `json:"objector"`
}

type problem struct {
	Code        string `json:"code"`
	ClusterTime int64  `json:"cluster_time,omitempty"`
	Reason      reason `json:"reason,omitzero"`
}

type eventPage struct {
	Items        []event `json:"items"`
	NextCursor   string  `json:"next_cursor"`
	LastSequence int     `json:"last_sequence"`
}

type event struct {
	Sequence int      `json:"sequence"`
	Payment  *payment `json:"payment"`
}
