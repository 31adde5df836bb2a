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
	// After a rotation, its business's next one waits for rotationPenaltyFactor times its duration. That is at most
	// maxRotationPenalty, so that the removal of a key gets its turn within one call.
	rotationPenaltyFactor = 3
	maxRotationPenalty    = 500 * time.Millisecond
)

// submitPaced passes request to the backend. A creation or a rotation first waits for its business's turn.
func (s *Server) submitPaced(c *call, request *wire.Request) (ledger.Outcome, error) {
	switch {
	case len(request.Wallets) > 0:
		ticket, err := s.admitChange(c, s.queues.creations, (len(request.Wallets)+dkg.MaxKeys-1)/dkg.MaxKeys, "wallet creations")
		if err != nil {
			return ledger.Outcome{}, err
		}
		defer ticket.Release()
	case request.Rotation != nil:
		ticket, err := s.admitChange(c, s.queues.rotations, 1, "agent rotations")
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

// admitChange moves an authentic admin change from the queue of c.ticket to queue. A caller who may not send
// it stays where it is, and gets the ledger's rejection without using the business's turn.
func (s *Server) admitChange(c *call, queue *admission.Queue, cost int, description string) (admission.Ticket, error) {
	if isSender, err := s.isChangeSender(c, c.deadline); !isSender {
		return admission.Ticket{}, err
	}
	c.ticket.Release()
	ticket, isAdmitted := queue.Admit(newAdmissionRequest(c, cost), c.deadline.Add(-minChangeTime))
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
