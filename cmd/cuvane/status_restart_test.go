package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestStatusSaysWhetherARestartIsSafe(t *testing.T) {
	const noQuorum, noCorrelations = "no three other operators can sign in 2 shards", "no three other operators have 60 s of stock"
	stopFifth := func(n []health.Node) { n[4].Status = nil }
	refillFirst := func(coverSeconds int64) func([]health.Node) {
		return func(n []health.Node) {
			n[0].Status.BaseStock = &api.BaseStock{PeerCoverSeconds: map[string]int64{"2.1": coverSeconds, "3.1": coverSeconds, "4.1": 1200}}
		}
	}
	type edits = []func([]health.Node)
	for name, test := range map[string]struct {
		edits              edits
		node, expectedRisk string
	}{
		"five operators":                {edits{refillFirst(0)}, "2.1", ""},
		"four operators without Base":   {edits{stopFifth}, "2.1", ""},
		"another node is refilling":     {edits{stopFifth, refillFirst(59)}, "2.1", noCorrelations},
		"another node has refilled":     {edits{stopFifth, refillFirst(60)}, "2.1", ""},
		"the refilling node itself":     {edits{stopFifth, refillFirst(0)}, "1.1", ""},
		"three operators":               {edits{stopFifth, func(n []health.Node) { n[3].Status = nil }}, "2.1", noQuorum},
		"a ban between two other nodes": {edits{stopFifth, func(n []health.Node) { n[2].Status.BannedOperators = []int{4} }}, "2.1", noQuorum},
		"an unreachable node":           {edits{stopFifth}, "5.1", "unreachable"},
	} {
		nodes := newHealthyNodes()
		for _, edit := range test.edits {
			edit(nodes)
		}
		command, output := new(cobra.Command), new(strings.Builder)
		command.SetOut(output)
		err := checkRestart(command, health.NewReport(api.Hash{}, shardCount, nodes), test.node)
		unsafe, isUnsafe := errors.AsType[unsafeRestartError](err)
		if isUnsafe != (test.expectedRisk != "") || !strings.Contains(unsafe.risk, test.expectedRisk) || isUnsafe == strings.Contains(output.String(), "is safe") {
			t.Errorf("%s: got error %v and output %q, expected the risk %q", name, err, output, test.expectedRisk)
		}
	}
}

func TestRestartCheckRejectsAnUnknownNode(t *testing.T) {
	err := checkRestart(new(cobra.Command), health.NewReport(api.Hash{}, shardCount, newHealthyNodes()), "2")
	if !strings.Contains(fmt.Sprint(err), `--restart "2": the cluster lists no such node`) {
		t.Errorf("got error %v, expected one that names the flag and its value", err)
	}
}
