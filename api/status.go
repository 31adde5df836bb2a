package api

// NodeStatus is the body of GET /v1/status: one node's report on itself. It needs no signature, so it
// holds nothing about a business, and no rate or log index of a single shard.
type NodeStatus struct {
	// Node is "operator.number".
	Node      string `json:"node"`
	ClusterID Hash   `json:"cluster_id"`
	// Version identifies the node's build.
	Version       string `json:"version"`
	UptimeSeconds int64  `json:"uptime_seconds"`
	// IsReady is what GET /readyz reports.
	IsReady bool `json:"ready"`
	// UnreadyReason says why IsReady is false, and what the operator can do about it.
	UnreadyReason string `json:"unready_reason,omitempty"`
	// Health is "good", "recovering", "slow", "behind" or "starved". It decides whether the node leads and signs.
	Health string `json:"health,omitempty"`
	// IsDraining says that the node is handing its replicas to its operator's other nodes.
	IsDraining bool `json:"draining"`
	// ClockOffsetMilliseconds is the node's clock minus the median of the operators' clocks. It is nil
	// unless three operators' clocks agree.
	ClockOffsetMilliseconds *int64 `json:"clock_offset_ms,omitempty"`

	// CPUSeconds counts from the start of the process, RSSBytes is its peak resident memory, and
	// DiskBytes is the size of its data directory. Each is nil where the system does not report it.
	CPUSeconds *float64 `json:"cpu_seconds,omitempty"`
	RSSBytes   *int64   `json:"rss_bytes,omitempty"`
	DiskBytes  *int64   `json:"disk_bytes,omitempty"`
	// DiskFullSeconds is the time until the data directory's file system is full at the growth of the last day. It is nil
	// unless the free space is falling, and in the two hours after a start or a rebuild.
	DiskFullSeconds *int64 `json:"disk_full_seconds,omitempty"`

	// Shares counts the signature shares that the node has sent since it started.
	Shares uint64 `json:"shares"`
	// These count what the node has coordinated since it started.
	Signatures   uint64 `json:"signatures"`
	Rounds       uint64 `json:"rounds"`
	HedgedRounds uint64 `json:"hedged_rounds"`
	Abstentions  uint64 `json:"abstentions"`

	// BaseStock is nil until the node has seen a Base wallet or payment.
	BaseStock *BaseStock `json:"base_stock,omitempty"`

	// Peers lists the connected nodes, including this one.
	Peers []PeerStatus `json:"peers"`
	// Replicas lists the shards that the node holds or is obtaining.
	Replicas []ReplicaStatus `json:"replicas"`
	// BannedOperators lists the operators that the node has caught cheating and no longer signs with.
	BannedOperators []int   `json:"banned_operators"`
	Alarms          []Alarm `json:"alarms"`
	// DuplicateNodes lists the node IDs that two running processes use.
	DuplicateNodes []string `json:"duplicate_nodes,omitempty"`
	// FailingTasks names the periodic tasks whose latest run failed, such as "certificate".
	FailingTasks []string `json:"failing_tasks,omitempty"`
	// DamagedShards lists the shards whose replica has damaged data that is not repaired yet.
	DamagedShards []int `json:"damaged_shards,omitempty"`
	// DamagedArchiveCount is the number of archive files that failed their latest check.
	DamagedArchiveCount int `json:"damaged_archive_count,omitempty"`
	// MissingCheckpoints is nil unless a replica waits for the state of other nodes.
	MissingCheckpoints *Transfer `json:"missing_checkpoints,omitempty"`
	// MissingHistory is nil unless a replica has HistoryIncomplete.
	MissingHistory *Transfer `json:"missing_history,omitempty"`
	// IsSiblingMissingHistory says that, for a shard that this node does not hold, no other node of the operator reports
	// all history segments now.
	IsSiblingMissingHistory bool `json:"sibling_missing_history,omitzero"`
	// LostShards lists the shards of which the node's latest applied recovery found no log, and that no node has shown since.
	LostShards []int `json:"lost_shards,omitempty"`
	// IdentityKeys lists those of the key files that the node has loaded.
	IdentityKeys []Key `json:"identity_keys,omitempty"`
}

// A Transfer describes the checkpoints or history segments that a node has yet to copy from other nodes.
type Transfer struct {
	Count int `json:"count"`
	// Bytes is their size before compression.
	Bytes int64 `json:"bytes"`
	// SecondsLeft is nil until the copy has made progress.
	SecondsLeft *int64 `json:"seconds_left,omitempty"`
}

// IsDrained reports whether other nodes have taken over all replicas with their history, so that the node can be removed.
func (s *NodeStatus) IsDrained() bool {
	return s.IsDraining && s.IsReady && len(s.Replicas) == 0 && !s.IsSiblingMissingHistory
}

// BaseStock describes the precomputed values with which a node signs Base payments. They are replenished quickly only
// while all five operators are up.
type BaseStock struct {
	// Bytes is the memory, and DiskBytes the size of the files.
	Bytes     int64 `json:"bytes"`
	DiskBytes int64 `json:"disk_bytes"`
	// LostCorrelationCount counts the correlations in files that were missing or damaged, since the node's start.
	LostCorrelationCount int64 `json:"lost_correlations"`
	// CoverSeconds is how long the correlation pool would last at the recent peak rate, with any two operators down.
	// It is at most base_stock_cover.
	CoverSeconds int64 `json:"cover_seconds"`
	// MaxCoverSeconds is what CoverSeconds can reach within the memory and the disk.
	MaxCoverSeconds int64 `json:"max_cover_seconds"`
	// PeerCoverSeconds is CoverSeconds for each connected node.
	PeerCoverSeconds map[string]int64 `json:"peer_cover_seconds,omitempty"`
	// IsStalled says that the correlation pool is replenished only slowly, in idle time.
	IsStalled bool `json:"stalled"`
	// IsLow says that the correlation pool for a peer is below ten minutes and half of its target, as it is after a restart.
	IsLow bool `json:"low"`
	// IsExhausted says that one of the node's shards has no three signers with pooled correlations, so that signing is slow.
	IsExhausted bool `json:"exhausted"`
}

// PeerStatus is a node's view of a connected node.
type PeerStatus struct {
	Node                  string  `json:"node"`
	IsResponsive          bool    `json:"responsive"`
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	// NoncePoolSize is the number of the peer's unused nonce commitments that the node holds.
	NoncePoolSize int `json:"nonce_pool"`
	// IsDraining says that the peer takes no replicas.
	IsDraining bool `json:"draining,omitempty"`
}

// ReplicaState says whether a replica takes part in signing.
type ReplicaState string

// The states of a replica.
const (
	// ReplicaCatchingUp does not sign yet: it is copying a checkpoint or log, or waits for a leader.
	ReplicaCatchingUp ReplicaState = "catching_up"
	// ReplicaVoter is a caught-up voter.
	ReplicaVoter ReplicaState = "voter"
	// ReplicaRemoved has been replaced by one on another node of the operator, and will be deleted.
	ReplicaRemoved ReplicaState = "removed"
	// ReplicaHalted has proof of a fork, and does not sign until a recovery.
	ReplicaHalted ReplicaState = "halted"
)

// HistoryState says whether a node's own store has the history segments of a replica.
type HistoryState string

// The values of HistoryState.
const (
	HistoryComplete HistoryState = "complete"
	// HistoryIncomplete says that segments are missing or damaged, and are being copied from other nodes.
	HistoryIncomplete HistoryState = "incomplete"
	// HistoryUnknown says that the store has not been listed yet, or that its latest listing has failed.
	HistoryUnknown HistoryState = "unknown"
)

// ReplicaStatus describes a node's replica of one shard.
type ReplicaStatus struct {
	Shard int          `json:"shard"`
	State ReplicaState `json:"state"`
	// Leader is the leading node, or empty while the replica knows none.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term"`
	// Lag is the number of committed log entries that the replica has not applied.
	Lag uint64 `json:"lag"`
	// IsUnready says that the replica is a voter that cannot sign now, for a reason that makes the node unready.
	IsUnready bool `json:"unready,omitempty"`
	// History says whether the node's own store has the replica's history segments.
	History HistoryState `json:"history,omitempty"`
	// Epoch is the key epoch in force in the replica, and OldestEpoch the earliest that it has not retired.
	Epoch       KeyEpoch `json:"epoch,omitzero"`
	OldestEpoch KeyEpoch `json:"oldest_epoch,omitzero"`
	// NeededEpoch is the earliest key epoch whose key file the replica may still need, for a wallet, a seal or its log.
	NeededEpoch KeyEpoch `json:"needed_epoch,omitzero"`
	// UnreconciledSealCount is the number of signatures from before OldestEpoch that a recovery withholds until their businesses reconcile.
	UnreconciledSealCount int `json:"unreconciled_seals,omitzero"`
	// PendingBatchCount is the number of key batches, of up to 64 wallets, that lack five holders in Epoch.
	PendingBatchCount uint64 `json:"pending_batches,omitzero"`
	// SelectedManifest is the hash of a successor to which the replica has yet to switch.
	SelectedManifest Hash `json:"selected_manifest,omitzero"`
	// DeniedPayeesHash is [DeniedPayees.Hash], or zero if the list is empty.
	DeniedPayeesHash Hash `json:"denied_payees_hash,omitzero"`
	// AwaitsPlatform says that the shard has a [DeniedPayees.UnconfirmedRecovery].
	AwaitsPlatform bool `json:"awaits_platform,omitzero"`
}

// Alarm is a condition that needs an operator's attention. It stays until the node restarts.
type Alarm struct {
	Kind  string `json:"kind"`
	Shard int    `json:"shard"`
	// Message describes the latest occurrence.
	Message string `json:"message"`
	Count   uint64 `json:"count"`
}
