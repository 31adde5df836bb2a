// Package replica is one shard's Raft replica: a single-threaded, deterministic step machine over
// a disk.Log. It adds to go.etcd.io/raft/v3 what a cluster of mutually distrusting operators
// needs: validation of every peer message, recovery from a disk that was rolled back or lost, and
// membership changes that only the affected operator can authorize.
//
// The host feeds inputs (Tick, Step, HandlePersisted, Propose and so on), and after each batch of
// inputs calls Advance until it reports that no more work remains.
package replica

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// Host is the environment of a Replica. Its methods may call GetStatus and ExportMembership, and
// no other method of the Replica. New calls none of them.
type Host interface {
	// Send copies message and queues it for the shard's replica on node to. It may lose it.
	// Messages with bulk set are large appends or follow one, and belong on the second connection.
	Send(to cluster.NodeID, message []byte, bulk bool)
	// Persist appends write to the log. The host reports completion with HandlePersisted.
	Persist(write disk.LogWrite)
	// StartRead calls read from any goroutine, where it may wait for the disk, and later finish as an input of the Replica.
	StartRead(read, finish func())
	// ReadAppliedEntries reads consecutive entries from firstIndex, archived or not, up to lastIndex or about maxBytes. It later calls finish
	// as an input of the Replica, with none if it cannot read the first. It may drop the call while another for requester's operator is running.
	ReadAppliedEntries(requester cluster.NodeID, firstIndex, lastIndex uint64, maxBytes int, finish func([]disk.Entry))
	// ListReplicaNodes returns the nodes that say they hold this shard. It is only a hint.
	ListReplicaNodes() []cluster.NodeID
	// GetRoundTrip returns the round trip to node without queueing, or zero if it is unknown.
	GetRoundTrip(node cluster.NodeID) time.Duration
	// CheckEntry inspects an entry from the leader. False drops the append that carries it.
	CheckEntry(data []byte) bool
	// Prepare announces a call of Apply, and reports whether that may follow at once. If not, the host calls Advance
	// once it may. Prepare can be called many times for one entry.
	Prepare(index uint64, data []byte) (isReady bool)
	// Apply receives every committed, locally durable index in order. Data is nil for Raft's own
	// and membership entries. The host may keep data, but must not modify it.
	Apply(index uint64, data []byte) error
	// AllowsPromotion reports whether this leader may propose the promotion that a learner asks for. The learner repeats its request.
	AllowsPromotion() bool
	// HandleReadIndex answers RequestReadIndex: index covers all that any leader had applied before
	// the request, so a read on the leader is linearizable once index is applied. A follower may
	// apply an entry before its leader does (see broadcastAck).
	HandleReadIndex(id, index uint64)
}

// Config holds the parameters of New.
type Config struct {
	Cluster cluster.ID
	Shard   cluster.Shard
	Self    cluster.NodeID
	// Manifest is the cluster's first.
	Manifest *cluster.Manifest
	// FindIdentity returns the operator's key in a key epoch, or nil. It signs the change that makes this replica a voter.
	FindIdentity func(api.KeyEpoch) ed25519.PrivateKey
	Log          disk.Log
	// Trust is what the anchor proves about Log. Data that is known to be corrupt or behind the
	// anchor must have been quarantined already.
	Trust disk.Trust
	// Applied is the index that the host's state reflects. Host.Apply continues after it.
	Applied uint64
	// Random is read only by New. It seeds election timeouts, replica IDs and nonces, so it must
	// yield different bytes at each start.
	Random io.Reader
	// Logger may be nil.
	Logger *slog.Logger
	Host   Host
}

// Status describes a replica as of the last call to Advance.
type Status struct {
	ID   ID
	Term uint64
	// Leader is zero while no leader is known.
	Leader cluster.NodeID
	// IsLeader means that the replica leads, has applied an entry of its term, and commits with a
	// quorum of cluster.Threshold, which only a shard in offline recovery lacks.
	IsLeader bool
	// IsCaughtUp means that the replica is a voter and has caught up with a leader since this
	// start. Only then may the host sign or answer from its state.
	IsCaughtUp bool
	// IsAwaitingReports means that the disk may have been rolled back, and that too few other voters
	// have reported their logs for the replica to vote.
	IsAwaitingReports bool
	// IsRestored means that the replica started from data without an anchor, and has not caught up.
	IsRestored bool
	// IsSuperseded means that another disk has run under the replica's ID, and that the replica has not caught up since.
	IsSuperseded bool
	// IsRecoveredLearner means that the replica is no voter, and has caught up or stored a new ID since its start. No rollback affects it.
	IsRecoveredLearner bool
	// IsVoter means that the replica's own membership counts it as a voter, and that no peer has shown otherwise.
	IsVoter bool
	// IsReplaced means that the replica knows of its replacement by one on another node.
	IsReplaced bool
	// IsOutgoing means that the replica has applied the start of such a replacement, which cannot be withdrawn.
	IsOutgoing bool
	// IsPromoting means that the configuration is joint, or that this leader has proposed a change that it has not applied.
	IsPromoting bool
	// Generation is the index at which the voter of this replica's operator was last assigned.
	Generation uint64
	// RecoveryIndex is the index of the latest offline recovery in the replica's membership, or zero.
	RecoveryIndex uint64
	// RecoveryTime is the Time of that recovery's RecoveryPlan.
	RecoveryTime uint64
	// IsRecoveryUnknown means that RecoveryIndex is zero although the applied entries may include a recovery.
	IsRecoveryUnknown bool
	// IsRemoved means that another node of this operator has taken over, that three operators have recorded it, and
	// that the replica has applied the entries up to then or cannot obtain them. The host may then delete the data.
	IsRemoved bool
	// IsNewCopy means that all entries and state have come from peers, and that the replica has not been a caught-up voter since.
	IsNewCopy bool
	// NeedsRebuild means that the leader's log starts after this replica's log ends and no archiveDownload can close the gap, or that the logs cannot be matched.
	// The host obtains a checkpoint, quarantines the data and calls New again. The flag is one peer's word,
	// so the host keeps the data until it has verified the checkpoint.
	NeedsRebuild               bool
	Commit, Applied, LastIndex uint64
	// LastTerm is the term of the entry at LastIndex.
	LastTerm uint64
	// BaseIndex is the index after which the log starts.
	BaseIndex uint64
	// Voters holds the node of operator i at index i-1, or zero if it has no voter.
	Voters [cluster.OperatorCount]cluster.NodeID
	// KeyEpoch is the one whose keys sign promotions.
	KeyEpoch api.KeyEpoch
	// DepartedVoters holds the slots that still have the voter of a departed operator. Voters omits those.
	DepartedVoters cluster.OperatorSet
}

var (
	// ErrNotLeader is returned by Propose while Status.IsLeader is false.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrProposalDropped is returned by Propose during a leadership transfer, and while the
	// leader holds too many uncommitted bytes. Nothing was appended.
	ErrProposalDropped = raft.ErrProposalDropped
)

// Replica is one shard's replica on one node. It is not safe for concurrent use.
type Replica struct {
	config Config
	host   Host
	logger *slog.Logger
	random *rand.Rand
	node   *raft.RawNode
	log    *logStore
	// failure is the storage, host or library error that stopped the replica.
	failure error

	metadata
	isMetadataDirty bool
	recoveryHashes  recoveryHashes

	// The library's state, mirrored because reading it allocates.
	term   uint64
	role   raft.StateType
	leader ID

	applied, appliedTerm uint64
	// libraryApplied can be behind applied. The library still reads the entries between, so they stay cached.
	libraryApplied uint64
	// applyQueue holds the library's batches of committed entries that are not fully applied.
	applyQueue []*raftpb.Message
	// stagedChange is the membership change that is applied once its metadata is durable.
	stagedChange *stagedChange

	now, nextTickAt time.Duration
	tickCount       uint64

	removedVoters [cluster.OperatorCount]removedVoter
	// lacksSigners is the argument of SetLacksSigners.
	lacksSigners bool

	writeQueue
	followerState
	leaderState
	electionState
	recoveryState
	incarnationWrites

	encodeBuffer []byte
}

// New opens the replica stored in config.Log. With an empty log it joins as a learner. The value
// of now, here and in other calls, comes from one monotonic clock.
func New(config Config, now time.Duration) (*Replica, error) {
	if !config.Self.IsValid() {
		return nil, fmt.Errorf("node ID %v in Config.Self is invalid", config.Self)
	}
	if config.FindIdentity == nil {
		return nil, errors.New("function Config.FindIdentity is nil")
	}
	var seed [32]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read Config.Random: %w", err)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	r := &Replica{
		config:     config,
		host:       config.Host,
		logger:     config.Logger,
		random:     rand.New(rand.NewChaCha8(seed)),
		now:        now,
		nextTickAt: now,
	}
	if err := r.loadLog(); err != nil {
		return nil, fmt.Errorf("load the log of shard %d: %w", config.Shard, err)
	}
	if r.startNode(); r.failure != nil {
		return nil, r.failure
	}
	return r, nil
}

func (r *Replica) loadLog() (err error) {
	if r.log, r.metadata, err = openLog(r.config.Log); err != nil {
		return err
	}
	if r.id != 0 && r.id.Node() != r.config.Self {
		return fmt.Errorf("the log belongs to node %v, but Config.Self is %v", r.id.Node(), r.config.Self)
	}
	r.applied = r.config.Applied
	if r.appliedTerm, err = r.log.Term(r.applied); err != nil {
		return fmt.Errorf("applied index %d, log range [%d, %d]: %w", r.applied, r.log.baseIndex, r.log.lastIndex, err)
	}
	// The commit index is stored after a delay, so the host's state may be ahead of it.
	r.savedCommit = r.log.hardState.Commit
	r.log.hardState.Commit = max(r.log.hardState.Commit, r.applied)
	r.log.hardState.Term = max(r.log.hardState.Term, r.log.getLastTerm())
	return nil
}

// startNode creates the library's state machine from the log, under a new ID if there is none.
// No write may be in flight.
func (r *Replica) startNode() {
	defer r.recoverPanic()
	isNewID := r.id == 0
	if isNewID {
		r.id = newRandomID(r.config.Self, r.random)
		r.isMetadataDirty = true
		r.logger.Info("joining as a learner", "id", r.id, "last_index", r.log.lastIndex)
	}
	r.log.confState = r.membership.toConfState()
	r.node, r.failure = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   pacedLog{r.log, r},
		Applied:                   r.applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// Changes are validated by membership.applyChange, and serialized by proposeChange.
		DisableConfChangeValidation: true,
		StepDownOnRemoval:           true,
		Logger:                      newLibraryLogger(),
	})
	r.durableIndex, r.libraryApplied = r.log.lastIndex, r.applied
	r.followerState = followerState{commitLimit: r.log.lastIndex}
	r.refreshRole()
	r.resetElectionTimer()
	r.startRecovery(isNewID)
	r.startIncarnation()
}

// recoverPanic stops the replica after a panic, which is how the library reports storage errors.
func (r *Replica) recoverPanic() {
	switch cause := recover().(type) {
	case nil:
	case error:
		r.failure = fmt.Errorf("replica of shard %d stopped: %w", r.config.Shard, cause)
	default:
		r.failure = fmt.Errorf("replica of shard %d stopped: %v", r.config.Shard, cause)
	}
}

// isActive reports whether the replica still takes part in the protocol under its current ID.
func (r *Replica) isActive() bool { return r.failure == nil && !r.isRemoved && !r.needsNewID }

// Tick advances the timers. The host calls it every TickInterval. A late call counts as one tick,
// so a process that was paused does not conclude that its leader or its disk has failed.
func (r *Replica) Tick(now time.Duration) {
	defer r.recoverPanic()
	if r.now = now; r.failure == nil {
		r.tickBackfill()
	}
	if now < r.nextTickAt || !r.isActive() {
		return
	}
	r.nextTickAt = max(r.nextTickAt+TickInterval, now+TickInterval/2)
	r.tickCount++
	// Only a leader ticks the library, whose election timeouts come from crypto/rand.
	if r.role == raft.StateLeader {
		r.tickLeader()
	} else {
		r.commitPendingExpansion()
		r.tickElection()
	}
	r.pollPeers()
}

// Propose appends a copy of data, of 1 to MaxEntryBytes bytes, to the leader's log. The entry may
// still be lost if the leader changes.
func (r *Replica) Propose(data []byte) error {
	if len(data) == 0 || len(data) > MaxEntryBytes {
		return fmt.Errorf("entry has %d bytes, expected 1 to %d", len(data), MaxEntryBytes)
	}
	if !r.acceptsProposals() {
		return ErrNotLeader
	}
	defer r.recoverPanic()
	return r.node.Propose(data)
}

func (r *Replica) isEstablishedLeader() bool {
	return r.role == raft.StateLeader && r.appliedTerm == r.term && r.isActive()
}

func (r *Replica) acceptsProposals() bool {
	return r.isEstablishedLeader() && getMajority(r.membership.voters.count()) >= cluster.Threshold
}

// RequestReadIndex asks the leader for its commit index, confirmed by a quorum. The answer comes
// through Host.HandleReadIndex. It may never come, so the host repeats the request after a timeout
// or a change of leader.
func (r *Replica) RequestReadIndex(id uint64) {
	defer r.recoverPanic()
	if r.isActive() && (r.role != raft.StateLeader || r.isEstablishedLeader()) {
		r.node.ReadIndex(encodeReadContext(r.nonce, id))
	}
}

// GetVote returns the node that the replica has voted for in its current term, or zero.
func (r *Replica) GetVote() cluster.NodeID { return ID(r.log.hardState.Vote).Node() }

// GetStatus returns the replica's status. It does not allocate.
func (r *Replica) GetStatus() Status {
	status := Status{
		ID:            r.id,
		Term:          r.term,
		Leader:        r.leader.Node(),
		IsLeader:      r.acceptsProposals(),
		IsCaughtUp:    r.hasCaughtUp && r.membership.hasVoter(r.id) && r.isActive(),
		IsVoter:       r.membership.hasVoter(r.id) && r.isActive(),
		IsReplaced:    r.isReplaced || r.isRemoved,
		RecoveryIndex: r.membership.recoveryIndex,
		RecoveryTime:  r.membership.recoveryTime,
		IsRemoved:     r.isRemoved && !r.isBackfilling(),
		NeedsRebuild:  r.needsCheckpoint(),
		IsNewCopy:     r.isNewCopy,
		Commit:        r.log.hardState.Commit,
		Applied:       r.applied,
		LastIndex:     r.log.lastIndex,
		LastTerm:      r.log.getLastTerm(),
		BaseIndex:     r.log.baseIndex,
	}
	status.IsRestored, status.IsRecoveryUnknown = r.isRestored(), r.membership.isRecoveryUnknown()
	incoming := r.membership.incoming
	status.IsOutgoing = status.IsVoter && r.isOnOtherNode(incoming) && incoming.getSlot() == r.id.getSlot()
	status.IsPromoting = r.membership.isJoint() || r.isChangePending
	status.Generation = r.membership.generations[r.config.Self.Operator()-1]
	status.IsSuperseded = r.incarnations.isSuperseded
	status.IsRecoveredLearner = !status.IsVoter && !r.mayBeRolledBack && r.isActive() && r.IsHostStateDurable()
	status.IsAwaitingReports = (r.config.Trust == disk.TrustUnproven || status.IsRestored || status.IsSuperseded) && r.getVoteMode() == voteWithheld &&
		(!r.hasCopiedID() || !r.hasEnoughReports(cluster.OperatorCount))
	status.KeyEpoch, status.DepartedVoters = r.membership.keys.Epoch, r.membership.departed
	for i, voter := range r.membership.voters {
		if !status.DepartedVoters.Contains(cluster.Operator(i + 1)) {
			status.Voters[i] = voter.Node()
		}
	}
	return status
}
