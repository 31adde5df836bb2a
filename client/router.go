package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// maxNodeCount bounds the nodes that responses can add to the router.
	maxNodeCount = 2048
	// avoidDuration is how long a node that failed is tried only after all others.
	avoidDuration = 5 * time.Second
)

// router chooses the node for each attempt. Its knowledge is only a hint, since every node forwards.
type router struct {
	mutex   sync.Mutex
	nodes   []*node
	leaders map[cluster.Shard]*node
	budgets map[cluster.Shard]*shardBudgets
	// configuredCount is the number of nodes, from the first, that Config.URLs names.
	configuredCount int
	// operatorNodes holds, at index i-1, the node of operator i that a description has listed last, or nil.
	operatorNodes [cluster.OperatorCount]*node
	// probeLatency is that of the latest answered probe. It is the estimate for a node that has answered none.
	probeLatency time.Duration
}

// node's times are guarded by router.mutex.
type node struct {
	url                              string
	chosenAt, answeredAt, avoidUntil time.Time
	// probedAt is the start of the latest liveness probe, and aliveAt the time of the latest answer to one or of
	// the latest part of a large response.
	probedAt, aliveAt time.Time
	probeLatency      time.Duration
}

func newRouter(urls []string) (*router, error) {
	if len(urls) == 0 {
		return nil, errors.New("config.URLs is empty: it must list at least one node")
	}
	r := &router{leaders: make(map[cluster.Shard]*node), budgets: make(map[cluster.Shard]*shardBudgets)}
	for _, nodeURL := range urls {
		if r.addNodeLocked(nodeURL) == nil {
			return nil, newNodeURLError(nodeURL)
		}
	}
	r.configuredCount = len(r.nodes)
	return r, nil
}

func newNodeURLError(nodeURL string) error {
	return fmt.Errorf("node URL %q must have the form https://host:port", nodeURL)
}

// addNodeLocked returns the node with the given URL, or nil if the URL is invalid.
func (r *router) addNodeLocked(nodeURL string) *node {
	nodeURL = strings.TrimSuffix(nodeURL, "/")
	if index := slices.IndexFunc(r.nodes, func(n *node) bool { return n.url == nodeURL }); index >= 0 {
		return r.nodes[index]
	}
	parsed, err := url.Parse(nodeURL)
	if err != nil || parsed.Host == "" || nodeURL != "https://"+parsed.Host || len(r.nodes) == maxNodeCount {
		return nil
	}
	r.nodes = append(r.nodes, &node{url: nodeURL})
	return r.nodes[len(r.nodes)-1]
}

// update adds the described nodes and replaces the leaders. It removes no node, so one node's
// answer cannot cut the client off from the others.
func (r *router) update(description *api.Cluster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes := make([]*node, min(len(description.Nodes), maxNodeCount))
	for i := range nodes {
		nodes[i] = r.addNodeLocked(description.Nodes[i].URL)
		if operator := description.Nodes[i].Operator; nodes[i] != nil && operator >= 1 && operator <= cluster.OperatorCount {
			r.operatorNodes[operator-1] = nodes[i]
		}
	}
	for shard, index := range description.Leaders[:min(len(description.Leaders), cluster.MaxShardCount)] {
		if index >= 0 && index < len(nodes) {
			r.leaders[cluster.Shard(shard)] = nodes[index]
		}
	}
}

// chooseNode returns the shard's leader, or else a random healthy node, or else the avoided one that it
// has not returned for the longest time. It returns nil if all nodes are excluded.
func (r *router) chooseNode(shard cluster.Shard, excluded []*node) *node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if leader := r.leaders[shard]; leader != nil && !now.Before(leader.avoidUntil) && !slices.Contains(excluded, leader) {
		return leader
	}
	var avoided *node
	offset := rand.IntN(len(r.nodes))
	for i := range r.nodes {
		candidate := r.nodes[(offset+i)%len(r.nodes)]
		if slices.Contains(excluded, candidate) {
			continue
		}
		if !now.Before(candidate.avoidUntil) {
			return candidate
		}
		if avoided == nil || candidate.chosenAt.Before(avoided.chosenAt) {
			avoided = candidate
		}
	}
	if avoided != nil {
		avoided.chosenAt = now
	}
	return avoided
}

func (r *router) knowsAllOperators() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !slices.Contains(r.operatorNodes[:], nil)
}

// selectComparedNodes returns the nodes whose chains of manifests the client reads. It adds a described node of
// each operator only to fewer than three configured ones. A description is one node's word, and could list that
// node's own aliases, which would answer first.
func (r *router) selectComparedNodes() []*node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes := slices.Clone(r.nodes[:r.configuredCount])
	for _, described := range r.operatorNodes {
		if r.configuredCount < cluster.Threshold && described != nil && !slices.Contains(nodes, described) {
			nodes = append(nodes, described)
		}
	}
	return nodes
}

func (r *router) listNodes() []*node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.nodes)
}

func (r *router) countNodes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.nodes)
}

// getBudgets keeps shards apart, because one can be without a quorum while the others work.
func (r *router) getBudgets(shard cluster.Shard) *shardBudgets {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.budgets[shard] == nil {
		r.budgets[shard] = new(shardBudgets)
	}
	return r.budgets[shard]
}

func (r *router) recordLeader(shard cluster.Shard, leaderURL string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leader := r.leaders[shard]; leader == nil || leader.url != leaderURL {
		r.leaders[shard] = r.addNodeLocked(leaderURL)
	}
}

func (r *router) recordAnswer(n *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	n.answeredAt, n.avoidUntil = time.Now(), time.Time{}
}

// recordFailure avoids n unless it has answered any call since the given time.
func (r *router) recordFailure(n *node, since time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !n.answeredAt.After(since) {
		n.avoidUntil = time.Now().Add(avoidDuration)
	}
}
