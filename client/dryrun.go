package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

// transactionReasons are the refusals that other bytes for the same intent can avoid.
var transactionReasons = []api.ReasonCode{
	api.ReasonTransactionInvalid, api.ReasonTransactionMismatch, api.ReasonFeeLimitExceeded, api.ReasonDuplicateTransaction,
}

// PrebuiltTransaction is the [TransactionBuilder] for bytes that the caller already has. They may
// expire while approvers decide, so use it with [Wallet.StartPayment].
type PrebuiltTransaction []byte

// BuildTransaction returns t.
func (t PrebuiltTransaction) BuildTransaction(context.Context, api.Address, string, api.Intent) ([]byte, error) {
	return t, nil
}

// isAlwaysValid reports whether the cluster accepts all of builder's bytes under limits, so that a
// payment needs no dry run and takes one round trip.
func isAlwaysValid(builder TransactionBuilder, limits chain.Limits) bool {
	switch b := builder.(type) {
	case SolanaTransfer:
		return !b.CreatePayeeAccount && b.ComputeUnitLimit == 0 && b.ComputeUnitPrice == 0 && limits.MaxFeeLamports >= solana.LamportsPerSignature
	case authorizationBuilder:
		validity := cmp.Or(b.validity, defaultAuthorizationValidity)
		return validity > api.MaxClockSkew && validity <= limits.MaxValidity-api.MaxClockSkew
	}
	return false
}

// needsApproval reports whether a refusal of amount could discard approvals.
func (l *policyLimits) needsApproval(amount api.Amount) bool {
	return slices.ContainsFunc(l.approvals, func(tier api.ApprovalTier) bool { return amount > tier.Above })
}

// checkTransaction makes a dry run, and returns an *InvalidTransactionError if a submission would be
// refused because of its bytes. It leaves the policy's other refusals to the submission, which records them.
// policyVersion is that of the wallet's policy, or zero without a result.
func (w *Wallet) checkTransaction(ctx context.Context, requestID string, request api.PaymentRequest) (policyVersion uint64, _ error) {
	result, err := w.client.CheckPayment(ctx, w.business, w.id, api.CheckRequest(request))
	if _, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return 0, nil // The submission decides access by itself: a revoked agent may still retry its own payment.
	} else if err != nil {
		return 0, newUnknownOutcomeError(err) // An earlier call with requestID may have paid.
	}
	if result.Reason == nil || !slices.Contains(transactionReasons, result.Reason.Code) {
		return result.PolicyVersion.Wallet, nil
	}
	return result.PolicyVersion.Wallet, w.confirmRejection(ctx, request, &InvalidTransactionError{Reason: *result.Reason, RequestID: requestID})
}

// confirmRejection returns invalid, unless a submission of request would return the stored payment.
func (w *Wallet) confirmRejection(ctx context.Context, request api.PaymentRequest, invalid *InvalidTransactionError) error {
	stored, err := w.GetPayment(ctx, invalid.RequestID, 0)
	if _, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return invalid
	} else if err != nil {
		return newUnknownOutcomeError(err)
	}
	// The cluster evaluates the bytes of a retry only after an approval, and a payment's own bytes are no duplicate.
	isOwnDuplicate := invalid.Code == api.ReasonDuplicateTransaction && bytes.Equal(stored.Transaction, request.Transaction)
	if (stored.Status == api.StatusPendingApproval || stored.Status == api.StatusApproved) && !isOwnDuplicate {
		return invalid
	}
	return nil
}
