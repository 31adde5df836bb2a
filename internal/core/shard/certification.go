package shard

import (
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// tickCertifier asks the leader for a certification if this replica needs one.
func (m *member) tickCertifier() {
	if !m.status.IsTrusted() || m.status.Leader == 0 {
		return
	}
	switch isDue := m.checkpoints.Certifier.SendRequests(m.now, m.status.Applied, m.set.config.Clock.GetWallTime(), host{m}.ListPeerNodes); {
	case isDue && m.status.IsLeader:
		m.proposeCertification()
	case isDue:
		m.set.network.Send(m.status.Leader, m.shard.id, new(peerproto.CertificateRequest))
	}
}

func (m *member) proposeCertification() {
	if m.coordinator != nil && m.checkpoints.Certifier.ReserveAttempt(m.now) {
		m.coordinator.ProposeCommands(logformat.AppendCheckpoint(nil, logformat.Checkpoint{IsCertified: true}))
	}
}

func (m *member) handleCertificateRequest(from cluster.NodeID, request *peerproto.CertificateRequest) {
	if request.Index == 0 {
		m.proposeCertification()
	} else if m.status.IsTrusted() {
		m.checkpoints.Certifier.HandleRequest(from, request)
	}
}

// startCertification follows the entry at index, which has the given term, and a flush.
func (m *member) startCertification(index, term uint64) {
	m.checkpoints.Certifier.Start(m.now, m.state, checkpoint.Certificate{Index: index, Term: term, Time: m.ledger.GetHead().Time})
}
