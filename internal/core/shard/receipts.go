package shard

import (
	"errors"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// CollectReceipt obtains the receipt of a verdict that this node's ledger has given. It calls done as
// receipt.Collector.AddVerdict does.
func (s *Shard) CollectReceipt(verdict receipt.VerdictLeaf, done func(*api.Receipt, error)) {
	s.post(func() {
		if s.member == nil {
			done(nil, receipt.ErrUnavailable)
		} else {
			s.member.collector.AddVerdict(verdict, done)
		}
	})
}

// GetRecoveryTime returns the replica.Status.RecoveryTime of this node. It is safe for concurrent use.
func (s *Shard) GetRecoveryTime() uint64 { return s.recoveryTime.Load() }

// confirmRefusals sends the leader this replica's signature on the refusals of the entry that has just been applied. Sending it
// unasked saves half a round trip.
func (m *member) confirmRefusals() {
	if !m.status.IsTrusted() || m.status.Leader == 0 {
		return
	}
	for keys, leaves := m.ledger.ListRefusals(); len(keys) > 0; {
		count := min(len(keys), peerproto.MaxReceiptKeys)
		m.collector.ExpectReplies(m.now, keys[:count], leaves[:count])
		m.witness.ConfirmUnasked(m.status.Leader, leaves[:count])
		keys, leaves = keys[count:], leaves[count:]
	}
}

// receiptHost is a member as its receipt.Witness and receipt.Collector see it.
type receiptHost struct{ *member }

func (h receiptHost) GetAppliedIndex() uint64 { return h.ledger.GetHead().Index }

// LookUpVerdicts has workers read the verdicts that are only on the disk.
func (h receiptHost) LookUpVerdicts(keys []peerproto.VerdictKey, done func(leaves []api.Hash)) {
	var storedIndexes []int
	for i := range keys {
		if !h.ledger.HasVerdictInMemory(&keys[i]) {
			storedIndexes = append(storedIndexes, i)
		}
	}
	preparer, prepared := h.ledger.GetPreparer(), make([]*ledger.PreparedRequest, len(keys))
	finish := func() {
		if !h.isStopped {
			h.findLeaves(keys, prepared, make([]api.Hash, 0, len(keys)), done)
		}
	}
	if len(storedIndexes) == 0 {
		finish()
		return
	}
	prepare := func(indexes ...int) {
		for _, i := range indexes {
			prepared[i] = preparer.PrepareVerdict(&keys[i])
		}
	}
	runInChunks(h.set.preparations, storedIndexes, prepare, func(...int) {}, func() { h.shard.post(finish) })
}

// findLeaves takes nil or a preparation for each of keys, and the leaves of the first ones. It waits for history segments.
func (h receiptHost) findLeaves(keys []peerproto.VerdictKey, prepared []*ledger.PreparedRequest, leaves []api.Hash, done func([]api.Hash)) {
	for i := len(leaves); i < len(keys); i++ {
		leaf, found, err := h.findLeaf(&keys[i], prepared[i])
		if pending, isPending := errors.AsType[disk.PendingRead](err); isPending {
			pending.Notify(func(err error) {
				h.shard.post(func() {
					if err != nil || h.isStopped {
						done(nil)
					} else {
						h.findLeaves(keys, prepared, leaves, done)
					}
				})
			})
			return
		}
		//guard:reject I1 only=found sim.TestLeaderCannotFakeFreezeAcknowledgement
		if h.recordError(err); err != nil || !found {
			done(nil)
			return
		}
		leaves = append(leaves, leaf)
	}
	done(leaves)
}

func (h receiptHost) findLeaf(key *peerproto.VerdictKey, prepared *ledger.PreparedRequest) (leaf api.Hash, found bool, err error) {
	if prepared != nil {
		return h.ledger.LookUpPreparedVerdict(prepared)
	}
	if recoveryTime := h.status.RecoveryTime; recoveryTime != 0 && key.Business == "" && key.Acknowledgement == api.HashRecoveryLeaf(recoveryTime) {
		return key.Acknowledgement, true, nil
	}
	return h.ledger.LookUpVerdict(key)
}

func (h receiptHost) LookUpAddresses(keys []peerproto.VerdictKey) (leaves []api.Hash) {
	for i := range keys {
		leaf, found := h.ledger.LookUpAddress(&keys[i], h.set.GetCredentials().Manifests)
		if !found {
			return nil
		}
		leaves = append(leaves, leaf)
	}
	return leaves
}

// ScheduleRelease runs the fork check for the index of this replica's own head, not the one in the request. The sender could
// name an index from before the verdicts, and checking that would prove nothing about them.
func (h receiptHost) ScheduleRelease(requester cluster.Operator, level api.ReceiptLevel, release func()) {
	//guard:reject I10 sim.TestClearedReceiptNeedsOtherOperatorsHeads
	if level == api.LevelCleared {
		h.releaseAfterForkCheck(requester, h.GetAppliedIndex(), release)
	} else {
		h.releaseWhenApplied(requester, release)
	}
}

func (h receiptHost) GetVoters() [cluster.OperatorCount]cluster.NodeID { return h.status.Voters }

func (h receiptHost) HasFastQuorum() bool {
	return h.coordinator != nil && h.coordinator.HasFastQuorum()
}

func (h receiptHost) GetQuorumRoundTrip() time.Duration { return h.set.GetQuorumRoundTrip() }

func (h receiptHost) HastenRecord(key *peerproto.VerdictKey) (isPending func() bool) {
	pin := h.ledger.FindPin(key)
	if !pin.IsUndecided() {
		return nil
	}
	if h.coordinator != nil {
		h.coordinator.HastenRecords()
	}
	return pin.IsUndecided
}

func (h receiptHost) Post(function func()) { h.shard.post(function) }
