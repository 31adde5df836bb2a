package servertest

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

// GetFirstEpoch returns the cluster's manifest with its private keys.
func (c *Cluster) GetFirstEpoch() *clustertest.Epoch {
	first := &clustertest.Epoch{Manifest: c.shard.manifest, PlatformKey: c.PlatformKey}
	for i, keys := range c.shard.keys {
		first.Identities[i] = keys.Identity
	}
	return first
}

// SetEpoch stores epoch in every node's Epoch.
func (c *Cluster) SetEpoch(epoch *clustertest.Epoch) {
	for _, node := range c.Nodes {
		node.Epoch.Store(epoch)
	}
}

// GetManifests implements server.Backend.
func (n *Node) GetManifests() *cluster.ManifestChain { return n.Epoch.Load().BuildChain() }

// ProposeEpoch implements server.Backend. It only verifies the proposal, as of its approvals.
func (n *Node) ProposeEpoch(candidate *cluster.Candidate) (api.EpochProposalResult, error) {
	return api.EpochProposalResult{}, n.GetManifests().VerifyProposal(&candidate.Proposal, clustertest.ApprovalTime)
}

// GetIdentityKey implements server.Backend.
func (n *Node) GetIdentityKey() api.Key {
	return n.Epoch.Load().Manifest.Operators[n.ID.Operator()-1].IdentityKey
}
