package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/policy"
)

const withdrawalPath = walletPath + "/withdrawals/{request_id}"

// AuthorizeWithdrawal adds the caller's vote for a withdrawal. A nil error means that the admin quorum
// has sent it. Any admin can then call [Wallet.Withdraw], within api.WithdrawalLifetime and until the
// business's or the wallet's policy changes.
func (c *Client) AuthorizeWithdrawal(ctx context.Context, business, wallet, requestID string, withdrawal api.Withdrawal) error {
	request := c.newCall(http.MethodPut, withdrawalPath, business, wallet, requestID).withBody(withdrawal, api.MaxPaymentBodySize)
	_, err := fetch[api.Withdrawal](ctx, c, request, nil)
	return err
}

// CheckWithdrawal returns what the cluster would say to a withdrawal's transaction, and changes nothing. The error is
// a forbidden problem if requestID has neither an authorization nor a payment, and a request_id_conflict if its payment has other bytes.
func (c *Client) CheckWithdrawal(ctx context.Context, business, wallet, requestID string, transaction []byte) (*api.CheckResult, error) {
	request := c.newCall(http.MethodPost, withdrawalPath+"/check", business, wallet, requestID).
		withBody(api.WithdrawalTransaction{Transaction: transaction}, api.MaxPaymentBodySize)
	request.isMutation = false
	return fetch[api.CheckResult](ctx, c, request, nil)
}

// withdrawalKey is the context key of the withdrawal that a builder builds. An intent can express only USDC.
type withdrawalKey struct{}

// newTransfer returns what the SDK's builders transfer for intent.
func newTransfer(ctx context.Context, wallet api.Address, intent api.Intent) chain.Transfer {
	withdrawal, _ := ctx.Value(withdrawalKey{}).(*api.Withdrawal)
	return chain.Transfer{Wallet: wallet, Payee: intent.Payee, Amount: intent.Amount, Asset: chain.NewAsset(withdrawal)}
}

// Withdraw votes for a withdrawal, with an admin's key. Below the quorum it returns a
// [*PendingChangeError]. Otherwise it builds fresh bytes and returns their signed payment.
//
// Calling it again with the same arguments, as any admin, returns the stored transaction and signature.
// Bytes that the cluster would refuse give an [*InvalidTransactionError], and keep the authorization.
// If a freeze or an edit cancels the authorization meanwhile, the error is a forbidden problem, and another call is a new vote.
// Any other fault after the authorization gives [ErrOutcomeUnknown].
func (w *Wallet) Withdraw(ctx context.Context, requestID string, withdrawal api.Withdrawal, builder TransactionBuilder) (*api.Payment, error) {
	if err := w.client.AuthorizeWithdrawal(ctx, w.business, w.id, requestID, withdrawal); err != nil {
		return nil, err
	}
	payment, err := w.signWithdrawal(ctx, requestID, &withdrawal, builder)
	if err == nil && !payment.Status.IsFinal() {
		err = fmt.Errorf("its status is %s", payment.Status)
	}
	if getProblemCode(err) == api.ProblemForbidden {
		return nil, err
	} else if err != nil {
		return nil, wrapErrorAfterEffect(fmt.Errorf("withdrawal %q is authorized, and this call has no signature for it: %w", requestID, err))
	}
	return reportVerdict(payment, nil)
}

// signWithdrawal first looks for the stored payment, because a builder may fail once the funds are gone.
func (w *Wallet) signWithdrawal(ctx context.Context, requestID string, withdrawal *api.Withdrawal, builder TransactionBuilder) (*api.Payment, error) {
	s := &submission{PaymentRequest: api.PaymentRequest{Intent: withdrawal.GetIntent()}, requestID: requestID, withdrawal: withdrawal}
	if payment, err := w.getStoredWithdrawal(ctx, s); getProblemCode(err) != api.ProblemNotFound {
		return payment, err
	}
	return w.repeatSubmission(ctx, func(ctx context.Context, _ int64) (_ *api.Payment, err error) {
		built := *s // The attempts of an earlier submission may still read theirs.
		if built.Transaction, err = w.buildTransaction(context.WithValue(ctx, withdrawalKey{}, withdrawal), requestID, s.Intent, builder); err != nil {
			return nil, err
		}
		return w.runUntilExpiry(ctx, built.Transaction, func(ctx context.Context) (*api.Payment, error) { return w.submitWithdrawal(ctx, &built) })
	})
}

func (w *Wallet) getStoredWithdrawal(ctx context.Context, s *submission) (*api.Payment, error) {
	payment, err := w.GetPayment(ctx, s.requestID, pollWait)
	if err == nil && !s.matchesPayment(payment) {
		return nil, fmt.Errorf("payment %q is not this withdrawal", s.requestID)
	}
	return payment, err
}

func (w *Wallet) submitWithdrawal(ctx context.Context, s *submission) (*api.Payment, error) {
	reason, err := w.checkWithdrawalTransaction(ctx, s.requestID, s.withdrawal, s.Transaction)
	if err != nil {
		return nil, err
	}
	if reason != nil {
		// The reason may be the final refusal of an earlier submission, which no correction can change.
		if stored, err := w.getStoredWithdrawal(ctx, s); getProblemCode(err) != api.ProblemNotFound {
			return stored, err
		}
		return nil, &InvalidTransactionError{Reason: *reason, RequestID: s.requestID}
	}
	s.request = w.client.newCall(http.MethodPut, withdrawalPath+"/transaction", w.business, w.id, s.requestID).
		withBody(api.WithdrawalTransaction{Transaction: s.Transaction}, api.MaxPaymentBodySize)
	return w.submitOrResume(ctx, s)
}

// checkWithdrawalTransaction makes the cluster's check first, because a refusal uses up the authorization.
// Only the cluster's dry run can find a duplicate.
func (w *Wallet) checkWithdrawalTransaction(ctx context.Context, requestID string, withdrawal *api.Withdrawal, transaction []byte) (*api.Reason, error) {
	var checker chain.Chain = solana.NewForNetwork(w.client.manifest.Solana)
	if w.address.Chain == api.ChainBase {
		checker = evm.New(w.client.manifest.Base)
	}
	_, reason := checker.Check(transaction, chain.NewWithdrawalTransfer(w.address, withdrawal), policy.GetWithdrawalLimits(withdrawal, time.Now().UnixMilli()))
	if reason != nil {
		return reason, nil
	}
	result, err := w.client.CheckWithdrawal(ctx, w.business, w.id, requestID, transaction)
	if getProblemCode(err) == api.ProblemRequestIDConflict {
		return nil, nil // Another call has sent other bytes, and the submission resumes their payment.
	} else if err != nil {
		return nil, err
	}
	return result.Reason, nil
}
