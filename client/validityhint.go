package client

import (
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
)

// validityHint is the max_authorization_seconds that the cluster last reported, or zero. No verdict depends on it:
// it only saves each payment a rejection, and those have a quota.
type validityHint struct {
	mutex         sync.Mutex
	limit         time.Duration
	policyVersion uint64
	// needsProbe says that the policy has changed, so one payment should try whether limit still applies.
	needsProbe bool
}

// selectLimit returns the limit for the next payment's authorization.
func (h *validityHint) selectLimit() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.needsProbe {
		h.needsProbe = false
		return 0
	}
	return h.limit
}

// recordCall takes what selectLimit gave a call, the limit after that call's rejections, and its payment or nil.
func (h *validityHint) recordCall(selected, limit time.Duration, payment *api.Payment) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if payment != nil && payment.PolicyVersion.Wallet > h.policyVersion {
		h.policyVersion, h.needsProbe = payment.PolicyVersion.Wallet, true
	}
	if limit != selected || selected == 0 {
		h.limit, h.needsProbe = limit, false
	}
}
