package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// measureWaitBehindABadLink returns the longest wait while one operator is down. The leader's link is too good for an
// election timeout, so only its own assessment ends its term.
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

// This bounds only the rate of late seeds. TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit requires the limit for each.
func TestLeaderWithABadLinkDelaysPaymentsInAtMostThreeOf150Seeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const maxLateCount = 3
	var lateWaits []time.Duration
	for seed := range limitUnderRace(150) {
		runScenario(t, seed, func(w *world) {
			if longest := measureWaitBehindABadLink(w); longest > history.MaxWait {
				lateWaits = append(lateWaits, longest)
			}
		})
	}
	if len(lateWaits) > maxLateCount {
		t.Errorf("%d seeds had the late answers %v, expected at most %d", len(lateWaits), lateWaits, maxLateCount)
	}
}

// Retransmissions in a row make one or two seeds in 100 late. The test ends at the first, because any change of the protocol moves them.
func TestLeaderWithABadLinkDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if isRaceBuild {
		t.Skip("the search takes over 10 minutes under the race detector, which checks this scenario in the test above")
	}
	var violation error
	for seed := uint64(0); seed < 600 && violation == nil; seed++ {
		runScenario(t, seed, func(w *world) {
			if longest := measureWaitBehindABadLink(w); longest > history.MaxWait {
				violation = fmt.Errorf("a payment of seed %d waited %v, expected at most %v", seed, longest, history.MaxWait)
			}
		})
	}
	knownbug.ExpectFailure(t, violation)
}
