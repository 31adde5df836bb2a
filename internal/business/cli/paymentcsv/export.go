// Package paymentcsv writes payments as CSV in which a spreadsheet evaluates no cell.
package paymentcsv

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mr-tron/base58"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/outputfile"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

const batchSize = 1000

// Header names the first columns of every export.
var Header = []string{
	"created_at", "decided_at", "day", "wallet", "request_id", "status", "amount", "asset", "chain", "payee", "description",
	"reason_code", "reason", "agent", "approved_by", "business_policy_version", "wallet_policy_version", "signature",
	"wallet_address", "transaction_id", "nonce", "valid_before", "withdrawal_units",
}

// lastColumn ends every export. It follows the columns that a command adds to Header, whose positions are released.
const lastColumn = "payee_wallet"

// A RowFormatter returns one payment's cells, without escapes.
type RowFormatter func(context.Context, *settlement.Transfer) ([]string, error)

// Export is one file of a business's payments.
type Export struct {
	Client    *client.Client
	Business  string
	Payments  iter.Seq2[api.Payment, error]
	Header    []string
	FormatRow RowFormatter
}

// WriteHeader writes the first row. Excel needs the byte-order mark for non-ASCII text.
func (e *Export) WriteHeader(destination io.Writer, hasByteOrderMark bool) error {
	if hasByteOrderMark {
		if _, err := io.WriteString(destination, outputfile.ByteOrderMark); err != nil {
			return err
		}
	}
	return csv.NewWriter(destination).WriteAll([][]string{append(slices.Clone(e.Header), lastColumn)})
}

// WriteRows writes a row for each payment, and calls reportProgress after each batch.
func (e *Export) WriteRows(ctx context.Context, destination io.Writer, reportProgress func(rowCount int)) error {
	writer := csv.NewWriter(destination)
	cache := newAddressCache(func(ctx context.Context, walletID string) (*api.Wallet, error) {
		return e.Client.WithUnconfirmedAddresses().GetWallet(ctx, e.Business, walletID)
	})
	rowCount := 0
	for batch, err := range e.readBatches {
		if err != nil {
			return err
		}
		if err := cache.fetchMissingAddresses(ctx, batch); err != nil {
			return err
		}
		rows, err := e.formatBatch(ctx, batch, cache.addresses)
		if err != nil {
			return err
		}
		if err := writer.WriteAll(rows); err != nil {
			return err
		}
		rowCount += len(rows)
		reportProgress(rowCount)
	}
	return nil
}

// readBatches yields the payments in slices of batchSize. The last one is shorter, and may be empty.
func (e *Export) readBatches(yield func([]api.Payment, error) bool) {
	batch := make([]api.Payment, 0, batchSize)
	for payment, err := range e.Payments {
		if err != nil {
			yield(nil, err)
			return
		}
		if batch = append(batch, payment); len(batch) == batchSize {
			if !yield(batch, nil) {
				return
			}
			batch = batch[:0]
		}
	}
	yield(batch, nil)
}

// formatBatch returns a row for each payment, in order. A row can need network calls, so groups run concurrently.
func (e *Export) formatBatch(ctx context.Context, batch []api.Payment, addresses map[string]exportedAddress) ([][]string, error) {
	indexesByGroup := make(map[settlement.GroupKey][]int)
	for i := range batch {
		key := settlement.GetGroupKey(&batch[i])
		indexesByGroup[key] = append(indexesByGroup[key], i)
	}
	rows := make([][]string, len(batch))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(chainrpc.MaxConcurrentCalls)
	for _, indexes := range indexesByGroup {
		workers.Go(func() (err error) {
			for _, i := range indexes {
				if rows[i], err = e.formatPayment(ctx, &batch[i], addresses[batch[i].Wallet]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return rows, workers.Wait()
}

func (e *Export) formatPayment(ctx context.Context, payment *api.Payment, wallet exportedAddress) ([]string, error) {
	transfer, err := settlement.DecodeTransfer(payment, wallet.address)
	if err != nil {
		return nil, err
	}
	cells, err := e.FormatRow(ctx, transfer)
	for i, cell := range cells {
		if cells[i] = display.EscapeCell(cell); wallet.isWithheld && e.Header[i] == "wallet_address" {
			cells[i] = ""
		}
	}
	return append(cells, display.EscapeCell(payment.PayeeWallet)), err
}

// FormatRow returns the cells of Header.
func FormatRow(transfer *settlement.Transfer) []string {
	payment := transfer.Payment
	var address, nonce, expiry, units string
	if payment.Withdrawal != nil {
		units = payment.Withdrawal.Units.String()
	}
	if transfer.Wallet != (api.Address{}) {
		address = transfer.Wallet.String()
	}
	if base := transfer.Base; base != nil && base.Authorization != nil {
		nonce, expiry = fmt.Sprintf("%#x", base.Authorization.Nonce), display.FormatTime(time.Unix(int64(base.Authorization.ValidBefore), 0))
	} else if base != nil {
		nonce = strconv.FormatUint(base.AccountNonce, 10)
	}
	var reason api.Reason
	if payment.Reason != nil {
		reason = *payment.Reason
	}
	approvers := make([]string, len(payment.ApprovedBy))
	for i, approver := range payment.ApprovedBy {
		approvers[i] = approver.String()
	}
	intent := &payment.Intent
	return []string{
		display.FormatTime(payment.CreatedAt), display.FormatTime(payment.DecidedAt), payment.Day, payment.Wallet, payment.RequestID,
		string(payment.Status), intent.Amount.String(), intent.Asset, intent.Payee.Chain.String(), intent.Payee.String(), intent.Description,
		string(reason.Code), reason.Message, payment.Agent.String(), strings.Join(approvers, " "),
		strconv.FormatUint(payment.PolicyVersion.Business, 10), strconv.FormatUint(payment.PolicyVersion.Wallet, 10), formatSignature(payment),
		address, transfer.TransactionID, nonce, expiry, units,
	}
}

// formatSignature uses the chain's own notation. Unlike base64, it cannot start a formula.
func formatSignature(payment *api.Payment) string {
	if payment.Intent.Payee.Chain == api.ChainBase && len(payment.Signature) > 0 {
		return "0x" + hex.EncodeToString(payment.Signature)
	}
	return base58.Encode(payment.Signature)
}
