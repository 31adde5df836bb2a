package replica

import "go.etcd.io/raft/v3"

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
func (r *Replica) SkipTicks(count int) { r.unstableTicks = max(0, r.unstableTicks-count) }
