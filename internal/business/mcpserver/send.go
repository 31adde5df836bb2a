package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

type settlementOutput struct {
	paymentOutput
	Settlement    api.Outcome `json:"settlement"`
	TransactionID string      `json:"transaction_id,omitempty"`
}

// minDeliveryWait lets a relay answer after a signature that took the whole wait.
const minDeliveryWait = 500 * time.Millisecond

// deliverPayment returns the settlement as it is at answerAt. The delivery continues, because the relay may not have it yet.
func (w *Wallet) deliverPayment(ctx, serverContext context.Context, payment *api.Payment, answerAt time.Time) (any, error) {
	var settled *client.SettledPayment
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(serverContext, maxCallDuration)
		defer cancel()
		defer w.progress.Delete(payment)
		var err error
		settled, err = w.Handle.Deliver(ctx, payment, w.Relay)
		done <- err
	}()
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(answerAt), minDeliveryWait))
	defer cancel()
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		err = &client.UnsettledError{Payment: payment, Settlement: w.getProgress(payment)}
	}
	switch unsettled, isUnsettled := errors.AsType[*client.UnsettledError](err); {
	case !isUnsettled:
		return settlementOutput{paymentOutput{payment, "The payee is paid. Do not pay again."}, api.OutcomeSettled, settled.TransactionID}, nil
	case unsettled.Outcome.IsFinal():
		return nil, fmt.Errorf("%w. It paid nothing and never will, and it still counts against the caps. Report it; only a person may choose a new request_id", err)
	default:
		nextStep := fmt.Sprintf("The payment is signed and may still settle (%s). Repeat pay with the same arguments for the result, never with a new request_id. "+
			"Base takes about 20 minutes to finalize a block.", unsettled.Detail)
		return settlementOutput{paymentOutput{payment, nextStep}, api.OutcomeUnknown, unsettled.TransactionID}, nil
	}
}

// getProgress returns what the relay last said about payment.
func (w *Wallet) getProgress(payment *api.Payment) api.Settlement {
	if state, isKnown := w.progress.Load(payment); isKnown {
		return state.(api.Settlement)
	}
	return api.Settlement{Detail: "the relay has reported no block yet"}
}

// recordProgress is the relay's ReportProgress.
func (w *Wallet) recordProgress(payment *api.Payment, state api.Settlement) {
	w.progress.Store(payment, state)
}
