package client

import (
	"context"
	"net/http"

	"github.com/cuvane/cuvane/api"
)

// ListUnreconciled lists the payments that were open or reported at a recovery, and that the next [Client.Reconcile] must consider.
func (c *Client) ListUnreconciled(business string) *List[api.LostPayment] {
	return &List[api.LostPayment]{client: c, request: c.newCall(http.MethodGet, businessPath+"/unreconciled", business)}
}

// Reconcile adds the caller's vote for a list of the payments that a recovery has lost. A nil error acknowledges that
// their offsets count against the caps, and that none of their request IDs is signed again. The business must be frozen.
// Each payment with an amount needs its PayloadHash.
func (c *Client) Reconcile(ctx context.Context, business string, reconciliation api.Reconciliation) (changeID api.Hash, _ error) {
	return c.sendReconciliation(ctx, business, reconciliation, "")
}

// ReconcileWithMissingTransactions is like [Client.Reconcile], but accepts payments whose bytes are lost. Another request ID
// may then have those bytes signed and counted again.
func (c *Client) ReconcileWithMissingTransactions(ctx context.Context, business string, reconciliation api.Reconciliation) (changeID api.Hash, _ error) {
	return c.sendReconciliation(ctx, business, reconciliation, "?"+api.AllowMissingTransactionsParameter+"=true")
}

func (c *Client) sendReconciliation(ctx context.Context, business string, reconciliation api.Reconciliation, query string) (changeID api.Hash, _ error) {
	request := c.newCall(http.MethodPost, businessPath+"/reconciliations", business).withBody(reconciliation, api.MaxBodySize)
	request.target += query
	result, err := fetch[api.ReconciliationResult](ctx, c, request, nil)
	if err != nil {
		return changeID, err
	}
	return result.ID, nil
}

// CreateNewBusiness is [Client.PutBusiness] for a business that has never existed. In a recovered shard, one that PutBusiness
// creates may be a lost one, and must reconcile before it pays.
func (c *Client) CreateNewBusiness(ctx context.Context, business string, policy api.BusinessPolicy) (*api.BusinessPolicy, error) {
	request := c.newCall(http.MethodPut, businessPath, business).withPolicy(policy, api.Hash{})
	request.target += "&" + api.NewBusinessParameter + "=true"
	return fetch[api.BusinessPolicy](ctx, c, request, nil)
}

// convertRefusalBeforeRecovery gives a refusal that has no receipt the status of an unknown outcome, so that no caller
// takes it as proof that nothing was paid.
func convertRefusalBeforeRecovery(payment *api.Payment) {
	payment.Status, payment.Reason = api.StatusFailed, &api.Reason{
		Code: api.ReasonOutcomeUnknown, Message: "the cluster refused this request ID before a recovery, and a log that was lost may have signed it",
	}
}
