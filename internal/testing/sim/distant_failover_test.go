package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestSilentLeaderDelaysNoPaymentBeyondTheLimitAtLongRoundTrips(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenario(w)
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.tuning.NoncePoolSize = 64 // As in production, the pool outlasts the backlog of a failover.
		s.killAll()
		s.healAll()
		s.slowDown(210*time.Millisecond, time.Millisecond) // The mean is 200 ms.
		s.runFor(10*time.Second + s.drawDuration(time.Second))
		s.schedule(2*time.Second+s.drawDuration(100*time.Millisecond), s.findLeader(0).cutPower)
		s.requireSigning(5*time.Second, 2*time.Second)
	})
}

// The leader fails just before it would propose the seal.
func TestSilentLeaderDelaysNoBasePaymentBeyondTheLimitAtLongRoundTrips(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var delay error
	for seed := uint64(1); seed <= 8 && delay == nil; seed++ { // The election's timeouts are random.
		runScenario(t, seed, func(w *world) {
			w.startBaseCluster(api.ChainBase)
			w.slowDown(210*time.Millisecond, time.Millisecond)
			w.runFor(10 * time.Second)
			w.schedule(450*time.Millisecond, w.findLeader(0).cutPower)
			delay = w.checkPaymentIsSigned(w.wallets[0])
			w.waitForCalls(time.Second)
		})
	}
	knownbug.ExpectFailure(t, delay)
}

// A busy follower finds the leader's last heartbeat and the end of its connection in one pass.
func TestHeartbeatBeforeADisconnectDoesNotRenewTheLeadersLease(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader, followers := s.nodes[0], s.nodes[1:]
		for _, n := range followers {
			n.process.passDelay = 100 * time.Millisecond
		}
		s.runFor(80 * time.Millisecond)
		leader.kill()
		s.runFor(60 * time.Millisecond)
		for _, n := range followers {
			s.require(n.getStatus(0).Leader != leader.id, "node %v follows node %v, whose connection has closed", n.id, leader.id)
		}
	})
}
