package shard

import (
	"crypto/ed25519"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/vote"
)

func (m *member) openVoter() error {
	stored, err := m.log.Load()
	if err != nil {
		return err
	}
	m.voter, err = vote.NewVoter(vote.Config{
		Self: m.set.config.Self, Shard: m.shard.id, Ledger: m.ledger, Store: m.replica, Releaser: m.releaser, Host: host{m},
		Network: m.set.network, Status: &m.status.Status, ReplayIndex: m.initialCommit, QueryOrigin: m.random.Uint32(),
	}, stored.Votes)
	return err
}

func (h host) IsTrusted() bool { return h.status.IsTrusted() }

// FindVote implements signer.Host.
func (h host) FindVote(payment *ledger.Payment) *logformat.Sum { return h.voter.FindVote(payment) }

func (h host) FindIdentity(manifest *cluster.Manifest) ed25519.PrivateKey {
	if keyFile := h.set.config.KeyFiles.FindKeyFile(manifest); keyFile != nil {
		return keyFile.Identity
	}
	return nil
}

func (h host) SendFastShares(recipient cluster.NodeID, payments []*ledger.Payment, sums []logformat.Sum, head [32]byte) {
	if shares := h.shardSigner.PrepareVoteShares(recipient, payments, sums, head); shares != nil {
		shares.Release()
	}
}

// AllowsPromotion is rule 11 of direct rounds. Only a coordinator has rounds that the ledger lacks.
func (h host) AllowsPromotion() bool {
	if h.coordinator != nil {
		return h.coordinator.AllowsPromotion()
	}
	return h.ledger.FindOldestUndecidedRound() == nil
}

func (m *member) handleVoteReport(from cluster.NodeID, report *peerproto.VoteReport) {
	if report.Query != 0 {
		m.voter.HandleAnswer(from.Operator(), report)
	} else if m.coordinator != nil {
		m.coordinator.HandleVoteReport(from, report)
	}
}

// handoverNetwork is the network of a member's releaser, whose only message to its own operator is a handover.
type handoverNetwork struct{ *member }

func (n handoverNetwork) Send(to cluster.NodeID, shard cluster.Shard, message peerproto.Message) {
	if heads, isHeads := message.(*peerproto.Heads); isHeads && to.Operator() == n.set.config.Self.Operator() {
		//guard:effect I3 sim.TestMovedVoterStillBlocksAVoid sim.TestMovedVotersPreventTheFailureOfAReturnedSignature
		heads.Votes = n.voter.ExportVotes()
	}
	n.set.network.Send(to, shard, message)
}

// handleHeads stores the votes of a handover first, so that they are durable when the releaser admits the replica.
func (m *member) handleHeads(link peers.Link, heads *peerproto.Heads) {
	//guard:require I3 sim.TestOnlyASiblingHandsOverVotes only=Operator
	if link.Peer.Operator() == m.set.config.Self.Operator() && !m.set.HasDeparted(link) {
		if err := m.voter.ImportVotes(heads.Votes); err != nil {
			m.logger.Warn("dropped a handover", "peer", link.Peer, "error", err)
			return
		}
	}
	m.releaser.HandleHeads(link, heads)
}
