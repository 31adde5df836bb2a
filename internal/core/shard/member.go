package shard

import (
	"cmp"
	"crypto/ed25519"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/keyepoch"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/placement"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/core/vote"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

// member is a node's replica of one shard, with the components that act on it. It runs on the
// shard's event loop.
type member struct {
	replicaNetwork
	shard  *Shard
	logger *slog.Logger
	random *rand.Rand
	log    disk.Log
	state  disk.State
	// history is state with the records of its segments.
	history *history.State
	// isAwaitingHistory says that the next entry waits for a load or, with hasLoadFailed, for the next tick.
	isAwaitingHistory, hasLoadFailed bool

	replica     *replica.Replica
	ledger      *ledger.Ledger
	shardSigner *signer.ShardSigner
	voter       *vote.Voter
	witness     *receipt.Witness
	collector   *receipt.Collector
	keygen      *keygen.Participant
	checkpoints *checkpoint.Source
	switcher    *keyepoch.Switcher
	watchdog    watchdog.Watchdog
	calls       watchdog.CallTracker

	// Each of these belongs to the file that declares it.
	leaderState
	maskShareState
	keyState
	writeState
	preparations entryPreparations
	walletScan   state.WalletScan

	// nextObjectionRetry is when to repeat the known objections to the leader.
	nextObjectionRetry time.Duration
	// handoverDeadline is set once the replica is removed.
	handoverDeadline time.Duration
	// initialCommit is the stored commit index at start. The replica may have applied that far before.
	initialCommit uint64
	// dueCheckpoint is set if the entry being applied asks for a checkpoint.
	dueCheckpoint *logformat.Checkpoint
	// reportedIndexes holds the highest applied index that each operator has reported since this replica was opened.
	reportedIndexes [cluster.OperatorCount]uint64

	now       time.Duration
	status    Status
	isStopped bool
	// hasReportedOmission says that checkRecoveryEntries has raised its alarm.
	hasReportedOmission bool
	// err is the first disk error that a callback has met.
	err error
}

func openMember(shard *Shard, now time.Duration) (_ *member, err error) {
	set := shard.set
	config := &set.config
	m := &member{replicaNetwork: replicaNetwork{set, shard.id}, shard: shard, logger: config.Logger.With("shard", shard.id), now: now}
	m.status.IsHosted, m.successorScans = true, make(map[api.Hash]*successorScan)
	var seed [32]byte
	if _, err = io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, err
	}
	m.random = rand.New(rand.NewChaCha8(seed))
	if m.log, m.state, err = config.Storage.OpenShard(shard.id); err != nil {
		return nil, err
	}
	m.history = set.History.Open(shard.id, m.state)
	m.ledger, err = ledger.Open(ledger.Config{
		Manifest: config.Manifests.GetFirst(), Shard: shard.id, State: m.history, Chains: config.Chains, Observer: observer{m}, CacheBudget: set.cacheBudget,
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.ledger.Close()
		}
	}()
	m.flushedIndex, m.preparations.byIndex = m.ledger.GetHead().Index, make(map[uint64]*entryPreparation)
	if m.replica, err = shard.newReplica(now, m.log, m.flushedIndex, host{m}); err != nil {
		return nil, err
	}
	m.initialCommit = m.replica.GetStatus().Commit
	if err := m.openReleaser(); err != nil {
		return nil, err
	}
	if err := m.openVoter(); err != nil {
		return nil, err
	}
	recordPersisted := m.handlePersisted
	m.handleAppended = func(err error) {
		if err == nil {
			shard.post(recordPersisted)
		} else {
			shard.post(func() { m.recordError(err) })
		}
	}
	m.checkpoints = checkpoint.NewSource(shard.getCheckpointEnvironment())
	m.checkpoints.LoadRetained(config.Storage.OpenRetainedSpool(shard.id), m.log)
	m.checkpoints.Certifier.Load(now, m.log)
	m.switcher = keyepoch.NewSwitcher(keyepoch.Config{Ledger: m.ledger, KeyFiles: config.KeyFiles, Attestations: config.Attestations, Clock: config.Clock, Host: host{m}})
	m.witness, m.collector = set.receipts.NewWitness(shard.id, receiptHost{m}), set.receipts.NewCollector(shard.id, receiptHost{m})
	m.shardSigner = set.signer.NewShardSigner(shard.id, m.ledger, host{m})
	m.keygen, err = keygen.NewParticipant(keygen.Config{
		Self: config.Self.Operator(), Shard: shard.id, ReleaseWhenApplied: m.releaseWhenApplied, GetCredentials: set.GetCredentials,
		Keyring: set.signer.Keyring, Ledger: m.ledger, Network: set.network, Random: config.Random, Alarms: set.Alarms,
		Background: set.background, Post: shard.post, PrepareSigning: set.signer.PrepareSigning,
		ListPeerNodes: host{m}.ListPeerNodes, ForwardedChecks: set.forwardedChecks,
		GetResponsiveOperators: m.getResponsiveHolders,
	})
	shard.preparer.Store(m.ledger.GetPreparer())
	return m, err
}

func (s *Shard) newReplica(now time.Duration, log disk.Log, appliedIndex uint64, replicaHost replica.Host) (*replica.Replica, error) {
	config := &s.set.config
	opened, err := replica.New(replica.Config{
		Cluster: s.set.clusterID, Shard: s.id, Self: config.Self, Manifest: config.Manifests.GetFirst(),
		FindIdentity: func(epoch api.KeyEpoch) ed25519.PrivateKey { return s.set.GetCredentials().FindIdentity(epoch) },
		Log:          log, Trust: s.getTrust(), Applied: appliedIndex, Random: config.Random, Logger: config.Logger.With("shard", s.id), Host: replicaHost,
	}, now)
	if err != nil {
		return nil, err
	}
	opened.RequireRecoveryTime(config.AppliedRecoveryTimes[s.id])
	opened.RequireRecoveryHash(config.RequiredFreezes[s.id].Time, config.RequiredFreezes[s.id].Hash)
	return opened, nil
}

// getResponsiveHolders returns the other operators that have a responsive node with a replica of the shard.
// A sibling without one cannot answer for a node that is down.
func (m *member) getResponsiveHolders() (operators cluster.OperatorSet) {
	view := m.set.Peers.GetView()
	for _, node := range (host{m}).ListPeerNodes() {
		if peer := view.GetPeer(node); peer != nil && peer.IsResponsive {
			operators = operators.With(node.Operator())
		}
	}
	return operators
}

func (m *member) recordError(err error) { m.err = cmp.Or(m.err, err) }

func (m *member) setTime(now time.Duration) {
	m.now = now
	if m.coordinator != nil {
		m.coordinator.SetTime(now)
	}
}

// run is one pass of the event loop: after the messages, apply what is committed, act on the new state,
// and send what that produced.
func (m *member) run(input *inbox) (hasMore bool, err error) {
	if input.hasTick {
		m.replica.SkipTicks(input.skippedTicks)
		m.tick()
	}
	if hasMore, err = m.advance(); err != nil {
		return false, err
	}
	//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing
	isTrusted := m.status.IsTrusted()
	m.recordError(m.shardSigner.Process(m.now, isTrusted))
	m.broadcastNewObjections()
	m.repeatObjections()
	m.recordError(m.keygen.PreloadShares(isTrusted))
	m.status.IsLoadingShares, m.status.IsLoadingWallets = m.keygen.IsLoadingShares(), m.ledger.PreloadWallets(&m.walletScan)
	hasMore = hasMore || m.status.IsLoadingWallets
	if isTrusted {
		m.switcher.Process(m.now, &m.status.Status)
		m.recordError(m.keygen.Process(m.now, m.status.Leader))
	}
	m.witness.Process(m.now)
	m.collector.Process(m.now)
	if m.coordinator == nil {
		rejectSubmissions(input.submissions)
	} else {
		m.coordinator.SubmitAll(input.submissions)
		input.submissions = slices.Delete(input.submissions, 0, len(input.submissions)) // The coordinator answers them.
		m.planner.Process(m.now)
		m.recordError(m.coordinator.Process())
		// This sends the proposal. It commits nothing, unless entries were left over above.
		hadMore := hasMore
		if hasMore, err = m.advance(); err != nil {
			return false, err
		}
		hasMore = hasMore || hadMore
	}
	m.flushLedger()
	return hasMore, m.err
}

func (h replicaNetwork) tickReplica(ticked *replica.Replica, now time.Duration) {
	view := h.set.Peers.GetView()
	ticked.SetExpectedSilence(view.ExpectedSilence)
	ticked.SetExpectedStall(view.ExpectedStall)
	ticked.SetPeakRoundTrip(view.PeakRoundTrip)
	ticked.SetLacksSigners(view.GetShard(h.id).CaughtUp.Without(h.set.config.Self.Operator()).Len() < cluster.Threshold)
	ticked.Tick(now)
}

func (m *member) tick() {
	m.tickWatchdog()
	healthy := m.set.Peers.GetView().GetShard(m.shard.id).SelectHealthier(peerproto.HealthSlow)
	m.replica.SetReplaceable(m.set.GetHealth() >= peerproto.HealthSlow && healthy.Without(m.set.config.Self.Operator()).Len() >= cluster.Threshold)
	m.checkRecoveryEntries()
	m.tickReplica(m.replica, m.now)
	m.sampleStalledWrite()
	m.checkFitness()
	m.releaser.Tick()
	m.voter.Tick()
	m.recordEpochProgress()
	m.advanceNeededEpoch()
	m.checkSuccessors()
	m.ledger.TrimCaches()
	m.recordReportedIndexes()
	m.checkpoints.ReleaseRetained(m.shard.findLaggingIndex())
	m.recordOwnHead()
	m.maintainHistory()
	m.recordError(m.checkpoints.Tick(m.now))
	m.tickCertifier()
	m.shard.watchers.tick(m.now)
	m.collector.Tick(m.now)
	m.tickLeader()
}

// advance lets the replica persist, send and apply, and then starts or stops the coordinator.
func (m *member) advance() (hasMore bool, err error) {
	if err := m.ledger.GetError(); err != nil {
		return false, err // A hash that could not be read looks like a fork, and that block must not be stored.
	}
	m.replica.DeferMove(!m.status.IsVoter && !placement.CanReplaceVoter(m.set.Peers.GetView(), m.shard.id, m.set.config.Self))
	if hasMore, err = m.replica.Advance(); err != nil {
		return false, err
	}
	previousLeader, wasTrusted := m.status.Leader, m.status.IsTrusted()
	m.status.Status = m.replica.GetStatus()
	isNewLeader := m.status.Leader != previousLeader && m.status.Leader != 0
	if isNewLeader {
		// After a fork, these lines show who led each side and who voted for it.
		m.logger.Info("new leader", "term", m.status.Term, "leader", m.status.Leader, "vote", m.replica.GetVote(), "voters", m.status.Voters)
		m.requestedPayment, m.nextObjectionRetry = 0, 0
		clear(m.unclaimedShares[:])
	}
	if previousLeader != 0 && m.status.Leader != previousLeader {
		m.releaser.QueryAll() // The wait for a late operator then overlaps the election.
	}
	hasMore = m.advanceReleaser() || hasMore
	if m.status.IsTrusted() && m.status.Leader != 0 && (isNewLeader || !wasTrusted) {
		m.resumeMaskShares()
		hasMore = m.advanceReleaser() || hasMore
	}
	if m.voter.Process() {
		hasMore = m.advanceReleaser() || hasMore
	}
	m.updateCoordinator()
	return hasMore, nil
}
