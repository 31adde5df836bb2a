package shard

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// GetCredentials returns the chain of manifests that the node has activated, with its identity there.
func (s *Set) GetCredentials() *secrets.Credentials { return s.credentials.Load() }

// Activate makes manifests the node's chain if it extends that, and takes up a key file that was missing. It returns
// once the chain is durable.
func (s *Set) Activate(manifests *cluster.ManifestChain) {
	s.links.mutex.Lock()
	defer s.links.mutex.Unlock()
	previous := s.GetCredentials()
	_, conflict := previous.Manifests.Merge(manifests)
	//guard:reject K2 sim.TestNodeActivatesOneSuccessor
	if conflict != nil {
		s.Alarms.Raise(alarm.ManifestConflict, 0, conflict.Error())
		return
	}
	isNewEpoch := manifests.GetNewest().Epoch > previous.Manifests.GetNewest().Epoch
	var saveErr error
	if isNewEpoch {
		//guard:effect K2 sim.TestNodeActivatesOneSuccessor
		saveErr = s.config.SaveManifests(manifests)
	} else {
		manifests = previous.Manifests
	}
	next := previous.Extend(manifests)
	if saveErr != nil || !isNewEpoch && next.Manifest == previous.Manifest {
		return
	}
	if isNewEpoch {
		s.demoteLinks(manifests)
		s.resetSigning(manifests)
	}
	// The certificate thus precedes, on each link, every statement that needs it.
	s.config.Network.SetCredentials(next)
	if next.IsCurrent() { // Links remain only if they waited for the key file.
		for _, link := range s.links.bulk {
			s.signer.HandleBulkConnect(link)
		}
	}
	s.credentials.Store(next)
	if isNewEpoch {
		s.connect(s.getLoopbackLink())
	}
	s.config.Logger.Info("activated a key epoch", "epoch", manifests.GetNewest().Epoch, "manifest", manifests.GetNewestHash(),
		"has_key_file", next.IsCurrent(), "has_departed", next.HasDeparted())
}

// resetSigning needs the signer to have no link.
func (s *Set) resetSigning(manifests *cluster.ManifestChain) {
	s.config.Bans.SetManifests(manifests)
	s.signer.DiscardPrecomputation(manifests.GetNewest().Epoch)
}

func (s *Set) getLoopbackLink() peers.Link {
	epoch := s.GetCredentials().Manifests.GetNewest().Epoch
	return peers.Link{Peer: s.config.Self, ConnectionID: uint64(epoch), KeyEpoch: epoch}
}

// NeedsDeparted reports whether a replica of this node has yet to switch, and so exchanges heads with a departed operator.
func (s *Set) NeedsDeparted() bool {
	for _, shard := range s.shards {
		if status := shard.GetStatus(); status.IsHosted && !status.IsRemoved && status.Progress.Epoch < s.GetCredentials().Manifests.GetNewest().Epoch {
			return true
		}
	}
	return false
}

// ProposeEpoch passes candidate to the replicas of shard 0 if three operators are ready, and returns this operator's readiness
// or what prevents it. The caller repeats that, at all nodes, until the activation. An error means that candidate cannot be selected.
func (s *Set) ProposeEpoch(candidate *cluster.Candidate) (result api.EpochProposalResult, _ error) {
	successor := candidate.Proposal.Manifest
	manifests, hash := s.GetCredentials().Manifests, successor.ComputeHash()
	if manifests.ContainsManifest(hash) {
		return result, nil
	}
	if err := manifests.VerifyProposal(&candidate.Proposal, s.config.Clock.GetWallTime()); err != nil {
		return result, err
	}
	status := s.shards[0].GetStatus()
	if selected := status.SelectedManifest; status.Progress.Epoch+1 == successor.Epoch && selected != (api.Hash{}) && selected != hash {
		return result, fmt.Errorf("manifest %s is already selected for key epoch %d", selected, successor.Epoch)
	}
	if candidate.VerifyReadiness() == nil {
		for _, node := range s.Peers.GetView().ListReplicaNodes(0) {
			s.network.Send(node, 0, &peerproto.EpochProposal{Data: candidate.Encode()})
		}
	}
	s.successors.add(s.config.Clock.GetMonotonicTime(), hash, successor)
	if err := s.checkOperatorVoters(hash, successor); err != nil {
		result.UnreadyReason = err.Error()
	} else {
		result.Readiness = cluster.SignReadiness(successor, s.config.KeyFiles.FindKeyFile(successor).Identity)
	}
	return result, nil
}
