package node

import (
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/transport"
	"github.com/cuvane/cuvane/internal/node/usage"
)

// GET /v1/status needs no signature, so callers must not decide how often the node measures itself.
const statusLifetime = 50 * time.Millisecond

// cache holds a value for a limited time. It is safe for concurrent use.
type cache[T any] struct {
	mutex     sync.Mutex
	value     T
	expiresAt time.Time
}

func (c *cache[T]) getOrCompute(lifetime time.Duration, compute func() T) T {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiresAt) {
		c.value = compute()
		c.expiresAt = time.Now().Add(lifetime)
	}
	return c.value
}

// GetVersion returns the module version that the go command recorded in the executable.
func GetVersion() string { return readVersionOnce() }

var readVersionOnce = sync.OnceValue(func() string {
	if info, isRecorded := debug.ReadBuildInfo(); isRecorded {
		return info.Main.Version
	}
	return "unknown"
})

// getStatus returns a report that the caller must not modify.
func (n *Node) getStatus() *api.NodeStatus {
	return n.status.getOrCompute(statusLifetime, n.buildStatus)
}

func (n *Node) buildStatus() *api.NodeStatus {
	counters, process := &n.set.Coordinators.Counters, usage.ReadProcess(os.Getpid())
	status := &api.NodeStatus{
		Node: n.id.String(), ClusterID: api.Hash(n.clusterID), Version: GetVersion(),
		UptimeSeconds: int64(n.clock.GetMonotonicTime().Seconds()),
		IsReady:       true, IsDraining: n.isDraining.Load(), Health: n.set.GetHealth().String(),
		CPUSeconds: process.CPUSeconds, RSSBytes: process.RSSBytes,
		DiskBytes: n.diskBytes.getSize(func() *int64 { return usage.MeasureDirectory(n.settings.DataDir) }),
		Shares:    n.set.CountShares(), Signatures: counters.Signatures.Load(), Rounds: counters.Rounds.Load(),
		HedgedRounds: counters.Hedges.Load(), Abstentions: counters.Abstentions.Load(),
		Peers: n.listPeers(), Replicas: n.listReplicas(), BannedOperators: n.bans.Get().ListNumbers(), Alarms: []api.Alarm{},
	}
	if reason := n.checkReady(); reason != nil {
		status.IsReady, status.UnreadyReason = false, reason.Error()
	}
	status.BaseStock = n.describeCorrelationPool()
	for _, id := range n.listDuplicateNodes() {
		status.DuplicateNodes = append(status.DuplicateNodes, id.String())
	}
	n.describeTransfers(status)
	status.DiskFullSeconds = n.diskForecast.secondsLeft.Load()
	status.IdentityKeys = n.keyring.Store.ListIdentityKeys()
	status.DamagedArchiveCount = int(n.scrubber.damagedArchiveCount.Load())
	for id, loop := range n.set.GetShards() {
		if loop.GetStatus().IsDamaged {
			status.DamagedShards = append(status.DamagedShards, id)
		}
	}
	for _, repeated := range n.tasks {
		if repeated.isFailing.Load() {
			status.FailingTasks = append(status.FailingTasks, repeated.name)
		}
	}
	if clusterTime, hasQuorum := n.set.Peers.GetClusterTime(); hasQuorum {
		status.ClockOffsetMilliseconds = new(n.clock.GetWallTime() - clusterTime)
	}
	for _, raised := range n.set.Alarms.GetAll() {
		status.Alarms = append(status.Alarms, api.Alarm{Kind: string(raised.Kind), Shard: int(raised.Shard), Message: raised.Message, Count: raised.Count})
	}
	return status
}

// checkReady returns nil if the node can sign, and otherwise the reason why it cannot.
func (n *Node) checkReady() error { return n.explainUnreadiness(n.set.CheckReady()) }

// explainUnreadiness adds the causes that the core does not know to reason, which may be nil.
func (n *Node) explainUnreadiness(reason error) error {
	if err := n.checkCredentials(); err != nil {
		return err
	}
	if reason != nil && slices.Contains(n.listDuplicateNodes(), n.id) {
		return fmt.Errorf("%w: %w", reason, transport.ErrDuplicateNode)
	}
	return reason
}

func (n *Node) listDuplicateNodes() []cluster.NodeID {
	select {
	case <-n.hasTransport:
		return n.transport.ListDuplicateNodes()
	default: // The metrics listener starts before the transport.
		return nil
	}
}

func (n *Node) listPeers() []api.PeerStatus {
	poolSizes, statuses := n.set.Pool.GetSizes(), []api.PeerStatus{}
	for _, peer := range n.set.Peers.GetView().Peers {
		statuses = append(statuses, api.PeerStatus{
			Node: peer.ID.String(), IsResponsive: peer.IsResponsive, IsDraining: peer.Status.IsDraining,
			RoundTripMilliseconds: float64(peer.RoundTrip.Microseconds()) / 1000, NoncePoolSize: poolSizes[peer.ID],
		})
	}
	return statuses
}

func (n *Node) listReplicas() []api.ReplicaStatus {
	view, statuses := n.set.Peers.GetView(), []api.ReplicaStatus{}
	for id, loop := range n.set.GetShards() {
		replica := loop.GetStatus()
		if !replica.IsHosted {
			continue
		}
		status := api.ReplicaStatus{Shard: id, State: getReplicaState(&replica), Term: replica.Term, History: replica.History.GetState()}
		status.DeniedPayeesHash, status.AwaitsPlatform = replica.DeniedPayeesHash, replica.AwaitsPlatform
		status.IsUnready = status.State == api.ReplicaVoter && n.set.CheckShardReady(cluster.Shard(id)) != nil
		status.Epoch, status.OldestEpoch, status.NeededEpoch = replica.Progress.Epoch, replica.Progress.OldestEpoch, replica.NeededEpoch
		status.UnreconciledSealCount = replica.UnreconciledSealCount
		status.PendingBatchCount, status.SelectedManifest = replica.Progress.PendingOriginCount, replica.SelectedManifest
		if !replica.IsRemoved {
			status.Lag = max(replica.Commit, view.GetShard(cluster.Shard(id)).Applied, replica.Applied) - replica.Applied
		}
		if replica.Leader != 0 {
			status.Leader = replica.Leader.String()
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func getReplicaState(replica *shard.Status) api.ReplicaState {
	switch {
	case replica.IsHalted:
		return api.ReplicaHalted
	case replica.IsRemoved:
		return api.ReplicaRemoved
	case replica.IsTrusted():
		return api.ReplicaVoter
	}
	return api.ReplicaCatchingUp
}
