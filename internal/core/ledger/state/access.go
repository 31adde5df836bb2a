package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// RoleSet is a set of roles within one business.
type RoleSet uint8

// The roles.
const (
	RoleAdmin RoleSet = 1 << iota
	RoleApprover
	RoleAgent
	RoleReader

	// FullReadRoles can read everything in their business.
	FullReadRoles = RoleAdmin | RoleReader
)

// NewForbidden returns the same message for every missing role, so that it does not reveal whether the
// business or the wallet exists.
func NewForbidden(caller api.Key, businessID string) *api.Problem {
	return api.NewProblem(api.ProblemForbidden,
		"key %s has no role that allows this call in business %q, or the business or wallet does not exist", caller, businessID)
}

// IsPlatformKey reports whether the manifest lists key as a platform key.
func (e *Environment) IsPlatformKey(key api.Key) bool {
	return slices.Contains(e.Manifest.PlatformKeys, [32]byte(key))
}

// IsPlatformKey is Environment.IsPlatformKey for any goroutine.
func (l *Loader) IsPlatformKey(key api.Key) bool { return l.environment.Load().IsPlatformKey(key) }

// HasRole checks the roles in a business. It ignores RoleAgent, which belongs to a wallet. b may be nil.
func (b *Business) HasRole(caller api.Key, allowed RoleSet) bool {
	return b != nil && (allowed&RoleAdmin != 0 && b.Policy.IsAdmin(caller) ||
		allowed&RoleApprover != 0 && b.Policy.IsApprover(caller) || allowed&RoleReader != 0 && b.Policy.IsReader(caller))
}

// ExplainMissingBusiness says not_found only to a platform key, which could find that out anyway.
func (e *Environment) ExplainMissingBusiness(caller api.Key, businessID string) *api.Problem {
	if e.IsPlatformKey(caller) {
		return api.NewProblem(api.ProblemNotFound, "business %q does not exist", businessID)
	}
	return NewForbidden(caller, businessID)
}

// ExplainMissingWallet says not_found only to the business's admins and approvers. b may be nil.
func (e *Environment) ExplainMissingWallet(caller api.Key, b *Business, businessID, walletID string) *api.Problem {
	switch {
	case b == nil:
		return e.ExplainMissingBusiness(caller, businessID)
	case b.HasRole(caller, FullReadRoles|RoleApprover):
		return api.NewProblem(api.ProblemNotFound, "wallet %q does not exist in business %q", walletID, businessID)
	}
	return NewForbidden(caller, businessID)
}

// AuthorizeBusiness returns the business if caller has one of the allowed roles in it.
func (s *Store) AuthorizeBusiness(caller api.Key, allowed RoleSet, businessID string) (*Business, *api.Problem) {
	switch b := s.LoadBusiness(businessID); {
	case b == nil:
		return nil, s.ExplainMissingBusiness(caller, businessID)
	//guard:reject I1 ledger.TestOnlyAdminsCreateWallets
	case !b.HasRole(caller, allowed):
		return nil, NewForbidden(caller, businessID)
	default:
		return b, nil
	}
}

// AuthorizeWallet returns the wallet and its business if caller has one of the allowed roles at now.
func (s *Store) AuthorizeWallet(
	caller api.Key, allowed RoleSet, businessID, walletID string, now int64,
) (*Business, *Wallet, *api.Problem) {
	b := s.LoadBusiness(businessID)
	switch w := s.LoadWallet(b, walletID); {
	case w == nil:
		return nil, nil, s.ExplainMissingWallet(caller, b, businessID, walletID)
	//guard:require I1 ledger.TestApprovals
	case b.HasRole(caller, allowed) || allowed&RoleAgent != 0 && w.Policy.IsAgent(caller, now):
		return b, w, nil
	default:
		return nil, nil, NewForbidden(caller, businessID)
	}
}

// Authorize checks the caller's role in the business, or in the wallet if walletID is set.
func (s *Store) Authorize(caller api.Key, allowed RoleSet, businessID, walletID string, now int64) (*Business, *Wallet, *api.Problem) {
	if walletID != "" {
		return s.AuthorizeWallet(caller, allowed, businessID, walletID, now)
	}
	b, problem := s.AuthorizeBusiness(caller, allowed, businessID)
	return b, nil, problem
}

// AuthorizePlatform returns a problem unless caller is a platform key.
func (e *Environment) AuthorizePlatform(caller api.Key) *api.Problem {
	//guard:require I1 ledger.TestPlatformListsBusinesses
	if e.IsPlatformKey(caller) {
		return nil
	}
	return api.NewProblem(api.ProblemForbidden, "key %s is not a platform key", caller)
}
