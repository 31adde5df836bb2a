package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// pollWait is the wait of the SDK's own long polls.
const pollWait = 10 * time.Second

// resubmitDelay paces the submissions of a payment that stays approved.
const resubmitDelay = time.Second

// Wallet is an agent's or an admin's handle on a wallet whose address three operators confirmed. Every signature
// that it returns is valid for that address. It is safe for concurrent use.
type Wallet struct {
	client       *Client
	business, id string
	address      api.Address
	// isAddressWithheld says that the wallet had too few holders for funding when it was opened.
	isAddressWithheld bool
	validityHint      *validityHint
	// payeeWallet is the default of api.PaymentRequest.PayeeWallet.
	payeeWallet string
}

// TransactionBuilder makes the bytes that carry out an intent on one chain.
type TransactionBuilder interface {
	// BuildTransaction returns different bytes for each requestID, and fresh bytes on each call.
	BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error)
}

// PrebuiltTransaction is the [TransactionBuilder] for bytes that the caller already has. They may
// expire while approvers decide, so use it with [Wallet.StartPayment].
type PrebuiltTransaction []byte

// BuildTransaction returns t.
func (t PrebuiltTransaction) BuildTransaction(context.Context, api.Address, string, api.Intent) ([]byte, error) {
	return t, nil
}

// OpenWallet fetches a wallet and confirms its address.
func (c *Client) OpenWallet(ctx context.Context, business, wallet string) (*Wallet, error) {
	confirmed, err := c.WithUnconfirmedAddresses().GetWallet(ctx, business, wallet)
	if err != nil {
		return nil, err
	}
	hint := &validityHint{policyVersion: confirmed.Policy.Version}
	if seconds := confirmed.Policy.MaxAuthorizationSeconds; seconds != nil {
		hint.limit = time.Duration(*seconds) * time.Second
	}
	return &Wallet{
		client: c, business: business, id: wallet, address: confirmed.Address, validityHint: hint,
		isAddressWithheld: isUnconfirmed(*confirmed) && !c.allowsUnconfirmedAddresses,
	}, nil
}

// Address returns the wallet's address, or [api.WithheldAddress] if it lacked [MinFundingConfirmations] when it was opened.
func (w *Wallet) Address() api.Address {
	if w.isAddressWithheld {
		return api.WithheldAddress
	}
	return w.address
}

// PayerAddress returns the address that the wallet's transactions name, even if only three operators hold its key. Fund
// only [Wallet.Address].
func (w *Wallet) PayerAddress() api.Address { return w.address }

// WithPayeeWallet returns a handle whose payments and dry runs are [api.InternalTransfers] to the business's wallet with that ID.
// Their payee must be its address, which [Client.GetWallet] gives a reader or one of its agents.
func (w *Wallet) WithPayeeWallet(id string) *Wallet {
	copied := *w
	copied.payeeWallet = id
	return &copied
}

// Pay builds a transaction and returns the signed payment, with that transaction and its signature.
// If the payment needs approval, Pay waits for the decision until ctx ends, and then has fresh
// bytes signed. An outage that outlasts the client's timeout ends that wait with [ErrOutcomeUnknown].
//
// requestID identifies the purchase. Calling Pay again with the same requestID and intent, even
// from another process, resumes that payment or returns its stored transaction and signature.
// Bytes that the cluster rejects give an [*InvalidTransactionError], and do not use up requestID.
func (w *Wallet) Pay(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	payment, err := w.StartPayment(ctx, requestID, intent, builder)
	if err != nil || payment.Status == api.StatusSigned {
		return payment, err
	}
	return w.completePayment(ctx, requestID, intent, builder)
}

// ResumePayment is the part of [Wallet.Pay] that follows a [Wallet.StartPayment] that returned an open
// payment. It builds no transaction before the approval. The error is a not_found problem if requestID is unused,
// and a request_id_conflict problem if it has another intent or is a withdrawal.
func (w *Wallet) ResumePayment(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	if err := errors.Join(api.CheckID("request_id", requestID), intent.Validate()); err != nil {
		return nil, err
	}
	payment, err := w.GetPayment(ctx, requestID, 0)
	if getProblemCode(err) == api.ProblemNotFound {
		return nil, err
	} else if err != nil {
		return nil, wrapErrorAfterEffect(err)
	}
	if err := checkAgentPayment(payment, intent); err != nil {
		return nil, err
	}
	return w.completePayment(ctx, requestID, intent, builder)
}

// checkAgentPayment returns a request_id_conflict problem unless payment is an agent's and has intent.
func checkAgentPayment(payment *api.Payment, intent api.Intent) error {
	switch {
	case payment.HasUnknownOutcome():
	case payment.Withdrawal != nil:
		return api.NewProblem(api.ProblemRequestIDConflict, "request ID %q belongs to a withdrawal", payment.RequestID)
	case payment.Intent != intent:
		return api.NewProblem(api.ProblemRequestIDConflict, "request ID %q has intent %+v, expected %+v", payment.RequestID, payment.Intent, intent)
	}
	return nil
}

// completePayment advances a payment that is known to exist until it is final.
func (w *Wallet) completePayment(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	for {
		payment, err := w.advancePayment(ctx, requestID, intent, builder)
		if err != nil || payment.Status.IsFinal() {
			return reportVerdict(payment, wrapErrorAfterEffect(err))
		}
	}
}

// advancePayment waits for the next status of an open payment, and has fresh bytes signed if that is approved.
func (w *Wallet) advancePayment(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	payment, err := w.GetPayment(ctx, requestID, pollWait)
	if err == nil {
		err = checkAgentPayment(payment, intent)
	}
	switch {
	case err != nil:
		return nil, err
	case payment.Status == api.StatusApproved:
		if payment, err = w.buildAndSubmit(ctx, requestID, intent, builder); err == nil && payment.Status == api.StatusApproved {
			err = ctxtime.Sleep(ctx, resubmitDelay)
		}
	}
	return payment, err
}

// StartPayment is like [Wallet.Pay], but does not wait for approvers: with a nil error, the payment
// is either signed or still open.
func (w *Wallet) StartPayment(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	return reportVerdict(w.buildAndSubmit(ctx, requestID, intent, builder))
}

// SubmitPayment has the caller's own transaction signed. With a nil error, the payment is either
// signed or waits for approval. A retry must send the same bytes, unless the payment is approved.
// Invalid bytes are a final refusal, which the business's history records; [PrebuiltTransaction] avoids that.
func (w *Wallet) SubmitPayment(ctx context.Context, requestID string, request api.PaymentRequest) (*api.Payment, error) {
	s := submission{PaymentRequest: request, requestID: requestID}
	return reportVerdict(w.repeatSubmission(ctx, func(ctx context.Context, latestTimestamp int64) (*api.Payment, repetition, error) {
		s.latestTimestamp = latestTimestamp
		payment, err := w.submit(ctx, s)
		return payment, noRepetition, w.confirmConflict(ctx, &s, err)
	}))
}

// confirmConflict turns an ambiguous conflict into a definite one if the request ID belongs to another transfer,
// so that no copy of s can take effect.
func (w *Wallet) confirmConflict(ctx context.Context, s *submission, err error) error {
	ambiguous, isAmbiguous := errors.AsType[ambiguousConflictError](err)
	if !isAmbiguous {
		return err
	}
	if stored, readErr := w.GetPayment(ctx, s.requestID, 0); readErr != nil || s.matchesPayment(stored) {
		return err
	}
	return ambiguous.conflict
}

// GetPayment is like [Client.GetPayment], and verifies the signature of a signed payment.
func (w *Wallet) GetPayment(ctx context.Context, requestID string, wait time.Duration) (*api.Payment, error) {
	request := w.client.newCall(http.MethodGet, paymentPath, w.business, w.id, requestID)
	return w.client.fetchPayment(ctx, request, wait, func(payment *api.Payment) error { return w.verifyPayment(requestID, payment) })
}

func (w *Wallet) verifyPayment(requestID string, payment *api.Payment) error {
	switch {
	case payment.RequestID != requestID:
		return fmt.Errorf("the answer is payment %q, expected %q", payment.RequestID, requestID)
	case payment.Status == api.StatusSigned:
		return w.client.VerifySignature(w.address, payment.Transaction, payment.Signature)
	case payment.Status.IsFinal() && payment.Reason == nil:
		return fmt.Errorf("payment %q has status %s and no reason", requestID, payment.Status)
	}
	return nil
}

// reportVerdict turns a refused or failed payment into its error.
func reportVerdict(payment *api.Payment, err error) (*api.Payment, error) {
	switch {
	case err != nil:
		return nil, err
	case payment.Status == api.StatusRefused:
		return nil, &RefusedError{Reason: *payment.Reason, Payment: payment}
	case payment.Status == api.StatusFailed:
		return nil, &FailedError{Reason: *payment.Reason, Payment: payment}
	}
	return payment, nil
}

// VerifySignature checks a signature of transaction by the wallet at address, as its chain would.
func (c *Client) VerifySignature(address api.Address, transaction, signature []byte) error {
	verify, isSupported := signatureVerifiers[address.Chain]
	if !isSupported {
		return fmt.Errorf("this SDK cannot verify signatures on chain %s", address.Chain)
	}
	if !verify(address, transaction, signature) {
		return fmt.Errorf("signature %.80x is not valid for address %s", signature, address)
	}
	return nil
}
