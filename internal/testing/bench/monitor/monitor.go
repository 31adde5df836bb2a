// Package monitor follows a cluster through its nodes' public status and metrics, so it works with any build.
package monitor

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const (
	statusInterval = 250 * time.Millisecond
	scrapeInterval = time.Second
	scrapeTimeout  = 2 * time.Second
)

// Source is one node.
type Source struct {
	ReadStatus func(*api.NodeStatus) error
	// MetricsURL is empty if this machine cannot reach the node's metrics.
	MetricsURL string
}

// Monitor polls the nodes. Call New before the first phase, Watch during the phases, and then Summarize.
type Monitor struct {
	sources []Source
	client  *http.Client

	mutex     sync.Mutex // Guards the fields below.
	placement *placementTracker
	metrics   []metricsTracker
	healths   []string
}

// New reads the initial state of all nodes.
func New(ctx context.Context, sources []Source) *Monitor {
	m := &Monitor{
		sources: sources, client: &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableCompression: true}},
		placement: newPlacementTracker(), metrics: make([]metricsTracker, len(sources)), healths: make([]string, len(sources)),
	}
	m.pollAll(ctx, 0)
	return m
}

// Watch polls until ctx ends, and then once more. Times count from start.
func (m *Monitor) Watch(ctx context.Context, start time.Time) {
	defer m.client.CloseIdleConnections()
	var pollers sync.WaitGroup
	repeat := func(interval time.Duration, poll func(time.Duration)) {
		pollers.Go(func() {
			for ctxtime.Sleep(ctx, interval-time.Since(start)%interval) == nil {
				poll(time.Since(start))
			}
		})
	}
	for index := range m.sources {
		repeat(statusInterval, func(offset time.Duration) { m.pollStatus(index, offset) })
		repeat(scrapeInterval, func(offset time.Duration) { m.pollMetrics(ctx, index, offset) })
	}
	pollers.Wait()
	m.pollAll(context.WithoutCancel(ctx), time.Since(start))
}

func (m *Monitor) pollAll(ctx context.Context, offset time.Duration) {
	var pollers sync.WaitGroup
	for index := range m.sources {
		pollers.Go(func() {
			m.pollStatus(index, offset)
			m.pollMetrics(ctx, index, offset)
		})
	}
	pollers.Wait()
}

func (m *Monitor) pollStatus(index int, offset time.Duration) {
	var status api.NodeStatus
	err := m.sources[index].ReadStatus(&status)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.healths[index] = status.Health; err == nil {
		m.placement.observe(offset, &status)
	}
}

// pollMetrics leaves a gap in the timeline of a node that does not answer.
func (m *Monitor) pollMetrics(ctx context.Context, index int, offset time.Duration) {
	if m.sources[index].MetricsURL == "" {
		return
	}
	next, err := fetchScrape(ctx, m.client, m.sources[index].MetricsURL)
	if err != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.metrics[index].observe(next, Sample{Second: roundSeconds(offset), Health: m.healths[index]})
}

// Summary holds the figures of the whole cluster.
type Summary struct {
	// Placement has the changes of leader and the replica moves, from four polls a second. Its new_terms also counts those
	// between polls, and lost elections. It is nil if no node reported a replica.
	Placement *Placement `json:"placement,omitempty"`
	// StagesMS has the stages of a payment on its coordinator, and otherDurations, from the growth of local nodes' histograms.
	// Means are exact, and percentiles are interpolated within wide buckets.
	StagesMS map[string]Durations `json:"stages_ms,omitempty"`
}

// Details holds each move, and the figures of each node.
type Details struct {
	LeaderChanges []Move        `json:"leader_changes"`
	ReplicaMoves  []Move        `json:"replica_moves"`
	Nodes         []NodeDetails `json:"nodes"`
}

// NodeDetails describes one node, which counts from 1.
type NodeDetails struct {
	Node     int                  `json:"node"`
	StagesMS map[string]Durations `json:"stages_ms"`
	Timeline []Sample             `json:"timeline"`
}

// Summarize must follow the end of Watch.
func (m *Monitor) Summarize() (summary Summary, details Details) {
	placement, leaderChanges := m.placement.summarize()
	if len(m.placement.shards) > 0 {
		summary.Placement = &placement
	}
	details = Details{LeaderChanges: leaderChanges, ReplicaMoves: m.placement.replicaMoves}
	totals := map[string]*histogram{}
	for index, node := range m.metrics {
		details.Nodes = append(details.Nodes, NodeDetails{index + 1, summarizeAll(node.totals), node.timeline})
		for name, total := range node.totals {
			addToTotal(totals, name, histogram{}, *total)
		}
	}
	summary.StagesMS = summarizeAll(totals)
	return summary, details
}
