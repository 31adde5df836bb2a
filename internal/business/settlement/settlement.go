// Package settlement asks a chain's RPC server what became of payments. It reads only finalized
// blocks, and reports that a payment can never settle only if the server's answers prove it.
package settlement

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// clockMargin allows for a difference between the cluster's clock and a chain's.
const clockMargin = 5 * time.Minute

// Outcome is the state of a payment on its chain.
type Outcome = api.Outcome

// The outcomes.
const (
	Settled  = api.OutcomeSettled
	Expired  = api.OutcomeExpired
	Reverted = api.OutcomeReverted
	Replaced = api.OutcomeReplaced
	Open     = api.OutcomeOpen
	Unsigned = api.OutcomeUnsigned
	Unknown  = api.OutcomeUnknown
)

// Result is an outcome with its evidence.
type Result = api.Settlement

func newResult(outcome Outcome, format string, arguments ...any) Result {
	return Result{Outcome: outcome, Detail: fmt.Sprintf(format, arguments...)}
}

// NewExecutionResult returns the result of a finalized transaction.
func NewExecutionResult(transactionID string, hasSucceeded bool) Result {
	if hasSucceeded {
		return Result{Outcome: Settled, TransactionID: transactionID}
	}
	return Result{Outcome: Reverted, TransactionID: transactionID}
}

type chainChecker interface {
	checkTransfer(ctx context.Context, transfer *Transfer) (Result, error)
	// isTransactionSettled reports whether the transaction id has succeeded in a finalized block.
	isTransactionSettled(ctx context.Context, id api.TransactionID) (bool, error)
	getEvidenceBlock(transfer *Transfer) uint64
}

// Checker holds the caches of one run. Payments with different [GroupKey] values may be checked concurrently.
type Checker struct{ chains map[api.Chain]chainChecker }

// PaymentLister yields all signed payments of a wallet.
type PaymentLister func(walletID string) iter.Seq2[api.Payment, error]

// NewChecker returns an error unless each server serves the manifest's network. An empty URL makes
// the signed payments of its chain Unknown.
func NewChecker(ctx context.Context, manifest *cluster.Manifest, solanaURL, baseURL string, listPayments PaymentLister) (_ *Checker, err error) {
	chains := make(map[api.Chain]chainChecker)
	if solanaURL != "" {
		if chains[api.ChainSolana], err = newSolanaChecker(ctx, chainrpc.New(solanaURL), manifest.Solana, NewBlockCache()); err != nil {
			return nil, fmt.Errorf("the Solana RPC server: %w", err)
		}
	}
	if baseURL != "" {
		if chains[api.ChainBase], err = newBaseChecker(ctx, chainrpc.New(baseURL), manifest.Base, listPayments); err != nil {
			return nil, fmt.Errorf("the Base RPC server: %w", err)
		}
	}
	return &Checker{chains}, nil
}

// CheckTransfer returns an error if the server does not answer. An error in its answer gives Unknown.
func (c *Checker) CheckTransfer(ctx context.Context, transfer *Transfer) (Result, error) {
	stored, err := c.checkStoredTransfer(ctx, transfer)
	if err != nil {
		return stored, err
	}
	return c.addLostTransactions(ctx, transfer.Payment, stored)
}

func (c *Checker) checkStoredTransfer(ctx context.Context, transfer *Transfer) (Result, error) {
	checker := c.chains[transfer.Wallet.Chain]
	switch {
	case transfer.Payment.Status == api.StatusSigning:
		return newResult(Open, "the cluster is signing the payment"), nil
	case transfer.Payment.HasUnknownOutcome():
		return newResult(Unknown, "the cluster lost data, and may have signed this request ID with other bytes; compare the agent's record with the chain"), nil
	case !mayHaveSignature(transfer.Payment):
		return Result{Outcome: Unsigned}, nil
	case checker == nil:
		return newResult(Unknown, "no RPC URL is set for %s", transfer.Wallet.Chain), nil
	}
	result, err := checker.checkTransfer(ctx, transfer)
	if errors.Is(err, chainrpc.ErrNoResult) {
		return newResult(Unknown, "%v", err), nil
	}
	if err == nil && transfer.Payment.MayHaveOtherSignature && result.Outcome != Settled {
		return newResult(Unknown, "the stored transaction is %s, but a log that a recovery dropped may have signed another; "+
			"compare the agent's record with the chain", result.Outcome), nil
	}
	return result, err
}
