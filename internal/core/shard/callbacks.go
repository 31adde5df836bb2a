package shard

import (
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// replicaNetwork is the part of a replica.Host that needs no disk.
type replicaNetwork struct {
	set *Set
	id  cluster.Shard
}

func (h replicaNetwork) Send(to cluster.NodeID, message []byte, isBulk bool) {
	h.set.config.Network.Send(to, h.id, &peerproto.ReplicaMessage{Data: message, IsBulk: isBulk})
}

func (h replicaNetwork) StartRead(read, finish func()) {
	h.set.config.SegmentRunner.StartTask(func() {
		read()
		h.set.shards[h.id].post(finish)
	})
}

func (h replicaNetwork) ListReplicaNodes() []cluster.NodeID {
	return h.set.Peers.GetView().ListReplicaNodes(h.id)
}

func (h replicaNetwork) GetRoundTrip(node cluster.NodeID) time.Duration {
	if peer := h.set.Peers.GetView().GetPeer(node); peer != nil {
		return peer.RoundTrip
	}
	return 0
}

// CheckEntry refuses an entry that would move log time far past this node's own clock (I9), or that
// the ledger could not apply.
func (h replicaNetwork) CheckEntry(entry []byte) bool {
	timestamp, hasTimestamp := logformat.ReadEntryTimestamp(entry)
	wallTime := h.set.config.Clock.GetWallTime()
	//guard:require I9 sim.TestLeaderCannotAdvanceLogTime only=wallTime
	//guard:require I9 sim.TestFollowersRefuseAnEntryOfAnUnknownVersion only=hasTimestamp
	return hasTimestamp && (timestamp <= wallTime || peers.IsClockNear(timestamp, wallTime))
}

// host is a member as its replica sees it.
type host struct{ *member }

func (h host) Persist(write disk.LogWrite) {
	if h.isStopped { // The log may belong to a restarted replica by now.
		return
	}
	h.writeTimes = append(h.writeTimes, h.getIdleTime())
	h.log.Append(write, h.handleAppended)
	h.prepareAppended(write.Entries)
}

func (h host) Apply(index uint64, _ []byte) error {
	if err := h.ledger.ApplyPrepared(h.preparations.remove(index).entry); err != nil {
		return err
	}
	if h.ledger.HasForgedRecord() {
		h.set.Alarms.Raise(alarm.ForgedRecord, h.shard.id, fmt.Sprintf("the entry at log index %d has an invalid signature or an unproven failure", index))
	}
	h.voter.HandleEntry()
	h.releaseSealedShares()
	h.confirmRefusals()
	if h.dueCheckpoint == nil {
		return nil
	}
	baseIndex, isCertified := index, h.dueCheckpoint.IsCertified
	if h.dueCheckpoint.HasLog {
		baseIndex = min(index, h.dueCheckpoint.BaseIndex)
	}
	h.dueCheckpoint = nil
	if membership, term, isKnown := h.replica.ExportMembership(); isKnown {
		if err := h.ledger.Flush(); err != nil {
			return err
		}
		if isCertified {
			h.startCertification(index, term)
			return nil
		}
		h.checkpoints.Add(h.now, h.log, h.state, peerproto.CheckpointOffer{Index: index, Term: term, BaseIndex: baseIndex, Membership: membership})
	}
	return nil
}

func (h host) HandleReadIndex(id, index uint64) {
	if h.coordinator != nil {
		h.coordinator.HandleReadIndex(id, index)
	}
}

// observer is a member as its ledger sees it.
type observer struct{ *member }

func (o observer) AwaitsRequest(signature *[64]byte) bool {
	return o.coordinator != nil && o.coordinator.AwaitsRequest(signature)
}

func (o observer) HandleOutcome(signature *[64]byte, outcome ledger.Outcome) {
	o.coordinator.HandleOutcome(signature, outcome)
}

func (o observer) HandlePayment(payment *ledger.Payment) {
	o.shardSigner.HandlePayment(payment)
	o.shard.watchers.wake(payment.GetTopic())
	if o.coordinator != nil {
		o.coordinator.HandlePayment(payment)
	}
	if payment.Phase == record.PhaseSealed {
		o.sealed = append(o.sealed, payment)
	} else if objector := payment.GetObjector(); objector != 0 && o.status.IsCaughtUp {
		o.set.signer.ObjectionCounts[objector-1].Add(1)
	}
}

func (o observer) HandleKeyBatch(batch *ledger.KeyBatch) {
	o.keygen.HandleKeyBatch(batch)
	o.resharingObligation.HandleKeyBatch(batch)
	if o.coordinator != nil {
		o.coordinator.HandleKeyBatch(batch)
		o.planner.HandleKeyBatch(batch)
	} else if o.status.IsCaughtUp {
		o.set.resharingPacer.HandleKeyBatch(o.now, batch)
	}
}

func (o observer) HandleEvent(business string) {
	o.shard.watchers.wake(ledger.Topic{Business: business})
}

func (o observer) HandleTopic(topic ledger.Topic) { o.shard.watchers.wake(topic) }

func (o observer) HandleCheckpoint(command logformat.Checkpoint) {
	//guard:require I10 sim.TestDivergedReplicaOffersNoCheckpoint group=offer
	if o.status.IsTrusted() {
		o.dueCheckpoint = &command
	}
}
