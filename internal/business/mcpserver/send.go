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

// deliverPayment waits for a shorter time than hosts allow a tool call.
func (w *Wallet) deliverPayment(ctx context.Context, payment *api.Payment) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, maxWaitSeconds*time.Second)
	defer cancel()
	settled, err := w.Handle.Deliver(ctx, payment, w.Relay)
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
