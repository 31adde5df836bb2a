// Package shard joins a replica, its ledger, the signer and the coordinator into an event loop for
// each shard, and a node's shards into a [Set].
//
// The package starts no goroutine and does no I/O of its own. A driver feeds the Set messages,
// requests and ticks, calls Run on each shard that has input, and drains the work queues. Package
// node does that with real threads, sockets and disks, and package sim with seeded ones.
package shard

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/latency"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/placement"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// TickInterval is the period at which the driver calls Set.Tick.
const TickInterval = replica.TickInterval

// This compiles only if the ECDSA engine counts the same ticks.
var _ = [1]int{}[TickInterval-dkls.TickInterval]

const maxQueuedTasks = 1 << 14

// Queues is the work that runs outside the shards' event loops.
type Queues struct {
	// Foreground holds the queues that payments wait for.
	Foreground []work.Runner
	// Deferrable holds those of Foreground that delay no payment if they run within coordinator.MaxDeferral.
	Deferrable []work.Runner
	// Background holds tasks of milliseconds that no payment waits for, such as key generation.
	Background work.Runner
}

// Set is the deterministic core of one node. Its methods are safe for concurrent use, except that
// calls to Tick must not overlap.
type Set struct {
	Queues       Queues
	Intake       *intake.Intake
	Peers        *peers.Table
	Pool         *coordinator.Pool
	Coordinators *coordinator.Service
	Alarms       *alarm.List
	History      *history.Service
	// InputLatency is the time from when a shard is scheduled to the end of its Run.
	InputLatency latency.Histogram
	// DamageCount counts the times that a replica's disk was found damaged.
	DamageCount atomic.Uint64
	Checkpoints checkpoint.Counters
	// SpareCapacity paces all work that no payment waits for.
	SpareCapacity work.SpareCapacity

	config         Config
	credentials    atomic.Pointer[secrets.Credentials]
	links          linkTable
	successors     successorTable
	clusterID      cluster.ID
	network        peers.Network
	signer         *signer.Signer
	receipts       *receipt.Service
	shards         []*Shard
	cacheBudget    *state.CacheBudget
	background     *work.Queue[func()]
	throttle       throttle
	queueMeter     queueMeter
	preparations   preparationQueue
	recordPreviews *work.FairQueue[ledger.RecordPreview]
	// forwardedChecks feeds background.
	forwardedChecks *keygen.CheckQueues
	resharingPacer  keygen.Pacer

	isStopping, isDraining, hasBeenReady atomic.Bool
	meter                                latencyMeter
	health                               atomic.Uint32
	fetchCount                           atomic.Int32
	// isDelayed is the latest result of placement.Leaders.IsDelayed.
	isDelayed atomic.Bool
	// lastDownloadAt is the latest monotonic time at which any shard was downloading a checkpoint.
	lastDownloadAt atomic.Int64
	// isStatusStale asks the next tick to send this node's status early.
	isStatusStale atomic.Bool
	// Only Tick uses these.
	tickCount        uint64
	nextStatus       time.Duration
	routes           routes
	assessor         *placement.Assessor
	estimator        *placement.Estimator
	leaderPlacement  *placement.Leaders
	replicaPlacement *placement.Replicas
}

// NewSet returns a node's shards. Each opens its stored replica in its first Run.
func NewSet(config Config) *Set {
	s := &Set{config: config, clusterID: config.Manifests.GetFirst().ComputeClusterID(), Alarms: alarm.NewList(config.Logger)}
	s.credentials.Store(config.KeyFiles.SelectCredentials(config.Manifests))
	s.cacheBudget = state.NewCacheBudget(config.Tuning.CacheSize)
	s.network = loopbackNetwork{s}
	notify := config.Driver.ScheduleWork
	s.Peers = peers.NewTable(config.Self, config.Manifests.GetFirst().ShardCount, config.Clock, s.network)
	s.History = s.newHistoryService()
	s.Pool = coordinator.NewPool(config.Tuning.NoncePoolSize, config.Clock, s.network)
	s.background = work.NewTaskQueue(maxQueuedTasks, notify)
	s.signer = signer.New(signer.Config{
		Self: config.Self, ClusterID: s.clusterID, NonceKey: s.GetCredentials().Identity, KeyFiles: config.KeyFiles, Rules: config.Rules, Clock: config.Clock,
		Network: s.network, Random: config.Random, Alarms: s.Alarms, Bans: config.Bans, GetConfirmedTime: s.Peers.GetConfirmedTime,
		NoncePoolSize: config.Tuning.NoncePoolSize, CorrelationPool: s.getCorrelationPoolSettings(), Background: s.background, Notify: notify,
	})
	s.signer.Keyring.Disk = config.ShareCache
	s.Coordinators = coordinator.NewService(coordinator.ServiceConfig{
		Self: config.Self, MinDirectRoundTrip: config.Tuning.MinDirectRoundTrip,
		Peers: s.Peers, Network: s.network, Pool: s.Pool, Bans: config.Bans, Alarms: s.Alarms, Notify: notify,
		FindAwaitedSigners: s.signer.FindAwaitedSigners, GetStock: s.signer.GetStock,
	})
	s.receipts = receipt.NewService(receipt.ServiceConfig{
		Self: config.Self, GetCredentials: s.GetCredentials, Network: s.network, Notify: notify,
	})
	s.Intake = s.newIntake()
	s.preparations, s.recordPreviews = newPreparationQueue(notify), newRecordPreviewQueue(notify)
	s.throttle = throttle{background: s.background, spare: &s.SpareCapacity, getTime: config.Clock.GetMonotonicTime}
	s.forwardedChecks = keygen.NewCheckQueues(s.background)
	s.Queues = Queues{
		Foreground: []work.Runner{
			s.Intake.Verifications, s.signer.Rounds, s.signer.MaskShares, s.signer.NonceRequests, s.Coordinators.Openings, s.Coordinators.DiskReads, s.preparations,
			s.Coordinators.Answers, s.signer.ECDSASteps, s.signer.ECDSASupply, s.receipts.Signings, s.receipts.Verifications, s.Intake.RoleLookups, s.recordPreviews,
		},
		Deferrable: []work.Runner{s.signer.NonceRequests, s.recordPreviews},
		Background: s.background,
	}
	spools := config.Storage.ListSpools()
	for id := range cluster.Shard(config.Manifests.GetFirst().ShardCount) {
		s.shards = append(s.shards, &Shard{set: s, id: id, lifecycle: lifecycle{hasSpool: slices.Contains(spools, id)}})
	}
	for _, id := range config.Storage.ListShards() {
		if int(id) < len(s.shards) {
			s.shards[id].isAssigned, s.shards[id].isStored, s.shards[id].status.IsHosted = true, true, true
			s.shards[id].wasStoredAtStart = true
		}
	}
	s.leaderPlacement, s.replicaPlacement = placement.NewLeaders(config.Self, len(s.shards)), placement.NewReplicas(config.Self, len(s.shards))
	s.assessor, s.estimator = placement.NewAssessor(config.Self), placement.NewEstimator(config.Self)
	s.resetSigning(config.Manifests)
	s.connect(s.getLoopbackLink())
	return s
}

// GetShards returns the shards in order. The caller must not modify the slice.
func (s *Set) GetShards() []*Shard { return s.shards }

// Tick advances the timers of the node and of all its shards.
func (s *Set) Tick() {
	now := s.config.Clock.GetMonotonicTime()
	s.meter.recordTick(now)
	isStatusDue := now >= s.nextStatus
	if isStatusDue {
		s.nextStatus = now + peers.StatusInterval - TickInterval/2
		s.updateLatency(now)
	}
	if s.isStatusStale.Swap(false) || isStatusDue {
		s.broadcastStatus()
	}
	if s.Peers.Tick(); s.Peers.GetView().HasUnreportedSlowLinks(s.config.Self) {
		s.broadcastStatus()
	}
	s.links.departedSilentTicks.Add(1)
	s.reportRoutes()
	s.tickIntake()
	s.Pool.Tick(now)
	s.Coordinators.LogSlowPayments(now, s.config.Logger)
	s.History.Tick(now)
	s.tickCorrelationPool()
	s.throttle.tick()
	s.tickCount++
	s.sendNodeHeartbeats(s.Peers.GetView())
	if s.tickShards(now) {
		s.reviewPlacement(now)
	}
}

func (s *Set) broadcastStatus() {
	own := peerproto.NodeStatus{
		Latency: s.meter.latency, WriteDelay: s.meter.idleWriteDelay, BusyPercent: s.meter.busyPercent, Health: s.assessor.Health,
		Capacity: s.estimator.Capacity, Delay: s.estimator.Delay, LoadDelay: s.meter.loadDelay, QueueDelay: s.queueMeter.average,
		IsStopping: s.isStopping.Load(), IsDraining: s.isDraining.Load(),
	}
	own.Banned, own.BanEpoch = s.config.Bans.GetWithEpoch()
	own.FirstKeyEpoch, own.ReadySuccessors = s.GetCredentials().FindFirstKeyEpoch(), s.listReadySuccessors()
	own.LowCorrelationPools = s.listLowCorrelationPools()
	for _, id := range s.ListLostShards() {
		own.LostShards = append(own.LostShards, cluster.Shard(id))
	}
	own.Shards = make([]peerproto.ShardStatus, 0, len(s.shards))
	for _, shard := range s.shards {
		status := shard.GetStatus()
		if !status.IsHosted || status.IsRemoved {
			continue
		}
		reported := peerproto.ShardStatus{
			Shard: shard.id, Term: status.Term, Leader: status.Leader, IsCaughtUp: status.IsTrusted(), Accused: status.Accused,
			IsReplaced: status.IsReplaced, IsDamaged: status.IsDamaged, Load: status.Load, Applied: status.Applied, BaseIndex: status.BaseIndex, WalletCount: status.WalletCount,
			IsMissingHistory: !status.History.IsComplete(), AbsentSegments: uint64(status.History.AbsentDigest), IsIdle: shard.isIdle(s.Peers.GetView()),
		}
		for i, voter := range status.Voters {
			reported.VoterNumbers[i] = voter.Number()
		}
		own.Shards = append(own.Shards, reported)
	}
	s.Peers.Broadcast(own)
}

// LocateLeader returns the last known leader of shard, or zero.
func (s *Set) LocateLeader(shard cluster.Shard) cluster.NodeID {
	if leader := cluster.NodeID(s.shards[shard].leader.Load()); leader != 0 {
		return leader
	}
	if leader := s.Peers.GetView().GetShard(shard).Leader; leader != s.config.Self {
		return leader
	}
	return 0
}

// BeginShutdown hands every shard that this node leads to another, now and whenever it is elected again.
func (s *Set) BeginShutdown() {
	s.isStopping.Store(true)
	s.isStatusStale.Store(true)
}

// Close releases the snapshots and flushes each ledger, which shortens the next start. The driver
// must have stopped.
func (s *Set) Close() (err error) {
	for _, shard := range s.shards {
		if shard.fetcher != nil {
			shard.fetcher.Close()
		}
		if shard.rebuild != nil {
			shard.rebuild.state.Abort()
		}
		if m := shard.member; m != nil {
			if err = cmp.Or(err, m.checkpoints.Close()); m.mayFlush() {
				err = cmp.Or(err, m.ledger.Flush())
			}
		} else if shard.stoppedCheckpoints != nil {
			err = cmp.Or(err, shard.stoppedCheckpoints.Close())
		}
	}
	return err
}

// Bootstrap returns the first log write of each replica of a new cluster, which starts on every
// operator's node number 1.
func Bootstrap(operator cluster.Operator) disk.LogWrite {
	var members [cluster.OperatorCount]cluster.NodeID
	for member := range cluster.AllOperators.All() {
		members[member-1] = cluster.NewNodeID(member, 1)
	}
	return replica.Bootstrap(members, members[operator-1])
}
