package x402

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// NoPayableOfferError reports that the wallet can pay none of a seller's offers.
type NoPayableOfferError struct {
	// Reasons is in the order of the offers.
	Reasons []string
	// Payment is set if one for an earlier offer is still open. Its amount stays reserved.
	Payment *api.Payment
}

func (e *NoPayableOfferError) Error() string {
	effect := "so this call submitted nothing"
	if e.Payment != nil {
		effect = fmt.Sprintf("and payment %q for an earlier offer has status %s; retry with the same ID, or cancel it", e.Payment.RequestID, e.Payment.Status)
	}
	return fmt.Sprintf("no offer is payable, %s: %s", effect, strings.Join(e.Reasons, "; "))
}

// UnusablePaymentError reports a signed payment that does not meet the seller's current offer, or that has expired and
// was rejected. It stays counted, and the seller may have settled it after an earlier call.
type UnusablePaymentError struct {
	Payment *api.Payment
	Detail  string
}

func (e *UnusablePaymentError) Error() string {
	return fmt.Sprintf("payment %q is signed, but %s; pay under a new ID only after the chain shows that it did not settle and no longer can", e.Payment.RequestID, e.Detail)
}

// PendingApprovalError reports a payment that is not signed yet. Repeat the purchase after the approvers' decision.
type PendingApprovalError struct {
	Payment *api.Payment
}

func (e *PendingApprovalError) Error() string {
	return fmt.Sprintf("payment %q has status %s", e.Payment.RequestID, e.Payment.Status)
}

// StatusError is a seller's unsuccessful answer for a purchase that has a payment.
type StatusError struct {
	StatusCode int
	Header     http.Header
	// Reason comes from the seller's settlement header or its new offers, and may be empty.
	Reason string
}

func (e *StatusError) Error() string {
	message := fmt.Sprintf("the seller answered with HTTP status %d", e.StatusCode)
	if e.Reason != "" {
		message += fmt.Sprintf(" and reason %.200q", e.Reason)
	}
	return message
}

// addStoredPayment replaces an error that says that no current offer fits, if an earlier call may have paid another.
func (e *exchange) addStoredPayment(ctx context.Context, err error) error {
	var detail string
	if noOffer, isNoOffer := errors.AsType[*NoPayableOfferError](err); isNoOffer {
		detail = "no offer is payable now: " + strings.Join(noOffer.Reasons, "; ")
	} else if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Code == api.ProblemRequestIDConflict {
		detail = "the offer's price or payee, or the purchase's description, has changed"
	} else {
		return err
	}
	switch stored, readError := e.readStoredPayment(ctx); {
	case readError != nil:
		return fmt.Errorf("%w, after: %s", readError, detail)
	case stored == nil:
	case stored.Status == api.StatusSigned:
		return &UnusablePaymentError{Payment: stored, Detail: detail}
	case stored.Status == api.StatusFailed:
		return &client.FailedError{Reason: *stored.Reason, Payment: stored}
	case stored.Status == api.StatusSigning:
		return fmt.Errorf("%w: payment %q is being signed, and %s", client.ErrOutcomeUnknown, e.purchase.ID, detail)
	case stored.Status != api.StatusRefused:
		e.payment = stored
	}
	return err
}

// loadEarlierPayment sets payment to that of an earlier call, which the seller may have settled, unless this call has one.
// Its error matches [client.ErrOutcomeUnknown].
func (e *exchange) loadEarlierPayment(ctx context.Context) error {
	if e.payment != nil {
		return nil
	}
	stored, err := e.readStoredPayment(ctx)
	if stored != nil && stored.Status != api.StatusRefused {
		e.payment = stored
	}
	return err
}

// readStoredPayment returns nil if the cluster says that the purchase has no payment. Its error matches [client.ErrOutcomeUnknown].
func (e *exchange) readStoredPayment(ctx context.Context) (*api.Payment, error) {
	stored, err := e.Wallet.GetPayment(ctx, e.purchase.ID, 0)
	if err == nil {
		return stored, nil
	}
	outcome := client.ErrOutcomeUnknown
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		switch problem.Code {
		case api.ProblemNotFound:
			return nil, nil
		case api.ProblemForbidden:
			outcome = client.ErrAccessRevoked
		}
		err = errors.New(err.Error()) // A problem would say that no call has changed anything.
	}
	return nil, fmt.Errorf("%w: the read of payment %q failed: %w", outcome, e.purchase.ID, err)
}

// describeFailure replaces an error that would deny the payment of this call or of an earlier one.
func (e *exchange) describeFailure(ctx context.Context, err error) error {
	if noOffer, isNoOffer := errors.AsType[*NoPayableOfferError](err); isNoOffer {
		noOffer.Payment = e.payment
		return noOffer
	}
	if errors.Is(err, client.ErrOutcomeUnknown) || hasType[*client.RefusedError](err) || hasType[*client.FailedError](err) ||
		hasType[*client.InvalidTransactionError](err) || hasType[*UnusablePaymentError](err) || hasType[*PendingApprovalError](err) {
		return err
	}
	if !hasType[*api.Problem](err) { // The cluster knows of earlier calls.
		if readError := e.loadEarlierPayment(ctx); readError != nil {
			return fmt.Errorf("%w, after: %w", readError, err)
		}
	}
	if e.payment == nil {
		return err
	}
	outcome := client.ErrOutcomeUnknown
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		switch problem.Code {
		case api.ProblemRequestIDConflict, api.ProblemReconciliationRequired:
			return err
		case api.ProblemForbidden:
			outcome = client.ErrAccessRevoked
		}
		err = errors.New(err.Error()) // A problem would say that the call changed nothing.
	}
	return fmt.Errorf("%w: payment %q is %s: %w", outcome, e.payment.RequestID, e.payment.Status, err)
}

func hasType[E error](err error) bool {
	_, isMatch := errors.AsType[E](err)
	return isMatch
}
