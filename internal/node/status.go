package node

import (
	"os"

	"github.com/cuvane/cuvane/internal/alarm"
	"github.com/cuvane/cuvane/internal/bench/usage"
)

// Status is the body of GET /v1/status.
type Status struct {
	usage.Sample
	Node        string         `json:"node"`
	IsReady     bool           `json:"ready"`
	Rounds      uint64         `json:"rounds"`
	Hedges      uint64         `json:"hedged_rounds"`
	Abstentions uint64         `json:"abstentions"`
	Signatures  uint64         `json:"signatures"`
	Pools       map[string]int `json:"nonce_pools"`
	Alarms      []alarm.Alarm  `json:"alarms"`
	Shards      []ShardStatus  `json:"shards"`
}

// ShardStatus describes one replica of the node.
type ShardStatus struct {
	Shard      int    `json:"shard"`
	Term       uint64 `json:"term"`
	Leader     string `json:"leader"`
	IsCaughtUp bool   `json:"caught_up"`
	Commit     uint64 `json:"commit"`
	Applied    uint64 `json:"applied"`
	Load       uint64 `json:"load"`
}

func (n *Node) getStatus() Status {
	counters := &n.set.Coordinators.Counters
	status := Status{
		Node: n.id.String(), IsReady: n.set.IsReady(), Pools: map[string]int{}, Alarms: n.set.Alarms.GetAll(),
		Rounds: counters.Rounds.Load(), Hedges: counters.Hedges.Load(), Abstentions: counters.Abstentions.Load(),
		Signatures: counters.Signatures.Load(),
	}
	status.Sample = usage.ReadProcess(os.Getpid())
	status.DiskBytes = usage.MeasureDirectory(n.settings.DataDir)
	for node, size := range n.set.Pool.GetSizes() {
		status.Pools[node.String()] = size
	}
	for id, shard := range n.set.GetShards() {
		if replica := shard.GetStatus(); replica.IsHosted {
			status.Shards = append(status.Shards, ShardStatus{
				Shard: id, Term: replica.Term, Leader: replica.Leader.String(), IsCaughtUp: replica.IsTrusted(),
				Commit: replica.Commit, Applied: replica.Applied, Load: replica.Load,
			})
		}
	}
	return status
}
