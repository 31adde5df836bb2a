package peerproto

import (
	"encoding/binary"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Health is a node's own judgement of its speed. A lower value is better.
type Health uint8

// The values of Health.
const (
	HealthGood Health = iota
	// HealthRecovering lasts a few seconds after the worse ones. The node leads and signs only in place of a worse one.
	HealthRecovering
	// HealthSlow says that the node's latency is far above that of the other operators.
	HealthSlow
	// HealthBehind says that the node is not ready, because a replica lacks requests.
	HealthBehind
	// HealthStarved says that the node is slow for lack of CPU. It is not ready, and refuses calls instead of forwarding them.
	HealthStarved
	HealthCount
)

// String returns the value of api.NodeStatus.Health.
func (h Health) String() string {
	return [...]string{"good", "recovering", "slow", "behind", "starved"}[h]
}

// MaxReadySuccessors bounds NodeStatus.ReadySuccessors.
const MaxReadySuccessors = 4

// NodeStatus is what each node regularly tells every other. It steers routing, leader placement and
// log time, and never decides a payment.
type NodeStatus struct {
	// WallTime is the sender's own clock, in Unix milliseconds.
	WallTime int64
	// SteadyTime is the cluster's time at the sender without any step that it has not accepted yet, or zero.
	SteadyTime int64
	// SentAt is the sender's monotonic clock. Echo is the recipient's latest SentAt plus the time
	// since it arrived, or zero; the recipient subtracts it from its clock to get the round trip.
	SentAt, Echo time.Duration
	// QuorumRoundTrip is the sender's round trip to the second-nearest other operator.
	QuorumRoundTrip time.Duration
	// Latency is the recent mean time that the sender needs to commit an entry: to process an input, to make a
	// log write durable, and to hear from a quorum. Packet loss adds to it. It is zero without a quorum.
	Latency time.Duration
	// LoadDelay is the part of Latency, and of each round trip with the sender, that its own queues and uploads may explain.
	LoadDelay time.Duration
	// QueueDelay is the recent mean time until one of the sender's shards has processed an input.
	QueueDelay time.Duration
	// WriteDelay is the recent mean time until a log write is durable, less the part that the sender's CPU load explains.
	WriteDelay time.Duration
	// BusyPercent is the recent utilization of the sender's workers.
	BusyPercent uint8
	Health      Health
	// Capacity is the ShardStatus.Load that the sender could follow without leading.
	Capacity uint64
	// Delay is what distance, the disk and lost CPU would add to a payment that the sender leads, without any queueing.
	Delay time.Duration
	// IsStopping says that the sender is about to stop and must not be made a leader.
	IsStopping bool
	// IsDraining says that the sender is handing its replicas to its operator's other nodes.
	IsDraining bool
	// Banned holds the operators that the sender has banned. Only its operator's other nodes adopt them.
	Banned cluster.OperatorSet
	// BanEpoch is the key epoch whose operators Banned names.
	BanEpoch api.KeyEpoch
	// FirstKeyEpoch is the sender's result of secrets.Credentials.FindFirstKeyEpoch.
	FirstKeyEpoch api.KeyEpoch
	// ReadySuccessors holds the hashes of the proposed manifests that the sender has a key file of, and that its voters have checked.
	ReadySuccessors []api.Hash
	// LostShards is the sender's api.NodeStatus.LostShards.
	LostShards []cluster.Shard
	// LowCorrelationPools lists the nodes for which the sender's pool of ECDSA correlations is exhausted, or is not replaced as it is used.
	LowCorrelationPools []LowCorrelationPool
	// Shards is ordered by shard.
	Shards []ShardStatus
	// Responsive lists, in order, the nodes that the sender has heard from lately, itself included.
	Responsive []cluster.NodeID
	// SlowLinks lists the nodes to which the sender's round trip has just grown by much, unlike that to most others.
	SlowLinks []cluster.NodeID
}

// LowCorrelationPool describes the sender's correlation pool for one node.
type LowCorrelationPool struct {
	Node cluster.NodeID
	// Level is zero for an exhausted correlation pool, and rises by one with each doubling of its cover.
	Level uint8
	// CountBits is the bit length of the number of correlations. The cover follows a new peak of demand only within seconds.
	CountBits uint8
}

// ShardStatus describes one replica that the sender holds.
type ShardStatus struct {
	Shard      cluster.Shard
	Term       uint64
	Leader     cluster.NodeID
	IsCaughtUp bool
	// IsReplaced says that a replica on another node of the operator has taken over.
	IsReplaced bool
	// IsDamaged says that the replica has damage that is not repaired yet, so some reads would fail under its leadership.
	IsDamaged bool
	// IsMissingHistory says that the sender's store may lack history segments of the replica.
	IsMissingHistory bool
	// IsIdle says that the replica has had no work for seconds. A leader's says so of all replicas, and that each NodeHeartbeat of
	// the sender replaces its own heartbeats.
	IsIdle bool
	// AbsentSegments is the sender's history.Status.AbsentDigest.
	AbsentSegments uint64
	// Accused holds the operators that, as leaders, have let work become overdue: see package watchdog.
	Accused cluster.OperatorSet
	// Load is the number of payments per second that the shard's leader is offered, each with its placement.GetPaymentLoad.
	Load    uint64
	Applied uint64
	// BaseIndex is the index after which the sender's log starts.
	BaseIndex uint64
	// WalletCount predicts the load of a shard whose traffic has not begun.
	WalletCount uint64
	// VoterNumbers holds the node number of each operator's voter, or zero.
	VoterNumbers [cluster.OperatorCount]uint8
}

func (*NodeStatus) getKind() messageKind { return kindNodeStatus }

func (m *NodeStatus) appendTo(data []byte) []byte {
	for _, value := range [...]int64{m.WallTime, m.SteadyTime, int64(m.SentAt), int64(m.Echo), int64(m.QuorumRoundTrip), int64(m.Latency), int64(m.QueueDelay), int64(m.WriteDelay)} {
		data = binary.AppendVarint(data, value)
	}
	data = binary.AppendUvarint(append(data, m.BusyPercent, byte(m.Health)), m.Capacity)
	data = binary.AppendVarint(binary.AppendVarint(data, int64(m.Delay)), int64(m.LoadDelay))
	data = appendNodes(appendNodes(data, m.Responsive), m.SlowLinks)
	data = binary.AppendUvarint(data, uint64(len(m.LowCorrelationPools)))
	for _, correlationPool := range m.LowCorrelationPools {
		data = append(binary.AppendUvarint(data, uint64(correlationPool.Node)), correlationPool.Level, correlationPool.CountBits)
	}
	data = append(codec.AppendBool(codec.AppendBool(data, m.IsStopping), m.IsDraining), byte(m.Banned))
	data = binary.AppendUvarint(data, uint64(m.BanEpoch)+1)
	data = codec.AppendUvarints(data, uint64(m.FirstKeyEpoch)+1, uint64(len(m.ReadySuccessors)))
	for _, hash := range m.ReadySuccessors {
		data = append(data, hash[:]...)
	}
	data = binary.AppendUvarint(data, uint64(len(m.LostShards)))
	for _, id := range m.LostShards {
		data = binary.AppendUvarint(data, uint64(id))
	}
	data = binary.AppendUvarint(data, uint64(len(m.Shards)))
	for _, shard := range m.Shards {
		for _, value := range [...]uint64{uint64(shard.Shard), shard.Term, uint64(shard.Leader), shard.Load, shard.Applied, shard.BaseIndex, shard.WalletCount} {
			data = binary.AppendUvarint(data, value)
		}
		data = append(codec.AppendBool(codec.AppendBool(data, shard.IsCaughtUp), shard.IsReplaced), shard.VoterNumbers[:]...)
		data = binary.AppendUvarint(codec.AppendBool(append(data, byte(shard.Accused)), shard.IsDamaged), shard.AbsentSegments)
		data = codec.AppendBool(codec.AppendBool(data, shard.IsMissingHistory), shard.IsIdle)
	}
	return data
}

func (m *NodeStatus) readFrom(decoder *codec.Decoder) {
	const minShardStatusSize = 13
	m.WallTime, m.SteadyTime = decoder.ReadVarint(), decoder.ReadVarint()
	m.SentAt = time.Duration(decoder.ReadVarint())
	m.Echo = time.Duration(decoder.ReadVarint())
	m.QuorumRoundTrip = time.Duration(decoder.ReadVarint())
	m.Latency = time.Duration(decoder.ReadVarint())
	m.QueueDelay = time.Duration(decoder.ReadVarint())
	m.WriteDelay, m.BusyPercent = time.Duration(decoder.ReadVarint()), decoder.ReadUint8()
	if m.Health = Health(decoder.ReadUint8()); m.Health >= HealthCount {
		decoder.Fail("unknown health")
	}
	m.Capacity, m.Delay = decoder.ReadUvarint(), time.Duration(decoder.ReadVarint())
	m.LoadDelay = time.Duration(decoder.ReadVarint())
	m.Responsive, m.SlowLinks = readNodes(decoder), readNodes(decoder)
	m.LowCorrelationPools = make([]LowCorrelationPool, readNodeCount(decoder))
	for i := range m.LowCorrelationPools {
		m.LowCorrelationPools[i] = LowCorrelationPool{Node: readUint16[cluster.NodeID](decoder), Level: decoder.ReadUint8(), CountBits: decoder.ReadUint8()}
	}
	m.IsStopping, m.IsDraining = decoder.ReadBool(), decoder.ReadBool()
	m.Banned = cluster.OperatorSet(decoder.ReadUint8())
	m.BanEpoch = decoder.ReadKeyEpoch() - 1
	m.FirstKeyEpoch = decoder.ReadKeyEpoch() - 1
	for range decoder.ReadCount(len(api.Hash{})) {
		var hash api.Hash
		decoder.ReadFixed(hash[:])
		if m.ReadySuccessors = append(m.ReadySuccessors, hash); len(m.ReadySuccessors) > MaxReadySuccessors {
			decoder.Fail("too many successors")
			return
		}
	}
	for range decoder.ReadCount(1) {
		if m.LostShards = append(m.LostShards, readUint16[cluster.Shard](decoder)); len(m.LostShards) > cluster.MaxShardCount {
			decoder.Fail("too many lost shards")
			return
		}
	}
	count := decoder.ReadCount(minShardStatusSize)
	if count > cluster.MaxShardCount {
		decoder.Fail("too many shards")
		return
	}
	m.Shards = make([]ShardStatus, count)
	for i := range m.Shards {
		shard := &m.Shards[i]
		shard.Shard = readUint16[cluster.Shard](decoder)
		shard.Term = decoder.ReadUvarint()
		shard.Leader = readUint16[cluster.NodeID](decoder)
		shard.Load = decoder.ReadUvarint()
		shard.Applied = decoder.ReadUvarint()
		shard.BaseIndex = decoder.ReadUvarint()
		shard.WalletCount = decoder.ReadUvarint()
		shard.IsCaughtUp, shard.IsReplaced = decoder.ReadBool(), decoder.ReadBool()
		decoder.ReadFixed(shard.VoterNumbers[:])
		shard.Accused, shard.IsDamaged = cluster.OperatorSet(decoder.ReadUint8()), decoder.ReadBool()
		shard.AbsentSegments, shard.IsMissingHistory, shard.IsIdle = decoder.ReadUvarint(), decoder.ReadBool(), decoder.ReadBool()
	}
}

// NodeHeartbeat is the one heartbeat of all the sender's idle replicas.
type NodeHeartbeat struct{}

func (*NodeHeartbeat) getKind() messageKind        { return kindNodeHeartbeat }
func (*NodeHeartbeat) appendTo(data []byte) []byte { return data }
func (*NodeHeartbeat) readFrom(*codec.Decoder)     {}

func appendNodes(data []byte, nodes []cluster.NodeID) []byte {
	data = binary.AppendUvarint(data, uint64(len(nodes)))
	for _, node := range nodes {
		data = binary.AppendUvarint(data, uint64(node))
	}
	return data
}

func readNodes(decoder *codec.Decoder) []cluster.NodeID {
	nodes := make([]cluster.NodeID, readNodeCount(decoder))
	for i := range nodes {
		nodes[i] = readUint16[cluster.NodeID](decoder)
	}
	return nodes
}

func readNodeCount(decoder *codec.Decoder) int {
	count := decoder.ReadCount(1)
	if count > cluster.OperatorCount*cluster.MaxNodeNumber {
		decoder.Fail("too many nodes in a status")
		return 0
	}
	return count
}
