package shard

import (
	"cmp"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// A standby is a replica whose ledger cannot run, because it needs a damaged part of the state. It stores entries and
// votes, which need only the log. It applies nothing, signs nothing and passes on any leadership. It implements replica.Host.
type standby struct {
	replicaNetwork
	shard    *Shard
	log      disk.Log
	replica  *replica.Replica
	isHalted bool
	// successor is the operator that was last asked to take over the leadership.
	successor cluster.Operator
	err       error
}

func openStandby(shard *Shard, now time.Duration) (*standby, error) {
	log, state, err := shard.set.config.Storage.OpenShard(shard.id)
	if err != nil {
		return nil, err
	}
	stored, err := log.Load()
	if err != nil {
		return nil, err
	}
	// The replica must see each membership change that it has not stored, so it starts from an index that it has applied.
	appliedIndex, _ := inspect.ReadAppliedIndex(state) // zero if that is damaged
	s := &standby{replicaNetwork: replicaNetwork{shard.set, shard.id}, shard: shard, log: log}
	if s.replica, err = shard.newReplica(now, log, max(stored.BaseIndex, appliedIndex, shard.stoppedIndex), s); err != nil {
		return nil, err
	}
	_, s.isHalted, err = fork.InspectState(s.replica.GetHostState())
	return s, err
}

func (s *standby) Persist(write disk.LogWrite) {
	s.log.Append(write, func(err error) {
		s.shard.post(func() {
			if s.err = cmp.Or(s.err, err); s.err == nil {
				s.replica.HandlePersisted(1)
			}
		})
	})
}

func (*standby) Prepare(uint64, []byte) bool { return true }

func (*standby) Apply(uint64, []byte) error { return nil }

// AllowsPromotion is false, because a standby does not know the undecided rounds.
func (*standby) AllowsPromotion() bool { return false }

func (*standby) HandleReadIndex(_, _ uint64) {}

func (s *standby) run(now time.Duration, input *inbox) (hasMore bool, err error) {
	for _, envelope := range input.messages {
		switch message := envelope.message.(type) {
		case nil:
			s.replica.HandleDisconnect(envelope.link.Peer)
		case *peerproto.ReplicaMessage:
			_ = s.replica.Step(now, envelope.link.Peer, message.Data) // An invalid message is dropped.
		}
	}
	if input.hasTick {
		s.tickReplica(s.replica, now)
		s.replica.MarkUnstable()
		if s.replica.GetStatus().IsLeader {
			s.transferLeadership()
		}
	}
	hasMore, err = s.replica.Advance()
	return hasMore, cmp.Or(s.err, err)
}

// transferLeadership asks the next operator that can coordinate.
func (s *standby) transferLeadership() {
	if s.successor = s.successor%cluster.OperatorCount + 1; s.set.Peers.GetView().GetShard(s.id).CaughtUp.Contains(s.successor) {
		s.replica.TransferLeadership(s.successor)
	}
}

func (s *standby) getStatus() Status {
	status := Status{Status: s.replica.GetStatus(), IsHosted: true, IsHalted: s.isHalted}
	status.IsCaughtUp, status.IsLeader = false, false
	return status
}
