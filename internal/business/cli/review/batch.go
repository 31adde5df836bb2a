package review

import (
	"fmt"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

// summarizeBatch gives a total only if all withdrawals have one asset and one payee, so that it hides no other.
func summarizeBatch(batch *api.WalletBatch) string {
	if len(batch.Withdrawals) == 0 {
		return fmt.Sprintf("Close %s permanently", formatWalletCount(len(batch.Close)))
	}
	total, scope := batch.Withdrawals[0].Withdrawal, formatWalletCount(len(batch.Withdrawals))
	for _, item := range batch.Withdrawals[1:] {
		sum, overflows := total.Units.Int().AddOverflow(total.Units.Int(), item.Withdrawal.Units.Int())
		if total.Units = api.Units(*sum); overflows || item.Withdrawal.Asset != total.Asset || item.Withdrawal.Payee != total.Payee {
			return fmt.Sprintf("Withdraw from %s, with SEVERAL payees or assets", scope)
		}
	}
	return fmt.Sprintf("Withdraw %s from %s to %s", display.FormatQuantity(&total), scope, total.Payee)
}

func formatWalletCount(count int) string {
	if count == 1 {
		return "1 wallet"
	}
	return fmt.Sprint(count, " wallets")
}

// FormatBatch returns one line of a diff for each wallet.
func FormatBatch(batch *api.WalletBatch) string {
	var text strings.Builder
	for _, id := range batch.Close {
		fmt.Fprintf(&text, "+close %s\n", id)
	}
	for _, item := range batch.Withdrawals {
		withdrawal := &item.Withdrawal
		fmt.Fprintf(&text, "+%s %s: %s to %s, max_fee %s, description %q\n",
			item.Wallet, item.RequestID, display.FormatQuantity(withdrawal), withdrawal.Payee, formatMaxFee(withdrawal), withdrawal.Description)
	}
	return text.String()
}
