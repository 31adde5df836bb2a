package review

import (
	"context"
	"fmt"
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

const recoveryWarning = `WARNING: the operators froze this business after they lost data. Payments and policy changes
since %s may be missing, and no node knows which.
Once the freeze is lifted, a missing payment is signed and can be paid AGAIN if an agent repeats its request ID.
Stop the agents, compare their records with the chain, and repeat the latest policy changes first.
See "Recovery after three lost voters" in docs/operations.md.

`

// FindRecoveryFreeze returns the latest freeze of a recovery, which is the only change without a sender, if the business
// has been frozen ever since. Otherwise it returns nil. Its LostSince is the earliest since the business was last unfrozen.
func FindRecoveryFreeze(ctx context.Context, c *client.Client, business string) (*api.Change, error) {
	return MergeRecoveryFreezes(c.ListHistoryOfKind(business, api.ChangeBusinessPolicy).All(ctx))
}

// MergeRecoveryFreezes is FindRecoveryFreeze for the changes of a business's policy, newest first.
func MergeRecoveryFreezes(history iter.Seq2[api.Change, error]) (latest *api.Change, _ error) {
	for change, err := range history {
		if err != nil {
			return nil, err
		}
		if change.BusinessPolicy == nil || !change.BusinessPolicy.Frozen {
			break
		}
		if len(change.SentBy) > 0 {
			continue
		}
		if change.LostSince.IsZero() { // The recovery of an earlier release has none.
			change.LostSince = change.Time
		}
		if latest == nil {
			latest = &change
		} else if change.LostSince.Before(latest.LostSince) {
			latest.LostSince = change.LostSince
		}
	}
	return latest, nil
}

// FormatRecoveryWarning describes what may have been lost before freeze, a result of FindRecoveryFreeze.
func FormatRecoveryWarning(freeze *api.Change) string {
	start := display.FormatTime(freeze.LostSince)
	if freeze.LostSince.Unix() == 0 {
		start += " (the start of the loss is unknown)"
	}
	return fmt.Sprintf(recoveryWarning, start)
}
