// Package review describes admin changes for the person who reads or co-signs them.
package review

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// MinIDPrefixLength is the fewest hex digits that select a change. Their 96 bits keep a node from
// searching for other content with the same prefix.
const MinIDPrefixLength = 24

// Summarize returns one line that says what change does.
func Summarize(change *api.Change) string {
	switch {
	case change.BusinessPolicy != nil:
		return "Business policy" + describeVersion(change.BusinessPolicy.Version, change.BusinessPolicy.Frozen)
	case change.Kind == api.ChangeWithdrawal && change.Withdrawal != nil:
		return fmt.Sprintf("Withdraw %s from wallet %s to %s", display.FormatQuantity(change.Withdrawal), change.Wallet, change.Withdrawal.Payee)
	case change.Kind == api.ChangeCloseWallet:
		return "Close wallet " + change.Wallet + " permanently"
	case change.Kind == api.ChangeRotateAgent && change.Rotation != nil:
		return summarizeRotation(change.Rotation)
	case change.Kind == api.ChangeWalletBatch && change.Batch != nil:
		return summarizeBatch(change.Batch)
	case change.Kind == api.ChangeReconciliation && change.Reconciliation != nil:
		return summarizeReconciliation(change.Reconciliation)
	case change.Kind == api.ChangeSuspension && change.Suspension != nil:
		return summarizeSuspension(change.Suspension)
	case change.WalletPolicy != nil && change.Cause != api.Hash{}:
		return fmt.Sprintf("Policy of wallet %s, version %d, through change %.*s", change.Wallet, change.WalletPolicy.Version, MinIDPrefixLength, change.Cause)
	case change.WalletPolicy != nil:
		return "Policy of wallet " + change.Wallet + describeVersion(change.WalletPolicy.Version, change.WalletPolicy.Frozen)
	case len(change.Wallets) == 1:
		return "Create wallet " + change.Wallets[0].ID
	case len(change.Wallets) > 1:
		return fmt.Sprintf("Create %d wallets, %s to %s", len(change.Wallets), change.Wallets[0].ID, change.Wallets[len(change.Wallets)-1].ID)
	}
	return string(change.Kind)
}

func summarizeSuspension(suspension *api.Suspension) string {
	summary := "Resumed by the platform"
	if suspension.IsSuspended {
		summary = "Suspended by the platform"
	}
	return strings.TrimSuffix(summary+": "+suspension.Reason, ": ")
}

func summarizeRotation(rotation *api.AgentRotation) string {
	scope := formatWalletCount(len(rotation.Wallets))
	if rotation.NewKey == nil {
		return fmt.Sprintf("Revoke agent %.12s in %s", rotation.OldKey, scope)
	}
	return fmt.Sprintf("Replace agent %.12s with %.12s in %s", rotation.OldKey, rotation.NewKey, scope)
}

func describeVersion(version uint64, isFrozen bool) string {
	if isFrozen {
		return fmt.Sprintf(", version %d (frozen)", version)
	}
	return fmt.Sprintf(", version %d", version)
}

// Find returns the first change from cursor on whose ID starts with idPrefix, after Verify.
func Find(ctx context.Context, changes *client.List[api.Change], cursor, business, idPrefix string) (*api.Change, error) {
	change, err := findUnverified(ctx, changes, cursor, business, idPrefix)
	if err != nil {
		return nil, err
	}
	return change, Verify(business, change)
}

// FindInWalletHistory is Find for the past changes of one wallet. That list reduces a creation of many
// wallets to the one, so the content of a creation cannot be verified against its ID.
func FindInWalletHistory(ctx context.Context, changes *client.List[api.Change], cursor, business, idPrefix string) (*api.Change, error) {
	change, err := findUnverified(ctx, changes, cursor, business, idPrefix)
	if err != nil || change.Kind == api.ChangeCreateWallets && change.BusinessPolicy == nil && change.WalletPolicy == nil {
		return change, err
	}
	return change, Verify(business, change)
}

func findUnverified(ctx context.Context, changes *client.List[api.Change], cursor, business, idPrefix string) (*api.Change, error) {
	if len(idPrefix) < MinIDPrefixLength {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "change ID %q must have at least %d hex digits", idPrefix, MinIDPrefixLength)
	}
	for {
		page, err := changes.GetPage(ctx, cursor, 0)
		if err != nil {
			return nil, err
		}
		for _, change := range page.Items {
			if strings.HasPrefix(change.ID.String(), strings.ToLower(idPrefix)) {
				return &change, nil
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			return nil, api.NewProblem(api.ProblemNotFound, "business %q has no change with ID %q", business, idPrefix)
		}
	}
}

// Verify returns an error unless change's content hashes to its ID. An admin who got the ID from
// another admin therefore signs what that admin sent, whatever a node says.
func Verify(business string, change *api.Change) error {
	isBusinessPolicy, isWalletPolicy := change.Kind == api.ChangeBusinessPolicy, change.Kind == api.ChangeWalletPolicy
	if isBusinessPolicy != (change.BusinessPolicy != nil) || isWalletPolicy != (change.WalletPolicy != nil) ||
		record.ComputeChangeID(business, change) != change.ID {
		return fmt.Errorf("a node returned content for change %s that does not have that ID", change.ID)
	}
	return nil
}

// Diff returns the difference that a pending or past change makes to the version before it. baseHash is the hash of that
// version as one node reports it, or zero if change replaces no policy.
func Diff(ctx context.Context, c *client.Client, business string, change *api.Change) (diff string, baseHash api.Hash, err error) {
	switch {
	case change.BusinessPolicy != nil:
		before, err := findBusinessPolicy(ctx, c, business, change.BusinessPolicy.Version-1)
		if err != nil {
			return "", baseHash, err
		} else if before != nil {
			baseHash = policy.HashBusiness(before)
		}
		diff, err = DiffBusiness(before, change.BusinessPolicy)
		return diff, baseHash, err
	case change.WalletPolicy != nil:
		before, err := findWalletPolicy(ctx, c, business, change.Wallet, change.WalletPolicy.Version-1)
		if err != nil {
			return "", baseHash, err
		}
		diff, err = policyfile.Diff(before, change.WalletPolicy)
		return diff, policy.HashWallet(before), err
	}
	diff, err = diffWithoutBase(change)
	return diff, baseHash, err
}

func diffWithoutBase(change *api.Change) (string, error) {
	switch change.Kind {
	case api.ChangeWithdrawal:
		return diffWithdrawal(change.RequestID, change.Withdrawal), nil
	case api.ChangeCloseWallet:
		return "+closed: true\n", nil
	case api.ChangeRotateAgent:
		return policyfile.Diff(nil, change.Rotation)
	case api.ChangeWalletBatch:
		return FormatBatch(change.Batch), nil
	case api.ChangeReconciliation:
		return FormatReconciliation(change.Reconciliation), nil
	case api.ChangeSuspension:
		return policyfile.Diff(nil, change.Suspension)
	}
	return diffCreation(change.Wallets)
}

// diffWithdrawal does not use policyfile.Diff, which would format the units as dollars.
func diffWithdrawal(requestID string, withdrawal *api.Withdrawal) string {
	return fmt.Sprintf("+request_id: %s\n+payee: %s\n+amount: %s\n+max_fee: %s\n+description: %q\n",
		requestID, withdrawal.Payee, display.FormatQuantity(withdrawal), formatMaxFee(withdrawal), withdrawal.Description)
}

func formatMaxFee(withdrawal *api.Withdrawal) string {
	walletChain := withdrawal.Payee.Chain
	units := api.NewUnits(cmp.Or(withdrawal.MaxFee, policy.GetDefaultWithdrawalFee(walletChain)))
	return display.FormatQuantity(&api.Withdrawal{Asset: walletChain.GetNativeAsset(), Units: units})
}

// diffCreation shows each policy once for a run of wallets that share it.
func diffCreation(wallets []api.NewWallet) (string, error) {
	type walletGroup struct {
		Wallets []string          `json:"wallets"`
		Chain   api.Chain         `json:"chain"`
		Policy  *api.WalletPolicy `json:"policy"`
	}
	var groups []walletGroup
	for i := range wallets {
		wallet := &wallets[i]
		if i == 0 || wallet.Chain != wallets[i-1].Chain || !reflect.DeepEqual(wallet.Policy, wallets[i-1].Policy) {
			groups = append(groups, walletGroup{Chain: wallet.Chain, Policy: &wallet.Policy})
		}
		last := &groups[len(groups)-1]
		last.Wallets = append(last.Wallets, wallet.ID)
	}
	return policyfile.Diff(nil, &groups)
}

// findBusinessPolicy returns a version of a business's policy, or nil for version 0.
func findBusinessPolicy(ctx context.Context, c *client.Client, business string, version uint64) (*api.BusinessPolicy, error) {
	if version == 0 {
		return nil, nil
	}
	if current, err := c.GetBusiness(ctx, business); err != nil || current.Version == version {
		return current, err
	}
	for change, err := range c.ListHistoryOfKind(business, api.ChangeBusinessPolicy).All(ctx) {
		if err != nil || change.BusinessPolicy != nil && change.BusinessPolicy.Version == version {
			return change.BusinessPolicy, err
		}
	}
	return nil, fmt.Errorf("the history of business %q lacks version %d", business, version)
}

// findWalletPolicy returns a version of a wallet's policy.
func findWalletPolicy(ctx context.Context, c *client.Client, business, wallet string, version uint64) (*api.WalletPolicy, error) {
	for change, err := range c.ListHistory(business, wallet).All(ctx) {
		policy := change.WalletPolicy
		if len(change.Wallets) == 1 {
			policy = &change.Wallets[0].Policy
		}
		if err != nil || policy != nil && policy.Version == version {
			return policy, err
		}
	}
	return nil, fmt.Errorf("the history of wallet %q lacks version %d", wallet, version)
}

// Send adds the caller's vote to change by sending the same content. freezeID, which may be nil, is that of the freeze that a policy lifts.
func Send(ctx context.Context, c *client.Client, business string, change *api.Change, freezeID *api.Hash) (err error) {
	switch {
	case change.Kind == api.ChangeWithdrawal:
		err = c.AuthorizeWithdrawal(ctx, business, change.Wallet, change.RequestID, *change.Withdrawal)
	case change.Kind == api.ChangeCloseWallet:
		_, err = c.CloseWallet(ctx, business, change.Wallet)
	case change.Kind == api.ChangeRotateAgent:
		err = c.RotateAgent(ctx, business, *change.Rotation)
	case change.Kind == api.ChangeWalletBatch:
		err = c.SendWalletBatch(ctx, business, *change.Batch)
	case change.Kind == api.ChangeReconciliation:
		_, err = c.ReconcileWithMissingTransactions(ctx, business, *change.Reconciliation) // The first vote has allowed them.
	case change.BusinessPolicy != nil:
		policy := *change.BusinessPolicy
		policy.FreezeID = freezeID
		_, err = c.PutBusiness(ctx, business, policy)
	case change.WalletPolicy != nil:
		policy := *change.WalletPolicy
		policy.FreezeID = freezeID
		_, err = c.PutWalletPolicy(ctx, business, change.Wallet, policy)
	default:
		_, err = c.WithUnconfirmedAddresses().CreateWallets(ctx, business, change.Wallets)
	}
	return err
}
