package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/traffic"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	// A measured round trip below minRoundTripShare of the workload's shows that the proxy is not in the path.
	minRoundTripShare = 0.9
	// maxProxyLatenessMS is the 99th percentile above which the proxies distort a run.
	maxProxyLatenessMS = 2
	clientProbeCount   = 5
	// roundTripTimeout bounds the wait for a node's first measurement of each peer.
	roundTripTimeout = 30 * time.Second
)

// Conditions holds what was measured of the conditions that a run imposed. The fields of the others are zero.
type Conditions struct {
	NodeCores      [][]int `json:"node_cores,omitempty"`
	GeneratorCores []int   `json:"generator_cores,omitempty"`
	// RoundTripsMS has each node's own measurement of each other node, before the phases.
	RoundTripsMS [][]workload.Milliseconds `json:"round_trips_ms,omitempty"`
	// ClientRoundTripsMS has the fastest of a few calls to each node, before the phases.
	ClientRoundTripsMS []workload.Milliseconds `json:"client_round_trips_ms,omitempty"`
	// ProxyLatenessMS is what the proxies added to the delay of each direction, during the phases.
	ProxyLatenessMS      *traffic.Percentiles `json:"proxy_lateness_ms,omitempty"`
	MaxLinkMbitPerSecond float64              `json:"max_link_mbit_per_second,omitzero"`
	Effects              []faults.Effect      `json:"effects,omitempty"`
}

// verifyConditions measures the conditions that hold from the start, and fails if one is not in effect.
func (r *run) verifyConditions(ctx context.Context) (err error) {
	c, nodes, network := &r.measurements.conditions, r.target.describe().Nodes, r.Workload.Network
	if err := r.cores.verifyNodes(nodes); err != nil {
		return err
	}
	c.NodeCores, c.GeneratorCores = r.cores.nodes, r.cores.generator
	for node := 1; node <= len(nodes) && network.HasPeerLinks(); node++ {
		roundTrips, err := r.waitForRoundTrips(ctx, nodes, node)
		if err != nil {
			return err
		}
		c.RoundTripsMS = append(c.RoundTripsMS, roundTrips)
	}
	for node := 1; node <= len(nodes) && network.HasClientLinks(); node++ {
		roundTrip, err := r.measureClientRoundTrip(node)
		if err != nil {
			return err
		}
		c.ClientRoundTripsMS = append(c.ClientRoundTripsMS, roundTrip)
	}
	return nil
}

func checkRoundTrip(measured workload.Milliseconds, expected time.Duration) error {
	if measured < minRoundTripShare*workload.ConvertDuration(expected) {
		return fmt.Errorf("the measured round trip is %g ms, expected %s", measured, expected)
	}
	return nil
}

func (r *run) waitForRoundTrips(ctx context.Context, nodes []devcluster.Node, node int) ([]workload.Milliseconds, error) {
	for deadline := time.Now().Add(roundTripTimeout); ; {
		roundTrips, err := r.readRoundTrips(nodes, node)
		if err == nil || time.Now().After(deadline) || faults.SleepUntil(ctx, time.Now().Add(probeTimeout)) != nil {
			return roundTrips, err
		}
	}
}

func (r *run) readRoundTrips(nodes []devcluster.Node, node int) ([]workload.Milliseconds, error) {
	var status api.NodeStatus
	if err := r.target.probes.GetPublic(node-1, "/v1/status", roundTripTimeout, &status); err != nil {
		return nil, err
	}
	roundTrips := make([]workload.Milliseconds, len(nodes))
	for i, other := range nodes {
		if i+1 == node {
			continue
		}
		if index := slices.IndexFunc(status.Peers, func(peer api.PeerStatus) bool { return peer.Node == other.GetID().String() }); index >= 0 {
			roundTrips[i] = workload.Milliseconds(status.Peers[index].RoundTripMilliseconds)
		}
		if err := checkRoundTrip(roundTrips[i], r.Workload.Network.GetRoundTrip(node, i+1)); err != nil {
			return nil, fmt.Errorf("from node %d to node %d: %w", node, i+1, err)
		}
	}
	return roundTrips, nil
}

func (r *run) measureClientRoundTrip(node int) (workload.Milliseconds, error) {
	fastest := time.Duration(math.MaxInt64)
	for range clientProbeCount {
		started := time.Now()
		if err := r.target.client.GetPublic(node-1, "/healthz", roundTripTimeout, nil); err != nil {
			return 0, err
		}
		fastest = min(fastest, time.Since(started))
	}
	measured := workload.ConvertDuration(fastest.Round(time.Microsecond))
	if err := checkRoundTrip(measured, r.Workload.Network.GetClientRoundTrip(node)); err != nil {
		return 0, fmt.Errorf("from the clients to node %d: %w", node, err)
	}
	return measured, nil
}

func (c *Conditions) recordNetwork(statistics faults.NetworkStatistics, duration time.Duration, logger *slog.Logger) {
	if len(statistics.Lateness) == 0 {
		return
	}
	c.ProxyLatenessMS = new(traffic.Histogram(statistics.Lateness).ComputePercentiles())
	c.MaxLinkMbitPerSecond = round(float64(statistics.MaxLinkBytes) / duration.Seconds() / workload.BytesPerMegabit)
	if c.ProxyLatenessMS.P99 > maxProxyLatenessMS {
		logger.Warn("the proxies lacked CPU, and lengthened the round trips: leave more cores to the generator", "p99_ms", c.ProxyLatenessMS.P99)
	}
}
