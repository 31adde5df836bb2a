package cli

import (
	"bufio"
	"context"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/outputfile"
	"github.com/cuvane/cuvane/internal/business/cli/paymentcsv"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

var paymentExportKind = outputfile.Kind{Name: "an export of payments", Prefix: "created_at,decided_at,day,wallet,"}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export [WALLET]", Short: "Export payments as CSV",
		Long: `Export payments as CSV, one row each. Text that a spreadsheet would evaluate gets a leading
apostrophe. With --output, the file appears only when it is complete.

The columns are:

  created_at, decided_at, day, wallet, request_id, status, amount, asset, chain, payee, description,
  reason_code, reason, agent, approved_by, business_policy_version, wallet_policy_version, signature,
  wallet_address, transaction_id, nonce, valid_before, withdrawal_units, payee_wallet

signature is base58 on Solana and hex on Base. transaction_id is set only if the wallet pays the fee, and
nonce and valid_before only on Base. payee_wallet marks an internal transfer, and stays the last column when
"cuvane settlement" adds its own.`,
		Example: "  cuvane export --status signed --since 2030-01-01 --until 2030-02-01 --output january.csv",
	}
	return defineExport(command, func(_ *session, export *paymentExport) error {
		return export.write(paymentcsv.Header, func(_ context.Context, transfer *settlement.Transfer) ([]string, error) {
			return paymentcsv.FormatRow(transfer), nil
		})
	})
}

// paymentExport is one run of a command that writes payments as CSV.
type paymentExport struct {
	session    *session
	payments   iter.Seq2[api.Payment, error]
	path       string
	writesMark bool
}

// defineExport completes command with the flags of an export and with run.
func defineExport(command *cobra.Command, run func(*session, *paymentExport) error) *cobra.Command {
	var filter filterFlags
	addFilterFlags(command, &filter)
	export := &paymentExport{}
	command.Flags().StringVarP(&export.path, "output", "o", "", "write to this `file` instead of standard output")
	command.Flags().BoolVar(&export.writesMark, "bom", false, "start with a byte-order mark, which Excel needs for non-ASCII text")
	defineRemote(command, func(s *session, arguments []string) error {
		if s.isJSON {
			return fmt.Errorf("%s writes CSV; `cuvane list --limit 0 --json` writes the same payments as JSON", command.Name())
		}
		if err := filter.resolveFilter(s); err != nil {
			return err
		}
		export.session, export.payments = s, s.listPayments(filter.PaymentFilter, arguments)
		return run(s, export)
	})
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

func (e *paymentExport) write(header []string, formatRow paymentcsv.RowFormatter) error {
	s := e.session
	write := func(output *bufio.Writer) error {
		progress := s.startProgress()
		defer progress.finish()
		export := paymentcsv.Export{Client: s.client, Business: s.business, Payments: e.payments, Header: header, FormatRow: formatRow}
		if err := export.WriteHeader(output, e.writesMark); err != nil {
			return err
		}
		return export.WriteRows(s.ctx, output, func(rowCount int) { progress.update("Exported %d payments", rowCount) })
	}
	if e.path == "" {
		return write(e.session.output)
	}
	return paymentExportKind.WriteAtomically(e.path, write)
}
