package traffic

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

func TestRequestIDsAreValidAndDistinct(t *testing.T) {
	isSeen := map[string]bool{}
	for id := history.PaymentID(1); id < 50_000; id++ {
		requestID := formatRequestID(id)
		if err := api.CheckID("request ID", requestID); err != nil || isSeen[requestID] {
			t.Fatalf("payment %d has the invalid or repeated ID %q", id, requestID)
		}
		isSeen[requestID] = true
	}
}

func TestSamplesAreSummarized(t *testing.T) {
	samples := newSamples(1500 * time.Millisecond)
	for i := 1; i <= 1000; i++ {
		samples.record(time.Duration(i)*time.Millisecond, time.Duration(3*i)*time.Millisecond, sample{latency: uint32(i * 1000), hotNumber: uint32(i % 2), outcome: outcomeSigned})
	}
	samples.record(0, 0, sample{latency: 9_000_000, outcome: outcomeShed})
	expected := Figures{Offered: 1001, Signed: 1000, Shed: 1, LatencyMS: Percentiles{P50: 500, P99: 990, P999: 999, Max: 1000}}
	if figures := samples.Summarize(AllTraffic); figures != expected {
		t.Errorf("figures = %+v, expected %+v", figures, expected)
	}
	if window := samples.SummarizeWindow(&workload.Window{1, 2}); window.Offered != 1 || window.CompletionRate != 333 || window.ShedLatencyMS.Max != 0 {
		t.Errorf("the last second has %+v, expected 1 arrival and 333 signatures", window)
	}
	if seconds := samples.SummarizeSeconds(1); len(seconds) != 2 || seconds[0].Signed != 500 || seconds[1].Offered != 0 {
		t.Errorf("the hot wallet's seconds are %+v, expected 500 payments and then none", seconds)
	}
}

// The leader delays each command at random, so versions in flight overtake each other.
func TestPipelinedEditsSurviveReordering(t *testing.T) {
	cluster := servertest.Start(t)
	config := loadclient.Config{ClusterID: cluster.ID, RootCAs: cluster.RootCAs, MaxConnections: 64, HedgeDelay: time.Minute}
	for i, node := range cluster.Nodes {
		config.Nodes = append(config.Nodes, api.Node{Operator: i + 1, URL: node.URL})
	}
	client, err := loadclient.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	w, err := workload.Read(strings.NewReader(
		`{"name": "edits", "seed": 1, "businesses": 1, "wallets": 1, "policy_edits_per_second": 200, "phases": [{"seconds": 0.25, "rate": 0}]}`))
	if err != nil {
		t.Fatal(err)
	}
	g, err := New(Config{
		Population: workload.NewPopulation(w, workload.Whole), Client: client, Logger: slog.New(slog.DiscardHandler),
		PlatformKey: new(loadclient.NewKey([32]byte(cluster.PlatformKey.Seed()))),
	})
	if err == nil {
		err = g.SetUp(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	cluster.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			time.Sleep(rand.N(4 * editSpacing))
			return submit(ctx, request)
		}
	})
	if err := g.Run(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	g.Drain()
	if err := g.Resolve(t.Context()); err != nil {
		t.Fatal(err)
	}
	acknowledgedCount, _ := g.Samples.SummarizeEdits()
	if expected := int(g.wallets[0].editor.lastVersion) - 1; acknowledgedCount != expected || len(g.ListErrors()) > 0 {
		t.Errorf("%d edits acknowledged with errors %v, expected %d", acknowledgedCount, g.ListErrors(), expected)
	}
	if violations := g.History.Check(history.CheckOptions{}).Violations; len(violations) > 0 {
		t.Error(violations)
	}
}

func TestUnknownOutcomesAreGroupedByCause(t *testing.T) {
	g := &Generator{Config: Config{Logger: slog.New(slog.DiscardHandler)}, unknownOutcomes: map[string]int{}}
	for id := range history.PaymentID(3) {
		g.countUnknownOutcome(fmt.Sprintf("PUT /v1/payments/%s: 127.0.0.1:%d: reset", formatRequestID(id), 40000+id))
	}
	for index := range 2 * maxCauseCount {
		g.countUnknownOutcome(fmt.Sprint("cause ", index))
	}
	if counts := g.CountUnknownOutcomes(); counts["PUT …: 127.0.0.1:…: reset"] != 3 || counts[otherCause] != maxCauseCount+1 {
		t.Errorf("counts = %v, expected one cause for three resets, and a bounded number of others", counts)
	}
}
