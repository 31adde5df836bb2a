package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

func (s *scenario) setAgentLifetime(lifetime time.Duration) {
	expiry := time.UnixMilli(s.getUnixMilli()).Add(lifetime).UTC()
	s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.AgentExpiry = map[api.Key]time.Time{policy.Agents[0]: expiry} })
	s.waitForCalls(completionTimeout)
}

// The three operators have never agreed on the time, so log time follows the slow clock.
func TestSignerAbstainsIfTheAgentHasExpiredByItsClock(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setAgentLifetime(11 * time.Minute) // The outage takes 10.
		s.nodes[0].clockOffset, s.nodes[1].clockOffset = 2*time.Minute, 2*time.Minute
		s.restartAfterOutage(s.nodes[:cluster.Threshold])
		attempt := s.submitOnce(s.newValidPayment(), "expired")
		s.runFor(5 * time.Second)
		s.require(!attempt.isDone && s.getLogTimeError().Abs() < 10*time.Second, "the payment got %+v, expected it to wait for signers", attempt)
	})
}

func TestOneFastClockAmongThreeStopsNoUnexpiredAgent(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setAgentLifetime(20 * time.Second)
		s.nodes[2].clockOffset = time.Minute
		s.runFor(time.Second)
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(2 * time.Second)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}

// The leader lets log time stand still.
func TestSignerAbstainsIfTheAgentHasExpiredByTheConfirmedTime(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setAgentLifetime(2 * time.Minute)
		s.nodes[0].isDishonest = true
		r, follower := s.startRogue(s.nodes[:1]), s.nodes[4]
		open := r.reserveValidPayment()
		for _, minutes := range []time.Duration{1, 3} {
			for _, n := range s.nodes {
				n.clockOffset = minutes * time.Minute
			}
			s.runFor(2 * peers.StatusInterval)
			hasShare := r.obtainsShare(follower, open.ID, open.Evaluation.Index)
			r.require(hasShare == (minutes < 2), "hasShare = %v at a clock offset of %v, and the agent expires in 2 minutes", hasShare, follower.clockOffset)
		}
	})
}
