package settlement

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

// addLostTransactions completes stored, the result for the cluster's own record of payment, with the transactions that a
// reconciliation lists for it. Only the admins' word links those to the payment.
func (c *Checker) addLostTransactions(ctx context.Context, payment *api.Payment, stored Result) (Result, error) {
	checker := c.chains[payment.Intent.Payee.Chain]
	if checker == nil {
		return stored, nil
	}
	var settledIDs []string
	for _, id := range payment.LostTransactionIDs {
		isSettled, err := checker.isTransactionSettled(ctx, id)
		if err != nil && !errors.Is(err, chainrpc.ErrNoResult) {
			return Result{}, err
		}
		if isSettled && id.String() != stored.TransactionID {
			settledIDs = append(settledIDs, id.String())
		}
	}
	if len(settledIDs) == 0 {
		return stored, nil
	}
	detail := fmt.Sprintf("the admins listed %s for this request ID after a recovery", strings.Join(settledIDs, " and "))
	if stored.Outcome == Settled || len(settledIDs) > 1 {
		detail = "paid more than once: " + detail
	}
	if stored.Outcome == Settled {
		return Result{Outcome: Settled, TransactionID: stored.TransactionID, Detail: detail}, nil
	}
	return Result{Outcome: Settled, TransactionID: settledIDs[0], Detail: detail}, nil
}

func (c *solanaChecker) isTransactionSettled(ctx context.Context, id api.TransactionID) (bool, error) {
	if len(id) != solana.SignatureLength {
		return false, nil
	}
	status, err := c.rpc.FetchSignatureStatus(ctx, id.String(), c.startSlot)
	return status != nil && status.ConfirmationStatus == "finalized" && status.Err == nil, err
}

func (c *baseChecker) isTransactionSettled(ctx context.Context, id api.TransactionID) (bool, error) {
	if len(id) != common.HashLength {
		return false, nil
	}
	receipt, err := c.fetchFinalizedReceipt(ctx, id.String())
	return receipt != nil && *receipt.Status == 1, err
}
