package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// schedulePayments sends a payment every 4 ms for 400 ms, so that some are at each step when a switch is applied.
func (w *world) schedulePayments(paying *wallet, toleratedReason api.ReasonCode) (payments []*payment) {
	for i := range 100 {
		p := w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1, ToleratedReason: toleratedReason})
		payments = append(payments, p)
		w.schedule(time.Duration(4*i)*time.Millisecond, func() { w.putPayment(p, nil) })
	}
	return payments
}

func (w *world) requireStatuses(payments []*payment, expected ...api.Status) {
	w.runFor(history.MaxWait)
	for _, p := range payments {
		if p.answer == nil || !slices.Contains(expected, p.answer.Status) {
			w.fail("payment %s has the answer %+v, expected a status in %v", p.requestID, p.answer, expected)
		}
	}
}

func TestPaymentsAreSignedThroughoutARefresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, id := range []api.Chain{api.ChainSolana, api.ChainBase} {
		t.Run(id.String(), func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				_, followers := w.startBaseCluster(id)
				payments := w.schedulePayments(w.wallets[0], "")
				w.startEpoch("rrrrr")
				w.requireStatuses(payments, api.StatusSigned)
				w.waitForRetirement()
				followers[0].kill()
				followers[1].kill()
				w.signPayments(1)
			})
		})
	}
}

func TestObjectionOutlivesASwitch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("lost", func(t *testing.T) {
		runWithDenyRule(t, func(s *objectionScenario) {
			s.waitForObjection(func(*packet) bool { return false })
			s.leader.rewrite = dropMessages[*peerproto.SignRequest]
			s.startEpoch("rrrrr")
			s.objector.rewrite = nil
			s.requireStatuses([]*payment{s.payment}, api.StatusRefused)
		})
	})
	t.Run("proposed", func(t *testing.T) {
		runWithDenyRule(t, func(s *objectionScenario) {
			payments := s.schedulePayments(s.wallet, "")
			s.payment = payments[0]
			s.runFor(50 * time.Millisecond)
			s.startEpoch("rrrrr")
			s.requireStatuses(payments, api.StatusRefused)
		})
	})
}

// Only some delays of the switch leave a payment with signed shares of the previous epoch.
func TestFailureOutlivesASwitch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for delay := time.Duration(0); delay <= 300*time.Millisecond; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				leader, followers := w.startBaseCluster(api.ChainBase)
				for _, n := range followers { // Every seal is bad, and on Base nobody can be banned for that.
					n.isDishonest, n.rewrite = true, rewriteMemberReplies(func(reply *peerproto.MemberReply) { reply.Masked[16] ^= 1 << n.id.Operator() })
				}
				payments := w.schedulePayments(w.wallets[0], api.ReasonBadShare)
				w.runFor(delay)
				w.startEpoch("rrrrr")
				w.requireStatuses(payments, api.StatusFailed)
				if (&scenario{world: w}).hasAlarm(alarm.ForgedRecord, leader) {
					w.fail("a failure from before the switch raised an alarm")
				}
			})
		})
	}
}

func TestSealOfARetiredEpochOpensOrFails(t *testing.T) {
	for expected, dishonestCount := range map[api.Status]int{api.StatusSigned: 1, api.StatusFailed: 2} {
		t.Run(string(expected), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				for _, n := range s.nodes {
					n.rewrite = dropMessages[*peerproto.MaskShares]
				}
				p := s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1, ToleratedReason: api.ReasonBadShare})
				s.putPayment(p, nil)
				s.waitUntil(time.Second, "the payment is sealed", func() bool { return len(s.monitor.references[0].seals) == 1 })
				s.startEpoch("rrrrn")
				s.waitForRetirement()
				for _, n := range s.nodes {
					n.rewrite = nil
				}
				for _, n := range s.nodes[1:][:dishonestCount] {
					n.isDishonest, n.rewrite = true, rewriteMembers(func(*peerproto.MemberReply) {}, func(share *peerproto.MaskShare) {
						committed, operator := s.monitor.references[0], n.id.Operator()
						manifest := committed.ledger.GetManifest()
						share.Share[operator] ^= 1
						identity := s.credentials.keyFiles[operator-1].FindKeyFile(manifest).Identity
						share.Sum, share.Signature = nil, new(logformat.SignMaskShareAndVote(manifest, identity, committed.seals[share.Payment], share.Share, logformat.Sum{}))
					})
				}
				s.requireStatuses([]*payment{p}, expected)
			})
		})
	}
}

// Without contributions, any correlation pool that remains is from before the epoch.
func TestCorrelationPoolEndsWithItsKeyEpoch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, _ := w.startClusterWithPool(api.ChainBase, 64*supply.BatchBytes)
		w.waitUntil(setupTimeout, "the leader has pooled correlations", func() bool { return leader.process.set.GetCorrelationPoolStatus().Bytes > 0 })
		w.blockContributions()
		initialBytes := leader.process.set.GetCorrelationPoolStatus().Bytes
		w.startEpoch("rrrrr")
		w.waitForRetirement()
		keptBytes := leader.process.set.GetCorrelationPoolStatus().Bytes
		w.signPayments(1)
		if w.runFor(time.Second); keptBytes != initialBytes || leader.process.set.GetCorrelationPoolStatus().Bytes != initialBytes/2 {
			w.fail("of %d bytes, the leader kept %d, and %d after a round with new shares; expected it to drop only the correlation pool for the round's signers",
				initialBytes, keptBytes, leader.process.set.GetCorrelationPoolStatus().Bytes)
		}
	})
}

func TestCorrelationPoolServesUntilTheNewcomerStarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, _ := w.startClusterWithPool(api.ChainBase, 64*supply.BatchBytes)
		w.waitUntil(setupTimeout, "the leader has pooled correlations", func() bool { return leader.process.set.GetCorrelationPoolStatus().Bytes > 0 })
		initialBytes := leader.process.set.GetCorrelationPoolStatus().Bytes
		w.startEpoch("rrrrv")
		committed := w.monitor.references[0].ledger
		w.waitUntil(epochTimeout, "four operators hold new shares", func() bool {
			retained := committed.ListRetainedBatches(committed.FindKeySummary(1))
			return len(retained) == 2 && retained[1].Confirmed.Len() == 4 && committed.GetEpochStatus().SeedHolders.Len() == 4
		})
		w.signPayments(1)
		if w.runFor(time.Second); leader.process.set.GetCorrelationPoolStatus().Bytes < initialBytes {
			w.fail("one payment left %d of the pool's %d bytes", leader.process.set.GetCorrelationPoolStatus().Bytes, initialBytes)
		}
	})
}

func TestNewcomerSignsInTheSlotOfABannedOperator(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes[:4] {
			n.kill()
			n.bans = cluster.NewOperatorSet(5)
			s.healAll()
		}
		s.startEpoch("rrrrn")
		s.waitForRetirement()
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}
