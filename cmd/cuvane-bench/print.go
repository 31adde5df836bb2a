package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/cuvane/cuvane/internal/testing/bench"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
)

func printResult(output io.Writer, r *bench.Result, asJSON bool) error {
	if asJSON {
		return writeJSONLine(output, r)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "workload\t%q, set up in %g s\n", r.Workload, r.SetupSeconds)
	fmt.Fprintf(table, "offered\t%d\n", r.Offered)
	fmt.Fprintf(table, "signed\t%d (%g/s)\n", r.Signed, r.SignedPerSecond)
	fmt.Fprintf(table, "refused\t%d (%d wrongly)\n", r.Refused, r.WronglyRefused)
	for _, reason := range slices.Sorted(maps.Keys(r.Refusals)) {
		fmt.Fprintf(table, "\t%d %s\n", r.Refusals[reason], reason)
	}
	fmt.Fprintf(table, "other answers\t%d repeated, %d conflicts, %d rejected\n", r.Repeated, r.Conflicts, r.Rejected)
	fmt.Fprintf(table, "not answered\t%d shed, %d unanswered; %g s of outage\n", r.Shed, r.Unanswered, r.OutageSeconds)
	for _, cause := range slices.Sorted(maps.Keys(r.UnknownOutcomes)) {
		fmt.Fprintf(table, "\t%d %s\n", r.UnknownOutcomes[cause], cause)
	}
	fmt.Fprintf(table, "latency\t%s\n", formatPercentiles(r.LatencyMS))
	for _, chain := range slices.Sorted(maps.Keys(r.Chains)) {
		fmt.Fprintf(table, "  %s\t%s; %d signed, %d shed\n", chain, formatPercentiles(r.Chains[chain].LatencyMS), r.Chains[chain].Signed, r.Chains[chain].Shed)
	}
	for _, name := range slices.Sorted(maps.Keys(r.StagesMS)) {
		stage := r.StagesMS[name]
		fmt.Fprintf(table, "  %s\tmean %.1f, p50 %.1f, p90 %.1f, p99 %.1f, p99.9 %.1f ms\n", name, stage.Mean, stage.P50, stage.P90, stage.P99, stage.P999)
	}
	if r.Shed > 0 {
		fmt.Fprintf(table, "latency of 429s\t%s\n", formatPercentiles(r.ShedLatencyMS))
	}
	if p := r.Placement; p != nil {
		fmt.Fprintf(table, "placement\t%d changes of leader in %d new terms, at most %d in one shard; %d replica moves\n",
			p.LeaderChangeCount, p.TermCount, p.MaxShardLeaderChangeCount, p.ReplicaMoveCount)
	}
	fmt.Fprintf(table, "policy edits\t%d; %s\n", r.Edits, formatPercentiles(r.EditLatencyMS))
	fmt.Fprintf(table, "node CPU\t%s µs per signed payment; ed25519.Verify takes %g µs\n", formatOptional(r.NodeCPUMicrosPerSigned), r.Ed25519VerifyMicros)
	fmt.Fprintf(table, "arithmetic\t%s backend on this machine\n", r.ArithmeticBackend)
	fmt.Fprintf(table, "largest node\t%s bytes of disk per signed payment, %s MiB of memory\n", formatOptional(r.DiskBytesPerSigned), formatOptional(r.MaxRSSMiB))
	if r.StockMiBPerMinute != nil {
		fmt.Fprintf(table, "Base stock\t%+.0f MiB a minute in the second half, at the node with the least growth\n", *r.StockMiBPerMinute)
	}
	fmt.Fprintf(table, "generator\t%s µs of CPU per request, %d hedges, %d failed attempts; lag %s\n",
		formatOptional(r.Generator.CPUMicrosPerOffered), r.Generator.HedgeCount, r.Generator.FailureCount, formatPercentiles(r.Generator.LagMS))
	printConditions(table, &r.Conditions)
	if s := r.Saturation; s != (bench.Saturation{}) {
		fmt.Fprintf(table, "saturation\t--saturation %g --quorum-saturation %g\n", s.Rate, s.QuorumRate)
	}
	for _, target := range r.Targets {
		if target.IsMet { // The others are violations.
			fmt.Fprintf(table, "met\t%s\n", target)
		}
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(table, "violations\tnone")
	}
	for _, promise := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(table, "violations\t%d of %s\n", r.ViolationCounts[promise], promise)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(table, violation)
	}
	return table.Flush()
}

func printConditions(table io.Writer, c *bench.Conditions) {
	if c.NodeCores != nil {
		fmt.Fprintf(table, "cores\tnodes %v, generator %v\n", c.NodeCores, c.GeneratorCores)
	}
	if c.RoundTripsMS != nil {
		fmt.Fprintf(table, "round trips\t%.1f ms, as the idle nodes measured them\n", c.RoundTripsMS)
	}
	if c.ClientRoundTripsMS != nil {
		fmt.Fprintf(table, "client round trips\t%.1f ms\n", c.ClientRoundTripsMS)
	}
	if c.ProxyLatenessMS != nil {
		fmt.Fprintf(table, "proxies\tlate by %s; %g Mbit/s on the busiest link\n", formatPercentiles(*c.ProxyLatenessMS), c.MaxLinkMbitPerSecond)
	}
	for _, effect := range c.Effects {
		if effect.SyncMS > 0 {
			fmt.Fprintf(table, "node %d\tneeded %.2f ms for its fastest sync\n", effect.Node, effect.SyncMS)
		} else {
			fmt.Fprintf(table, "node %d\tlost %.1f%% of its CPU\n", effect.Node, 100*effect.StolenShare)
		}
	}
}

func formatPercentiles(p traffic.Percentiles) string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms", p.P50, p.P99, p.P999, p.Max)
}

func formatOptional(value *float64) string {
	if value == nil {
		return "unknown"
	}
	return strconv.FormatFloat(*value, 'f', 0, 64)
}
