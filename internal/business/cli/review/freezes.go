package review

import (
	"context"
	"iter"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// policyPageSize is small, because a search for a recent version would otherwise read 100 policies of any size.
const policyPageSize = 4

// A PolicyVersion is a change in the history of one policy. Exactly one of its two policies is set.
type PolicyVersion struct {
	*api.Change
	Number   uint64
	IsFrozen bool
}

// ListPolicyVersions lists those of a wallet, or of the business if walletID is empty, newest first.
func ListPolicyVersions(ctx context.Context, c *client.Client, business, walletID string) iter.Seq2[PolicyVersion, error] {
	history := c.ListHistoryOfKind(business, api.ChangeBusinessPolicy)
	if walletID != "" {
		history = c.ListHistory(business, walletID)
	}
	return func(yield func(PolicyVersion, error) bool) {
		for cursor, limit := "", policyPageSize; ; limit = min(2*limit, api.DefaultPageSize) {
			page, err := history.GetPage(ctx, cursor, limit)
			if err != nil {
				yield(PolicyVersion{}, err)
				return
			}
			for _, change := range page.Items {
				if len(change.Wallets) == 1 {
					change.WalletPolicy = &change.Wallets[0].Policy
				}
				if p := change.BusinessPolicy; p != nil && !yield(PolicyVersion{&change, p.Version, p.Frozen}, nil) {
					return
				} else if p := change.WalletPolicy; p != nil && !yield(PolicyVersion{&change, p.Version, p.Frozen}, nil) {
					return
				}
			}
			if cursor = page.NextCursor; cursor == "" {
				return
			}
		}
	}
}

// FetchRepeatedFreezes returns those of one target, or of all if onlyWalletID is nil, newest first.
func FetchRepeatedFreezes(ctx context.Context, c *client.Client, business string, onlyWalletID *string) (freezes []api.RepeatedFreeze, _ error) {
	for freeze, err := range c.ListRepeatedFreezes(business).All(ctx) {
		if err != nil {
			return nil, err
		} else if onlyWalletID == nil || freeze.Wallet == *onlyWalletID {
			freezes = append(freezes, freeze)
		} else if freeze.Wallet > *onlyWalletID {
			break
		}
	}
	slices.SortStableFunc(freezes, func(a, b api.RepeatedFreeze) int { return b.Time.Compare(a.Time) })
	return freezes, nil
}

// FetchFreezes returns those in force on a wallet, or on the business if walletID is empty, newest first. They are the first
// one, any by the operators, and each admin's latest repetition, so that no admin's freeze hides another's. All but the first
// one have only SentBy, which is empty for the operators, and Time.
func FetchFreezes(ctx context.Context, c *client.Client, business, walletID string) (freezes []*api.Change, _ error) {
	var first *api.Change
	for version, err := range ListPolicyVersions(ctx, c, business, walletID) {
		if err != nil {
			return nil, err
		} else if !version.IsFrozen {
			break
		} else if first != nil && len(first.SentBy) == 0 {
			freezes = append(freezes, &api.Change{Time: first.Time})
		}
		first = version.Change
	}
	if first == nil {
		return nil, nil
	}
	repeated, err := FetchRepeatedFreezes(ctx, c, business, &walletID)
	if err != nil {
		return nil, err
	}
	for _, freeze := range repeated {
		if !freeze.Time.Before(first.Time) {
			freezes = append(freezes, &api.Change{SentBy: []api.Key{freeze.Admin}, Time: freeze.Time})
		}
	}
	slices.SortStableFunc(freezes, func(a, b *api.Change) int { return b.Time.Compare(a.Time) })
	return append(freezes, first), nil
}
