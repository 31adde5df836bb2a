package review

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/reconcile"
)

const recoveryWarning = `WARNING: the operators froze this business after they lost data. Payments and policy changes
since %s may be missing.
Once the freeze is lifted, a payment that no reconciliation lists can be paid AGAIN if an agent repeats its request ID.
Compare the agents' records with the chain, and repeat the latest policy changes first. See docs/recovery.md.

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

func summarizeReconciliation(reconciliation *api.Reconciliation) string {
	summary := fmt.Sprintf("Reconcile %d lost payments", len(reconciliation.Payments))
	if reconciliation.HasMore {
		return summary + " (more follow)"
	}
	return summary
}

// FormatReconciliation returns everything that a vote for reconciliation signs, with one line for each payment.
func FormatReconciliation(reconciliation *api.Reconciliation) string {
	var text strings.Builder
	fmt.Fprintf(&text, "+policy_version: %d\n", reconciliation.PolicyVersion)
	if reconciliation.Previous != (api.Hash{}) {
		fmt.Fprintf(&text, "+previous: %s\n", reconciliation.Previous)
	}
	if reconciliation.HasMore {
		text.WriteString("+has_more: true\n")
	}
	if reconciliation.CountsOnlyListed {
		text.WriteString("+count_only_listed: true\n")
	}
	if reconciliation.WalletEditCount != 0 {
		fmt.Fprintf(&text, "+wallet_edit_count: %d\n", reconciliation.WalletEditCount)
	}
	if reconciliation.UnreconciledHash != nil {
		fmt.Fprintf(&text, "+unreconciled_hash: %s\n", reconciliation.UnreconciledHash)
	}
	fmt.Fprintf(&text, "+payments: %d\n%s", len(reconciliation.Payments), FormatLostPayments(reconciliation.Payments))
	if len(reconciliation.Payments) > 0 && reconciliation.Payments[0].Offsets != nil {
		text.WriteString(FormatOffsetTotals(reconciliation.Payments))
	}
	return text.String()
}

// FormatOffsetTotals returns what lines count against each cap.
func FormatOffsetTotals(lines []api.LostPayment) string {
	return "These lines count, in place of the earlier ones of their request IDs:\n" + reconcile.FormatTotals(lines)
}

// FormatLostPayments returns one line for each of payments.
func FormatLostPayments(payments []api.LostPayment) string {
	var text strings.Builder
	for _, p := range payments {
		line := fmt.Sprintf("+  %s/%s: $%s to %s, fee %d %s", p.Wallet, p.RequestID, p.Amount, p.Payee, p.Fee, p.TransactionID)
		if p.Agent != (api.Key{}) {
			line += " agent " + p.Agent.String()
		}
		if p.IsUnlistedPayee != nil {
			line += fmt.Sprint(" unlisted_payee ", *p.IsUnlistedPayee)
		}
		if p.Groups != nil {
			line += fmt.Sprint(" groups ", p.Groups)
		}
		if p.CountsForSuccessors != nil {
			line += fmt.Sprint(" successors ", *p.CountsForSuccessors)
		}
		if p.PayloadHash != (api.Hash{}) {
			line += " payload_hash " + p.PayloadHash.String()
		}
		if p.IsDropped {
			line += " (open or reported)"
		}
		if p.Offsets != nil && len(p.Offsets) == 0 && p.Amount > 0 {
			line += " (counts nothing)"
		}
		text.WriteString(display.EscapeLine(strings.TrimSpace(line)) + "\n")
	}
	return text.String()
}
