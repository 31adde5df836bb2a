package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// HeartbeatTicks is the period of a leader's heartbeats.
const HeartbeatTicks = heartbeatTicks

// IsHeartbeat reports whether encoded is a heartbeat or its response. It validates nothing else.
func IsHeartbeat(encoded []byte) bool {
	return len(encoded) > 1 && (messageKind(encoded[1]) == kindHeartbeat || messageKind(encoded[1]) == kindHeartbeatResponse)
}

// HandleNodeHeartbeat takes a heartbeat of the leader's node that replaces the leader's own, and arrived ageTicks before the next Tick.
func (r *Replica) HandleNodeHeartbeat(ageTicks int) {
	if r.role == raft.StateFollower && r.leader != 0 {
		r.idleTicks, r.leaderlessTicks = ageTicks, ageTicks
	}
}

// SkipTicks takes the number of ticks that an idle replica has not got. They end the effect of MarkUnstable, and no timeout.
// A leader then has no heartbeats in flight, so its check of the quorum waits for a round trip more.
func (r *Replica) SkipTicks(count int) {
	if r.unstableTicks = max(0, r.unstableTicks-count); count > 0 && r.role == raft.StateLeader {
		r.graceTicks = max(r.graceTicks, heartbeatTicks+r.getRoundTripTicks(cluster.Threshold-1))
	}
}
