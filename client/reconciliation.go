package client

import (
	"context"
	"net/http"

	"github.com/cuvane/cuvane/api"
)

// Reconcile adds the caller's vote for a list of the payments that a recovery has lost. A nil error acknowledges that
// they count against the caps, and that none of their request IDs is signed again. The business must be frozen.
func (c *Client) Reconcile(ctx context.Context, business string, reconciliation api.Reconciliation) (changeID api.Hash, _ error) {
	request := c.newCall(http.MethodPost, businessPath+"/reconciliations", business).withBody(reconciliation, api.MaxBodySize)
	result, err := fetch[api.ReconciliationResult](ctx, c, request, nil)
	if err != nil {
		return changeID, err
	}
	return result.ID, nil
}

// convertRefusalBeforeRecovery gives a refusal that has no receipt the status of an unknown outcome, so that no caller
// takes it as proof that nothing was paid.
func convertRefusalBeforeRecovery(payment *api.Payment) {
	payment.Status, payment.Reason = api.StatusFailed, &api.Reason{
		Code: api.ReasonOutcomeUnknown, Message: "the cluster refused this request ID before a recovery, and a log that was lost may have signed it",
	}
}
