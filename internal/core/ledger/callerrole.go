package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// HasRole reports whether the key of request is an agent of its wallet at its timestamp or, unless request is a payment,
// a platform key, an admin or an approver. The result may be stale and authorizes nothing: flow control uses it.
func (p *Preparer) HasRole(request *logformat.Request) bool {
	defer ignoreDefect()
	r, key := PreparedRequest{Request: request}, request.Key
	if p.findWallet(&r); r.wallet != nil && r.wallet.GetView(new(api.Intent)).Policy.IsAgent(key, request.Timestamp) {
		return true
	}
	if request.Kind == logformat.PutPayment {
		return false
	}
	if r.business != nil {
		if policy := r.business.GetPolicy(); policy.IsAdmin(key) || policy.IsApprover(key) {
			return true
		}
	}
	return p.loader.IsPlatformKey(key)
}
