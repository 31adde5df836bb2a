package server

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// This file paces the commands whose work the size of their body does not show.

const (
	// keyBatchShare is what one shard generates in about 1 s at a round trip of 70 ms.
	keyBatchShare = 64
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
func (s *Server) submitPaced(ctx context.Context, c *call, request *logformat.Request) (ledger.Outcome, error) {
	change, err := s.inspectChange(ctx, c, request)
	switch {
	case err != nil:
		return ledger.Outcome{}, err
	case !change.isAllowed: // It gets the ledger's rejection without using the business's turn.
	case len(request.Wallets) > 0:
		batchCount := (len(request.Wallets) + dkg.MaxKeys - 1) / dkg.MaxKeys
		turn, isAcquired := s.semaphores.creations.acquire(s.newWaiter(c, max(batchCount, change.cost*keyBatchShare/rotationShare)), c.getPacingDeadline())
		if !isAcquired {
			return ledger.Outcome{}, newPacingProblem(c, "wallet creations")
		}
		defer turn.release()
	case change.cost > 0:
		w := s.newWaiter(c, change.cost)
		if request.Rotation != nil && request.Rotation.NewKey == nil {
			w.Order = -1 // A revocation precedes its sender's other changes.
		}
		turn, isAcquired := s.semaphores.rotations.acquire(w, c.getPacingDeadline())
		if !isAcquired {
			return ledger.Outcome{}, newPacingProblem(c, "agent rotations or votes")
		}
		start := time.Now()
		defer func() {
			workTime := time.Since(start) - s.config.Backend.GetQuorumRoundTrip()
			turn.releaseWithPenalty(min(rotationPenaltyFactor*workTime, maxRotationPenalty))
		}()
	}
	return s.runCommand(ctx, c, request)
}

func newPacingProblem(c *call, description string) *api.Problem {
	return api.NewProblem(api.ProblemOverloaded, "business %q has too many %s in progress: retry later", c.business, description)
}

// changeInspection is what this node's replica says about a command that may need pacing. It is zero for any other.
type changeInspection struct {
	// isAllowed says that the caller's key may send admin changes to the business.
	isAllowed bool
	// cost is at most rotationShare, so that small changes share a commit. It is zero if the size of the body accounts for the work.
	cost int
}

func (s *Server) inspectChange(ctx context.Context, c *call, change *logformat.Request) (changeInspection, error) {
	switch change.Kind {
	case logformat.PutBusiness, logformat.PutWalletPolicy, logformat.CreateWallets, logformat.PutWithdrawal, logformat.CloseWallet, logformat.RotateAgent,
		logformat.ReconcileBusiness:
	default:
		return changeInspection{}, nil
	}
	bodySize := len(c.body)
	return readLedgerState(ctx, s, c, false, func(l *ledger.Ledger, _ int64) (changeInspection, error) {
		cost := l.EstimateVoteCost(change)
		if change.Rotation != nil {
			cost += l.EstimateRotationCost(change.Key, change.Business, change.Rotation.Wallets, rotationShare)
		} else if change.Reconciliation != nil {
			cost += len(change.Reconciliation.Payments)
		} else if cost > 0 {
			cost += bodySize / bodyBytesPerCostUnit
		}
		return changeInspection{l.CheckChangeSender(change.Key, change.Business) == nil, min(cost, rotationShare)}, nil
	}, func(changeInspection) {})
}

// isChangeSender reports whether the caller's key may send admin changes to the business.
func (s *Server) isChangeSender(ctx context.Context, c *call, needsBarrier bool) (bool, error) {
	caller, business := c.key, c.business
	return readLedgerState(ctx, s, c, needsBarrier, func(l *ledger.Ledger, _ int64) (bool, error) {
		return l.CheckChangeSender(caller, business) == nil, nil
	}, func(bool) {})
}
