package server

import (
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// recoveryProofs holds one response with an api.RecoveryProof for each shard. Payments get it before their signatures are
// verified, so they must not each cost a receipt.
type recoveryProofs struct {
	mutex   sync.Mutex
	byShard map[cluster.Shard]*recoveryProof
}

type recoveryProof struct {
	recoveryTime uint64
	epoch        api.KeyEpoch
	// answer is set before done is closed.
	answer response
	done   chan struct{}
}

// hasOtherRecoveryTime reports whether c names a recovery that is not the latest of this node's replica.
func (s *Server) hasOtherRecoveryTime(c *call) bool {
	return c.hasRecoveryTime && !c.readsOwnReplica && c.recoveryTime != s.config.Backend.GetRecoveryTime(c.shard)
}

// rejectRecoveryTime answers a call for which hasOtherRecoveryTime holds. It may block.
func (s *Server) rejectRecoveryTime(c *call) response {
	if s.config.Backend.LocateLeader(c.shard) != s.config.Self {
		return undeliveredResponse
	}
	recoveryTime := s.config.Backend.GetRecoveryTime(c.shard)
	if recoveryTime <= c.recoveryTime {
		return newProblemResponse(api.NewProblem(api.ProblemUnavailable,
			"the log of shard %d at node %s lacks the recovery with time %d, so its machines must be stopped: retry at another node",
			c.shard, s.config.Self, c.recoveryTime))
	}
	proof := s.loadRecoveryProof(c.shard, recoveryTime)
	<-proof.done
	return proof.answer
}

// loadRecoveryProof starts the collection of a receipt, unless one is running or has succeeded in this key epoch.
func (s *Server) loadRecoveryProof(shard cluster.Shard, recoveryTime uint64) *recoveryProof {
	proofs, epoch := &s.recoveryProofs, s.config.Backend.GetManifests().GetNewest().Epoch
	proofs.mutex.Lock()
	defer proofs.mutex.Unlock()
	if known := proofs.byShard[shard]; known != nil && known.recoveryTime == recoveryTime && known.epoch == epoch {
		return known
	}
	proof := &recoveryProof{recoveryTime: recoveryTime, epoch: epoch, answer: unavailableResponse, done: make(chan struct{})}
	proofs.byShard[shard] = proof
	go s.collectRecoveryProof(shard, proof)
	return proof
}

func (s *Server) collectRecoveryProof(shard cluster.Shard, proof *recoveryProof) {
	defer close(proof.done)
	collected := s.awaitReceipt(shard, receipt.NewRecoveryLeaf(proof.recoveryTime), time.Now().Add(callTimeout))
	if collected != nil {
		problem := api.NewProblem(api.ProblemUnavailable, "shard %d was recovered: verify recovery.receipt, and retry with header %s %d",
			shard, api.HeaderRecoveryTime, proof.recoveryTime)
		problem.Recovery = &api.RecoveryProof{Time: proof.recoveryTime, Receipt: *collected}
		proof.answer = newProblemResponse(problem)
	}
	if collected == nil || collected.Epoch != proof.epoch {
		s.recoveryProofs.mutex.Lock()
		defer s.recoveryProofs.mutex.Unlock()
		delete(s.recoveryProofs.byShard, shard)
	}
}
