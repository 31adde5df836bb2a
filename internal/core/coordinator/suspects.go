package coordinator

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// suspectTracker finds faulty signers by elimination, for a scheme whose shares cannot be checked. It covers all
// shards and terms of a node, and is safe for concurrent use.
type suspectTracker struct {
	// suspects is a cluster.OperatorSet that holds until the monotonic time expiresAt.
	suspects  atomic.Uint32
	expiresAt atomic.Int64
	// commonSuspect is the cluster.OperatorSet of the only operator that is in all bad sets, or empty.
	commonSuspect atomic.Uint32

	mutex sync.Mutex
	// badSets holds the sets of signers that contain a faulty one.
	badSets [cluster.AllOperators + 1]bool
}

// addBadSet records that one of signers is faulty. The suspects become the two operators that cover the most
// recorded sets. A round without them either succeeds or refutes that pair.
func (t *suspectTracker) addBadSet(signers cluster.OperatorSet, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getSuspects(now) == 0 {
		clear(t.badSets[:])
	}
	t.badSets[signers] = true
	var best cluster.OperatorSet
	for pair := range cluster.AllOperators {
		if pair.Len() == cluster.OperatorCount-cluster.Threshold && t.computeScore(pair) > t.computeScore(best) {
			best = pair
		}
	}
	t.suspects.Store(uint32(best))
	t.commonSuspect.Store(uint32(t.findCommonSuspect()))
	t.expiresAt.Store(int64(now + suspectAvoidDuration))
}

func (t *suspectTracker) findCommonSuspect() cluster.OperatorSet {
	common := cluster.AllOperators
	for set, isBad := range t.badSets {
		if isBad {
			common &= cluster.OperatorSet(set)
		}
	}
	if common.Len() > 1 {
		return 0
	}
	return common
}

// computeScore orders pairs by the number of bad sets that they intersect, and then by the size of those intersections.
func (t *suspectTracker) computeScore(pair cluster.OperatorSet) (score int) {
	for set, isBad := range t.badSets {
		if overlap := (cluster.OperatorSet(set) & pair).Len(); isBad && overlap > 0 {
			score += len(t.badSets) + overlap
		}
	}
	return score
}

func (t *suspectTracker) getSuspects(now time.Duration) cluster.OperatorSet {
	if int64(now) >= t.expiresAt.Load() {
		return 0
	}
	return cluster.OperatorSet(t.suspects.Load())
}

// getAvoidedSuspects returns the tracker's suspects for an ECDSA round. It returns at most the common suspect if another
// voter's log is stuck, or if only a round with a suspect would have pooled correlations. depleted is the result of View.GetDepletedOperators.
func (c *Coordinator) getAvoidedSuspects(criteria *signerCriteria, depleted cluster.OperatorSet) cluster.OperatorSet {
	suspects := c.service.suspects.getSuspects(c.now)
	if criteria.scheme != scheme.ECDSA || suspects == 0 {
		return 0
	}
	common := cluster.OperatorSet(c.service.suspects.commonSuspect.Load())
	for operator := range (cluster.AllOperators &^ suspects).All() {
		if rank := c.getRanking().ranks[operator-1]; rank == 0 || rank&penaltySilent != 0 {
			return cmp.Or(common, suspects) // One suspect must sign. If that fails, it becomes the common one.
		}
	}
	view, others := c.service.config.Peers.GetView(), make([]cluster.NodeID, 0, cluster.OperatorCount)
	for operator := range (cluster.AllOperators &^ suspects).All() {
		voter := c.status.Voters[operator-1]
		if c.isReportOverdue(voter, criteria) {
			return common
		}
		others = append(others, voter)
	}
	// A suspect can put another operator into depleted, so only the others' reports about each other count.
	if depleted.Len() <= cluster.OperatorCount-cluster.Threshold && !view.HaveCorrelations(others) {
		return common
	}
	return suspects
}
