package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

// These bound a shard's unprocessed messages from each operator, so that a dishonest one cannot displace
// another's heads or complaints. Every protocol tolerates a loss of messages.
const (
	maxQueuedMessages     = 1 << 16
	maxQueuedPayloadBytes = 32 << 20
	// maxQueuedHeads applies instead of the other bounds, so that a backlog does not cut the links on which package fork relies.
	maxQueuedHeads = 1 << 10
)

// Status describes a node's replica of one shard.
type Status struct {
	replica.Status
	// IsHosted says that the node holds a replica or is obtaining one.
	IsHosted bool
	// IsHalted says that the replica has proof of a fork, and is blocked until a recovery (I10).
	IsHalted bool
	// IsAwaitingAdmission says that the replica has not taken over from its operator's previous one (I10).
	IsAwaitingAdmission bool
	// IsAwaitingShares says that the operator has replaced another or lacks an earlier key file, and cannot sign for all wallets yet.
	IsAwaitingShares bool
	// IsLoadingShares is the result of keygen.Participant.IsLoadingShares, and IsLoadingWallets that of Ledger.PreloadWallets.
	IsLoadingShares, IsLoadingWallets bool
	// IsAwaitingHashes is the result of fork.Releaser.IsAwaitingHashes.
	IsAwaitingHashes bool
	// IsDamaged says that the replica's disk has damage that is not repaired yet.
	IsDamaged bool
	// Accused is the result of watchdog.Watchdog.GetAccused.
	Accused cluster.OperatorSet
	// Load is peerproto.ShardStatus.Load.
	Load        uint64
	WalletCount uint64
	// LogTime is the ledger's time in Unix milliseconds.
	LogTime  int64
	History  history.Status
	Download DownloadStatus
	// Progress and SelectedManifest are the ledger's as of the last tick. The latter is zero unless a successor awaits the switch.
	Progress         ledger.EpochStatus
	SelectedManifest api.Hash
	// These are the fields of api.ReplicaStatus.
	NeededEpoch           api.KeyEpoch
	UnreconciledSealCount int
	DeniedPayeesHash      api.Hash
	AwaitsPlatform        bool
}

// IsTrusted reports whether the replica may sign, open and answer.
func (s *Status) IsTrusted() bool {
	//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing only=IsCaughtUp
	//guard:require I10 sim.TestDivergedReplicaServesNothing only=IsHalted
	return s.IsCaughtUp && !s.IsHalted && !s.IsAwaitingAdmission
}

type envelope struct {
	link peers.Link
	// message is nil for the end of link.
	message peerproto.Message
}

// inbox is a shard's input since its last Run.
type inbox struct {
	messages    []envelope
	submissions []*coordinator.SubmittedRequest
	calls       []func()
	hasTick     bool
	// skippedTicks is the number of ticks through which the shard has slept before that one.
	skippedTicks int
	usage        [cluster.OperatorCount]inboxUsage
}

// inboxUsage measures one operator's messages in an inbox. payloadBytes is their sum of peerproto.MeasurePayload.
type inboxUsage struct{ messageCount, headsCount, payloadBytes int }

// addMessage drops a message that exceeds a bound.
func (i *inbox) addMessage(link peers.Link, message peerproto.Message) {
	usage := &i.usage[link.Peer.Operator()-1]
	//guard:reject I10 TestFullInboxTakesOtherOperatorsHeads
	if heads, isHeads := message.(*peerproto.Heads); isHeads && len(heads.Votes) == 0 {
		if usage.headsCount < maxQueuedHeads {
			i.messages, usage.headsCount = append(i.messages, envelope{link, message}), usage.headsCount+1
		}
		return
	}
	//guard:require I7 TestInboxBoundsPayloadBytes TestInboxBoundsMessageCount
	if total := usage.payloadBytes + peerproto.MeasurePayload(message); usage.messageCount < maxQueuedMessages && total <= maxQueuedPayloadBytes {
		i.messages, usage.messageCount, usage.payloadBytes = append(i.messages, envelope{link, message}), usage.messageCount+1, total
	}
}

func (i *inbox) reset() {
	clear(i.messages)
	clear(i.submissions)
	clear(i.calls)
	*i = inbox{messages: i.messages[:0], submissions: i.submissions[:0], calls: i.calls[:0]}
}

// Shard is one shard's event loop on one node. Any goroutine may add input; only Run processes it.
type Shard struct {
	set *Set
	id  cluster.Shard
	// wasStoredAtStart does not change after NewSet.
	wasStoredAtStart bool
	leader           atomic.Uint32
	// recoveryTime is stored before leader.
	recoveryTime atomic.Uint64
	// preparer and history are those of member, or nil.
	history   atomic.Pointer[history.State]
	preparer  atomic.Pointer[ledger.Preparer]
	watchers  watchers
	freshness freshness
	service   serviceState
	// offeredCall is the latest argument of OfferCall, until the next tick.
	offeredCall atomic.Pointer[watchdog.Call]
	// offeredLoad is the sum of placement.GetPaymentLoad since the last measurement.
	offeredLoad atomic.Uint64

	// mutex guards the fields up to status.
	mutex sync.Mutex
	inbox inbox
	// isScheduled is set from Driver.ScheduleShard until the end of the Run that it causes.
	isScheduled bool
	scheduledAt time.Duration
	// hasInput says that the next Run has something to do.
	hasInput bool
	sleepState
	status Status

	// Only Run uses these. member is nil while the node holds no replica.
	taken  inbox
	member *member
	// busyTime is the total duration of all runs.
	busyTime time.Duration
	lifecycle
	repairState
}

// unlockAndSchedule ends a change to the inbox, and wakes the shard.
func (s *Shard) unlockAndSchedule() {
	s.quietTicks = 0
	s.unlockAndScheduleQuietly()
}

// unlockAndScheduleQuietly is unlockAndSchedule for an input that an idle shard has too.
func (s *Shard) unlockAndScheduleQuietly() {
	wasScheduled := s.isScheduled
	s.isScheduled, s.hasInput = true, true
	if !wasScheduled {
		s.scheduledAt = s.set.config.Clock.GetMonotonicTime()
	}
	s.mutex.Unlock()
	if !wasScheduled {
		s.set.config.Driver.ScheduleShard(s)
	}
}

func (s *Shard) deliver(link peers.Link, message peerproto.Message) {
	s.mutex.Lock()
	if s.inbox.addMessage(link, message); isPeriodic(message) {
		s.unlockAndScheduleQuietly()
	} else {
		s.unlockAndSchedule()
	}
}

// deliverDisconnect queues the end of link behind its messages, and never drops it. Calls run before the messages of
// their pass, so after a call the last heartbeat of a crashed leader would renew its lease.
func (s *Shard) deliverDisconnect(link peers.Link) {
	s.mutex.Lock()
	s.inbox.messages = append(s.inbox.messages, envelope{link: link})
	s.unlockAndSchedule()
}

// post schedules function on the event loop.
func (s *Shard) post(function func()) {
	s.mutex.Lock()
	s.inbox.calls = append(s.inbox.calls, function)
	s.unlockAndSchedule()
}

// postToMember schedules function on the event loop, if the node then holds a replica.
func (s *Shard) postToMember(function func(*member)) {
	s.post(func() {
		if s.member != nil {
			function(s.member)
		}
	})
}

// Read calls read on the event loop, either with a ledger that reflects every answer that any client
// has received so far, or with coordinator.ErrNotLeader. read must be quick and must not keep the ledger.
// business is that of coordinator.Coordinator.Read.
func (s *Shard) Read(business string, read func(*ledger.Ledger, error)) {
	s.ReadAfterExpiry(business, 0, read)
}

// ReadAfterExpiry is Read for a call whose timestamp has expired at the Unix time expiredAt, unless that is zero.
func (s *Shard) ReadAfterExpiry(business string, expiredAt int64, read func(*ledger.Ledger, error)) {
	s.post(func() {
		m := s.member
		if m == nil || m.coordinator == nil {
			read(nil, coordinator.ErrNotLeader)
			return
		}
		if done := func(err error) { read(m.ledger, err) }; expiredAt == 0 {
			m.coordinator.Read(business, done)
		} else {
			m.coordinator.ReadAfterExpiry(business, expiredAt, done)
		}
	})
}

// ReadReplica is like Read, but passes this node's own ledger, which may be behind the leader's. Unless
// the replica is trusted, it passes an *api.Problem.
func (s *Shard) ReadReplica(read func(*ledger.Ledger, error)) {
	s.post(func() {
		//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing only=IsTrusted
		if m := s.member; m != nil && m.status.IsTrusted() {
			read(m.ledger, nil)
		} else {
			read(nil, api.NewProblem(api.ProblemUnavailable, "node %s has no caught-up replica of shard %d", s.set.config.Self, s.id))
		}
	})
}

// GetStatus returns the status as of the last Run.
func (s *Shard) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Run processes the shard's input. An error means that the disk has failed, and the node must stop.
func (s *Shard) Run() error {
	s.mutex.Lock()
	s.inbox, s.taken, s.hasInput = s.taken, s.inbox, false
	s.mutex.Unlock()

	startedAt, callCount := s.set.config.Clock.GetMonotonicTime(), len(s.taken.submissions)
	hasMore, err := s.process(startedAt, &s.taken)
	if errors.Is(err, ledger.ErrDefect) {
		s.abandonMember(err)
		rejectSubmissions(s.taken.submissions)
	} else if errors.Is(err, disk.ErrCorrupt) && s.err == nil {
		s.handleFailedRead(startedAt, err)
		rejectSubmissions(s.taken.submissions)
	} else if errors.Is(err, disk.ErrNotLoaded) && s.err == nil {
		// This is a defect of ledger.PinHistory. It would stop the nodes of all operators.
		s.set.config.Logger.Error("restarting a replica whose entry has read an unpinned payment", "shard", s.id, "reason", err)
		s.restartReplica(func() error { return nil })
		rejectSubmissions(s.taken.submissions)
	} else if err != nil {
		if s.member != nil { // The pass may have answered calls from entries that it applied before the error.
			s.mutex.Lock()
			s.status.Applied = s.member.ledger.GetHead().Index
			s.mutex.Unlock()
		}
		return fmt.Errorf("shard %d: %w", s.id, err) // isScheduled stays set, so the shard never runs again
	}
	s.taken.runCalls()
	s.taken.reset()
	status := Status{Status: replica.Status{IsRemoved: s.isRetiring, Applied: s.stoppedIndex}, IsHosted: s.isAssigned}
	if s.member != nil {
		status = s.member.status
		status.WalletCount, status.LogTime = s.member.ledger.GetWalletCount(), s.member.ledger.GetHead().Time
		status.DeniedPayeesHash, status.AwaitsPlatform = s.member.ledger.GetDeniedPayeesHash(), s.member.ledger.AwaitsPlatform()
	} else if s.standby != nil {
		status = s.standby.getStatus()
	}
	status.IsDamaged, status.Download = s.isDamaged, s.getDownloadStatus()
	if s.recoveryTime.Swap(status.RecoveryTime) != status.RecoveryTime && status.RecoveryTime != 0 {
		s.set.signer.Keyring.ObserveRecovery(status.RecoveryTime)
	}
	if s.leader.Swap(uint32(status.Leader)) != uint32(status.Leader) {
		s.set.isStatusStale.Store(true)
		s.set.config.Driver.HandleLeaderChange()
	}

	now := s.set.config.Clock.GetMonotonicTime()
	s.busyTime += now - startedAt
	hasWork := hasMore || s.member == nil || s.isDamaged || s.member.hasWork()

	s.mutex.Lock()
	delay := now - s.scheduledAt
	s.set.meter.input.addSample(delay)
	s.set.InputLatency.Record(delay)
	s.set.queueMeter.addSample(delay, callCount)
	if status.IsCaughtUp && !s.status.IsCaughtUp { // A joining node replays the whole log unless it has heard of three such replicas.
		s.set.isStatusStale.Store(true)
	}
	if hasWork || status.Status != s.status.Status || status.History != s.status.History {
		s.quietTicks = 0
	}
	s.status, s.isScheduled = status, false
	if hasMore || s.hasInput {
		s.unlockAndScheduleQuietly()
	} else {
		s.mutex.Unlock()
	}
	return nil
}

func (s *Shard) process(now time.Duration, input *inbox) (hasMore bool, err error) {
	defer s.recoverDefect(&err)
	if s.member != nil {
		s.member.setTime(now)
		s.member.countNodeHeartbeats(input)
	}
	input.runCalls()
	if err := s.advanceLifecycle(now); err != nil {
		return false, err
	}
	for _, envelope := range input.messages {
		if !s.handleLifecycleMessage(now, envelope.link, envelope.message) && s.member != nil {
			s.member.handleMessage(envelope.link, envelope.message)
		}
	}
	if s.member != nil {
		return s.member.run(input)
	}
	rejectSubmissions(input.submissions)
	if input.submissions = slices.Delete(input.submissions, 0, len(input.submissions)); s.standby != nil {
		return s.standby.run(now, input)
	}
	return false, nil
}

func rejectSubmissions(submissions []*coordinator.SubmittedRequest) {
	for _, submission := range submissions {
		submission.Reject()
	}
}
