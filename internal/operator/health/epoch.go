package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// EpochProgress describes the newest key epoch.
type EpochProgress struct {
	Epoch        api.KeyEpoch `json:"epoch"`
	ManifestHash api.Hash     `json:"manifest_hash"`
	// SelectedManifest is a successor that has no certificate yet, or zero.
	SelectedManifest api.Hash `json:"selected_manifest,omitzero"`
	// These count the shards that have switched to Epoch, and that have retired all earlier epochs, on three operators.
	SwitchedShardCount int `json:"switched_shards"`
	RetiredShardCount  int `json:"retired_shards"`
	// PendingBatchCount is the number of key batches in switched shards whose wallets lack five holders in Epoch.
	PendingBatchCount uint64 `json:"pending_batches"`
	NextStep          string `json:"next_step"`
}

// ListVoters returns the node's caught-up voters of valid shards.
func (n *Node) ListVoters(shardCount int) []api.ReplicaStatus {
	if n.Status == nil || n.Operator < 1 || n.Operator > cluster.OperatorCount {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.Status.Replicas), func(replica api.ReplicaStatus) bool {
		return replica.State != api.ReplicaVoter || replica.Shard < 0 || replica.Shard >= shardCount
	})
}

// listShardProgress returns each shard's third most advanced voter, so that two operators can neither hide nor invent progress.
func (r *Report) listShardProgress() (progress []api.ReplicaStatus, votersOfAll cluster.OperatorSet) {
	byShard := make([]map[int]api.ReplicaStatus, r.ShardCount)
	for shard := range byShard {
		byShard[shard] = map[int]api.ReplicaStatus{}
	}
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			byShard[replica.Shard][node.Operator] = replica
		}
	}
	progress, votersOfAll = make([]api.ReplicaStatus, r.ShardCount), cluster.AllOperators
	for shard, byOperator := range byShard {
		if r.IsLost(shard) {
			continue
		}
		var voters []api.ReplicaStatus
		for operator := range cluster.AllOperators.All() {
			if replica, isVoter := byOperator[int(operator)]; isVoter {
				voters = append(voters, replica)
			} else {
				votersOfAll = votersOfAll.Without(operator)
			}
		}
		slices.SortFunc(voters, func(a, b api.ReplicaStatus) int {
			return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.OldestEpoch, a.OldestEpoch),
				slices.Compare(b.SelectedManifest[:], a.SelectedManifest[:]), cmp.Compare(a.PendingBatchCount, b.PendingBatchCount),
				cmp.Compare(a.UnreconciledSealCount, b.UnreconciledSealCount))
		})
		if len(voters) >= cluster.Threshold {
			progress[shard] = voters[cluster.Threshold-1]
		}
	}
	return progress, votersOfAll
}

// AddEpochProgress sets r.KeyEpoch, unless the cluster has never selected a successor. It also reports missing key files.
func (r *Report) AddEpochProgress(manifests *cluster.ManifestChain) {
	r.checkKeyFiles(manifests)
	newest := manifests.GetNewest()
	shards, voters := r.listShardProgress()
	p := &EpochProgress{Epoch: newest.Epoch, ManifestHash: manifests.GetNewestHash()}
	for _, shard := range shards {
		if shard.Epoch == newest.Epoch {
			p.SwitchedShardCount++
			p.SelectedManifest, p.PendingBatchCount = cmp.Or(p.SelectedManifest, shard.SelectedManifest), p.PendingBatchCount+shard.PendingBatchCount
		}
		if shard.OldestEpoch == newest.Epoch {
			p.RetiredShardCount++
		}
	}
	vacant := newest.SelectSlots(cluster.SlotVacant)
	switch absent := cluster.AllOperators &^ voters &^ vacant; {
	case p.SelectedManifest != api.Hash{}:
		p.NextStep = fmt.Sprintf("manifest %s is selected for epoch %d, and starts once three continuing operators run shard 0 with their old and new key files",
			p.SelectedManifest, newest.Epoch+1)
	case newest.Epoch == 0:
		return
	case p.SwitchedShardCount < r.ShardCount-len(r.LostShards):
		p.NextStep = "wait: a shard switches once three continuing operators run it with their old and new key files"
	case p.RetiredShardCount == r.ShardCount-len(r.LostShards):
		p.NextStep = r.describeErasure(manifests)
	case absent&newest.SelectSlots(cluster.SlotReplaced) != 0:
		p.NextStep = fmt.Sprintf("the new operator %d starts its node with chain.json beside its key file and an empty data_dir, and waits until it is ready",
			newest.SelectSlots(cluster.SlotReplaced).ListNumbers()[0])
	case absent != 0:
		p.NextStep = fmt.Sprintf("operators %v must run and catch up, to accept their new shares", absent.ListNumbers())
	case vacant != 0:
		p.NextStep = fmt.Sprintf("fill the vacant slot with `cuvane operator epoch approve --replace %d`: earlier epochs are retired only then", vacant.ListNumbers()[0])
	default:
		p.NextStep = "wait: the nodes are resharing the wallets' keys"
	}
	r.KeyEpoch = p
}

// checkKeyFiles reports each node that lacks its operator's file of an earlier epoch that one of its voters has not retired.
func (r *Report) checkKeyFiles(manifests *cluster.ManifestChain) {
	for _, node := range r.Nodes {
		voters := node.ListVoters(r.ShardCount)
		for manifest := range manifests.All() {
			isInUse := slices.ContainsFunc(voters, func(voter api.ReplicaStatus) bool { return voter.OldestEpoch <= manifest.Epoch })
			if !isInUse || manifest == manifests.GetNewest() || manifests.HasDeparted(cluster.Operator(node.Operator), manifest.Epoch) {
				continue
			}
			if key := api.Key(manifest.Operators[node.Operator-1].IdentityKey); !slices.Contains(node.Status.IdentityKeys, key) {
				r.addProblem("node %s lacks its key file of epoch %d, which is not retired: put the file with identity key %s beside its key_file, with a final number",
					node.GetName(), manifest.Epoch, key)
			}
		}
	}
}

// ListRefreshedOperators returns, for each shard, the operators with a voter that needs no key from before epoch.
func (r *Report) ListRefreshedOperators(epoch api.KeyEpoch) []cluster.OperatorSet {
	byShard := make([]cluster.OperatorSet, r.ShardCount)
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			//guard:require K8 epoch.TestErasureNeedsFiveRefreshedVotersOfEveryShard
			if replica.NeededEpoch == epoch {
				byShard[replica.Shard] = byShard[replica.Shard].With(cluster.Operator(node.Operator))
			}
		}
	}
	return byShard
}

// DescribeUnreconciledSeals returns the step for the shards in which a recovery's withheld signatures prevent the erasure, or "".
func (r *Report) DescribeUnreconciledSeals() string {
	var shards []int
	progress, _ := r.listShardProgress()
	for shard, replica := range progress {
		if replica.UnreconciledSealCount > 0 {
			shards = append(shards, shard)
		}
	}
	if shards == nil {
		return ""
	}
	return fmt.Sprintf("the admins of the businesses that a recovery has frozen in shards %v must run `cuvane business reconcile`: "+
		"their withheld signatures need the earlier keys", shards)
}

// describeErasure returns the next step after all shards have retired the earlier epochs.
func (r *Report) describeErasure(manifests *cluster.ManifestChain) string {
	isObsolete := func(key api.Key) (wasListed bool) {
		isListed := false
		for manifest := range manifests.All() {
			_, isListed = manifest.FindOperator(key)
			wasListed = wasListed || isListed
		}
		return wasListed && !isListed
	}
	var names []string
	for _, node := range r.Nodes {
		if node.Status != nil && slices.ContainsFunc(node.Status.IdentityKeys, isObsolete) {
			names = append(names, node.GetName())
		}
	}
	refreshed := cluster.AllOperators
	for shard, operators := range r.ListRefreshedOperators(manifests.GetNewest().Epoch) {
		if !r.IsLost(shard) {
			refreshed &= operators
		}
	}
	switch reconciliation := r.DescribeUnreconciledSeals(); {
	case names == nil:
		return "none: all five operators hold new shares of every wallet, and no running node has an earlier key"
	case reconciliation != "":
		return reconciliation
	case refreshed != cluster.AllOperators:
		return fmt.Sprintf("wait: the erasure needs operators %v to run, and to have the signatures of all payments with earlier keys", refreshed.ListMissingNumbers())
	}
	return fmt.Sprintf("on each of the nodes %v, make a backup, run `cuvane operator epoch erase`, and restart", names)
}
