package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

var feeUnits = map[api.Chain]string{api.ChainSolana: "lamports", api.ChainBase: "wei"}

func newBudgetCommand() *cobra.Command {
	return defineRemote(&cobra.Command{
		Use: "budget [WALLET]", Short: "Show today's spending of a wallet, or of the business and its groups, and what its caps leave",
		Args: acceptOptionalWallet, ValidArgsFunction: completeWallet,
	}, func(s *session, arguments []string) error {
		if len(arguments) == 0 {
			return s.showBusinessBudget()
		}
		wallet, err := s.client.GetWallet(s.ctx, s.business, arguments[0])
		if err != nil {
			return err
		}
		return s.printResult(wallet.Budget, formatWalletBudget(wallet))
	})
}

func (s *session) showBusinessBudget() error {
	budget, err := s.client.GetBusinessBudget(s.ctx, s.business)
	if err != nil {
		return err
	}
	text := formatFields(field{"Frozen", formatFlag(budget.IsBusinessFrozen)}) + formatSpending(budget)
	if budget.MonthlyCap != nil {
		text += formatFields(field{"Monthly cap", formatDollars(*budget.MonthlyCap)})
	}
	if budget.SignedInMonth != nil {
		text += formatFields(field{"This month", formatDollars(*budget.SignedInMonth)})
	}
	text += formatTightestCap(budget, false)
	for _, name := range slices.Sorted(maps.Keys(budget.Groups)) {
		text += formatFields(field{"Group", name + ": " + formatGroupBudget(budget, budget.Groups[name])})
	}
	return s.printResult(budget, text)
}

func formatGroupBudget(business *api.Budget, group api.GroupBudget) string {
	formatUse := func(signed api.Amount, limit *api.Amount) string {
		if limit == nil {
			return formatDollars(signed)
		}
		return formatDollars(signed) + " of " + formatDollars(*limit)
	}
	text := fmt.Sprintf("%s signed today, %s this month, %s reserved, wallets: %d",
		formatUse(group.Signed, group.DailyCap), formatUse(group.SignedInMonth, group.MonthlyCap), formatDollars(group.Reserved), group.WalletCount)
	if group.Remaining == nil {
		return "no cap (" + text + ")"
	}
	return fmt.Sprintf("remaining %s, limited by %s (%s)", formatRemaining(business, *group.Remaining, false), group.LimitedBy, text)
}

// formatTightestCap returns "" for a business without a cap.
func formatTightestCap(budget *api.Budget, isWalletFrozen bool) string {
	if budget.Remaining == nil {
		return ""
	}
	return formatFields(field{"Remaining", formatRemaining(budget, *budget.Remaining, isWalletFrozen)}, field{"Limited by", string(budget.LimitedBy)})
}

func formatRemaining(budget *api.Budget, amount api.Amount, isWalletFrozen bool) string {
	switch {
	case budget.IsBusinessSuspended:
		return fmt.Sprintf("%s while suspended (the caps leave %s)", formatDollars(0), formatDollars(amount))
	case budget.IsBusinessFrozen || isWalletFrozen:
		return fmt.Sprintf("%s while frozen (the caps leave %s)", formatDollars(0), formatDollars(amount))
	}
	return formatDollars(amount)
}

func formatSpending(budget *api.Budget) string {
	dailyCap := "none"
	if budget.DailyCap != nil {
		dailyCap = formatDollars(*budget.DailyCap)
	}
	var suspension string
	if budget.IsBusinessSuspended {
		suspension = "yes, by the platform"
	}
	return formatFields(field{"Suspended", suspension}, field{"Day (UTC)", budget.Day}, field{"Daily cap", dailyCap},
		field{"Signed", formatDollars(budget.Signed)}, field{"Reserved", formatDollars(budget.Reserved)})
}

func formatWalletBudget(wallet *api.Wallet) string {
	budget := &wallet.Budget
	frozen := formatFlag(wallet.Policy.Frozen)
	if budget.IsBusinessFrozen && !wallet.Policy.Frozen {
		frozen = "yes, with the business"
	}
	text := formatFields(field{"Frozen", frozen}, field{"Group", wallet.Policy.Group}) + formatSpending(budget) + formatTightestCap(budget, wallet.Policy.Frozen)
	if fees := budget.Fees; fees != nil {
		feesLeft := fmt.Sprintf("%d of %d %s", fees.Remaining, fees.DailyCap, feeUnits[wallet.Chain])
		if fees.LimitedBy != "" {
			feesLeft = fmt.Sprintf("%d %s under %s", fees.Remaining, feeUnits[wallet.Chain], fees.LimitedBy)
		}
		text += formatFields(field{"Fees left", feesLeft})
	}
	if display.IsFeeCapExhausted(wallet) {
		text += formatFields(field{"Fee cap", "used up: the wallet cannot pay its own fees today"})
	}
	if unlisted := budget.Unlisted; unlisted != nil {
		text += formatFields(field{"Unlisted", fmt.Sprintf("%s left of %s (%s signed, %s reserved)",
			formatDollars(unlisted.Remaining), formatDollars(unlisted.DailyCap), formatDollars(unlisted.Signed), formatDollars(unlisted.Reserved)) +
			formatFeesLeft(wallet, unlisted.FeesRemaining)})
	}
	var agentLines []string
	for key, agent := range budget.Agents {
		agentLines = append(agentLines, formatFields(field{"Agent", fmt.Sprintf("%s: %s left under %s (%s signed today, %s in total, %s reserved)",
			key, formatDollars(agent.Remaining), agent.LimitedBy, formatDollars(agent.Signed), formatDollars(agent.SignedTotal), formatDollars(agent.Reserved)) +
			formatFeesLeft(wallet, agent.FeesRemaining)}))
	}
	slices.Sort(agentLines)
	return text + strings.Join(agentLines, "")
}

// formatFeesLeft returns "" unless feesRemaining is less than wallet as a whole has left for fees.
func formatFeesLeft(wallet *api.Wallet, feesRemaining uint64) string {
	if fees := wallet.Budget.Fees; fees == nil || fees.Remaining <= feesRemaining {
		return ""
	}
	return fmt.Sprintf("; %d %s left for fees", feesRemaining, feeUnits[wallet.Chain])
}
