package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func (s *scenario) stopStores() {
	for _, n := range s.nodes {
		n.storage.segments.ReadErr, n.storage.segments.WriteErr = errStoreDown, errStoreDown
	}
}

func (s *scenario) restartStores() {
	for _, n := range s.nodes {
		n.storage.segments.ReadErr, n.storage.segments.WriteErr = nil, nil
	}
}

func (s *scenario) expectDuplicateToDelayNoPayment(old *payment) {
	duplicate := s.submitOnce(old, "duplicate")
	s.runFor(time.Second)
	s.require(duplicate.payment != nil && duplicate.payment.Reason.Code == api.ReasonDuplicateTransaction, "the duplicate got %+v", duplicate)
	s.pay(s.newValidPayment(), api.StatusSigned)
	s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
	s.restartStores()
	s.monitor.checkStates()
}

func TestFollowersReadTheLeadersCacheWhileTheStoresAreDown(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		s.submitOnce(old, old.requestID)
		s.runFor(time.Second)
		s.stopStores()
		s.expectDuplicateToDelayNoPayment(old)
	})
}

func TestFollowersReadTheLeadersStateWhileTheStoresAreDown(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * dailyCap)
		s.findLeader(0).storage.segments.WriteErr = errStoreDown
		old := s.newValidPayment()
		s.pay(old, api.StatusSigned)
		s.extendLog(s.nodes[:1], s.nodes[0].getStatus(0).Applied+20)
		s.runFor(7 * time.Second)
		s.stopStores()
		s.expectDuplicateToDelayNoPayment(old)
	})
}

func TestShardSignsAfterTheOnlyReaderOfAnOldPaymentCrashes(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		s.submitOnce(old, old.requestID)
		s.runFor(time.Second)
		s.stopStores()
		leader := s.findLeader(0)
		follower := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader })]
		leader.rewrite = dropMessages[*peerproto.SegmentReply]
		s.submitOnce(old, "duplicate")
		s.runFor(200 * time.Millisecond)
		commit, start := follower.getStatus(0).Commit, s.getTime()
		leader.stopCleanly()
		leader.start()
		leader.rewrite = nil
		s.runFor(10 * time.Second)
		var violation error
		if applied := follower.getStatus(0).Applied; applied < commit {
			violation = fmt.Errorf("a follower has applied %d of %d entries, because only the leader had an old payment in memory", applied, commit)
		}
		knownbug.ExpectFailure(t, violation)
		s.restartStores()
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		s.endOutage(cluster.AllOperators, start)
	})
}
