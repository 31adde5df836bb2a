package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// The halted replica's log has the highest term, so it wins any election that it enters. No other replica can follow it.
func TestHaltedReplicaDoesNotKeepTheOthersFromSigning(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet, s.monitor.references = s.addWallet(1000*paymentAmount), nil
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		halted, others := s.nodes[0], slices.Clone(s.nodes[1:])
		others[0].isDishonest, others[1].isDishonest = true, true
		clones := s.cloneNodes(others[:2])
		side := append(slices.Clone(clones), halted)
		s.connectSides(others, side)
		// The payment is only reserved, because opening it would make a certificate that halts the others too.
		for _, n := range side {
			n.rewrite = dropMessages[*peerproto.SignRequest]
		}
		submitCommand(halted.process.set, 0, s.signPayment(s.newValidPayment()), func(ledger.Outcome, error) {})
		s.runFor(time.Second)
		for range 3 {
			s.connectSides(others)
			s.connectSides(others, side)
		}
		for _, clone := range clones {
			clone.kill()
		}
		s.nodes = s.nodes[:len(s.nodes)-len(clones)]
		s.connectSides(s.nodes)
		s.require(halted.getStatus(0).IsHalted, "the replica of the other log is not halted")
		longest := s.measureLongestWait(2 * time.Second)
		s.require(longest < history.MaxWait && s.findLeader(0) != halted, "the longest wait is %v, and node %v leads", longest, s.findLeader(0).id)

		s.findLeader(0).kill()
		longest = s.measureLongestWait(2 * time.Second)
		s.require(longest < history.MaxWait, "the longest wait after the leader's crash is %v", longest)
	})
}
