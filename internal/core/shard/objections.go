package shard

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// objectionRetryInterval is the period at which a replica repeats the objections that it holds to the leader.
const objectionRetryInterval = 100 * time.Millisecond

// broadcastNewObjections sends each new objection to all voters, so that any next leader already has it. It also
// stores the objections that the replica holds.
func (m *member) broadcastNewObjections() {
	m.recordError(m.shardSigner.SyncObjections(m.releaser))
	for _, objection := range m.shardSigner.TakeNewObjections() {
		for _, voter := range m.status.Voters {
			//guard:effect I1 sim.TestObjectionOutlivesItsLeaderAndItsObjector
			m.sendObjection(voter, objection)
		}
	}
}

func (m *member) repeatObjections() {
	if m.now < m.nextObjectionRetry {
		return
	}
	m.nextObjectionRetry = m.now + objectionRetryInterval
	for _, objection := range m.shardSigner.ListObjections() {
		//guard:effect I1 sim.TestLostObjectionIsRepeated
		m.sendObjection(m.status.Leader, objection)
	}
}

func (m *member) sendObjection(to cluster.NodeID, objection *peerproto.Objection) {
	if to != m.set.config.Self {
		m.set.network.Send(to, m.shard.id, objection)
	} else if m.coordinator != nil {
		m.coordinator.HandleObjection(objection.Payment)
	}
}

// CountObjections returns the number of payments that this node has seen refused by an objection of operator.
func (s *Set) CountObjections(operator cluster.Operator) uint64 {
	return s.signer.ObjectionCounts[operator-1].Load()
}
