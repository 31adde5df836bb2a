package client

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/cuvane/cuvane/api"
)

// ListTotals lists a business's totals for its admins and readers, in the order of their keys' bytes and then by day. Each
// item is complete. A key or a day without a signed or failed payment has none.
func (c *Client) ListTotals(business string, filter api.TotalsFilter) *List[api.Totals] {
	list := &List[api.Totals]{
		client: c, request: c.newCall(http.MethodGet, businessPath+"/totals", business),
		query: url.Values{"by": {string(filter.By)}, "key": {filter.Key}}, pageScale: api.MaxTotalsPageSize / api.MaxPageSize,
	}
	if filter.IsDaily {
		list.query.Set("daily", "true")
	}
	for name, bound := range map[string]time.Time{"since": filter.Since, "until": filter.Until} {
		if !bound.Equal(bound.Truncate(24 * time.Hour)) {
			list.request.err = fmt.Errorf("%s is %s, expected a midnight in UTC", name, bound.Format(time.RFC3339Nano))
		} else if !bound.IsZero() {
			list.query.Set(name, bound.UTC().Format(time.DateOnly))
		}
	}
	return list
}
