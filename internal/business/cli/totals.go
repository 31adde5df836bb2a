package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

var dimensionNames = []string{string(api.ByWallet), string(api.ByPayee), string(api.ByAgent), string(api.ByGroup)}

func newTotalsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "totals [WALLET|PAYEE|AGENT|GROUP]", Short: "Sum signed payments by wallet, payee, agent, group or UTC day", Args: cobra.MaximumNArgs(1),
		Long: "Sum signed and failed payments, the largest purchases first. An argument selects one value of --by.\n" +
			"A signed payment counts whether or not the chain has executed it, and with the highest fee that it can cost.",
		Example: "  cuvane totals --by payee --since 2030-01-01 --until 2030-02-01\n  cuvane totals --by wallet purchasing --daily --csv",
	}
	var filter api.TotalsFilter
	command.Flags().Func("by", "one row for each value of this `field`: "+strings.Join(dimensionNames, ", "), func(text string) error {
		if filter.By = api.Dimension(text); !slices.Contains(dimensionNames, text) {
			return fmt.Errorf("expected one of %s, or --daily for days", strings.Join(dimensionNames, ", "))
		}
		return nil
	})
	registerCompletion(command, "by", completeWords(dimensionNames...))
	command.Flags().BoolVar(&filter.IsDaily, "daily", false, "one row for each UTC day, in the order of days")
	addDateFlag(command, &filter.Since, "since", "only from this UTC `date` on")
	addDateFlag(command, &filter.Until, "until", "only before this UTC `date`")
	isCSV := command.Flags().Bool("csv", false, "print CSV")
	defineRemote(command, func(s *session, arguments []string) error {
		filter.Key = getOptionalArgument(arguments)
		rows, err := s.fetchTotals(filter)
		if err != nil {
			return err
		}
		if *isCSV {
			return s.writeTotalsCSV(filter, rows)
		}
		header := append(listTotalsLabels(filter, strings.ToUpper(string(filter.By)), "DAY"), "PURCHASES", "INTERNAL TRANSFERS", "WITHDRAWALS", "FAILED", "MAX FEES")
		items := loadEach(rows, func(row api.Totals) (api.Totals, error) { return row, nil })
		return printList(s.printer, items, 0, header, func(row *api.Totals) []string { return formatTotalsRow(filter, row) })
	})
	excludeFlags(command, "csv", "json")
	return command
}

// fetchTotals returns the rows by day, and then with the largest purchases first.
func (s *session) fetchTotals(filter api.TotalsFilter) (rows []api.Totals, err error) {
	switch {
	case !filter.Until.IsZero() && !filter.Until.After(filter.Since):
		return nil, fmt.Errorf("--until %s is exclusive, and must follow --since %s", filter.Until.Format(time.DateOnly), filter.Since.Format(time.DateOnly))
	case filter.Key != "" && filter.By == "":
		return nil, errors.New("an argument needs --by, which says whether it is a wallet, a payee, an agent or a group")
	case filter.Key != "" && filter.By == api.ByAgent:
		keys, err := s.resolvePublicKeys("agent", []string{filter.Key})
		if err != nil {
			return nil, err
		}
		filter.Key = keys[0].String()
	}
	for row, err := range s.client.ListTotals(s.business, filter).All(s.ctx) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(a, b api.Totals) int {
		return cmp.Or(strings.Compare(a.Day, b.Day), cmp.Compare(b.Purchases.Amount, a.Purchases.Amount))
	})
	return rows, nil
}

// listTotalsLabels returns those of key and day that filter groups by.
func listTotalsLabels(filter api.TotalsFilter, key, day string) (labels []string) {
	if filter.IsDaily {
		labels = append(labels, day)
	}
	if filter.By != "" {
		labels = append(labels, key)
	}
	return labels
}

func listSums(row *api.Totals) []api.PaymentSum {
	return []api.PaymentSum{row.Purchases, row.InternalTransfers, row.Withdrawals, row.Failed}
}

func formatTotalsRow(filter api.TotalsFilter, row *api.Totals) []string {
	cells := listTotalsLabels(filter, cmp.Or(row.Key, "(none)"), row.Day)
	for _, sum := range listSums(row) {
		cells = append(cells, fmt.Sprintf("$%s (%d)", display.FormatAmount(sum.Amount), sum.Count))
	}
	var fees []string
	for _, fee := range []api.Withdrawal{{Asset: api.AssetSOL, Units: row.MaxFeesLamports}, {Asset: api.AssetETH, Units: row.MaxFeesWei}} {
		if fee.Units != (api.Units{}) {
			fees = append(fees, display.FormatQuantity(&fee))
		}
	}
	return append(cells, cmp.Or(strings.Join(fees, ", "), "0"))
}

func (s *session) writeTotalsCSV(filter api.TotalsFilter, rows []api.Totals) error {
	header := listTotalsLabels(filter, string(filter.By), "day")
	for _, name := range []string{"purchases", "internal_transfers", "withdrawals", "failed"} {
		header = append(header, name+"_amount", name+"_count")
	}
	lines := [][]string{append(header, "max_fees_lamports", "max_fees_wei")}
	for _, row := range rows {
		cells := listTotalsLabels(filter, display.EscapeCell(row.Key), row.Day)
		for _, sum := range listSums(&row) {
			cells = append(cells, sum.Amount.String(), strconv.FormatUint(sum.Count, 10))
		}
		lines = append(lines, append(cells, row.MaxFeesLamports.String(), row.MaxFeesWei.String()))
	}
	return csv.NewWriter(s.output).WriteAll(lines)
}
