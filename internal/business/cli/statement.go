package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/outputfile"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/business/statement"
)

const (
	monthLayout = "2006-01"
	// maxPrintedDifferences bounds the lines on standard error. The JSON has all.
	maxPrintedDifferences = 20
)

type statementOptions struct {
	month             time.Time
	groupBy           []string
	cacheDirectory    string
	rpcURLs           rpcURLs
	isCSV, writesMark bool
}

func newStatementCommand() *cobra.Command {
	var options statementOptions
	command := &cobra.Command{
		Use: "statement --month YYYY-MM", Short: "Account for a month's USDC, from the opening to the closing balance",
		Long: `Account for the business's USDC in one UTC month, with an admin's or a reader's key.

The balances and transfers come from finalized blocks of your RPC servers, and the cluster's payments say
what each transfer was for. If they do not add up, the command names the difference and exits with 2.

It caches what it has read, so repeating an interrupted command resumes it.

You may delete the cache, and a difference empties that month's. Memory grows with the transfers. On Base
the command makes two calls for each 10,000 blocks and 1,000 wallets, or more if the server limits ranges.
On Solana it makes one for each transfer, and about two for each wallet.

With --group-by, a payment counts in the group that its wallet had then, and other items in the current one.
An item's CSV rows sum to its total.`,
		Example: "  cuvane statement --month 2027-01 --group-by group,payee --csv > january.csv",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Func("month", "the UTC `month`, such as 2027-01", func(text string) (err error) {
		if options.month, err = time.Parse(monthLayout, text); err != nil || options.month.Unix() <= 0 {
			return fmt.Errorf("month %q must have the form 2027-01, and follow 1970-01", text)
		}
		return nil
	})
	requireFlags(command, "month")
	flags.StringSliceVar(&options.groupBy, "group-by", nil, "divide the totals by these `fields`: group, wallet, chain, payee, agent")
	flags.BoolVar(&options.isCSV, "csv", false, "print CSV")
	flags.BoolVar(&options.writesMark, "bom", false, "start the CSV with a byte-order mark, which Excel needs for non-ASCII text")
	flags.StringVar(&options.cacheDirectory, "cache-directory", "", "keep the progress in this `directory` (default: cuvane in the user's cache directory)")
	options.rpcURLs = addRPCURLFlags(command)
	defineRemote(command, func(s *session, _ []string) error { return s.printStatement(&options) })
	excludeFlags(command, "json", "csv", "bom")
	return command
}

func (o *statementOptions) parseDimensions() (dimensions []statement.Dimension, _ error) {
	for _, name := range o.groupBy {
		dimension := statement.Dimension(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(statement.Dimensions, dimension) || slices.Contains(dimensions, dimension) {
			return nil, fmt.Errorf("--group-by has %q, expected each of %v at most once", name, statement.Dimensions)
		}
		dimensions = append(dimensions, dimension)
	}
	return dimensions, nil
}

func (s *session) printStatement(options *statementOptions) error {
	dimensions, err := options.parseDimensions()
	switch {
	case err != nil:
		return err
	case options.writesMark && !options.isCSV:
		return errors.New("--bom needs --csv")
	case options.month.After(time.Now()):
		return fmt.Errorf("--month %s has not begun", options.month.Format(monthLayout))
	}
	result, err := s.buildStatement(options, dimensions)
	switch {
	case err != nil:
		return err
	case s.isJSON:
		err = s.printJSON(result)
	case options.isCSV:
		err = s.writeStatementCSV(result, dimensions, options.writesMark)
	default:
		err = s.writeStatementTables(result, dimensions)
	}
	for _, chain := range slices.Sorted(maps.Keys(result.FinalizedUntil)) {
		s.printMessage("The month is incomplete: the finalized blocks of %s end at %s.", chain, display.FormatTime(result.FinalizedUntil[chain]))
	}
	if err != nil || len(result.Differences) == 0 {
		return err
	}
	for _, difference := range result.Differences[:min(len(result.Differences), maxPrintedDifferences)] {
		s.printMessage("Wallet %s: %s.", difference.Wallet, difference.Detail)
	}
	return &exitError{exitDifferent, fmt.Errorf("the statement does not add up, with %d differences: an RPC server may have omitted transfers, so repeat it with another", len(result.Differences))}
}

func (s *session) buildStatement(options *statementOptions, dimensions []statement.Dimension) (*statement.Statement, error) {
	servers, err := s.newBalanceReader(options.rpcURLs, "")
	if err != nil {
		return nil, err
	}
	cache, err := s.openStatementCache(options)
	if err != nil {
		return nil, fmt.Errorf("open the cache, which --cache-directory can move: %w", err)
	}
	defer cache.Close()
	progress := s.startProgress()
	defer progress.finish()
	var mutex sync.Mutex
	return statement.Build(s.ctx, &statement.Request{
		Client: s.client, Business: s.business, Servers: servers, Cache: cache, Since: options.month, Until: options.month.AddDate(0, 1, 0), GroupBy: dimensions,
		ReportProgress: func(format string, arguments ...any) {
			mutex.Lock()
			defer mutex.Unlock()
			progress.update(format, arguments...)
		},
	})
}

func (s *session) openStatementCache(options *statementOptions) (*settlement.ResultCache, error) {
	directory := options.cacheDirectory
	if directory == "" {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			return nil, err
		}
		directory = filepath.Join(userDirectory, "cuvane")
	}
	name := fmt.Sprintf("statement-v1-%.16s-%s-%s.jsonl", s.profile.ClusterID, url.PathEscape(s.business), options.month.Format(monthLayout))
	return settlement.OpenResultCache(filepath.Join(directory, name))
}

// formatStatementRows returns a header and the cells of rows, without escapes.
func formatStatementRows(rows []statement.Row, dimensions []statement.Dimension, formatAmount func(api.Amount) string) [][]string {
	formatCells := func(item string, getValue func(statement.Dimension) string, payeeName, count, amount string) []string {
		cells := []string{item}
		for _, dimension := range dimensions {
			if cells = append(cells, getValue(dimension)); dimension == statement.ByPayee {
				cells = append(cells, payeeName)
			}
		}
		return append(cells, count, amount)
	}
	lines := [][]string{formatCells("item", func(dimension statement.Dimension) string { return string(dimension) }, "payee_name", "count", "amount")}
	for _, row := range rows {
		var count string
		if row.Item != statement.ItemOpening && row.Item != statement.ItemClosing {
			count = strconv.FormatUint(row.Count, 10)
		}
		lines = append(lines, formatCells(string(row.Item), row.GetValue, row.PayeeName, count, formatAmount(row.Amount)))
	}
	return lines
}

// writeStatementCSV writes no total beside its parts, so the rows of an item sum to its total.
func (s *session) writeStatementCSV(result *statement.Statement, dimensions []statement.Dimension, writesMark bool) error {
	var rows []statement.Row
	for _, total := range result.Totals {
		if total.Amount == 0 {
			rows = append(rows, total)
		}
		for _, row := range result.Rows {
			if row.Item == total.Item {
				rows = append(rows, row)
			}
		}
	}
	lines := formatStatementRows(rows, dimensions, api.Amount.String)
	for _, cells := range lines {
		for i, cell := range cells {
			cells[i] = display.EscapeCell(cell)
		}
	}
	if writesMark {
		_, _ = s.output.WriteString(outputfile.ByteOrderMark) // The error is sticky.
	}
	return csv.NewWriter(s.output).WriteAll(lines)
}

func (s *session) writeStatementTables(result *statement.Statement, dimensions []statement.Dimension) (err error) {
	s.printContext(fmt.Sprintf("Statement of %s for %s, in USDC\n", result.Business, result.Since.Format("January 2006")))
	tables := [][][]string{formatStatementRows(result.Totals, nil, formatDollars)}
	if len(dimensions) > 0 {
		tables = append(tables, formatStatementRows(result.Rows, dimensions, formatDollars))
	}
	for _, lines := range tables {
		s.printContext("\n")
		table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
		for i, name := range lines[0] {
			lines[0][i] = strings.ToUpper(strings.ReplaceAll(name, "_", " "))
		}
		for _, cells := range lines {
			cells[0] = strings.ToUpper(cells[0][:1]) + strings.ReplaceAll(cells[0][1:], "_", " ")
			err = errors.Join(err, writeRow(table, cells))
		}
		err = errors.Join(err, table.Flush())
	}
	return err
}
