package health

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// collectAgreedValues returns the result of getValue for each shard on which three operators agree.
func collectAgreedValues[T comparable](r *Report, getValue func(api.ReplicaStatus) T) map[int]T {
	type claim struct {
		shard int
		value T
	}
	values, reporters := make(map[int]T), make(map[claim]cluster.OperatorSet)
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			c := claim{replica.Shard, getValue(replica)}
			if reporters[c] = reporters[c].With(cluster.Operator(node.Operator)); reporters[c].Len() >= cluster.Threshold {
				values[c.shard] = c.value
			}
		}
	}
	return values
}

func (r *Report) checkPlatformConfirmations() {
	awaitsPlatform := collectAgreedValues(r, func(replica api.ReplicaStatus) bool { return replica.AwaitsPlatform })
	if shards := r.selectShards(func(shard int) bool { return awaitsPlatform[shard] }); len(shards) > 0 {
		r.addProblem("a recovery has stopped the payments of %s: the platform must repeat its suspensions and denied payees, and run `cuvane platform confirm-restrictions`",
			formatShards(shards))
	}
}

// checkDeniedPayees reports the shards whose list is not the most common one. Only the platform knows which is intended.
func (r *Report) checkDeniedPayees() {
	var commonHash api.Hash
	hashes := collectAgreedValues(r, func(replica api.ReplicaStatus) api.Hash { return replica.DeniedPayeesHash })
	shardCounts := make(map[api.Hash]int)
	for shard := range r.ShardCount {
		if hash, isKnown := hashes[shard]; isKnown {
			if shardCounts[hash]++; shardCounts[hash] > shardCounts[commonHash] {
				commonHash = hash
			}
		}
	}
	shards := r.selectShards(func(shard int) bool {
		hash, isKnown := hashes[shard]
		return isKnown && hash != commonHash
	})
	if len(shards) > 0 {
		r.addProblem("the denied payees of %s differ from the other shards': unless a change is running, the platform must repeat `cuvane platform deny-payees set`",
			formatShards(shards))
	}
}
