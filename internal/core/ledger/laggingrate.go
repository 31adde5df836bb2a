package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// maxIgnoredClockLead is the number of milliseconds by which a client's clock may be ahead of log time without any effect on a refusal.
const maxIgnoredClockLead = 1000

// checkLaggingRate returns a problem if payments_per_minute has room at the timestamp of request, but none at log time. The ledger
// cannot tell a fast client from a slow cluster, so it neither allows the payment nor refuses it for good.
func (l *Ledger) checkLaggingRate(s *resolvedRequest, request *logformat.Request) *api.Problem {
	w, now, clientTime := s.wallet, l.meta.Head.Time, request.Timestamp-maxIgnoredClockLead
	if w.Policy.PaymentsPerMinute == nil || clientTime <= now || !l.hasRule(rule.LaggingRateLimits) {
		return nil
	}
	//guard:require I4 TestRateLimitRefusesNothingForGoodWhileLogTimeLags
	if usage := w.GetUsage(policy.Counters{}); !policy.IsRateExceeded(w.Policy, usage, now) || policy.IsRateExceeded(w.Policy, usage, clientTime) {
		return nil
	}
	w.RefusalCount.Add(1, now) // That quota bounds these entries.
	l.markWalletDirty(w)
	return newQuotaExceeded(min(request.Timestamp-now, rejectionInterval),
		"wallet %q has used its payments_per_minute by the cluster's time, which is %d ms behind %s: send the payment again with the same request ID",
		w.ID, request.Timestamp-now, api.HeaderTimestamp)
}
