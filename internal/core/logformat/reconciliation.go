package logformat

import (
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// HasPaymentKey is HasBodyKey for the payments of a ReconcileBusiness.
func (r *Request) HasPaymentKey(key string) bool {
	var body struct {
		Payments []map[string]jsontext.Value `json:"payments"`
	}
	return json.Unmarshal(r.body, &body) == nil &&
		slices.ContainsFunc(body.Payments, func(members map[string]jsontext.Value) bool { return members[key] != nil })
}
