package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

// maxNodeCount bounds the nodes that responses can add to the router.
const maxNodeCount = 2048

// router holds the nodes that the client knows. Its executor chooses among them.
type router struct {
	executor  *retry.Executor
	tlsConfig *tls.Config

	mutex      sync.Mutex
	nodes      []*node
	nodesByURL map[string]*node
	// configuredCount is the number of nodes, from the first, that Config.URLs names.
	configuredCount int
	// operatorNodes holds, at index i-1, the node of operator i that a description has listed last, or nil.
	operatorNodes [cluster.OperatorCount]*node
	// calledLeaders holds, by shard, the leader that the latest answer to a signed call has named.
	calledLeaders    map[cluster.Shard]*node
	isCloseScheduled atomic.Bool
}

func newRouter(urls []string, roots *x509.CertPool, executor *retry.Executor) (*router, error) {
	if len(urls) == 0 {
		return nil, errors.New("config.URLs is empty: it must list at least one node")
	}
	r := &router{
		executor: executor, tlsConfig: &tls.Config{RootCAs: roots},
		nodesByURL: make(map[string]*node), calledLeaders: make(map[cluster.Shard]*node),
	}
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
	if known := r.nodesByURL[nodeURL]; known != nil || len(r.nodes) == maxNodeCount {
		return known
	}
	index := len(r.nodes)
	added := newNode(nodeURL, r.tlsConfig, func() { r.executor.RecordActivity(index) })
	if added != nil {
		added.connections.ReportConnection, added.uploadConnections.ReportConnection = r.scheduleClose, r.scheduleClose
		r.nodes, r.nodesByURL[nodeURL] = append(r.nodes, added), added
		r.executor.Update(func(scheduler *retry.Scheduler, _ retry.Time) { added.index = scheduler.AddNode() })
	}
	return added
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
		if index >= 0 && index < len(nodes) && nodes[index] != nil {
			r.executor.Update(func(scheduler *retry.Scheduler, _ retry.Time) { scheduler.SetLeader(shard, nodes[index].index) })
		}
	}
}

// findNode returns nil if the router has no node with the given URL.
func (r *router) findNode(nodeURL string) *node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nodesByURL[nodeURL]
}

func (r *router) getNode(index int) *node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nodes[index]
}

// findLeader returns the node that answer names as the leader, or else the one that sent it.
func (r *router) findLeader(answer *response) *node {
	if answer.leaderURL == "" {
		return answer.node
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(r.addNodeLocked(answer.leaderURL), answer.node)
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
