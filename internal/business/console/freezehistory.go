package console

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

// policyPageSize is small, because a search for a recent version would otherwise read 100 policies of any size.
const policyPageSize = 4

// freezeSummary says who froze a wallet or the business. SentBy is empty for the operators' freeze after a recovery.
type freezeSummary struct {
	SentBy         []api.Key `json:"sent_by"`
	Time           time.Time `json:"time"`
	IsFromPlatform bool      `json:"from_platform"`
}

// A policyVersion is a change in the history of one policy. Exactly one of its two policies is set.
type policyVersion struct {
	*api.Change
	number   uint64
	isFrozen bool
}

// listPolicyVersions lists those of a wallet, or of the business if walletID is empty, newest first.
func (c *caller) listPolicyVersions(ctx context.Context, walletID string) iter.Seq2[policyVersion, error] {
	history := c.Client.ListHistoryOfKind(c.Business, api.ChangeBusinessPolicy)
	if walletID != "" {
		history = c.Client.ListHistory(c.Business, walletID)
	}
	return func(yield func(policyVersion, error) bool) {
		for cursor, limit := "", policyPageSize; ; limit = min(2*limit, api.DefaultPageSize) {
			page, err := history.GetPage(ctx, cursor, limit)
			if err != nil {
				yield(policyVersion{}, err)
				return
			}
			for _, change := range page.Items {
				if len(change.Wallets) == 1 {
					change.WalletPolicy = &change.Wallets[0].Policy
				}
				if p := change.BusinessPolicy; p != nil && !yield(policyVersion{&change, p.Version, p.Frozen}, nil) {
					return
				} else if p := change.WalletPolicy; p != nil && !yield(policyVersion{&change, p.Version, p.Frozen}, nil) {
					return
				}
			}
			if cursor = page.NextCursor; cursor == "" {
				return
			}
		}
	}
}

// fetchRepeatedFreezes returns those of one target, or of all if onlyWalletID is nil, newest first.
func (c *caller) fetchRepeatedFreezes(ctx context.Context, onlyWalletID *string) (freezes []api.RepeatedFreeze, _ error) {
	for freeze, err := range c.Client.ListRepeatedFreezes(c.Business).All(ctx) {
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

// fetchFreezes returns those in force on a wallet, or on the business if walletID is empty, newest first. They are the first
// one, any by the operators, and each admin's latest repetition, so that no admin's freeze hides another's.
func (c *caller) fetchFreezes(ctx context.Context, walletID string) (freezes []freezeSummary, _ error) {
	var first *api.Change
	for version, err := range c.listPolicyVersions(ctx, walletID) {
		if err != nil {
			return nil, err
		} else if !version.isFrozen {
			break
		} else if first != nil && len(first.SentBy) == 0 {
			freezes = append(freezes, freezeSummary{Time: first.Time})
		}
		first = version.Change
	}
	if first == nil {
		return nil, nil
	}
	repeated, err := c.fetchRepeatedFreezes(ctx, &walletID)
	if err != nil {
		return nil, err
	}
	for _, freeze := range repeated {
		if !freeze.Time.Before(first.Time) {
			freezes = append(freezes, freezeSummary{SentBy: []api.Key{freeze.Admin}, Time: freeze.Time})
		}
	}
	slices.SortStableFunc(freezes, func(a, b freezeSummary) int { return b.Time.Compare(a.Time) })
	summary, err := c.summarizeFreeze(ctx, first)
	if err != nil {
		return nil, err
	}
	return append(freezes, *summary), nil
}

func (c *caller) summarizeFreeze(ctx context.Context, change *api.Change) (*freezeSummary, error) {
	manifests, err := c.fetchManifestChain(ctx)
	if err != nil {
		return nil, err
	}
	return &freezeSummary{change.SentBy, change.Time, isFromPlatform(change, manifests)}, nil
}

func (c *caller) listFreezes(request *http.Request) (any, error) {
	wallet, err := getWalletFilter(request)
	if err != nil {
		return nil, err
	}
	return c.fetchFreezes(request.Context(), wallet)
}
