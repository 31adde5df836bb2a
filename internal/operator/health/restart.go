package health

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// restartCoverSeconds is how long the correlation pools of three other voters must last for a restart. It outlasts a graceful stop and a start.
const restartCoverSeconds = 60

// assessRestarts sets the RestartRisk of each node.
func (r *Report) assessRestarts() {
	health, voters := make([]shardHealth, r.ShardCount), make([][]*Node, r.ShardCount)
	for i := range r.Nodes {
		for _, replica := range r.Nodes[i].ListVoters(r.ShardCount) {
			health[replica.Shard].addVoter(&r.Nodes[i], &replica)
			voters[replica.Shard] = append(voters[replica.Shard], &r.Nodes[i])
		}
	}
	for i := range r.Nodes {
		node := &r.Nodes[i]
		selectHarmedShards := func(coverSeconds int64) []int {
			return r.selectShards(func(id int) bool {
				return slices.Contains(voters[id], node) && !health[id].canSignWithout(node, voters[id], coverSeconds)
			})
		}
		if shards := selectHarmedShards(0); len(shards) > 0 {
			node.RestartRisk = "no three other operators can sign in " + formatShards(shards)
		} else if shards = selectHarmedShards(restartCoverSeconds); len(shards) > 0 {
			node.RestartRisk = fmt.Sprintf("no three other operators have %d s of stock for Base payments in %s", restartCoverSeconds, formatShards(shards))
		}
	}
}

// canSignWithout reports whether three of voters other than restarting can sign, and have coverSeconds of pooled correlations with each other.
func (h *shardHealth) canSignWithout(restarting *Node, voters []*Node, coverSeconds int64) bool {
	signers, available := h.signers, h.signers.Available.Without(cluster.Operator(restarting.Operator))
	for signers.Available = range cluster.AllOperators {
		if !signers.Available.IsQuorum() || signers.Available&^available != 0 || !signers.CanSign() {
			continue
		}
		nodes := slices.DeleteFunc(slices.Clone(voters), func(n *Node) bool { return !signers.Available.Contains(cluster.Operator(n.Operator)) })
		if haveCorrelations(nodes, coverSeconds) {
			return true
		}
	}
	return false
}

func haveCorrelations(nodes []*Node, coverSeconds int64) bool {
	for _, node := range nodes {
		if pool := node.Status.BaseStock; pool != nil {
			for _, other := range nodes {
				if seconds, isListed := pool.PeerCoverSeconds[other.GetName()]; isListed && seconds < coverSeconds {
					return false
				}
			}
		}
	}
	return true
}
