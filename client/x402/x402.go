// Package x402 buys HTTP resources with a Cuvane wallet. It implements the scheme "exact" of x402 versions 1 and 2,
// for USDC on Solana and Base. The cluster stores each purchase's payment, so a retry needs no local state.
package x402

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// resubmitDelay paces the attempts of a payment that stays approved.
const resubmitDelay = time.Second

// Client pays sellers from one wallet. It is safe for concurrent use, and its concurrent purchases together stay within the balance.
// A purchase whose funds another may need waits for that seller's answer.
type Client struct {
	Wallet *client.Wallet
	// HTTPClient sends the requests to sellers. Nil means [http.DefaultClient].
	HTTPClient *http.Client
	// RPCURL names a server of the wallet's chain. It and GetBlockhash are those of [client.SolanaTransfer], and a Solana wallet requires one of them.
	RPCURL       string
	GetBlockhash func(ctx context.Context) ([32]byte, error)
	// Relay is optional. Without RPCURL, it answers [client.Wallet.CheckFunds] before a payment is signed.
	Relay *client.Relay
	// CheckFunds, unless it is nil, replaces that check. Its error makes the offer unpayable.
	CheckFunds func(ctx context.Context, requestID string, intent api.Intent) error

	holds holdSet
}

// Purchase describes one purchase. Every retry must repeat its ID and Description.
type Purchase struct {
	// ID is the payment's request ID. Derive it from the order.
	ID string
	// Description is shown to approvers.
	Description string
	// MaxAmount is the highest price to accept. Zero means $1, as in the reference x402 client.
	MaxAmount api.Amount
	// SkipsApprovalWait makes a payment that needs approval end the call with a [*PendingApprovalError].
	SkipsApprovalWait bool
}

// Fetch sends request, and pays the cheapest payable offer if the seller answers 402. The payment is the one that
// was sent, or nil if the seller asked for none. The request's context ends every wait, also that for approvers.
//
// Its errors are those of [client.Wallet.Pay] and of this package. Once the seller may hold the payment, also from an
// earlier call, a network error or a [*StatusError] matches [client.ErrOutcomeUnknown]. A retry with the same ID sends
// the same payment.
func (c *Client) Fetch(request *http.Request, purchase Purchase) (*http.Response, *api.Payment, error) {
	// A seller can answer 402 before a streamed body ends, and a payment cannot be sent with a body that has failed.
	body, err := readRequestBody(request)
	if err != nil {
		return nil, nil, fmt.Errorf("read the request's body: %w", err)
	}
	if err := api.CheckID("request_id", purchase.ID); err != nil {
		return nil, nil, err
	}
	for _, name := range paymentHeaders {
		if request.Header.Values(name) != nil {
			return nil, nil, fmt.Errorf("the request already has the header %s, which carries the payment", name)
		}
	}
	purchase.MaxAmount = cmp.Or(purchase.MaxAmount, api.Dollar)
	e := &exchange{Client: c, purchase: purchase, adapter: c.newAdapter(c.Wallet.GetNetwork()), target: target{request: request, body: body}}
	defer func() { c.holds.releaseHold(e.hold) }()
	return e.completePurchase(request.Context())
}

func readRequestBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	defer context.AfterFunc(request.Context(), func() { _ = request.Body.Close() })()
	return io.ReadAll(request.Body)
}

// exchange is one call of Fetch.
type exchange struct {
	*Client
	purchase Purchase
	adapter  chainAdapter
	target   target
	// payment is the latest state of the payment that this call submitted, or nil.
	payment *api.Payment
	hold    *hold
}

// completePurchase repeats the unpaid request after an approval, because the offer can change while approvers decide.
func (e *exchange) completePurchase(ctx context.Context) (*http.Response, *api.Payment, error) {
	httpClient := restrictCredentials(cmp.Or(e.HTTPClient, http.DefaultClient))
	for {
		response, offerTarget, err := e.target.sendRequest(*httpClient)
		switch {
		case err != nil:
			return nil, nil, e.describeFailure(ctx, err)
		case response.StatusCode == http.StatusPaymentRequired:
		case response.StatusCode < http.StatusMultipleChoices || e.payment == nil && response.StatusCode < http.StatusBadRequest:
			return response, nil, nil
		default:
			return e.reportUnpaidFailure(ctx, response)
		}
		header, err := e.createPaymentHeader(ctx, response, offerTarget)
		if err != nil {
			return nil, nil, e.describeFailure(ctx, e.addStoredPayment(ctx, err))
		}
		if header != nil {
			return e.sendPayment(ctx, *httpClient, offerTarget, header)
		}
		if err := e.waitForApproval(ctx); err != nil {
			return nil, nil, e.describeFailure(ctx, err)
		}
	}
}

// reportUnpaidFailure returns a response to the unpaid request as it is, unless the purchase has a payment.
func (e *exchange) reportUnpaidFailure(ctx context.Context, response *http.Response) (*http.Response, *api.Payment, error) {
	if err := e.loadEarlierPayment(ctx); err != nil {
		return nil, nil, fmt.Errorf("%w, after: %w", err, readStatusError(response))
	}
	if e.payment == nil {
		return response, nil, nil
	}
	return nil, nil, e.describeFailure(ctx, readStatusError(response))
}

// createPaymentHeader consumes a response with status 402. It returns no header if the payment is still open.
func (e *exchange) createPaymentHeader(ctx context.Context, response *http.Response, offerTarget target) (http.Header, error) {
	required, err := readPaymentRequired(response)
	if errors.Is(err, errOfferInterrupted) {
		return nil, cmp.Or(ctx.Err(), err)
	} else if err != nil {
		return nil, cmp.Or[error](ctx.Err(), &NoPayableOfferError{Reasons: []string{err.Error()}})
	}
	if err := offerTarget.checkMethod(); err != nil {
		return nil, err
	}
	offers, err := parseOffers(e.adapter, e.purchase, required)
	if err != nil {
		return nil, err
	}
	offer, payment, err := e.payCheapestOffer(ctx, offers)
	if err != nil {
		return nil, err
	}
	if e.payment = payment; payment.Status != api.StatusSigned {
		return nil, nil
	}
	payload, err := offer.encodePayload(payment)
	if err != nil {
		return nil, &UnusablePaymentError{Payment: payment, Detail: err.Error()}
	}
	return encodePaymentHeader(required, offer, payment, payload)
}

// payCheapestOffer tries the next allowed offer if a transfer would fail, or a payee could not spend what it receives.
func (e *exchange) payCheapestOffer(ctx context.Context, offers []*offer) (*offer, *api.Payment, error) {
	var reasons []string
	selected, selectionError := selectOffer(ctx, e.Wallet, e.purchase.ID, offers)
	for offers = offers[:min(len(offers), maxOfferCount)]; selectionError == nil; {
		if selected == nil {
			return nil, nil, &NoPayableOfferError{Reasons: reasons}
		}
		payment, err := e.startCheckedPayment(ctx, selected)
		if obstacle, isObstacle := errors.AsType[obstacleError](err); isObstacle {
			err = obstacle
		} else if !errors.Is(err, client.ErrPayeeIsNoOwner) {
			return selected, payment, err
		}
		reasons = append(reasons, err.Error())
		offers = slices.DeleteFunc(offers, func(other *offer) bool { return other.intent.Payee == selected.intent.Payee })
		selected, selectionError = findAllowedOffer(ctx, e.Wallet, offers)
	}
	return nil, nil, fmt.Errorf("%w: select an offer: %w", client.ErrOutcomeUnknown, selectionError)
}

func (e *exchange) waitForApproval(ctx context.Context) error {
	if e.purchase.SkipsApprovalWait {
		return &PendingApprovalError{Payment: e.payment}
	}
	if e.payment.Status == api.StatusApproved {
		_ = ctxtime.Sleep(ctx, resubmitDelay)
	}
	payment, err := e.Wallet.WaitForDecision(ctx, e.purchase.ID)
	e.payment = cmp.Or(payment, e.payment)
	return err
}

// sendPayment repeats the request that got the offer, because a redirect may lead elsewhere the next time.
// It also sends an expired payment, because a seller that has already settled it may still deliver.
func (e *exchange) sendPayment(ctx context.Context, httpClient http.Client, offerTarget target, header http.Header) (*http.Response, *api.Payment, error) {
	httpClient.Transport = paymentTransport{cmp.Or(httpClient.Transport, http.DefaultTransport), offerTarget.request.URL, header}
	response, _, err := offerTarget.sendRequest(httpClient)
	if err != nil {
		return nil, nil, e.describeFailure(ctx, err)
	}
	if response.StatusCode < http.StatusBadRequest { // The reference seller settles for any such status.
		return response, e.payment, nil
	}
	rejection := readStatusError(response)
	if response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusPaymentRequired {
		// If the lookup fails, the outcome is unknown, and the seller's reason is the more useful message.
		if stored, err := e.Wallet.GetPayment(ctx, e.purchase.ID, 0); err == nil && stored.IsTransactionExpired {
			return nil, nil, &UnusablePaymentError{Payment: stored, Detail: fmt.Sprintf("it has expired and %v, so do not retry", rejection)}
		}
	}
	return nil, nil, e.describeFailure(ctx, rejection)
}
