package server

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/node/admission"
)

// This file paces the commands whose work the size of their body does not show.

const (
	// maxRunningKeyBatches is what one shard generates in about 3 s at a round trip of 70 ms.
	maxRunningKeyBatches = 192
	keyBatchShare        = maxRunningKeyBatches / admission.TenantsPerWindow
	// rotationShare is the cost of running rotations at which their business's next one waits. Its unit is that of
	// Ledger.EstimateRotationCost.
	rotationShare        = 256
	bodyBytesPerCostUnit = 2 << 10
	// A finished rotation stays in that share for rotationPenaltyFactor times its duration. That is at most
	// maxRotationPenalty, so that the first waiting rotation starts within one call.
	rotationPenaltyFactor = 3
	maxRotationPenalty    = 500 * time.Millisecond
)

// submitPaced passes request to the backend. A costly admin change first waits for its business's turn.
func (s *Server) submitPaced(c *call, request *logformat.Request) (ledger.Outcome, error) {
	cost, err := s.estimateChangeCost(c, request)
	switch {
	case err != nil:
		return ledger.Outcome{}, err
	case len(request.Wallets) > 0:
		batchCount := (len(request.Wallets) + dkg.MaxKeys - 1) / dkg.MaxKeys
		ticket, err := s.admitChange(c, s.queues.creations, newAdmissionRequest(c, max(batchCount, cost*keyBatchShare/rotationShare)), "wallet creations")
		if err != nil {
			return ledger.Outcome{}, err
		}
		defer ticket.Release()
	case cost > 0:
		change := newAdmissionRequest(c, cost)
		change.IsRetry = request.Rotation != nil && request.Rotation.NewKey == nil // A revocation precedes its sender's other changes.
		ticket, err := s.admitChange(c, s.queues.rotations, change, "agent rotations or votes")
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

// estimateChangeCost returns at most rotationShare, so that small changes share a commit. It returns zero if the
// size of request's body accounts for its work.
func (s *Server) estimateChangeCost(c *call, request *logformat.Request) (int, error) {
	switch request.Kind {
	case logformat.PutBusiness, logformat.PutWalletPolicy, logformat.CreateWallets, logformat.PutWithdrawal, logformat.CloseWallet, logformat.RotateAgent,
		logformat.ReconcileBusiness:
	default:
		return 0, nil
	}
	// The read may outlast the call, so it must not refer to c.
	change, bodySize := *request, len(request.GetSignedCall().Body)
	var result atomic.Int64
	err := s.config.Backend.ReadReplica(s.deadlines.getContext(c.deadline), c.shard, func(l *ledger.Ledger) {
		cost := l.EstimateVoteCost(&change)
		if change.Rotation != nil {
			cost += l.EstimateRotationCost(change.Key, change.Business, change.Rotation.Wallets, rotationShare)
		} else if change.Reconciliation != nil {
			cost += len(change.Reconciliation.Payments)
		} else if cost > 0 { // admitChange releases the ticket that the body was charged for.
			cost += bodySize / bodyBytesPerCostUnit
		}
		result.Store(int64(min(cost, rotationShare)))
	})
	return int(result.Load()), err
}

// admitChange moves an authentic admin change from the queue of c.ticket to queue. A caller who may not send
// it stays where it is, and gets the ledger's rejection without using the business's turn.
func (s *Server) admitChange(c *call, queue *admission.Queue, request admission.Request, description string) (admission.Ticket, error) {
	if isSender, err := s.isChangeSender(c, c.deadline); !isSender {
		return admission.Ticket{}, err
	}
	c.ticket.Release()
	ticket, isAdmitted := queue.Admit(request, c.getPacingDeadline())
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
