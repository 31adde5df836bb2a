package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// slowDown sets all round trips, and makes each write take from one to two times syncDuration, as it does
// when it waits for the sync in progress.
func (w *world) slowDown(roundTrip, syncDuration time.Duration) {
	// The network adds up to an eighth to each delay.
	w.latency, w.syncLatency = roundTrip*4/9, syncDuration
	for _, n := range w.nodes {
		n.storage.syncDelay = syncDuration
	}
}

// requireSigning sends 10 payments a second for duration, all of which must be signed within limit. It returns the
// number of terms that began meanwhile.
func (s *scenario) requireSigning(duration, limit time.Duration) (termCount uint64) {
	getTerm := func() (term uint64) {
		for _, n := range s.nodes {
			term = max(term, n.getStatus(0).Term)
		}
		return term
	}
	firstTerm := getTerm()
	for end := s.now + duration; s.now < end; s.runFor(100 * time.Millisecond) {
		start, p := s.now, s.newValidPayment()
		s.putPayment(p, func() {
			s.require(p.answer.Status == api.StatusSigned && s.now-start <= limit, "payment is %s after %v, expected signed within %v", p.answer.Status, s.now-start, limit)
		})
	}
	s.waitForCalls(limit)
	return getTerm() - firstTerm
}

func TestSlowClusterKeepsItsLeaderAndSigns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct{ roundTrip, syncDuration, maxWait time.Duration }{
		{300 * time.Millisecond, time.Millisecond, 2 * time.Second},
		{2 * time.Millisecond, 150 * time.Millisecond, 2 * time.Second},
		{2 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second},
		{300 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second},
		// These round trips exceed the lifetime of a vote.
		{500 * time.Millisecond, time.Millisecond, 5 * time.Second},
		{900 * time.Millisecond, time.Millisecond, 10 * time.Second},
	} {
		t.Run(fmt.Sprint(test.roundTrip, test.syncDuration), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.slowDown(test.roundTrip, test.syncDuration)
				for crashCount := range 3 {
					if crashCount > 0 {
						s.findLeader(0).kill()
					}
					s.requireSigning(3*time.Second, 2*test.maxWait)
					// Placement may move the leadership once.
					termCount := s.requireSigning(10*time.Second, test.maxWait)
					s.require(termCount <= 1, "%d terms began without a fault", termCount)
				}
			})
		})
	}
}

// No call can finish within the time of P5 here, so the whole run counts as an outage.
func TestRandomFaultsInSlowClusters(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+3)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				w.createCluster(w.drawSettings())
				start := w.getTime()
				traffic := w.startWorkload()
				w.slowDown(w.drawDuration(300*time.Millisecond), w.drawDuration(500*time.Millisecond))
				f := w.newInjector(cluster.AllOperators)
				for range 4 {
					f.injectFaults(2 * time.Second)
					f.runTrackingDamage(w.drawDuration(3 * time.Second))
				}
				traffic.isStopped = true
				w.healOperators(cluster.AllOperators)
				w.waitUntil(time.Minute, "every payment is final", w.arePaymentsFinal)
				w.slowDown(2*time.Millisecond, time.Millisecond)
				w.waitForCompletion()
				w.healAll()
				w.history.RecordOutage(start, w.getTime())
				w.finishRun()
			})
		})
	}
}

// Without enough CPU, the goroutines that read from peers wait long for their turn, while the ticks go on.
func TestLeaderStaysWhileAllMessagesArriveInBursts(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		var termCount uint64
		for jitter := 100 * time.Millisecond; jitter <= 600*time.Millisecond; jitter += 100 * time.Millisecond {
			s.network.impair(s.nodes, s.nodes, impairment{orderedJitter: jitter})
			termCount += s.requireSigning(3*time.Second, 10*time.Second)
		}
		s.require(termCount == 0, "%d terms began without a fault", termCount)
	})
}

// Every 10 s, TCP BBR sends nothing until the data in flight is acknowledged, and then four packets in a round trip.
func TestLeaderStaysWhileLinksStallForTwoRoundTrips(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.slowDown(roundTrip, time.Millisecond)
				s.runFor(20 * time.Second)
				var termCount uint64
				for range 4 {
					s.network.impair(s.nodes, s.nodes, impairment{delay: 2 * roundTrip})
					s.schedule(40*time.Millisecond, s.network.heal) // Later messages wait behind the delayed ones.
					termCount += s.requireSigning(5*time.Second, 20*time.Second)
				}
				s.require(termCount == 0, "%d terms began without a fault", termCount)
			})
		})
	}
}

// Round trips vary between 180 and 600 ms, and each quorum needs all three running voters.
func TestThreeVotersElectALeaderWhileRoundTripsVary(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenario(w)
		s.slowDown(200*time.Millisecond, 50*time.Millisecond)
		s.network.impair(s.nodes, s.nodes, impairment{orderedJitter: 200 * time.Millisecond})
		s.runFor(6 * time.Second)
		for _, n := range s.nodes[1:] {
			n.kill()
		}
		s.runFor(time.Second)
		s.nodes[1].start()
		s.nodes[2].start()
		s.waitUntil(8*time.Second, "a leader has committed an entry", func() bool { return s.findLeader(0) != nil })
		s.putPayment(s.newValidPayment(), nil)
		s.waitForCalls(8 * time.Second)
	})
}

func TestElectionWhileRoundTripsExceedASecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.setLatency(750 * time.Millisecond)
		s.nodes[0].kill()
		violation := errors.New("four operators elected no leader in 30 s at a round trip of 1.5 s")
		for end := s.now + 30*time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
			if s.findLeader(0) != nil {
				violation = nil
			}
		}
		mustSucceed(violation)
		s.requireSigning(5*time.Second, 30*time.Second)
		term := s.findLeader(0).getStatus(0).Term
		s.runFor(30 * time.Second)
		s.require(s.findLeader(0) != nil && s.findLeader(0).getStatus(0).Term == term, "the leader of term %d did not stay", term)
	})
}
