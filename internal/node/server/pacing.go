package server

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/wire"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/node/admission"
)

// This file paces the commands whose work the size of their body does not show.

const (
	// maxRunningKeyBatches is what one shard generates in about 3 s at a round trip of 70 ms.
	maxRunningKeyBatches = 192
	// rotationShare is the cost of running rotations at which their business's next one waits. Its unit is that of
	// Ledger.EstimateRotationCost.
	rotationShare = 256
	// A finished rotation stays in that share for rotationPenaltyFactor times its duration. That is at most
	// maxRotationPenalty, so that the first waiting rotation starts within one call.
	rotationPenaltyFactor = 3
	maxRotationPenalty    = 500 * time.Millisecond
)

// submitPaced passes request to the backend. A creation or a rotation first waits for its business's turn.
func (s *Server) submitPaced(c *call, request *wire.Request) (ledger.Outcome, error) {
	switch {
	case len(request.Wallets) > 0:
		batchCount := (len(request.Wallets) + dkg.MaxKeys - 1) / dkg.MaxKeys
		ticket, err := s.admitChange(c, s.queues.creations, newAdmissionRequest(c, batchCount), "wallet creations")
		if err != nil {
			return ledger.Outcome{}, err
		}
		defer ticket.Release()
	case request.Rotation != nil:
		ticket, err := s.admitRotation(c, request.Rotation)
		if err != nil {
			return ledger.Outcome{}, err
		}
		start := time.Now()
		defer func() {
			workTime := time.Since(start) - s.config.Backend.GetQuorumRoundTrip()
			ticket.ReleaseWithPenalty(min(rotationPenaltyFactor*workTime, maxRotationPenalty))
		}()
	}
	return s.config.Backend.Submit(s.deadlines.getContext(c.deadline), c.shard, request, s.isVerifiedInBatch(c, request))
}

// admitRotation charges a rotation for its size, so that small ones share a commit.
func (s *Server) admitRotation(c *call, rotation *api.AgentRotation) (admission.Ticket, error) {
	// The read may outlast the call, so it must not refer to c.
	caller, business := c.key, c.business
	var cost atomic.Int64
	err := s.config.Backend.ReadReplica(s.deadlines.getContext(c.deadline), c.shard, func(l *ledger.Ledger) {
		cost.Store(int64(l.EstimateRotationCost(caller, business, rotation.Wallets, rotationShare)))
	})
	if err != nil {
		return admission.Ticket{}, err
	}
	request := newAdmissionRequest(c, int(cost.Load()))
	request.IsRetry = rotation.NewKey == nil // A revocation precedes its sender's other rotations.
	return s.admitChange(c, s.queues.rotations, request, "agent rotations")
}

// admitChange moves an authentic admin change from the queue of c.ticket to queue. A caller who may not send
// it stays where it is, and gets the ledger's rejection without using the business's turn.
func (s *Server) admitChange(c *call, queue *admission.Queue, request admission.Request, description string) (admission.Ticket, error) {
	if isSender, err := s.isChangeSender(c, c.deadline); !isSender {
		return admission.Ticket{}, err
	}
	c.ticket.Release()
	ticket, isAdmitted := queue.Admit(request, c.deadline.Add(-minChangeTime))
	if !isAdmitted {
		return ticket, api.NewProblem(api.ProblemOverloaded, "business %q has too many %s in progress: retry later", c.business, description)
	}
	return ticket, nil
}

// isChangeSender reports whether the caller's key may send admin changes to the business, according to this node's replica.
func (s *Server) isChangeSender(c *call, deadline time.Time) (bool, error) {
	// The read may outlast the call, so it must not refer to c.
	caller, business := c.key, c.business
	var isSender atomic.Bool
	err := s.config.Backend.ReadReplica(s.deadlines.getContext(deadline), c.shard, func(l *ledger.Ledger) {
		isSender.Store(l.CheckChangeSender(caller, business) == nil)
	})
	return isSender.Load(), err
}
