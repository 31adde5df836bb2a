package config

import (
	"fmt"
	"time"
)

// defaultDirectRoundsFrom lies between the round trips within a city and between regions. Near capacity and without distance,
// ordinary rounds have the lower p99 (journal/direct-rounds.md).
const defaultDirectRoundsFrom = 6 * time.Millisecond

// GetMinDirectRoundTrip returns DirectRoundsFrom or its default.
func (n *Node) GetMinDirectRoundTrip() time.Duration {
	if roundTrip, err := time.ParseDuration(n.DirectRoundsFrom); err == nil {
		return roundTrip
	}
	return defaultDirectRoundsFrom
}

func (n *Node) validateDirectRounds() error {
	if roundTrip, err := time.ParseDuration(n.DirectRoundsFrom); n.DirectRoundsFrom != "" && (err != nil || roundTrip < 0) {
		return fmt.Errorf(`direct_rounds_from = %.300q: expected a round trip such as "6ms", "0s" for always, or "1h" for never`, n.DirectRoundsFrom)
	}
	return nil
}
