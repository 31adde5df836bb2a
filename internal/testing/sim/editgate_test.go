package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// At this round trip, a Base payment needs over 500 ms from its proposal to that of its seal.
func TestFrequentEditsDoNotStarveABasePaymentAtLongRoundTrips(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.startBaseCluster(api.ChainBase)
		w.slowDown(240*time.Millisecond, time.Millisecond)
		w.runFor(10 * time.Second)
		edited, policy := w.wallets[0], *w.wallets[0].policy
		const editInterval = 20 * time.Millisecond
		for delay := time.Duration(0); delay < completionTimeout; delay += editInterval {
			w.schedule(delay, func() {
				policy.Version++
				edit := w.signRequest(w.credentials.admin, "PUT", edited.getPath()+"/policy", &policy)
				submitCommand(w.findLeader(0).process.set, 0, edit, func(ledger.Outcome, error) {})
			})
		}
		if err := w.checkPaymentIsSigned(edited); err != nil {
			w.fail("%v", err)
		}
	})
}
