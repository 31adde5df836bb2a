// Package loadclient is the HTTP client of the load generator. It routes, queues, retries and hedges calls with
// the SDK's package retry. Unlike the SDK, it shows the caller every response, verifies nothing, and does not retry a 429.
package loadclient

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/retry"
	"github.com/cuvane/cuvane/internal/lib/workergroup"
)

// Config configures a Client.
type Config struct {
	ClusterID api.Hash
	Nodes     []api.Node
	RootCAs   *x509.CertPool
	// UsesHTTP2 selects the SDK's transport instead of HTTP/1.1.
	UsesHTTP2 bool
	// UsesStream multiplexes payments, as the SDK does. It requires UsesHTTP2.
	UsesStream bool
	// ClientCount is the number of separate connection pools; at least 1 is used.
	ClientCount int
	// MaxConnections bounds the connections of each pool to each node, and so the calls in flight there.
	MaxConnections int
	// HedgeDelay is how long a call waits for one node before it also asks another.
	HedgeDelay time.Duration
	// ClockOffset is added to the machine's time in each request's timestamp.
	ClockOffset time.Duration
}

// Client calls a cluster. It is safe for concurrent use.
type Client struct {
	config   Config
	manifest *cluster.Manifest
	// senders holds each client, and then the one for calls with IsIsolated.
	senders     []*sender
	nodeIndexes map[string]int // by URL
	workers     *workergroup.Group
	// lateAttempts counts the attempts that have outlived their calls.
	lateAttempts sync.WaitGroup

	hedgeCount, failureCount atomic.Int64
}

// sender is one client, with its own queues and connections.
type sender struct {
	executor *retry.Executor
	nodes    []*node
}

func newSender(hedgeDelay time.Duration) *sender {
	s := new(sender)
	s.executor = retry.NewExecutor(hedgeDelay, func(index int) error { return s.nodes[index].getPublic("/healthz", retry.AttemptTimeout, nil) })
	return s
}

func (s *sender) addNode(nodeURL string, parsed *url.URL, config Config) {
	s.executor.Update(func(scheduler *retry.Scheduler, _ retry.Time) {
		index := scheduler.AddNode()
		s.nodes = append(s.nodes, newNode(nodeURL, parsed, config, func() { s.executor.RecordActivity(index) }))
	})
}

// Connect returns a client that knows the cluster's manifest and leaders.
func Connect(ctx context.Context, config Config) (*Client, error) {
	config.ClientCount = max(config.ClientCount, 1)
	c := &Client{config: config, nodeIndexes: map[string]int{}, workers: workergroup.New()}
	for range config.ClientCount + 1 {
		c.senders = append(c.senders, newSender(config.HedgeDelay))
	}
	for i, description := range config.Nodes {
		parsed, err := url.Parse(description.URL)
		if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("nodes[%d].url is %q, expected https://host:port", i, description.URL)
		}
		if description.Operator < 1 || description.Operator > cluster.OperatorCount {
			return nil, fmt.Errorf("nodes[%d].operator is %d, expected 1 to %d", i, description.Operator, cluster.OperatorCount)
		}
		for _, s := range c.senders {
			s.addNode(description.URL, parsed, config)
		}
		c.nodeIndexes[description.URL] = i
	}
	problems := []error{errors.New("no node answered GET /v1/cluster")}
	for i := 0; i < len(config.Nodes) && ctx.Err() == nil; i++ {
		err := c.loadCluster(i)
		if err == nil {
			return c, nil
		}
		problems = append(problems, err)
	}
	c.Close()
	return nil, errors.Join(problems...)
}

func (c *Client) loadCluster(nodeIndex int) error {
	var description api.Cluster
	if err := c.GetPublic(nodeIndex, "/v1/cluster", dialTimeout, &description); err != nil {
		return err
	}
	manifest, err := cluster.ParseManifest(description.Manifest)
	if err != nil {
		return fmt.Errorf("%s: %w", c.config.Nodes[nodeIndex].URL, err)
	}
	if id := api.Hash(manifest.ComputeClusterID()); id != c.config.ClusterID {
		return fmt.Errorf("%s has cluster_id %s, expected %s", c.config.Nodes[nodeIndex].URL, id, c.config.ClusterID)
	}
	c.manifest = manifest
	for shard := range manifest.ShardCount {
		leader := nodeIndex
		if shard < len(description.Leaders) && uint(description.Leaders[shard]) < uint(len(description.Nodes)) {
			if index, isKnown := c.nodeIndexes[description.Nodes[description.Leaders[shard]].URL]; isKnown {
				leader = index
			}
		}
		for _, s := range c.senders {
			s.executor.Update(func(scheduler *retry.Scheduler, _ retry.Time) { scheduler.SetLeader(shard, leader) })
		}
	}
	return nil
}

// GetPublic makes one unsigned GET on one node, expects a 200, and decodes its body unless body is nil.
func (c *Client) GetPublic(nodeIndex int, path string, timeout time.Duration, body any) error {
	return c.senders[0].nodes[nodeIndex].getPublic(path, timeout, body)
}

func (n *node) getPublic(path string, timeout time.Duration, body any) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, _, err := n.exchange(&request{method: http.MethodGet, target: path, timeout: timeout}, nil, ctx.Done())
	switch {
	case err != nil:
		return err
	case response.Status != http.StatusOK:
		return fmt.Errorf("%s%s: %w", n.url, path, response.ParseProblem())
	case body == nil:
		return nil
	}
	return json.Unmarshal(response.Body, body)
}

// LocateShard returns the shard of a business.
func (c *Client) LocateShard(business string) cluster.Shard { return c.manifest.LocateShard(business) }

// GetMaxConnectionCount returns the bound on the clients' HTTP/1.1 connections to all nodes together.
func (c *Client) GetMaxConnectionCount() int {
	return c.config.ClientCount * len(c.config.Nodes) * c.config.MaxConnections
}

// OpenConnections opens connections ahead of time, until each reachable node has count of them, and
// isolatedCount for calls with IsIsolated.
func (c *Client) OpenConnections(count, isolatedCount int) {
	var group sync.WaitGroup
	clientCount := c.config.ClientCount
	for i := range c.config.Nodes {
		group.Go(func() {
			for _, s := range c.senders[:clientCount] {
				s.nodes[i].openIdle((count + clientCount - 1) / clientCount)
			}
		})
		group.Go(func() { c.senders[clientCount].nodes[i].openIdle(isolatedCount) })
	}
	group.Wait()
}

// Statistics counts a client's extra work.
type Statistics struct {
	// HedgeCount is the number of attempts that were started because an earlier one was slow.
	HedgeCount int64 `json:"hedges"`
	// FailureCount is the number of attempts that ended with a network error or a 5xx status.
	FailureCount int64 `json:"failed_attempts"`
	// ConnectionCount is the greatest number of connections that are open to one node.
	ConnectionCount int `json:"connections_per_node"`
}

// GetStatistics returns the counts so far.
func (c *Client) GetStatistics() Statistics {
	statistics := Statistics{HedgeCount: c.hedgeCount.Load(), FailureCount: c.failureCount.Load()}
	for i := range c.config.Nodes {
		count := 0
		for _, s := range c.senders {
			count += s.nodes[i].countConnections()
		}
		statistics.ConnectionCount = max(statistics.ConnectionCount, count)
	}
	return statistics
}

// WaitForAttempts waits for the attempts that outlived their calls. No call may start meanwhile.
func (c *Client) WaitForAttempts() {
	c.lateAttempts.Wait()
	c.workers.Wait()
}

// Close waits for all attempts and closes the connections. No call may start during or after it.
func (c *Client) Close() {
	c.WaitForAttempts()
	for _, s := range c.senders {
		for _, n := range s.nodes {
			n.closeIdle()
		}
	}
}
