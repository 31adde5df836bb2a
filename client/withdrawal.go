package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

const withdrawalPath = walletPath + "/withdrawals/{request_id}"

// FreezeCountTimeout keeps a read that waits through an outage from showing a freeze that was sent during the call.
const FreezeCountTimeout = 2 * time.Second

// AuthorizeWithdrawal adds the caller's vote for a withdrawal. A nil error means that the admin quorum
// has sent it. Any admin can then call [Wallet.Withdraw], within api.WithdrawalLifetime and until the
// business's or the wallet's policy changes. The vote names the wallet's [api.Wallet.FreezeCount] at the start of the call,
// so an admin's later freeze makes it a version_conflict.
func (c *Client) AuthorizeWithdrawal(ctx context.Context, business, wallet, requestID string, withdrawal api.Withdrawal) error {
	request := c.newCall(http.MethodPut, withdrawalPath, business, wallet, requestID).withBody(withdrawal, api.MaxPaymentBodySize)
	if request.err != nil {
		return request.err
	}
	if count := c.resolveFreezeCount(ctx, business, wallet); count != nil {
		request.target += fmt.Sprintf("?%s=%d", api.FreezeCountParameter, *count)
	}
	_, err := fetch[api.Withdrawal](ctx, c, request, nil)
	return err
}

// WithFreezeCount returns a client whose votes for withdrawals name count, the [api.Wallet.FreezeCount] that the caller has read.
func (c *Client) WithFreezeCount(count uint64) *Client {
	copied := *c
	copied.freezeCount, copied.isFreezeCountPinned = &count, true
	return &copied
}

// WithoutFreezeCount is for a caller whose read took over [FreezeCountTimeout]. The cluster rejects the votes of the
// returned client for [api.MaxClockSkew] after an admin's freeze.
func (c *Client) WithoutFreezeCount() *Client {
	copied := *c
	copied.freezeCount, copied.isFreezeCountPinned = nil, true
	return &copied
}

// resolveFreezeCount returns nil if the read fails. The cluster then rejects the vote after any recent freeze.
func (c *Client) resolveFreezeCount(ctx context.Context, business, wallet string) *uint64 {
	if c.isFreezeCountPinned {
		return c.freezeCount
	}
	ctx, cancel := context.WithTimeout(ctx, FreezeCountTimeout)
	defer cancel()
	current, err := fetch[api.Wallet](ctx, c, c.newCall(http.MethodGet, walletPath, business, wallet), nil)
	if err != nil {
		return nil
	}
	return &current.FreezeCount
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

// Withdraw votes for a withdrawal, with an admin's key. Below the quorum, or during a delay, it returns a
// [*PendingChangeError]. Otherwise it builds fresh bytes and returns their signed payment.
//
// Calling it again with the same arguments, as any admin, returns the stored transaction and signature.
// Bytes that the cluster rejects give an [*InvalidTransactionError], and keep the authorization.
// If a freeze or an edit cancels the authorization meanwhile, the error is a forbidden problem, and another call is a new vote.
// Any other fault after the authorization gives [ErrOutcomeUnknown].
func (w *Wallet) Withdraw(ctx context.Context, requestID string, withdrawal api.Withdrawal, builder TransactionBuilder) (*api.Payment, error) {
	if err := w.client.AuthorizeWithdrawal(ctx, w.business, w.id, requestID, withdrawal); err != nil {
		return nil, err
	}
	return w.SignWithdrawal(ctx, requestID, withdrawal, builder)
}

// SignWithdrawal is [Wallet.Withdraw] without the vote, for a withdrawal that is authorized, such as by a batch.
func (w *Wallet) SignWithdrawal(ctx context.Context, requestID string, withdrawal api.Withdrawal, builder TransactionBuilder) (*api.Payment, error) {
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
	s := submission{PaymentRequest: api.PaymentRequest{Intent: withdrawal.GetIntent()}, requestID: requestID, withdrawal: withdrawal}
	payment, err := w.GetPayment(ctx, requestID, pollWait)
	switch {
	case err == nil && !s.matchesPayment(payment):
		return nil, fmt.Errorf("payment %q is not this withdrawal", requestID)
	case err == nil && payment.Status == api.StatusApproved, getProblemCode(err) == api.ProblemNotFound:
		return w.submitFreshTransactions(context.WithValue(ctx, withdrawalKey{}, withdrawal), s, builder, new(time.Duration))
	}
	return payment, err
}
