package retry

import "time"

// avoidDuration is how long a node that failed is tried only after all others.
const avoidDuration = 5 * time.Second

// nodeState is only a hint, since every node forwards calls to the leader.
type nodeState struct {
	// answeredAt is the time of the latest valid response, and activeAt that of any sign that the node serves calls.
	answeredAt, activeAt Time
	chosenAt, avoidUntil Time
	// isUnavailable says that the node is avoided only because it had StatusUnavailable.
	isUnavailable bool
	// probedAt is the start of the latest probe, and aliveAt the time of the latest answer to one or of the
	// latest part of a large response.
	probedAt, aliveAt Time
	probeLatency      time.Duration
}

// AddNode returns the number of a new node.
func (s *Scheduler) AddNode() int {
	s.nodes = append(s.nodes, nodeState{})
	return len(s.nodes) - 1
}

// SetLeader routes the shard's later calls to node.
func (s *Scheduler) SetLeader(shard, node int) { s.leaders[shard] = node }

// confirmLeader also stops avoiding a leader that was unavailable, or one follower would forward a whole backlog.
func (s *Scheduler) confirmLeader(shard, node int) {
	if shard == NoShard {
		return
	}
	if s.SetLeader(shard, node); s.nodes[node].isUnavailable {
		s.nodes[node].avoidUntil = 0
	}
}

func (s *Scheduler) recordResult(node int, status Status) {
	if n := &s.nodes[node]; status == StatusUnavailable || status == StatusFailed {
		n.avoidUntil, n.isUnavailable = s.now+avoidDuration, status == StatusUnavailable
	} else {
		n.answeredAt, n.activeAt, n.avoidUntil = s.now, s.now, 0
	}
}

// avoidRunningNodes spares a node that has answered another call meanwhile.
func (s *Scheduler) avoidRunningNodes(call *Call) {
	for _, stalled := range call.running {
		if n := &s.nodes[stalled.node]; n.answeredAt <= stalled.startedAt {
			n.avoidUntil, n.isUnavailable = s.now+avoidDuration, false
		}
	}
}

// chooseNode returns, of the nodes that call has not tried in this round, the shard's leader, or else a random
// healthy node, or else the avoided one that it has not returned for the longest time.
func (s *Scheduler) chooseNode(call *Call) int {
	leader, hasLeader := s.leaders[call.Shard]
	if hasLeader && call.attemptCount >= call.RandomCopyCount && s.nodes[leader].avoidUntil <= s.now && !call.hasTried(leader) {
		return leader
	}
	avoided, offset := -1, s.config.DrawIndex(len(s.nodes))
	for i := range s.nodes {
		switch node := (offset + i) % len(s.nodes); {
		case call.hasTried(node):
		case s.nodes[node].avoidUntil <= s.now:
			return node
		case avoided < 0 || s.nodes[node].chosenAt < s.nodes[avoided].chosenAt:
			avoided = node
		}
	}
	s.nodes[avoided].chosenAt = s.now
	return avoided
}
