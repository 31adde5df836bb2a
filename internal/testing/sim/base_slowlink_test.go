package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// checkBaseBurstOverSlowLinks sends a burst that the leader's limit admits, over links of 40 Mbit/s.
func (w *world) checkBaseBurstOverSlowLinks(losesPool bool) error {
	const burstSize, timePerByte = 400, 200 * time.Nanosecond
	leader, followers := w.startThreeBaseSigners()
	if losesPool {
		followers[0].kill()
		followers[0].start()
	}
	for _, n := range append(followers, leader) {
		w.limitBandwidth(n, timePerByte)
	}
	w.runFor(3 * time.Second)
	for range min(burstSize, leader.process.set.GetPaymentLimit(api.ChainBase)) {
		w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
	}
	if w.runFor(history.MaxWait); !w.arePaymentsFinal() {
		return errors.New("admitted payments have no answer after 2 s")
	}
	return nil
}

func TestAdmittedBaseBurstIsSignedInTimeOverSlowLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("the burst takes minutes under the race detector")
	}
	t.Parallel()
	t.Run("with a pool", func(t *testing.T) {
		runScenario(t, 1, func(w *world) { mustSucceed(w.checkBaseBurstOverSlowLinks(false)) })
	})
	t.Run("without a pool", func(t *testing.T) {
		runScenario(t, 1, func(w *world) { mustSucceed(w.checkBaseBurstOverSlowLinks(true)) })
	})
}

// The leader admits the burst while the pool exists, and OT must then serve all of it.
func TestBurstAdmittedBeforeARestartIsSignedInTimeOverSlowLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("the burst takes minutes under the race detector")
	}
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		const burstSize, timePerByte, restartTime = 400, 200 * time.Nanosecond, time.Second
		leader, followers := w.startThreeBaseSigners()
		for _, n := range append(followers, leader) {
			w.limitBandwidth(n, timePerByte)
		}
		for range burstSize {
			w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
		}
		followers[0].kill()
		followers[0].start()
		var violation error
		if w.runFor(restartTime + history.MaxWait); !w.arePaymentsFinal() {
			violation = errors.New("admitted payments have no answer 2 s after the restart")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
