package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// At this round trip, a Base payment needs over 500 ms from its proposal to that of its seal.
func TestFrequentEditsDoNotStarveABasePaymentAtLongRoundTrips(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.startBaseCluster(api.ChainBase)
		w.slowDown(240*time.Millisecond, time.Millisecond)
		w.runFor(10 * time.Second)
		edited := w.wallets[0]
		w.editContinuously(edited)
		if err := w.checkPaymentIsSigned(edited); err != nil {
			w.fail("%v", err)
		}
	})
}

// Above a round trip of 330 ms, a Base payment needs over 1 s from one seal to the next.
func TestFrequentEditsDoNotStarveABasePaymentAtVeryLongRoundTrips(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond} {
		runScenario(t, 1, func(w *world) {
			w.startBaseCluster(api.ChainBase)
			w.slowDown(roundTrip, time.Millisecond)
			w.runFor(20 * time.Second)
			edited := w.wallets[0]
			w.editContinuously(edited)
			w.runFor(time.Second)
			p := w.newPayment(edited, history.Request{Payee: edited.payees[0], Amount: 1})
			w.putPayment(p, nil)
			w.waitUntil(12*roundTrip, "the payment is signed", func() bool { return p.answer != nil && p.answer.Status == api.StatusSigned })
		})
	}
}

// A round without replies keeps the gates of the wallet and of the business closed until their deadlines, which alternate.
func TestPaymentWaitsAtOnlyOneEditGate(t *testing.T) {
	runScript(t, func(s *scenario) {
		committed, business := s.monitor.references[0].ledger, *s.businesses[0].policy
		s.nodes[0].rewrite = dropMessages[*peerproto.SignRequest]
		s.putPayment(s.newValidPayment(), nil)
		s.runFor(stepDuration)
		s.editContinuously(s.wallet)
		for delay := 250 * time.Millisecond; delay < 2*time.Second; delay += 20 * time.Millisecond {
			s.schedule(delay, func() {
				business.Version++
				submitCommand(s.nodes[0].process.set, 0, s.signRequest(s.credentials.admin, "PUT", s.businesses[0].getPath(), &business), func(ledger.Outcome, error) {})
			})
		}
		s.runFor(stepDuration)
		s.putPayment(s.newValidPayment(), nil)
		s.waitUntil(600*time.Millisecond, "the second payment is reserved", func() bool { return len(committed.ListOpenPayments()) == 2 })
	})
}

// editContinuously sends the leader a new version every 20 ms until completionTimeout.
func (w *world) editContinuously(edited *wallet) {
	const editInterval = 20 * time.Millisecond
	policy := *edited.policy
	for delay := time.Duration(0); delay < completionTimeout; delay += editInterval {
		w.schedule(delay, func() {
			policy.Version++
			edit := w.signRequest(w.credentials.admin, "PUT", edited.getPath()+"/policy", &policy)
			submitCommand(w.findLeader(0).process.set, 0, edit, func(ledger.Outcome, error) {})
		})
	}
}
