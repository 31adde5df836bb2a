package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	maxRoundTripMS       = 2000
	minLinkMbitPerSecond = 1
	maxLinkMbitPerSecond = 1_000_000
)

// BytesPerMegabit converts a bandwidth in Mbit/s to bytes a second.
const BytesPerMegabit = 1e6 / 8

// Milliseconds is a duration in milliseconds.
type Milliseconds float64

// ConvertDuration is the inverse of ToDuration.
func ConvertDuration(duration time.Duration) Milliseconds {
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// ToDuration converts m, which Validate keeps in range.
func (m Milliseconds) ToDuration() time.Duration { return Seconds(m / 1000).ToDuration() }

// Network describes the links of a local cluster. Each list has one element for all nodes, one for each
// operator, or one for each node.
type Network struct {
	// RoundTripsMS is a symmetric matrix. In one by operator, the diagonal applies between an operator's nodes.
	RoundTripsMS       [][]Milliseconds `json:"round_trips_ms"`
	ClientRoundTripsMS []Milliseconds   `json:"client_round_trips_ms"`
	// LinkMbitPerSecond limits each direction between each two nodes, unless it is 0.
	LinkMbitPerSecond float64 `json:"link_mbit_per_second"`
}

// Override replaces the keys that other has.
func (n *Network) Override(other Network) {
	if other.RoundTripsMS != nil {
		n.RoundTripsMS = other.RoundTripsMS
	}
	if other.ClientRoundTripsMS != nil {
		n.ClientRoundTripsMS = other.ClientRoundTripsMS
	}
	n.LinkMbitPerSecond = cmp.Or(other.LinkMbitPerSecond, n.LinkMbitPerSecond)
}

// HasPeerLinks reports whether any link between nodes has a delay or a limit.
func (n Network) HasPeerLinks() bool {
	return n.LinkMbitPerSecond > 0 || slices.ContainsFunc(n.RoundTripsMS, hasDelay)
}

// HasClientLinks reports whether clients have a delay to any node.
func (n Network) HasClientLinks() bool { return hasDelay(n.ClientRoundTripsMS) }

func hasDelay(roundTrips []Milliseconds) bool {
	return len(roundTrips) > 0 && slices.Max(roundTrips) > 0
}

// GetRoundTrip returns the round trip between two different nodes, which count from 1.
func (n Network) GetRoundTrip(first, second int) time.Duration {
	return selectForNode(selectForNode(n.RoundTripsMS, first), second).ToDuration()
}

// GetClientRoundTrip returns the round trip between clients and a node.
func (n Network) GetClientRoundTrip(node int) time.Duration {
	return selectForNode(n.ClientRoundTripsMS, node).ToDuration()
}

// GetLinkBytesPerSecond returns 0 if links have no limit.
func (n Network) GetLinkBytesPerSecond() float64 { return n.LinkMbitPerSecond * BytesPerMegabit }

// selectForNode relies on the order of nodes, in which the operators repeat.
func selectForNode[T any](values []T, node int) (value T) {
	if len(values) > 0 {
		value = values[(node-1)%len(values)]
	}
	return value
}

func (n Network) validate(nodeCount int) error {
	const matrixKey, clientKey = "network.round_trips_ms", "network.client_round_trips_ms"
	problems := []error{
		checkNodeListLength(matrixKey, len(n.RoundTripsMS), nodeCount), checkNodeListLength(clientKey, len(n.ClientRoundTripsMS), nodeCount),
	}
	if n.LinkMbitPerSecond != 0 {
		problems = append(problems, checkRange("network.link_mbit_per_second", n.LinkMbitPerSecond, minLinkMbitPerSecond, maxLinkMbitPerSecond))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	for i, row := range n.RoundTripsMS {
		if len(row) != len(n.RoundTripsMS) {
			return fmt.Errorf("%s[%d] has %d elements, expected %d", matrixKey, i, len(row), len(n.RoundTripsMS))
		}
		for j, roundTrip := range row {
			key := fmt.Sprintf("%s[%d][%d]", matrixKey, i, j)
			if j < i && roundTrip != n.RoundTripsMS[j][i] {
				return fmt.Errorf("%s is %v, expected the %v of the other direction", key, roundTrip, n.RoundTripsMS[j][i])
			}
			problems = append(problems, checkRange(key, roundTrip, 0, maxRoundTripMS))
		}
	}
	for i, roundTrip := range n.ClientRoundTripsMS {
		problems = append(problems, checkRange(fmt.Sprintf("%s[%d]", clientKey, i), roundTrip, 0, maxRoundTripMS))
	}
	return errors.Join(problems...)
}

func checkNodeListLength(key string, length, nodeCount int) error {
	if length <= 1 || length == cluster.OperatorCount || length == nodeCount {
		return nil
	}
	return fmt.Errorf("%s has %d elements, expected 1, one for each of the %d operators, or one for each of the %d nodes",
		key, length, cluster.OperatorCount, nodeCount)
}
