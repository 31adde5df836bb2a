package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// A certificate disconnects the departing operator from every shard, and cannot be undone. An operator therefore signs its
// readiness only while its voters of all shards, on any of its nodes, find that the successor leaves enough key holders.

const (
	// successorLifetime is how long a node checks a successor after it was last proposed.
	successorLifetime = 5 * time.Second
	// successorCheckInterval is the time from the end of a replica's check to the start of its next.
	successorCheckInterval = 500 * time.Millisecond
)

var errSuccessorUnchecked = errors.New("the check of its wallets has not finished")

// proposedSuccessor is a manifest with valid approvals.
type proposedSuccessor struct {
	manifest  *cluster.Manifest
	expiresAt time.Duration
	// results holds the result of the latest complete check by the replica of each shard.
	results map[cluster.Shard]error
}

// successorTable holds the successors that a node checks, by hash. It is safe for concurrent use.
type successorTable struct {
	mutex    sync.Mutex
	proposed map[api.Hash]*proposedSuccessor
}

// add ignores a successor beyond peerproto.MaxReadySuccessors.
func (t *successorTable) add(now time.Duration, hash api.Hash, manifest *cluster.Manifest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.proposed == nil {
		t.proposed = make(map[api.Hash]*proposedSuccessor)
	}
	if successor := t.proposed[hash]; successor != nil {
		successor.expiresAt = now + successorLifetime
	} else if len(t.proposed) < peerproto.MaxReadySuccessors {
		t.proposed[hash] = &proposedSuccessor{manifest, now + successorLifetime, make(map[cluster.Shard]error)}
	}
}

// listManifests removes the expired successors, and returns the others by hash.
func (t *successorTable) listManifests(now time.Duration) (manifests map[api.Hash]*cluster.Manifest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.proposed, func(_ api.Hash, successor *proposedSuccessor) bool { return now >= successor.expiresAt })
	if len(t.proposed) > 0 {
		manifests = make(map[api.Hash]*cluster.Manifest)
	}
	for hash, successor := range t.proposed {
		manifests[hash] = successor.manifest
	}
	return manifests
}

func (t *successorTable) setResult(hash api.Hash, shard cluster.Shard, result error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if successor := t.proposed[hash]; successor != nil {
		successor.results[shard] = result
	}
}

func (t *successorTable) getResult(hash api.Hash, shard cluster.Shard) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if successor := t.proposed[hash]; successor != nil {
		if result, isChecked := successor.results[shard]; isChecked {
			return result
		}
	}
	return errSuccessorUnchecked
}

func sortHashes(manifests map[api.Hash]*cluster.Manifest) []api.Hash {
	return slices.SortedFunc(maps.Keys(manifests), func(a, b api.Hash) int { return slices.Compare(a[:], b[:]) })
}

// successorScan is a replica's position in its check of one successor.
type successorScan struct {
	found    api.EndangeredWallets
	after    logformat.KeyBatchID
	startsAt time.Duration
}

// checkSuccessors runs in each tick, and takes one step of each scan.
func (m *member) checkSuccessors() {
	manifests := m.set.successors.listManifests(m.now)
	maps.DeleteFunc(m.successorScans, func(hash api.Hash, _ *successorScan) bool { return manifests[hash] == nil })
	for _, hash := range sortHashes(manifests) {
		successor, scan := manifests[hash], cmp.Or(m.successorScans[hash], new(successorScan))
		if !m.status.IsTrusted() || m.status.Progress.Epoch+1 != successor.Epoch {
			delete(m.successorScans, hash)
			m.set.successors.setResult(hash, m.shard.id, errSuccessorUnchecked)
			continue
		}
		if m.successorScans[hash] = scan; m.now < scan.startsAt {
			continue
		}
		next, err := m.ledger.AddEndangeredWallets(&scan.found, successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried), scan.after)
		if scan.after = next; next == 0 || err != nil {
			//guard:effect K6 sim.TestEpochWaitsForTheHoldersOfALaterWallet sim.TestEpochWaitsForTheHoldersOfAnOpenSeal
			err = cmp.Or(err, ledger.CheckEpochLoss(&scan.found, successor.AbandonsUnconfirmed))
			m.set.successors.setResult(hash, m.shard.id, err)
			*scan = successorScan{startsAt: m.now + successorCheckInterval}
		}
	}
}

// checkOwnVoters returns nil if this node could continue under successor in each shard of which it has a caught-up voter.
func (s *Set) checkOwnVoters(hash api.Hash, successor *cluster.Manifest) error {
	if s.config.KeyFiles.FindKeyFile(successor) == nil {
		return fmt.Errorf("node %s lacks the key file of epoch %d", s.config.Self, successor.Epoch)
	}
	if err := s.config.Attestations.CheckAttestation(successor); err != nil {
		return err
	}
	return s.checkShards(func(id cluster.Shard) error {
		status := s.shards[id].GetStatus()
		if !status.IsHosted || status.IsRemoved || !status.IsTrusted() {
			return nil
		}
		if status.Progress.Epoch+1 != successor.Epoch {
			return fmt.Errorf("shard %d is in key epoch %d, expected %d", id, status.Progress.Epoch, successor.Epoch-1)
		}
		if err := s.successors.getResult(hash, id); err != nil {
			return fmt.Errorf("shard %d: %w", id, err)
		}
		if departing := successor.SelectDepartingOperators(s.GetCredentials().Manifests.GetNewest()); departing != 0 && !status.History.IsComplete() {
			return s.checkNoPeerHasHistory(id, status.History, departing, successor.AbandonsUnconfirmed)
		}
		return nil
	})
}

// checkNoPeerHasHistory returns an error if this node could still copy the segments of shard id. One that no node has prevents no epoch.
// Unless abandonsUnconfirmed, each of departing counts as a holder until all its nodes report that they lack the same segments as own.
// A node without the replica reports nothing, and may still have segments from before a move.
func (s *Set) checkNoPeerHasHistory(id cluster.Shard, own history.Status, departing cluster.OperatorSet, abandonsUnconfirmed bool) error {
	view := s.Peers.GetView()
	var matching, differing cluster.OperatorSet
	for _, peer := range view.Peers {
		replica := view.FindShardStatus(peer.ID, id)
		isCaughtUp := replica != nil && replica.IsCaughtUp
		//guard:reject K7 sim.TestLostSegmentOfAnotherShardSkipsNoCheckOfTheHistory only=IsMissingHistory
		if isCaughtUp && peer.ID != s.config.Self && !replica.IsMissingHistory {
			return fmt.Errorf("shard %d: node %s may lack history segments that node %s has: wait until it has copied them, or check its history_url", id, s.config.Self, peer.ID)
		}
		if isCaughtUp && own.HasAllSegmentsOf(history.SetDigest(replica.AbsentSegments)) {
			matching = matching.With(peer.ID.Operator())
		} else {
			differing = differing.With(peer.ID.Operator())
		}
	}
	if departing &^= matching &^ differing; departing != 0 && !abandonsUnconfirmed {
		return fmt.Errorf("shard %d: node %s may lack history segments of which operators %v may have the last copy: "+
			"start their nodes, check each history_url and wait for the copies, or have all approvers accept the loss with --abandon-unconfirmed", id, s.config.Self, departing.ListNumbers())
	}
	return nil
}

// listReadySuccessors returns peerproto.NodeStatus.ReadySuccessors.
func (s *Set) listReadySuccessors() []api.Hash {
	manifests := s.successors.listManifests(s.config.Clock.GetMonotonicTime())
	return slices.DeleteFunc(sortHashes(manifests), func(hash api.Hash) bool { return s.checkOwnVoters(hash, manifests[hash]) != nil })
}

// checkOperatorVoters returns nil if, in every shard, this operator has a caught-up voter on a node that is ready for successor.
func (s *Set) checkOperatorVoters(hash api.Hash, successor *cluster.Manifest) error {
	view, operator := s.Peers.GetView(), s.config.Self.Operator()
	return cmp.Or(s.checkOwnVoters(hash, successor), s.checkShards(func(id cluster.Shard) error {
		for _, node := range view.ListReplicaNodes(id) {
			replica := view.FindShardStatus(node, id)
			if node.Operator() != operator || !replica.IsCaughtUp || replica.IsReplaced || replica.VoterNumbers[operator-1] != node.Number() {
				continue
			}
			if !slices.Contains(view.GetPeer(node).Status.ReadySuccessors, hash) {
				return fmt.Errorf("node %s, which has shard %d, has not reported that it is ready", node, id)
			}
			return nil
		}
		return fmt.Errorf("no node of operator %d has a caught-up voter of shard %d", operator, id)
	}))
}
