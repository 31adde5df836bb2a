package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// checkPaymentIsSigned sends a valid payment, and returns an error unless it is signed within the time of P5.
func (w *world) checkPaymentIsSigned(paying *wallet) error {
	p := w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1})
	w.putPayment(p, nil)
	if w.runFor(history.MaxWait); p.answer == nil {
		return fmt.Errorf("a valid payment has no answer after %v", history.MaxWait)
	}
	if p.answer.Status != api.StatusSigned {
		return fmt.Errorf("a valid payment is %s", p.answer.Status)
	}
	return nil
}

func TestThreeOperatorsSignAfterAReboot(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes[2:] {
			n.cutPower()
		}
		s.nodes[2].start()
		s.runFor(recoveryTimeout)
		knownbug.ExpectFailure(t, s.checkPaymentIsSigned(s.wallet))

		s.healOperators(cluster.NewOperatorSet(3)) // Its operator vouches.
		s.waitForCalls(recoveryTimeout)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}

func TestSignerOfBadECDSASharesIsBanned(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		w.failPaymentWithBadShare(followers, 20*time.Millisecond)
		w.runFor(time.Second)
		var violation error
		if !leader.bans.Contains(followers[0].id.Operator()) {
			violation = fmt.Errorf("operator %d sent a bad share and is not banned", followers[0].id.Operator())
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestSignerOfBadECDSASharesFailsOnlyOnePayment(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startBaseCluster(api.ChainBase)
		followers[0].isDishonest = true
		followers[0].rewrite = rewriteMemberReplies(func(reply *peerproto.MemberReply) { reply.Masked[16] ^= 1 })
		w.network.impair(followers[2:], w.nodes, impairment{delay: 20 * time.Millisecond}) // The leader prefers the others.
		var failures []error
		for i := 0; i < 20 && len(failures) < 2; i++ {
			if err := w.checkPaymentIsSigned(w.wallets[0]); err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) != 1 || !slices.ContainsFunc(w.payments, func(p *payment) bool { return p.answer.Status == api.StatusFailed }) {
			w.fail("the errors are %v, expected one failed payment", failures)
		}
	})
}

// The first leader's links become slow, and then those of its successor. The other three operators stay healthy.
func TestTwoSlowLeadersInARowDelayNoPaymentBeyondTheLimit(t *testing.T) {
	t.Parallel()
	const seedCount = 100 // About one in eight is late, and any change of the protocol moves them.
	var violation error
	for seed := uint64(1); seed <= seedCount && violation == nil; seed++ {
		runScenario(t, seed, func(w *world) {
			s := newScenario(w)
			s.wallet = s.addWallet(1000 * paymentAmount)
			s.setLatency(35 * time.Millisecond)
			s.syncLatency = 20 * time.Millisecond
			s.runFor(time.Second)
			var degraded []*node
			for end := s.now + 3*time.Second; s.now < end; s.runFor(30 * time.Millisecond) {
				if leader := s.findLeader(0); leader != nil && len(degraded) < 2 && !slices.Contains(degraded, leader) {
					degraded = append(degraded, leader)
					slow := impairment{delay: maxDelay, orderedJitter: maxDelay}
					s.network.impair(degraded, s.nodes, slow)
					s.network.impair(s.nodes, degraded, slow)
				}
				start := s.now
				s.putPayment(s.newValidPayment(), func() {
					if wait := s.now - start; wait > history.MaxWait {
						violation = fmt.Errorf("a payment waited for %v", wait)
					}
				})
			}
			s.waitForCalls(completionTimeout)
		})
	}
	knownbug.ExpectFailure(t, violation)
}
