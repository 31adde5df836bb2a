package client

import (
	"net/http"

	"github.com/cuvane/cuvane/api"
)

// ListPeopleHistory lists the people of each version of a business's policy, newest first, so it also names removed keys.
func (c *Client) ListPeopleHistory(business string) *List[api.PolicyPeople] {
	return &List[api.PolicyPeople]{client: c, request: c.newCall(http.MethodGet, businessPath+"/people-history", business)}
}
