package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestSignerAbstainsIfTheAgentHasExpiredByItsClock(t *testing.T) {
	runScript(t, func(s *scenario) {
		expiry := time.UnixMilli(s.getUnixMilli()).Add(2 * time.Minute).UTC()
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.AgentExpiry = map[api.Key]time.Time{policy.Agents[0]: expiry} })
		s.waitForCalls(completionTimeout)
		s.nodes[0].isDishonest = true
		r, follower := s.startRogue(s.nodes[:1]), s.nodes[4]
		open := r.reserveValidPayment()
		for _, minutes := range []time.Duration{1, 3} {
			follower.clockOffset = minutes * time.Minute
			hasShare := r.obtainsShare(follower, open.ID, open.Evaluation.Index)
			r.require(hasShare == (minutes < 2), "hasShare = %v at a clock offset of %v, and the agent expires in 2 minutes", hasShare, follower.clockOffset)
		}
	})
}
