package shard

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// keyState is a member's state for key epochs and resharings.
type keyState struct {
	// certified is the last chain of the ledger that the node has activated.
	certified *cluster.ManifestChain
	// nextErasureCheck is when advanceNeededEpoch looks again.
	nextErasureCheck time.Duration
	// resharingObligation checks the planner of another leader.
	resharingObligation keygen.Obligation
	shareScan           keygen.ShareScan
	successorScans      map[api.Hash]*successorScan
}

// activateLoggedCertificate must precede the releaser's next pass, which signs a head that covers the certificate's entry.
func (m *member) activateLoggedCertificate() {
	if certified := m.ledger.GetCertifiedManifests(); certified != m.certified {
		m.certified = certified
		m.set.Activate(certified)
	}
}

func (m *member) recordEpochProgress() {
	_, statement := m.ledger.GetSelectedSuccessor()
	m.status.Progress, m.status.SelectedManifest = m.ledger.GetEpochStatus(), statement.SuccessorHash
	m.status.IsAwaitingShares = !m.shareScan.Advance(m.ledger, m.set.GetCredentials(), m.set.config.Self.Operator())
}

func (h host) GetCredentials() *secrets.Credentials { return h.set.GetCredentials() }

func (h host) IsDepartedSilent() bool {
	return h.set.links.departedSilentTicks.Load() > fork.TimeoutTicks
}

func (h host) SendToDeparted(message *peerproto.Heads) {
	h.set.config.Network.SendToDeparted(h.shard.id, message)
}

// Activate is deferred, because the caller may be the releaser.
func (h host) Activate(manifests *cluster.ManifestChain) {
	h.shard.post(func() { h.set.Activate(manifests) })
}

func (h host) Broadcast(message peerproto.Message) {
	for _, node := range h.ListPeerNodes() {
		h.set.network.Send(node, h.shard.id, message)
	}
}

func (h host) ReleaseAfterForkCheck(index uint64, release func()) {
	h.releaseAfterForkCheck(h.set.config.Self.Operator(), index, release)
}

func (h host) ProposeCommands(commands []byte) {
	if h.coordinator != nil {
		h.coordinator.ProposeCommands(commands)
	}
}

func (h host) ConfirmTime(unixMilli int64) {
	if h.coordinator != nil {
		h.coordinator.ConfirmTime(unixMilli)
	}
}

func (h host) ProposeKeyEpoch(manifests *cluster.ManifestChain) { h.replica.ProposeKeyEpoch(manifests) }
