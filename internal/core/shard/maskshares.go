package shard

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// maskShareState is a member's state for sending mask shares. Every share and receipt passes its releaser.
type maskShareState struct {
	releaser *fork.Releaser
	// sealed holds the payments that the entry being applied has sealed.
	sealed []*ledger.Payment
	// requestedPayment is the highest payment for which the current leader has asked for a plain share,
	// or may have. The request may arrive before the seal.
	requestedPayment logformat.PaymentID
	// unclaimedShares holds each operator's shares that arrived between this node's election and the start of its coordinator.
	unclaimedShares [cluster.OperatorCount][]*peerproto.MaskShares
}

// maxUnclaimedShareBlocks bounds each element of unclaimedShares.
const maxUnclaimedShareBlocks = 1 << 10

func (m *member) handleMaskShares(from cluster.Operator, shares *peerproto.MaskShares) {
	if m.coordinator != nil {
		m.coordinator.HandleMaskShares(from, shares)
	} else if unclaimed := &m.unclaimedShares[from-1]; m.status.Leader == m.set.config.Self && len(*unclaimed) < maxUnclaimedShareBlocks {
		*unclaimed = append(*unclaimed, shares)
	}
}

// deliverUnclaimedShares saves a new coordinator the round trip of asking for them again.
func (m *member) deliverUnclaimedShares() {
	for from := range cluster.AllOperators.All() {
		for _, shares := range m.unclaimedShares[from-1] {
			m.coordinator.HandleMaskShares(from, shares)
		}
	}
	clear(m.unclaimedShares[:])
}

func (m *member) openReleaser() (err error) {
	config, status := &m.set.config, m.replica.GetStatus()
	m.releaser, err = fork.NewReleaser(fork.Config{
		Scope: replica.Scope{Cluster: m.set.clusterID, Shard: m.shard.id},
		Self:  config.Self.Operator(), Log: m.ledger, Host: host{m}, Store: m.replica,
		Network: handoverNetwork{m}, Alarms: m.set.Alarms, QueryOrigin: m.random.Uint32(),
	}, &status)
	return err
}

// advanceReleaser reports whether the releaser has left something for the replica to store.
func (m *member) advanceReleaser() (hasMore bool) {
	m.activateLoggedCertificate()
	m.releaser.Advance(&m.status.Status)
	m.status.IsHalted, m.status.IsAwaitingAdmission = m.releaser.IsBlocked(), !m.releaser.IsAdmitted()
	m.status.IsAwaitingHashes = m.releaser.IsAwaitingHashes()
	return m.replica.HasUnsavedMetadata()
}

func (h host) ListPeerNodes() []cluster.NodeID {
	nodes := append(h.ListReplicaNodes(), h.status.Voters[:]...)
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return node == 0 || node == h.set.config.Self })
}

// HasSiblingReplica ignores a replica that has not reached the latest offline recovery. It has released nothing
// since the latest recovery, and may be waiting for a checkpoint that needs this replica's admission.
func (h host) HasSiblingReplica() bool {
	self, view := h.set.config.Self, h.set.Peers.GetView()
	return slices.ContainsFunc(view.ListReplicaNodes(h.shard.id), func(node cluster.NodeID) bool {
		return node != self && node.Operator() == self.Operator() && view.FindShardStatus(node, h.shard.id).Applied >= h.status.RecoveryIndex
	})
}

func (h host) GetSilentOperators() cluster.OperatorSet {
	return h.set.Peers.GetView().GetSilentOperators(fork.TimeoutTicks)
}

// releaseWhenApplied calls release on the event loop, at once or later, when this replica may send an
// item of the level "applied" that it has just derived from its ledger. It may never call release. It
// must not be called from the ledger's observer.
func (m *member) releaseWhenApplied(recipient cluster.Operator, release func()) {
	//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing
	//guard:require I8 sim.TestSealAppliedDuringCatchUpYieldsNoShare group=fast-share
	if m.status.IsTrusted() {
		m.releaser.ReleaseApplied(recipient, release)
	}
}

// releaseAfterForkCheck is releaseWhenApplied for an item of the level "cleared", which was derived from
// the ledger at index. It starts the fork check of index.
func (m *member) releaseAfterForkCheck(recipient cluster.Operator, index uint64, release func()) {
	//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing sim.TestDivergedReplicaServesNothing
	if m.status.IsTrusted() {
		m.releaser.ReleaseAfterForkCheck(recipient, index, release)
	}
}

// releaseSealedShares sends the leader the mask shares of the entry that has just been applied. Sending
// them unasked saves half a round trip.
func (m *member) releaseSealedShares() {
	//guard:require I8 sim.TestSealAppliedDuringCatchUpYieldsNoShare group=fast-share
	if m.status.IsTrusted() {
		m.set.signer.RecordDemand(m.ledger, m.sealed, m.status.Voters[:])
		for payments := range slices.Chunk(m.sealed, peerproto.MaxBlockSize) {
			if shares := m.shardSigner.PrepareFastShares(m.status.Leader, payments, m.ledger.GetHead().Hash); shares != nil {
				m.releaseWhenApplied(m.status.Leader.Operator(), shares.Release)
			}
		}
		m.releasePlainShares(m.status.Leader, slices.DeleteFunc(m.sealed, func(p *ledger.Payment) bool { return p.ID > m.requestedPayment }), false)
	}
	clear(m.sealed)
	m.sealed = m.sealed[:0]
}

// resumeMaskShares acts as if the leader had asked for the plain shares of all open payments. It is for a replica
// that has just found a leader or become trusted: a request may have gone to the operator's previous voter, and
// a request or a share may have been lost with a link or a leader.
func (m *member) resumeMaskShares() {
	payments := m.ledger.ListOpenPayments()
	if len(payments) > 0 {
		m.requestedPayment = max(m.requestedPayment, payments[len(payments)-1].ID)
	}
	m.releasePlainShares(m.status.Leader, payments, false)
}

func (m *member) handleOpenRequest(from cluster.NodeID, request *peerproto.OpenRequest) {
	if from == m.status.Leader {
		m.requestedPayment = max(m.requestedPayment, slices.Max(request.Payments))
	}
	var payments []*ledger.Payment
	for _, id := range request.Payments {
		if payment := m.ledger.GetOpenPayment(id); payment != nil {
			payments = append(payments, payment)
		}
	}
	m.releasePlainShares(from, payments, request.NeedsSignatures && from == m.status.Leader)
}

// releasePlainShares sends this operator's plain mask share of each of payments whose seal the replica has applied,
// once that has passed the fork check. A share depends on no later entry, so a late request needs no further check.
func (m *member) releasePlainShares(to cluster.NodeID, payments []*ledger.Payment, needsSignatures bool) {
	for len(payments) > 0 {
		index, count := payments[0].SealIndex, 1
		//guard:require I10 sim.TestPlainShareWaitsForForkCheckOfExactlyItsSeal only=SealIndex
		for count < min(len(payments), peerproto.MaxBlockSize) && payments[count].SealIndex == index {
			count++
		}
		if shares := m.shardSigner.PreparePlainShares(to, payments[:count], needsSignatures); shares != nil {
			m.releaseAfterForkCheck(to.Operator(), index, shares.Release)
		}
		payments = payments[count:]
	}
}
