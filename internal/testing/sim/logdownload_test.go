package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// rebuildThreeNodes leaves only operators 4 and 5 with the start of the log, in their archives.
func (s *scenario) rebuildThreeNodes() (rebuilt []*node, first *payment) {
	s.wallet = s.addWallet(100 * paymentAmount)
	first = s.newValidPayment()
	s.pay(first, api.StatusSigned)
	for _, n := range s.nodes[:3] {
		s.rebuildFromCheckpoint(n)
	}
	s.pay(s.newValidPayment(), api.StatusSigned)
	s.runFor(10 * time.Second)
	for _, n := range s.nodes[3:] {
		s.archiveBeyond(n, s.nodes[0].getStatus(0).BaseIndex)
	}
	return s.nodes[:3], first
}

func isDamaged(n *node) bool { return n.getStatus(0).IsDamaged }

func TestThreeRestartedNodesReplayTheArchivesOfAnHonestPeer(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		damaged, first := s.rebuildThreeNodes()
		if s.drawPercent(50) {
			s.pay(s.newValidPayment(), api.StatusSigned)
			for _, n := range damaged {
				s.archiveBeyond(n, n.getStatus(0).BaseIndex)
			}
		}
		start := s.getTime()
		omitEntries := rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.LogReply) { clear(reply.Payloads) })
		s.nodes[3].rewrite, s.nodes[4].rewrite = omitEntries, omitEntries
		for _, n := range damaged {
			n.stopCleanly()
			n.storage.disks[0].DamageState(allKeys)
		}
		for _, n := range damaged {
			n.start()
		}
		s.runFor(20 * time.Second)
		s.require(!slices.ContainsFunc(damaged, func(n *node) bool { return !isDamaged(n) }), "a state was computed from false entries")
		s.nodes[4].rewrite = nil
		s.waitUntil(10*time.Minute, "no state is damaged", func() bool { return !slices.ContainsFunc(damaged, isDamaged) })
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
		s.endOutage(cluster.AllOperators, start)
		s.requireSameSignature(first)
		s.finish()
	})
}

// The replicas have no signed head, as after an earlier release's archiving, and are damaged before their first start.
func TestThreeDamagedStatesWithoutAHeadAfterTheirBaseAreRepaired(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		damaged, _ := s.rebuildThreeNodes()
		for _, n := range damaged {
			n.stopCleanly()
			stored := n.storage.disks[0]
			metadata, hostState := must(stored.Log().Load()).Metadata, must(replica.InspectLog(stored.Log())).HostState
			synchronousLog{stored.Log(), stored}.Append(disk.LogWrite{Metadata: metadata[:len(metadata)-len(hostState)]}, mustSucceed)
			stored.DamageState(allKeys)
		}
		for _, n := range damaged {
			n.start()
		}
		s.runFor(2 * time.Minute)
		var violation error
		if slices.ContainsFunc(damaged, isDamaged) {
			violation = errors.New("three states stay damaged, although two operators have the whole log")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
