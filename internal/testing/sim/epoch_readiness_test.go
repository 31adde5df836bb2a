package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Operators 1 and 2 are rebuilt, and cannot copy their segments.
func TestReplacementWaitsForThreeContinuingCopiesOfTheHistory(t *testing.T) {
	t.Parallel()
	for _, isDepartingDown := range []bool{false, true} {
		runScenario(t, 1, func(w *world) {
			s := newScenarioWithSiblings(w, 0)
			s.signOldPayment()
			for _, n := range s.nodes[:2] {
				n.rewrite = dropMessages[*peerproto.SegmentRequest]
				s.rebuildNode(n)
				s.require(!n.hasAllSegments(), "node %v has its segments", n.id)
			}
			if isDepartingDown {
				s.nodes[4].kill()
			}
			s.requireNoCertificate("rrrrn")
			s.nodes[0].rewrite = nil
			s.waitForSwitch(1)
		})
	}
}

func TestSegmentThatNoOperatorHasPreventsNoReplacement(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.signOldPayment()
		s.killAll()
		for _, n := range s.nodes {
			n.storage.segments.DeleteAll()
		}
		s.healAll()
		s.startEpoch("rrrrn")
	})
}

func TestOperatorThatAttestedOfflineAttestsNoCompetitor(t *testing.T) {
	runScript(t, func(s *scenario) {
		attested := s.draftProposal(s.credentials.manifest, "rrrrr")
		for _, n := range s.nodes[:2] {
			mustSucceed(n.RecordAttestation(attested.Manifest))
		}
		for _, n := range s.nodes[:2] {
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message *peerproto.EpochAttestations) {
				s.require(s.findNewestChain().GetNewest().Epoch > 0 || !message.Attesters.Contains(n.id.Operator()), "node %v has attested two manifests", n.id)
			})
		}
		s.nodes[2].rewrite = dropMessages[*peerproto.EpochAttestations] // Only this node can then collect three attestations.
		s.startEpoch("rrrrr")
		for _, n := range s.nodes[:2] {
			s.require(n.attested == attested.Manifest, "node %v has recorded another manifest", n.id)
		}
		s.require(s.nodes[3].RecordAttestation(attested.Manifest) != nil, "node 4.1 has not recorded its attestation")
	})
}

func TestCompetitorOfThreeOfflineAttestationsIsNotSelected(t *testing.T) {
	runScript(t, func(s *scenario) {
		attested := s.draftProposal(s.credentials.manifest, "rrrrr")
		for _, n := range s.nodes[:3] {
			mustSucceed(n.RecordAttestation(attested.Manifest))
		}
		s.requireNoCertificate("rrrrr")
		s.submitProposal(attested)
		s.waitForSwitch(1)
	})
}

func TestEpochRetiresAlthoughOneOperatorWithholdsItsAcceptances(t *testing.T) {
	runScript(t, func(s *scenario) {
		withholding := s.nodes[4]
		s.forceLeader(s.nodes[4:], func() bool { return s.findLeader(0) != nil && s.findLeader(0) != withholding })
		withholding.rewrite = dropMessages[*peerproto.KeyProposal]
		s.startEpoch("rrrrr")
		s.runFor(10 * time.Second)
		var violation error
		if oldest := s.monitor.references[0].ledger.GetEpochStatus().OldestEpoch; oldest == 0 {
			violation = fmt.Errorf("the shard still needs key epoch %d", oldest)
		}
		knownbug.ExpectFailure(t, violation)
		s.startEpoch("rrrrn")
		s.waitForRetirement()
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}
