package client

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// preflightLifetime is how long after a preflight its payment may be signed. The relay holds the funds for 10 s.
const preflightLifetime = 8 * time.Second

// SettledPayment is a payment that a finalized block has executed.
type SettledPayment struct {
	*api.Payment
	TransactionID string
}

// UnsettledError reports a signed payment that has not settled. Its amount stays counted. With the outcome unknown
// it matches [ErrOutcomeUnknown]. After any other outcome the payment can never execute.
type UnsettledError struct {
	api.Settlement
	Payment *api.Payment
}

func (e *UnsettledError) Error() string {
	return fmt.Sprintf("payment %q is signed, and its settlement is %s: %s", e.Payment.RequestID, e.Outcome, e.describeEvidence())
}

func (e *UnsettledError) describeEvidence() string {
	if e.Detail == "" {
		return "see transaction " + e.TransactionID
	}
	return e.Detail
}

// Is implements the match with ErrOutcomeUnknown.
func (e *UnsettledError) Is(target error) bool {
	return target == ErrOutcomeUnknown && !e.Outcome.IsFinal()
}

// Send is [Wallet.Pay] with the relay's builder, followed by [Wallet.Deliver]. A nil error means that the payee is paid.
// The wallet needs no SOL or ETH. Repeating the call with the same requestID and intent never pays twice.
func (w *Wallet) Send(ctx context.Context, requestID string, intent api.Intent, relay *Relay) (*SettledPayment, error) {
	payment, err := w.Pay(ctx, requestID, intent, w.NewRelayBuilder(relay))
	if err != nil {
		return nil, err
	}
	return w.Deliver(ctx, payment, relay)
}

// Deliver gives a signed payment or withdrawal of USDC to relay, and waits until a finalized block decides it. Every
// error is an [*UnsettledError]. The relay continues after ctx has ended.
func (w *Wallet) Deliver(ctx context.Context, payment *api.Payment, relay *Relay) (*SettledPayment, error) {
	request := &api.DeliveryRequest{Payment: *payment, HonorsRetryAfter: true}
	request.Payment.Intent.Description, request.Payment.Withdrawal = "", nil // The relay needs no description.
	for last := (api.Settlement{Detail: "the relay has reported no block yet"}); ; {
		var state api.Settlement
		switch err := w.callRelay(ctx, relay, "v1/deliveries", &request.Wallet, request, &state); {
		case err != nil:
			if last.Outcome == "" { // The relay may not have the payment, and then has only its preflight's hold.
				w.keepFundsHeld(relay, api.PreflightRequest{RequestID: payment.RequestID, Intent: request.Payment.Intent})
			}
			if last.Outcome = api.OutcomeUnknown; ctx.Err() == nil {
				last.Detail = err.Error()
			}
			return nil, &UnsettledError{last, payment}
		case state.Outcome == api.OutcomeSettled:
			return &SettledPayment{payment, state.TransactionID}, nil
		case state.Outcome.IsFinal():
			return nil, &UnsettledError{w.confirmUnpaid(ctx, payment, state), payment}
		case state.Outcome != api.OutcomeOpen:
			return nil, &UnsettledError{state, payment}
		}
		delay := time.Duration(state.RetryAfterSeconds) * time.Second
		state.RetryAfterSeconds = 0
		if last = state; relay.ReportProgress != nil {
			relay.ReportProgress(payment, state)
		}
		_ = ctxtime.Sleep(ctx, delay) // The next call reports the end of ctx.
	}
}

// confirmUnpaid returns state if payment has the only signature of its request ID, and otherwise the outcome unknown.
// The relay checks one transaction, and only the cluster's lists say whether a recovery may have dropped another.
func (w *Wallet) confirmUnpaid(ctx context.Context, payment *api.Payment, state api.Settlement) api.Settlement {
	cause := "a log that a recovery dropped may have signed another; run `cuvane settlement`"
	for listed, err := range w.client.ListPayments(w.business, api.PaymentFilter{Wallet: w.id, RequestID: payment.RequestID}).All(ctx) {
		if err != nil {
			cause = "the check for another signature failed: " + err.Error()
		} else if !listed.MayHaveOtherSignature && bytes.Equal(listed.Signature, payment.Signature) {
			return state
		}
	}
	return api.Settlement{Outcome: api.OutcomeUnknown, Detail: fmt.Sprintf("this transaction is %s, but %s", state.Outcome, cause)}
}

// NewRelayBuilder returns the builder of USDC transfers whose fee relay pays. It fails with a [*RelayError] if the
// wallet's balance, the payee's token account or the gas budget would keep the transfer from executing.
func (w *Wallet) NewRelayBuilder(relay *Relay) TransactionBuilder { return relayBuilder{w, relay} }

type relayBuilder struct {
	wallet *Wallet
	relay  *Relay
}

func (b relayBuilder) BuildTransaction(ctx context.Context, address api.Address, requestID string, intent api.Intent) ([]byte, error) {
	var plan api.PreflightResult
	request := &api.PreflightRequest{RequestID: requestID, Intent: intent, CreatePayeeAccount: b.relay.CreatePayeeAccount}
	request.Intent.Description = ""
	if err := b.wallet.callRelay(ctx, b.relay, "v1/preflight", &request.Wallet, request, &plan); err != nil {
		return b.wallet.findStoredTransaction(ctx, requestID, err)
	}
	terms := getBuildTerms(ctx)
	terms.limitLifetime(preflightLifetime)
	terms.renewHold = func(ctx context.Context) {
		renewal := *request
		renewal.RenewsHold = true
		_ = b.wallet.callRelay(ctx, b.relay, "v1/preflight", &renewal.Wallet, &renewal, new(api.PreflightResult))
	}
	terms.keepFundsHeld = func() { b.wallet.keepFundsHeld(b.relay, *request) }
	if address.Chain == api.ChainBase {
		return b.wallet.client.NewBaseAuthorizationBuilder(0).BuildTransaction(ctx, address, requestID, intent)
	}
	LimitBlockhashAge(ctx, time.Duration(plan.SlotDurationMilliseconds)*time.Millisecond)
	return SolanaTransfer{
		GetBlockhash: func(context.Context) ([32]byte, error) { return plan.Blockhash.Bytes, nil },
		FeePayer:     plan.FeePayer, ComputeUnitLimit: plan.ComputeUnitLimit, ComputeUnitPrice: plan.ComputeUnitPrice,
		CreatePayeeAccount: plan.CreatePayeeAccount && b.relay.CreatePayeeAccount, WalletPaysRent: true,
	}.BuildTransaction(ctx, address, requestID, intent)
}

// findStoredTransaction lets a retry pass a failed preflight, which the payment's own effect on the balance can cause.
// The cluster answers a sealed or final payment's bytes with that payment.
func (w *Wallet) findStoredTransaction(ctx context.Context, requestID string, preflightError error) ([]byte, error) {
	switch stored, err := w.GetPayment(ctx, requestID, 0); {
	case getProblemCode(err) == api.ProblemNotFound:
		return nil, preflightError
	case err != nil:
		return nil, wrapErrorAfterEffect(fmt.Errorf("%w, after %s", err, preflightError.Error()))
	case stored.Status == api.StatusPendingApproval || stored.Status == api.StatusApproved:
		return nil, preflightError
	default:
		_, err := reportVerdict(stored, nil)
		return stored.Transaction, err
	}
}
