package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// measureWaitBehindABadLink returns the longest wait while one operator is down. The leader's link is too good for an
// election timeout, so only the measured round trips end its term.
func measureWaitBehindABadLink(w *world) (longest time.Duration) {
	s := newScenario(w)
	s.wallet = s.addWallet(1000 * paymentAmount)
	s.tuning.NoncePoolSize = 64 // As in production, the pool outlasts the backlog of a failover.
	s.killAll()
	s.healAll()
	s.latency = 35 * time.Millisecond
	s.runFor(8 * time.Second)
	s.syncLatency = 20 * time.Millisecond
	s.runFor(time.Second + s.drawDuration(time.Second))
	leader := s.findLeader(0)
	drawItem(w, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader })...).cutPower()
	s.runFor(s.drawDuration(500 * time.Millisecond))
	badLink := impairment{delay: 60 * time.Millisecond, orderedJitter: 60 * time.Millisecond, retransmissionPercent: 5}
	s.network.impair([]*node{leader}, s.nodes, badLink)
	s.network.impair(s.nodes, []*node{leader}, badLink)
	for end := s.now + 3*time.Second; s.now < end; s.runFor(50 * time.Millisecond) {
		start, p := s.now, s.newValidPayment()
		s.putPayment(p, func() {
			s.require(p.answer.Status == api.StatusSigned, "payment is %s, expected signed", p.answer.Status)
			longest = max(longest, s.now-start)
		})
	}
	s.waitForCalls(completionTimeout)
	return longest
}

// Only several retransmissions in a row come near the limit, so this takes many seeds.
func TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range limitUnderRace(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				if longest := measureWaitBehindABadLink(w); longest > history.MaxWait {
					w.fail("a payment waited %v, expected at most %v", longest, history.MaxWait)
				}
			})
		})
	}
}
