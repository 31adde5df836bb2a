package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/paymentcsv"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

var settlementHeader = slices.Concat(paymentcsv.Header, []string{"settlement", "settlement_transaction_id", "settlement_detail"})

func newSettlementCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settlement [WALLET]", Short: "Export payments with whether each settled on its chain",
		Long: `Export payments as CSV, and ask your RPC servers whether each settled, expired or is still open.
Only finalized blocks count. The exit code is 5 if a server cannot prove the outcome of some payment.

Before it reports "expired" on Solana, the command checks with getBlocks and the block heights that the
server has every block from an hour before the payment to its expiry. It also checks that the balances of
the wallet's transactions connect, unless there are over 1,000 and the server has answered for the
transaction's ID. It then reads the 300 blocks after the blockhash with getBlock: their signatures if the
wallet paid the fee, and otherwise their whole transactions. Finding the blockhash takes a few hundred
calls, or one for each block if it is over an hour older than the payment or unknown. Beyond two hours of
blocks the outcome is "unknown". The payments of a run share these reads.

A Base server needs the blocks from half an hour before the payment on, and must allow eth_getLogs over 500
blocks. It needs no old state.`,
		Example: "  cuvane settlement --since 24h --solana-rpc-url URL --base-rpc-url URL --output settled.csv",
	}
	urls := addRPCURLFlags(command)
	return defineExport(command, func(s *session, export *paymentExport) error {
		return s.exportSettlement(export, s.selectRPCURLs(urls, ""))
	})
}

func (s *session) exportSettlement(export *paymentExport, urls rpcURLs) error {
	solanaURL, baseURL := urls[api.ChainSolana], urls[api.ChainBase]
	if solanaURL == "" && baseURL == "" {
		return errors.New("no RPC server is selected: pass --solana-rpc-url, --base-rpc-url or both")
	}
	manifest, err := s.fetchManifest()
	if err != nil {
		return err
	}
	checker, err := settlement.NewChecker(s.ctx, manifest, solanaURL, baseURL, s.listSignedPayments)
	if err != nil {
		return err
	}
	var unknownCount atomic.Int64
	err = export.write(settlementHeader, func(ctx context.Context, transfer *settlement.Transfer) ([]string, error) {
		if transfer.Wallet == (api.Address{}) && !transfer.Payment.HasUnknownOutcome() {
			return nil, &exitError{exitForbidden, errors.New("settlement needs the wallets' addresses: use an admin's or an agent's key")}
		}
		result, err := checker.CheckTransfer(ctx, transfer)
		if result.Outcome == settlement.Unknown {
			unknownCount.Add(1)
		}
		return append(paymentcsv.FormatRow(transfer), string(result.Outcome), result.TransactionID, result.Detail), err
	})
	if err == nil && unknownCount.Load() > 0 {
		return &exitError{exitOutcomeUnknown, fmt.Errorf("the settlement of %d payments is unknown; see their settlement_detail", unknownCount.Load())}
	}
	return err
}

func (s *session) listSignedPayments(walletID string) iter.Seq2[api.Payment, error] {
	return s.listPayments(api.PaymentFilter{Status: api.StatusSigned}, []string{walletID})
}

func (s *session) fetchManifest() (*cluster.Manifest, error) {
	description, err := s.client.GetCluster(s.ctx)
	if err != nil {
		return nil, err
	}
	return cluster.ParseManifest(description.Manifest)
}
