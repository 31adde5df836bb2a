package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// The limits on a policy.
const (
	MaxAdmins        = api.MaxAdmins
	MaxApprovers     = api.MaxApprovers
	MaxAgents        = api.MaxAgents
	MaxPayees        = api.MaxPayees
	MaxApprovalTiers = api.MaxApprovalTiers
	// MaxPayeeLists bounds the lists of a business, and MaxListedPayees the sum of their lengths.
	MaxPayeeLists             = api.MaxPayeeLists
	MaxListedPayees           = api.MaxListedPayees
	MaxApprovalTimeoutSeconds = 30 * 24 * 60 * 60
)

// ValidateBusiness returns an error that names the first invalid field of document. It does not
// check the version.
func ValidateBusiness(document *api.BusinessPolicy) error {
	if len(document.Admins) == 0 {
		return fmt.Errorf("admins is empty: expected 1 to %d keys", MaxAdmins)
	}
	if err := cmp.Or(
		checkKeys("admins", document.Admins, MaxAdmins),
		checkKeys("approvers", document.Approvers, MaxApprovers),
		checkKeys("readers", document.Readers, api.MaxReaders),
		validatePeople(document),
		validatePayeeNames(document.PayeeNames),
		validateGroups(document.Groups),
		validateWithdrawalDelay(document),
		checkLength("payee_lists", len(document.PayeeLists), MaxPayeeLists),
	); err != nil {
		return err
	}
	if document.AdminQuorum < 0 || document.AdminQuorum > len(document.Admins) {
		return fmt.Errorf("admin_quorum is %d: expected 1 to %d, the number of admins", document.AdminQuorum, len(document.Admins))
	}
	payeeCount := 0
	for _, name := range slices.Sorted(maps.Keys(document.PayeeLists)) {
		if err := api.CheckID("payee_lists name", name); err != nil {
			return err
		}
		payeeCount += len(document.PayeeLists[name])
	}
	if payeeCount > MaxListedPayees {
		return fmt.Errorf("payee_lists hold %d addresses in all: expected at most %d", payeeCount, MaxListedPayees)
	}
	return nil
}

// ValidateWallet returns an error that names the first field of document that is invalid for a
// wallet on walletChain. It checks neither the version nor what Business.CheckWallet checks.
func ValidateWallet(document *api.WalletPolicy, walletChain api.Chain) error {
	if err := cmp.Or(
		checkKeys("agents", document.Agents, MaxAgents),
		checkLength("payees", len(document.Payees), MaxPayees),
		checkLength("approvals", len(document.Approvals), MaxApprovalTiers),
		checkLength("payee_lists", len(document.PayeeLists), MaxPayeeLists),
		checkLength("agent_expiry", len(document.AgentExpiry), MaxAgents),
		checkLength("agent_limits", len(document.AgentLimits), MaxAgents),
		validateInternalTransfers(document.InternalTransfers),
	); err != nil {
		return err
	}
	for i, payee := range document.Payees {
		if payee.Chain != walletChain {
			return fmt.Errorf("payees[%d] %s is a %s address, but the wallet is on %s", i, payee, payee.Chain, walletChain)
		}
	}
	for i, tier := range document.Approvals {
		if tier.Required < 1 {
			return fmt.Errorf("approvals[%d].required is %d: expected at least 1", i, tier.Required)
		}
	}
	for i, name := range document.PayeeLists {
		if slices.Contains(document.PayeeLists[:i], name) {
			return fmt.Errorf("payee_lists contains %.160q twice", name)
		}
	}
	if timeout := document.ApprovalTimeoutSeconds; timeout != nil && (*timeout < 1 || *timeout > MaxApprovalTimeoutSeconds) {
		return fmt.Errorf("approval_timeout_seconds is %d: expected 1 to %d", *timeout, MaxApprovalTimeoutSeconds)
	}
	return checkAgentSettings(document)
}

// CheckWallet returns an error if document needs approvers, a payee list or a group that the business lacks.
func (b *Business) CheckWallet(document *api.WalletPolicy) error {
	for i, tier := range document.Approvals {
		if tier.Required > b.approverCount {
			return fmt.Errorf("approvals[%d].required is %d, but the business has %d approvers", i, tier.Required, b.approverCount)
		}
	}
	if limits := document.UnlistedPayees; limits != nil && limits.RequiredApprovals > b.approverCount {
		return fmt.Errorf("unlisted_payees.required_approvals is %d, but the business has %d approvers", limits.RequiredApprovals, b.approverCount)
	}
	for i, name := range document.PayeeLists {
		if b.lists[name] == nil {
			return fmt.Errorf("payee_lists[%d] %.160q is not a list of the business policy", i, name)
		}
	}
	//guard:reject I4 ledger.TestGroupMustExistWhileAWalletNamesIt
	if _, exists := b.Groups[document.Group]; document.Group != "" && !exists {
		return fmt.Errorf("group %.160q is not in the groups of the business policy", document.Group)
	}
	return b.checkTierApprovers(document)
}

func checkAgentSettings(document *api.WalletPolicy) error {
	if len(document.AgentExpiry)+len(document.AgentLimits) == 0 {
		return nil
	}
	agents := slices.SortedFunc(slices.Values(document.Agents), compareKeys)
	for _, key := range slices.SortedFunc(maps.Keys(document.AgentExpiry), compareKeys) {
		if _, isAgent := slices.BinarySearchFunc(agents, key, compareKeys); !isAgent {
			return fmt.Errorf("agent_expiry has key %s, which is not in agents", key)
		}
		if year := document.AgentExpiry[key].UTC().Year(); year < 1970 || year > 9999 {
			return fmt.Errorf("agent_expiry of key %s is in the year %d: expected 1970 to 9999", key, year)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(document.AgentLimits), compareKeys) {
		if _, isAgent := slices.BinarySearchFunc(agents, key, compareKeys); !isAgent {
			return fmt.Errorf("agent_limits has key %s, which is not in agents", key)
		}
		if document.AgentLimits[key] == (api.AgentLimits{}) {
			return fmt.Errorf("agent_limits of key %s is empty: expected daily_cap, total_cap or both", key)
		}
	}
	return nil
}

func checkLength(field string, length, maxLength int) error {
	if length > maxLength {
		return fmt.Errorf("%s has %d items: expected at most %d", field, length, maxLength)
	}
	return nil
}

// checkKeys rejects repeated keys, and keys for which anyone can sign. KeySet.AddPoints decompresses them.
func checkKeys(field string, keys []api.Key, maxLength int) error {
	if err := checkLength(field, len(keys), maxLength); err != nil {
		return err
	}
	seen := make(map[api.Key]bool, len(keys))
	for i, key := range keys {
		if !curve.VarTimeIsStrictEncoding((*[32]byte)(&keys[i])) {
			return fmt.Errorf("%s[%d] %s is not a canonical Ed25519 key of large order", field, i, key)
		}
		if seen[key] {
			return fmt.Errorf("%s contains %s twice", field, key)
		}
		seen[key] = true
	}
	return nil
}

func compareKeys(a, b api.Key) int { return bytes.Compare(a[:], b[:]) }
