package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/operator/health"
)

var statusHeader = []string{"NODE", "STATE", "VOTES", "LEADS", "LAG", "NONCES", "STOCK", "RESTART", "CLOCK", "DISK", "ALARMS", "UPTIME", "VERSION", "URL"}

// writeStatusTable writes the report for a terminal. It escapes the text that nodes supplied.
func writeStatusTable(output io.Writer, r *health.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster %s with %d shards is %s.\n\n%s\n", r.ClusterID, r.ShardCount, r.State, strings.Join(statusHeader, "\t"))
	for i := range r.Nodes {
		cells := formatStatusRow(&r.Nodes[i])
		for i := range cells {
			cells[i] = display.EscapeLine(cells[i])
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	if p := r.KeyEpoch; p != nil {
		fmt.Fprintf(table, "\nKey epoch %d has manifest %s.\n", p.Epoch, p.ManifestHash)
		if p.Epoch > 0 {
			fmt.Fprintf(table, "Of %d shards, %d have switched and %d have retired the earlier epochs. Key batches left: %d.\n",
				r.ShardCount, p.SwitchedShardCount, p.RetiredShardCount, p.PendingBatchCount)
		}
		fmt.Fprintf(table, "Next step: %s.\n", p.NextStep)
	}
	if len(r.Problems) > 0 {
		fmt.Fprintln(table, "\nProblems:")
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(table, "-", display.EscapeLine(problem))
	}
	return table.Flush()
}

func formatStatusRow(node *health.Node) []string {
	status := node.Status
	if status == nil {
		return slices.Concat([]string{node.GetName(), "unreachable"}, slices.Repeat([]string{"-"}, len(statusHeader)-3), []string{node.URL})
	}
	var voterCount, leaderCount int
	var maxLag uint64
	for _, replica := range status.Replicas {
		maxLag = max(maxLag, replica.Lag)
		if replica.State == api.ReplicaVoter {
			voterCount++
		}
		if replica.Leader == status.Node {
			leaderCount++
		}
	}
	smallestPool, pool, restart, clock, disk := "-", "-", "safe", "-", "-"
	if len(status.Peers) > 0 {
		smallestPool = fmt.Sprint(slices.MinFunc(status.Peers, func(a, b api.PeerStatus) int { return a.NoncePoolSize - b.NoncePoolSize }).NoncePoolSize)
	}
	if status.BaseStock != nil {
		pool = fmt.Sprintf("%d min", status.BaseStock.CoverSeconds/60)
	}
	if node.RestartRisk != "" {
		restart = "unsafe"
	}
	if offset := status.ClockOffsetMilliseconds; offset != nil {
		clock = fmt.Sprintf("%+d ms", *offset)
	}
	if status.DiskBytes != nil {
		disk = fmt.Sprintf("%d MiB", *status.DiskBytes>>20)
	}
	return []string{
		node.GetName(), describeState(status), fmt.Sprintf("%d/%d", voterCount, len(status.Replicas)), fmt.Sprint(leaderCount), fmt.Sprint(maxLag),
		smallestPool, pool, restart, clock, disk, fmt.Sprint(len(status.Alarms)), (time.Duration(status.UptimeSeconds) * time.Second).String(), status.Version, node.URL,
	}
}

func describeState(status *api.NodeStatus) string {
	switch {
	case !status.IsReady:
		return "not ready"
	case status.IsDrained():
		return "drained"
	case status.IsDraining:
		return "draining"
	case status.Health == peerproto.HealthSlow.String():
		return "ready, slow"
	}
	return "ready"
}
