package shard

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

func (m *member) handleMessage(link peers.Link, message peerproto.Message) {
	if slot := link.Peer.Operator() - 1; message != nil && link.Peer == m.status.Voters[slot] {
		m.heardAt[slot] = m.now
	}
	switch message := message.(type) {
	case nil:
		m.handleDisconnect(link.Peer)
	case *peerproto.ReplicaMessage:
		if err := m.replica.Step(m.now, link.Peer, message.Data); err != nil {
			m.logger.Debug("dropped a replica message", "peer", link.Peer, "error", err)
		}
	case *peerproto.SignRequest:
		m.shardSigner.HandleSignRequest(m.now, link, message)
	case *peerproto.SignReply:
		m.voter.HandleSignReply(link.Peer.Operator(), message)
	case *peerproto.Objection:
		m.shardSigner.HandleObjection(m.now, link.Peer.Operator(), message)
		m.broadcastNewObjections()
	case *peerproto.OpenRequest:
		m.handleOpenRequest(link.Peer, message)
	case *peerproto.MaskShares:
		m.handleMaskShares(link.Peer.Operator(), message)
	case *peerproto.Heads:
		m.handleHeads(link, message)
	case *peerproto.VoteQuery:
		m.voter.HandleQuery(link, message)
	case *peerproto.VoteReport:
		m.handleVoteReport(link.Peer, message)
	case *peerproto.EpochProposal:
		m.switcher.AddProposal(m.now, message.Data)
	case *peerproto.EpochAttestations:
		m.switcher.HandleAttestations(message)
	case *peerproto.ReceiptRequest:
		m.witness.HandleRequest(m.now, link.Peer, message)
	case *peerproto.ReceiptReply:
		m.collector.HandleReply(m.now, link.Peer, message)
	case *peerproto.ForwardedDealing:
		m.keygen.HandleForwardedDealing(link.Peer, message)
	case *peerproto.DealingComplaint:
		m.recordError(m.keygen.HandleComplaint(message.KeyMessage))
	case *peerproto.CheckpointRequest:
		m.handleCheckpointRequest(link.Peer, message)
	case *peerproto.CertificateRequest:
		m.handleCertificateRequest(link.Peer, message)
	case *peerproto.CertificateSignature:
		m.checkpoints.Certifier.HandleSignature(link.Peer, message)
	case *peerproto.LogRequest:
		m.handleLogRequest(link.Peer, message)
	case *peerproto.ChunkRequest:
		m.checkpoints.HandleChunkRequest(m.now, link.Peer, message)
	}
	if m.coordinator == nil {
		return
	}
	switch message := message.(type) {
	case *peerproto.SignReply:
		m.coordinator.HandleSignReply(link.Peer, message)
	case *peerproto.ObjectionNotice:
		m.coordinator.HandleObjectionNotice(link.Peer, message)
	case *peerproto.KeyProposal:
		m.coordinator.HandleKeyProposal(link.Peer.Operator(), message.KeyMessage)
	}
}

func (m *member) handleDisconnect(node cluster.NodeID) {
	m.replica.HandleDisconnect(node)
	if m.coordinator != nil {
		m.coordinator.HandleDisconnect(node)
	}
}

func (m *member) handleCheckpointRequest(from cluster.NodeID, request *peerproto.CheckpointRequest) {
	// A restarted replica may need the sender to catch up. It signs nothing here: the certificate has three signatures already.
	if status := &m.status; !status.IsCaughtUp && !status.IsHalted && !status.IsRestored && status.Leader != 0 {
		m.checkpoints.OfferRetained(from)
	}
	//guard:reject I10 sim.TestDivergedReplicaOffersNoCheckpoint only=IsTrusted group=offer
	if !m.status.IsTrusted() || m.checkpoints.HandleRequest(m.now, from, request) {
		return
	}
	if m.coordinator != nil && m.now >= m.nextCheckpoint {
		m.nextCheckpoint = m.now + checkpointInterval
		m.coordinator.ProposeCommands(logformat.AppendCheckpoint(nil, logformat.Checkpoint{HasLog: !request.OmitsLog, BaseIndex: m.chooseBaseIndex(from.Operator())}))
	}
}
