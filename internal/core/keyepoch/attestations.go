package keyepoch

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// attestations holds the valid attestations of the log's selection: of its manifest while that has no
// certificate, and then of the entry with the certificate.
type attestations struct {
	selected  *cluster.Proposal
	collected peerproto.EpochAttestations
}

func (s *Switcher) isCertified() bool {
	return s.config.Ledger.GetCertifiedManifests() != s.config.Ledger.GetManifests()
}

// followSelection reports whether the selection has changed.
func (s *Switcher) followSelection() bool {
	selected, statement := s.config.Ledger.GetSelectedSuccessor()
	if statement == s.collected.Statement {
		return false
	}
	s.attestations = attestations{selected, peerproto.EpochAttestations{Statement: statement}}
	return true
}

func (s *Switcher) getEligibleAttesters() cluster.OperatorSet {
	if !s.isCertified() {
		return cluster.AllOperators
	}
	return s.selected.Manifest.SelectSlots(cluster.SlotRotated, cluster.SlotCarried)
}

// attest sends all collected attestations, so that the leader has those for which a follower would reject it.
func (s *Switcher) attest() {
	host, self := s.config.Host, s.config.KeyFiles.GetOperator()
	if s.collected.Attesters != 0 {
		host.Broadcast(new(s.collected))
	}
	if s.selected == nil || !(s.getEligibleAttesters() &^ s.collected.Attesters).Contains(self) {
		return
	}
	// A shard that switches needs three voters with their new keys.
	if s.isCertified() && s.config.KeyFiles.FindKeyFile(s.selected.Manifest) == nil {
		return
	}
	predecessor := s.config.Ledger.GetManifest()
	// A log that was restored from a backup can select another successor than the activated one.
	//guard:reject K2 sim.TestActivatedNodeAttestsNoOtherProposal
	if !s.isCertified() && host.GetCredentials().Manifests.GetNewest().Epoch > predecessor.Epoch {
		return
	}
	identity := host.GetCredentials().FindIdentity(predecessor.Epoch)
	if identity == nil {
		return
	}
	own := &peerproto.EpochAttestations{Statement: s.collected.Statement, Attesters: cluster.NewOperatorSet(self)}
	isCertified, successor := s.isCertified(), s.selected.Manifest
	if isCertified {
		own.Signatures[self-1] = own.Statement.Sign(predecessor, identity)
	} else {
		own.Signatures[self-1] = cluster.SignAttestation(successor, identity)
	}
	host.ReleaseAfterForkCheck(own.Statement.Index, func() {
		//guard:reject K2 sim.TestOperatorThatAttestedOfflineAttestsNoCompetitor only=RecordAttestation
		if !isCertified && s.config.Attestations.RecordAttestation(successor) != nil {
			return
		}
		host.Broadcast(own)
		s.HandleAttestations(own)
	})
}

// HandleAttestations takes a message from any peer.
func (s *Switcher) HandleAttestations(message *peerproto.EpochAttestations) {
	if _, statement := s.config.Ledger.GetSelectedSuccessor(); s.selected == nil || statement != s.collected.Statement || message.Statement != statement {
		return
	}
	previous := s.collected.Attesters
	for operator := range (message.Attesters & s.getEligibleAttesters() &^ previous).All() {
		//guard:reject K2 sim.TestForgedAttestationDelaysNoSwitch
		if !s.verifyAttestation(operator, message.Signatures[operator-1]) {
			break
		}
		s.collected.Attesters, s.collected.Signatures[operator-1] = s.collected.Attesters.With(operator), message.Signatures[operator-1]
	}
	if s.isCertified() || s.collected.Attesters == previous || s.collected.Attesters.Len() < cluster.Threshold {
		return
	}
	certificate := cluster.Certificate{Proposal: *s.selected, Attesters: s.collected.Attesters, Attestations: s.collected.Signatures}
	if extended, err := s.config.Ledger.GetManifests().Extend(certificate.Encode()); err == nil {
		s.config.Host.Activate(extended)
	}
}

func (s *Switcher) verifyAttestation(operator cluster.Operator, signature [64]byte) bool {
	if s.isCertified() {
		return s.collected.Statement.Verify(s.config.Ledger.GetManifest(), operator, signature)
	}
	return cluster.VerifyAttestation(s.config.Ledger.GetManifest(), s.selected.Manifest, operator, signature)
}
