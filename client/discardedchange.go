package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/cuvane/cuvane/api"
)

// GetDiscardedChange says why the pending change whose ID starts with idPrefix ended without effect. The error is a
// not_found problem if there is none.
func (c *Client) GetDiscardedChange(ctx context.Context, business, idPrefix string) (*api.DiscardedChange, error) {
	request := c.newCall(http.MethodGet, businessPath+"/discarded-change", business)
	request.target += "?id=" + url.QueryEscape(idPrefix)
	return fetch[api.DiscardedChange](ctx, c, request, nil)
}

// ListDiscardedChanges lists the pending changes that ended without effect, ordered by ID.
func (c *Client) ListDiscardedChanges(business string) *List[api.DiscardedChange] {
	return &List[api.DiscardedChange]{client: c, request: c.newCall(http.MethodGet, businessPath+"/discarded-changes", business)}
}

// ListRepeatedFreezes lists each admin's latest freeze of each target that was frozen already, ordered by wallet ID.
func (c *Client) ListRepeatedFreezes(business string) *List[api.RepeatedFreeze] {
	return &List[api.RepeatedFreeze]{client: c, request: c.newCall(http.MethodGet, businessPath+"/repeated-freezes", business)}
}
