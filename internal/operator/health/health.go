// Package health combines the status reports of a cluster's nodes, and finds what needs attention.
package health

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// maxClockOffsetMilliseconds is far below api.MaxClockSkew, at which a node stops signing.
const maxClockOffsetMilliseconds = 30_000

// minDiskFullSeconds leaves an operator a week to add space.
const minDiskFullSeconds = 7 * 24 * 3600

// State summarizes a cluster.
type State string

// The states of a cluster.
const (
	// Healthy means that no problem was found.
	Healthy State = "healthy"
	// Degraded means that every shard can sign, but there are problems.
	Degraded State = "degraded"
	// Unavailable means that a shard has no leader, or fewer than three operators with a voter that can sign.
	Unavailable State = "unavailable"
)

// Report describes a cluster as far as its nodes could be reached.
type Report struct {
	ClusterID  api.Hash `json:"cluster_id"`
	ShardCount int      `json:"shard_count"`
	State      State    `json:"state"`
	Problems   []string `json:"problems"`
	Nodes      []Node   `json:"nodes"`
	// UnavailableShards lists the shards that cannot sign.
	UnavailableShards []int `json:"unavailable_shards,omitempty"`
	// LostShards lists those of them that a recovery has found no log of. A key epoch does not wait for them.
	LostShards []int `json:"lost_shards,omitempty"`
	// KeyEpoch is nil until the cluster selects a successor of its first manifest.
	KeyEpoch *EpochProgress `json:"key_epoch,omitempty"`
}

// Node holds one node's report, or the error that prevented it.
type Node struct {
	api.Node
	Status *api.NodeStatus `json:"status,omitempty"`
	Error  string          `json:"error,omitempty"`
	// RestartRisk says how a restart of the node would harm signing now. It is empty if a restart is safe.
	RestartRisk string `json:"restart_risk,omitempty"`
}

// GetName returns "operator.number".
func (n *Node) GetName() string { return fmt.Sprintf("%d.%d", n.Operator, n.Number) }

// Collect asks every node that the cluster lists for its status.
func Collect(ctx context.Context, c *client.Client) (*Report, error) {
	description, err := c.SurveyCluster(ctx)
	if err != nil {
		return nil, err
	}
	return CollectFrom(ctx, c, description)
}

// CollectFrom is Collect for the nodes in description.
func CollectFrom(ctx context.Context, c *client.Client, description *api.Cluster) (*Report, error) {
	manifests, err := cluster.VerifyDescription(description)
	if err != nil {
		return nil, err
	}
	nodes := make([]Node, len(description.Nodes))
	var group sync.WaitGroup
	for i := range nodes {
		node := &nodes[i]
		node.Node = description.Nodes[i]
		group.Go(func() {
			switch status, err := c.GetStatus(ctx, node.URL); {
			case err != nil:
				node.Error = err.Error()
			case status.ClusterID != description.ClusterID || status.Node != node.GetName():
				node.Error = fmt.Sprintf("%s is node %.16q of cluster %s", node.URL, status.Node, status.ClusterID)
			default:
				node.Status = status
			}
		})
	}
	group.Wait()
	report := NewReport(description.ClusterID, manifests.GetFirst().ShardCount, nodes)
	report.AddEpochProgress(manifests)
	return report, nil
}

// NewReport evaluates the reports of nodes.
func NewReport(clusterID api.Hash, shardCount int, nodes []Node) *Report {
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Or(a.Operator-b.Operator, a.Number-b.Number) })
	report := &Report{ClusterID: clusterID, ShardCount: shardCount, State: Healthy, Problems: []string{}, Nodes: nodes}
	report.LostShards = report.listLostShards()
	report.checkShards()
	report.checkHistoryCopies()
	report.checkDuplicates()
	report.checkDeniedPayees()
	report.checkPlatformConfirmations()
	report.assessRestarts()
	for i := range nodes {
		report.checkNode(&nodes[i])
	}
	return report
}

func (r *Report) addProblem(format string, arguments ...any) {
	if r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...)); r.State == Healthy {
		r.State = Degraded
	}
}

// ListBannedOperators returns the valid operators that the node has banned. Status must not be nil.
func (n *Node) ListBannedOperators() (banned cluster.OperatorSet) {
	for operator := range cluster.AllOperators.All() {
		if slices.Contains(n.Status.BannedOperators, int(operator)) {
			banned = banned.With(operator)
		}
	}
	return banned
}

// shardHealth is what the caught-up voters of one shard report.
type shardHealth struct {
	voters, leaders cluster.OperatorSet
	signers         peers.SignerSet
}

func (h *shardHealth) addVoter(node *Node, replica *api.ReplicaStatus) {
	operator := cluster.Operator(node.Operator)
	if h.voters = h.voters.With(operator); !replica.IsUnready {
		h.signers.Available = h.signers.Available.With(operator)
	}
	h.signers.AddBans(operator, node.ListBannedOperators())
	for other := range cluster.AllOperators.All() {
		if strings.HasPrefix(replica.Leader, fmt.Sprintf("%d.", other)) {
			h.leaders = h.leaders.With(other)
		}
	}
}

func (h *shardHealth) hasQuorum() bool { return h.leaders != 0 && h.voters.Len() >= cluster.Threshold }

func (h *shardHealth) canSign() bool {
	for leader := range h.leaders.All() {
		if h.signers.FindSigners(leader) != 0 {
			return true
		}
	}
	return false
}

func (r *Report) checkShards() {
	health := make([]shardHealth, r.ShardCount)
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			health[replica.Shard].addVoter(&node, &replica)
		}
	}
	if r.UnavailableShards = r.selectShards(func(id int) bool { return !health[id].hasQuorum() || !health[id].canSign() }); len(r.UnavailableShards) > 0 {
		r.State = Unavailable
	}
	if shards := r.selectShards(func(id int) bool { return !health[id].hasQuorum() }); len(shards) > 0 {
		r.addProblem("no leader, or fewer than %d caught-up voters, in %s", cluster.Threshold, formatShards(shards))
	}
	if shards := r.selectShards(func(id int) bool { return health[id].hasQuorum() && !health[id].canSign() }); len(shards) > 0 {
		r.addProblem("fewer than %d voters are ready and free of bans in %s", cluster.Threshold, formatShards(shards))
	}
	for operator := range cluster.AllOperators.All() {
		if shards := r.selectShards(func(id int) bool { return !health[id].voters.Contains(operator) }); len(shards) > 0 {
			r.addProblem("operator %d has no caught-up voter in %s", operator, formatShards(shards))
		}
	}
}

func (r *Report) checkDuplicates() {
	reporters := make(map[string][]string)
	for _, node := range r.Nodes {
		if node.Status != nil {
			for _, id := range node.Status.DuplicateNodes {
				reporters[id] = append(reporters[id], node.GetName())
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(reporters)) {
		r.addProblem("two processes run as node %s (reported by %s): stop one, or give it an unused node_number", id, strings.Join(reporters[id], ", "))
	}
}

func (r *Report) selectShards(isSelected func(id int) bool) (shards []int) {
	for id := range r.ShardCount {
		if isSelected(id) {
			shards = append(shards, id)
		}
	}
	return shards
}

func formatShards(shards []int) string {
	const maxListed = 8
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	list := strings.Trim(fmt.Sprint(shards[:min(len(shards), maxListed)]), "[]")
	if len(shards) > maxListed {
		list += " …"
	}
	return fmt.Sprintf("%d shards (%s)", len(shards), list)
}

func (r *Report) checkNode(node *Node) {
	name, status := node.GetName(), node.Status
	if status == nil {
		r.addProblem("node %s is unreachable: %s", name, node.Error)
		return
	}
	if !status.IsReady {
		r.addProblem("node %s is not ready: %s", name, cmp.Or(status.UnreadyReason, "see its log"))
	}
	if len(status.DamagedShards) > 0 {
		r.addProblem("node %s has damaged data in %s, which it is trying to repair: see its log, and check its disk", name, formatShards(status.DamagedShards))
	}
	if status.DamagedArchiveCount > 0 {
		r.addProblem("node %s has damaged archive files (count %d): see its log", name, status.DamagedArchiveCount)
	}
	if seconds := status.DiskFullSeconds; seconds != nil && *seconds < minDiskFullSeconds {
		r.addProblem("node %s will fill its data_dir in about %d h, and then stop: add space, or move its archives or segments elsewhere", name, *seconds/3600)
	}
	r.addTransfer(name, "checkpoints", status.MissingCheckpoints)
	r.addTransfer(name, "history segments", status.MissingHistory)
	for _, task := range status.FailingTasks {
		r.addProblem("the %s task of node %s is failing: see its log", task, name)
	}
	if offset := status.ClockOffsetMilliseconds; offset == nil {
		r.addProblem("node %s does not hear three operators whose clocks agree", name)
	} else if max(*offset, -*offset) > maxClockOffsetMilliseconds {
		r.addProblem("the clock of node %s is off by %+.1f s", name, float64(*offset)/1000)
	}
	if pool := status.BaseStock; pool != nil && pool.IsExhausted {
		r.addProblem("node %s has used up its stock and signs Base payments slowly: it refills quickly only while all five operators are up", name)
	} else if pool != nil && pool.IsLow {
		r.addProblem("node %s has stock for only %d min of Base payments at its peak rate: it refills quickly only while all five operators are up", name, pool.CoverSeconds/60)
	}
	for _, operator := range status.BannedOperators {
		r.addProblem("node %s has banned operator %d", name, operator)
	}
	for _, raised := range status.Alarms {
		if raised.Kind != string(alarm.ReplicaRebuilt) { // The replica's state shows whether its rebuild has ended.
			r.addProblem("node %s has alarm %s in shard %d (count %d): %s", name, raised.Kind, raised.Shard, raised.Count, raised.Message)
		}
	}
}

// addTransfer ignores a nil transfer.
func (r *Report) addTransfer(nodeName, subject string, transfer *api.Transfer) {
	if transfer == nil {
		return
	}
	progress := "no progress yet"
	if transfer.SecondsLeft != nil {
		progress = fmt.Sprint("about ", time.Duration(*transfer.SecondsLeft)*time.Second, " left")
	}
	r.addProblem("node %s is copying %d MiB of %s from other nodes: %s", nodeName, (transfer.Bytes+1<<20-1)>>20, subject, progress)
}
