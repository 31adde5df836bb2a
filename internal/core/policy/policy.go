// Package policy validates, encodes and evaluates the policies of businesses and wallets.
//
// It is pure: times are Unix milliseconds that the caller supplies. Its types are not safe for
// concurrent use, but the api documents that they hold are immutable and may be shared.
package policy

import (
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// The values of the optional fields of a policy when they are absent.
const (
	DefaultAdminQuorum             = 1
	DefaultApprovalTimeoutSeconds  = 24 * 60 * 60
	DefaultMaxFeeLamports          = 100_000
	DefaultMaxFeeWei               = 100_000_000_000_000
	DefaultMaxAuthorizationSeconds = 3600
)

// Business is a business policy that is ready for evaluation.
type Business struct {
	*api.BusinessPolicy
	lists         map[string]*addressSet
	personalKeys  map[api.Key]personalKey
	approverCount int
}

// NewBusiness wraps a valid document, which must not change afterwards.
func NewBusiness(document *api.BusinessPolicy) *Business {
	business := &Business{document, make(map[string]*addressSet, len(document.PayeeLists)), indexPeople(document.People), CountApprovers(document)}
	for name, addresses := range document.PayeeLists {
		business.lists[name] = &addressSet{addresses: addresses}
	}
	return business
}

// IsAdmin reports whether key is one of the admins.
func (b *Business) IsAdmin(key api.Key) bool { return b.hasRole(key, api.RoleAdmin) }

// IsApprover reports whether key is one of the approvers.
func (b *Business) IsApprover(key api.Key) bool { return b.hasRole(key, api.RoleApprover) }

// IsReader reports whether key is one of the readers.
func (b *Business) IsReader(key api.Key) bool { return b.hasRole(key, api.RoleReader) }

// GetQuorum returns the number of admins that must send a change.
func (b *Business) GetQuorum() int { return max(b.AdminQuorum, DefaultAdminQuorum) }

// Wallet is a wallet policy that is ready for evaluation.
type Wallet struct {
	api.WalletPolicy
	payees addressSet
}

// NewWallet wraps a valid document, which must not change afterwards.
func NewWallet(document *api.WalletPolicy) *Wallet {
	return &Wallet{*document, addressSet{addresses: document.Payees}}
}

// Prefetch starts to load the lists that an evaluation searches.
func (w *Wallet) Prefetch() {
	prefetch.Slice(w.Agents[:min(len(w.Agents), maxLinearSearchLength)])
	prefetch.Slice(w.Approvals)
	if len(w.Payees) <= maxLinearSearchLength {
		prefetch.Slice(w.Payees)
	}
}

// IsAgent reports whether key is one of the agents and has not expired at now.
func (w *Wallet) IsAgent(key api.Key, now int64) bool {
	return now < w.GetAgentExpiry(key)
}

// GetAgentExpiry returns the time from which key is no agent: zero if it is not listed, and the latest
// possible time if it does not expire.
func (w *Wallet) GetAgentExpiry(key api.Key) int64 {
	if !slices.Contains(w.Agents, key) {
		return 0
	}
	if expiry, expires := w.AgentExpiry[key]; expires {
		return expiry.UnixMilli()
	}
	return math.MaxInt64
}

// CountRequiredApprovals returns the largest requirement among the tiers that amount is above and,
// with ScopeUnlistedApprovals, that of unlisted_payees.
func (w *Wallet) CountRequiredApprovals(amount api.Amount, scope Scope) int {
	required := 0
	if scope.Has(ScopeUnlistedApprovals) && w.UnlistedPayees != nil {
		//guard:effect I1 ledger.TestUnlistedPaymentBeyondALimitNeedsApprovals
		required = w.UnlistedPayees.RequiredApprovals
	}
	for _, tier := range w.Approvals {
		if amount > tier.Above {
			required = max(required, tier.Required)
		}
	}
	return required
}

// CountRequiredApprovers returns the number of approvers that a business needs to meet every requirement.
func (w *Wallet) CountRequiredApprovers() int {
	required := w.CountRequiredApprovals(0, ScopeUnlistedApprovals)
	for _, tier := range w.Approvals {
		required = max(required, tier.Required)
	}
	return required
}

// GetApprovalTimeout returns how many milliseconds a payment waits for approvers.
func (w *Wallet) GetApprovalTimeout() int64 {
	return int64(getOrDefault(w.ApprovalTimeoutSeconds, DefaultApprovalTimeoutSeconds)) * second
}

// GetChainLimits returns the limits that a transaction evaluated at now must keep.
func (w *Wallet) GetChainLimits(now int64) chain.Limits {
	return chain.Limits{
		MaxFeeLamports: getOrDefault(w.MaxFeeLamports, DefaultMaxFeeLamports),
		MaxFeeWei:      getOrDefault(w.MaxFeeWei, DefaultMaxFeeWei),
		MaxValidity:    time.Duration(getOrDefault(w.MaxAuthorizationSeconds, DefaultMaxAuthorizationSeconds)) * time.Second,
		Now:            now,
	}
}

// ListsPayee reports whether payee is in the payees or in one of the payee lists.
func (w *Wallet) ListsPayee(business *Business, payee api.Address) bool {
	return w.payees.contains(payee) || slices.ContainsFunc(w.PayeeLists, func(name string) bool {
		list := business.lists[name]
		return list != nil && list.contains(payee)
	})
}

func getOrDefault[T any](value *T, defaultValue T) T {
	if value == nil {
		return defaultValue
	}
	return *value
}
