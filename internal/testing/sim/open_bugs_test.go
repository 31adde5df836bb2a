package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkSignatureIsStored returns an error if a linearizable read does not show p as signed.
func (s *scenario) checkSignatureIsStored(p *payment) (violation error) {
	s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		outcome.Payment, err = state.GetPayment(s.credentials.agent.key, p.wallet.business.name, p.wallet.name, p.requestID, now)
		return outcome, err
	}, func(answer response) {
		if answer.Payment == nil || answer.Payment.Status != api.StatusSigned {
			violation = fmt.Errorf("a signed payment reads as %+v with problem %w", answer.Payment, answer.Problem)
		}
	})
	s.waitForCalls(completionTimeout)
	return violation
}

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

// payOnFirstThreeNodes returns a signed payment that operators 4 and 5 lack, and stops the other three.
func (s *scenario) payOnFirstThreeNodes() *payment {
	s.network.partition(s.nodes[:3], s.nodes[3:])
	p := s.newValidPayment()
	s.pay(p, api.StatusSigned)
	for _, n := range s.nodes[:3] {
		n.kill()
	}
	s.runFor(2 * deadLinkTimeout)
	s.network.heal()
	s.monitor.references = nil
	return p
}

func TestRecoveryKeepsEveryReturnedSignature(t *testing.T) {
	runScript(t, func(s *scenario) {
		p := s.payOnFirstThreeNodes()
		s.recoverFromLoss(4, s.nodes[:3]...)
		s.healOperators(cluster.AllOperators)
		s.waitForRecovery(cluster.AllOperators)
		knownbug.ExpectFailure(t, s.checkSignatureIsStored(p))
	})
}

func TestUndetectedRollbacksLoseNoPayment(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restoredCount int
		trust         disk.Trust
	}{"two images with anchors": {2, disk.TrustUnproven}, "false vouch": {1, disk.TrustProven}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				images := []diskImage{s.nodes[0].storage.disks.clone(), s.nodes[1].storage.disks.clone()}
				p := s.payOnFirstThreeNodes()
				for i, n := range s.nodes[:test.restoredCount] {
					n.storage.disks, n.storage.trust = images[i], test.trust
					n.start()
				}
				var violation error
				if s.runFor(recoveryTimeout); s.findLeader(0) != nil {
					violation = s.checkSignatureIsStored(p)
				}
				knownbug.ExpectFailure(t, violation)
			})
		})
	}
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

// The simulation has no CPU time, so this shows only the admission limit that a signer without stock causes.
func TestThreeOperatorsKeepTheBaseRateAfterARestart(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startThreeBaseSigners()
		checkUnlimited := func() error {
			w.signPayments(1)
			if limit := w.findLeader(0).process.set.GetPaymentLimit(api.ChainBase); limit < math.MaxInt {
				return fmt.Errorf("the leader admits only %d Base payments at a time", limit)
			}
			return nil
		}
		mustSucceed(checkUnlimited())
		followers[0].kill()
		followers[0].start()
		w.runFor(recoveryTimeout)
		knownbug.ExpectFailure(t, checkUnlimited())
	})
}

func TestLeaderThatIgnoresRequestsIsReplaced(t *testing.T) {
	runRogue(t, func(r *rogue) { knownbug.ExpectFailure(t, r.checkPaymentIsSigned(r.wallet)) })
}

func TestSignerOfBadECDSASharesFailsOnlyOnePayment(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startBaseCluster(api.ChainBase)
		followers[0].isDishonest = true
		followers[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) { reply.Masked[16] ^= 1 })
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
	const seedCount = 8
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
