package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
)

// A schedule describes one run. This command uses its plan, its duration and its outage marks. The
// other fields are for the driver, which sets up the cluster and applies the faults.
type schedule struct {
	Description      string         `json:"description"`
	PlanFile         string         `json:"plan"` // Relative to the schedule's file.
	Seconds          int            `json:"seconds"`
	RecorderCount    int            `json:"recorders"`
	NodesPerOperator int            `json:"nodes_per_operator"`
	ShardCount       int            `json:"shards,omitzero"`
	Background       map[string]int `json:"background,omitempty"` // The rate of each workload that runs beside the recorders.
	MidnightAt       int            `json:"midnight_at,omitzero"` // The second at which all clocks pass the end of a UTC month.
	Steps            []step         `json:"steps"`
}

// A step is a fault or a repair. Nodes count from 1 in the order of dev.json. driver/actions.go describes the actions.
type step struct {
	At     float64 `json:"at"`
	Action string  `json:"action"`
	Nodes  []int   `json:"nodes,omitempty"`
	Sides  [][]int `json:"sides,omitempty"`
	Value  int     `json:"value,omitzero"`
	Outage string  `json:"outage,omitempty"` // "start" if the step removes the quorum, and "end" if it restores it.
}

// A plan is the traffic of one recorder.
type plan struct {
	BusinessCount      int            `json:"businesses"`
	WalletCounts       map[string]int `json:"wallets"` // By chain.
	DailyCap           amount         `json:"daily_cap"`
	ConnectionsPerNode int            `json:"connections_per_node"`
	RouteToLeader      bool           `json:"route_to_leader"` // If false, a call starts at a random node.
	RetryDelayMillis   int            `json:"retry_delay_ms"`  // If 0, the client obeys Retry-After.
	Deny               denyRule       `json:"deny,omitzero"`
	Traffic            []stream       `json:"traffic"`
}

// A denyRule is what the listed operators must have in the [deny] section of their configuration.
type denyRule struct {
	Operators []int             `json:"operators"`
	Payees    map[string]string `json:"payees"` // By chain.
}

// A stream is a Poisson process that starts one operation on the wallets of one chain, which have a Zipf distribution.
type stream struct {
	Operation string  `json:"operation"`
	Chain     string  `json:"chain"`
	Rate      float64 `json:"rate"`
	StartsAt  int     `json:"starts_at,omitzero"` // A second of the schedule, for an operation that needs an upgrade.
}

func loadSchedule(path string) (s schedule, p plan, err error) {
	if err := readJSONFile(path, &s, json.RejectUnknownMembers(true)); err != nil {
		return s, p, err
	}
	planPath := filepath.Join(filepath.Dir(path), s.PlanFile)
	if err := readJSONFile(planPath, &p, json.RejectUnknownMembers(true)); err != nil {
		return s, p, err
	}
	if s.Seconds <= 0 || p.BusinessCount <= 0 || p.ConnectionsPerNode <= 0 {
		return s, p, fmt.Errorf("%s: seconds, and the plan's businesses and connections_per_node, must be positive", path)
	}
	for index, entry := range p.Traffic {
		switch {
		case operations[entry.Operation] == nil:
			err = fmt.Errorf("unknown operation %q", entry.Operation)
		case p.WalletCounts[entry.Chain] <= 0:
			err = fmt.Errorf("chain %q has no wallets", entry.Chain)
		case entry.Rate <= 0:
			err = fmt.Errorf("rate %v is not positive", entry.Rate)
		case entry.Operation == "denied_payee" && p.Deny.Payees[entry.Chain] == "":
			err = fmt.Errorf("deny.payees lacks chain %q", entry.Chain)
		}
		if err != nil {
			return s, p, fmt.Errorf("%s: traffic[%d]: %w", planPath, index, err)
		}
	}
	return s, p, nil
}

func readJSONFile(path string, value any, options ...json.Options) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value, options...); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
