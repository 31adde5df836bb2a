package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// A schedule has what the driver needs of a schedule's file and of its plan. ../schedule.go describes both.
type schedule struct {
	PlanFile         string           `json:"plan"`
	Seconds          workload.Seconds `json:"seconds"`
	RecorderCount    int              `json:"recorders"`
	NodesPerOperator int              `json:"nodes_per_operator"`
	ShardCount       int              `json:"shards"`
	Background       map[string]int   `json:"background"`
	MidnightAt       workload.Seconds `json:"midnight_at"`
	Steps            []step           `json:"steps"`

	plan struct {
		Deny struct {
			Operators []int             `json:"operators"`
			Payees    map[string]string `json:"payees"`
		} `json:"deny"`
	}
}

type step struct {
	At     workload.Seconds `json:"at"`
	Action string           `json:"action"`
	Nodes  []int            `json:"nodes"`
	Sides  [][]int          `json:"sides"`
	Value  int              `json:"value"`
	Outage string           `json:"outage"`
}

func loadSchedule(path string) (*schedule, error) {
	s := &schedule{}
	if err := readJSONFile(path, s); err != nil {
		return nil, err
	}
	if s.Seconds <= 0 || s.RecorderCount <= 0 || s.NodesPerOperator <= 0 {
		return nil, fmt.Errorf("%s: seconds, recorders and nodes_per_operator must be positive", path)
	}
	nodeCount := s.NodesPerOperator * cluster.OperatorCount
	for index, next := range s.Steps {
		var err error
		switch {
		case actions[next.Action] == nil:
			err = fmt.Errorf("unknown action %q", next.Action)
		case slices.ContainsFunc(append(slices.Concat(next.Sides...), next.Nodes...), func(node int) bool { return node < 1 || node > nodeCount }):
			err = fmt.Errorf("nodes is %v and sides is %v, expected numbers from 1 to %d", next.Nodes, next.Sides, nodeCount)
		case next.Action == "approve_epoch" && s.NodesPerOperator != 1:
			err = fmt.Errorf("nodes_per_operator is %d, expected 1 for a key epoch", s.NodesPerOperator)
		case next.Action == "drop_packets" && next.Value >= 100:
			err = fmt.Errorf("value is %d, expected a percentage below 100", next.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: steps[%d]: %w", path, index, err)
		}
	}
	return s, readJSONFile(filepath.Join(filepath.Dir(path), s.PlanFile), &s.plan)
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// listNodes returns the nodes that the steps with the action name.
func (s *schedule) listNodes(action string) (nodes []int) {
	for _, next := range s.Steps {
		if next.Action == action {
			nodes = append(nodes, next.Nodes...)
		}
	}
	return nodes
}

func (s *schedule) listAllNodes() (nodes []int) {
	for index := range s.NodesPerOperator * cluster.OperatorCount {
		nodes = append(nodes, index+1)
	}
	return nodes
}

// computeClockOffset returns the offset of all correct clocks in a run whose second 0 is start.
func (s *schedule) computeClockOffset(start time.Time) time.Duration {
	if s.MidnightAt == 0 {
		return 0
	}
	at := start.Add(s.MidnightAt.ToDuration()).UTC()
	return time.Date(at.Year(), at.Month()+1, 1, 0, 0, 0, 0, time.UTC).Sub(at)
}

// getWorkloadSeconds returns how long a background workload runs.
func (s *schedule) getWorkloadSeconds(name string) workload.Seconds {
	if index := slices.IndexFunc(s.Steps, func(next step) bool { return next.Action == "stop_background_solana" }); index >= 0 && name == "peak" {
		return s.Steps[index].At
	}
	return s.Seconds
}
