package server

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// This file paces the commands whose work the size of their body does not show.

const (
	// A finished rotation stays in its business's share for rotationPenaltyFactor times its duration. That is at most
	// maxRotationPenalty, so that the first waiting rotation starts within one call.
	rotationPenaltyFactor = 3
	maxRotationPenalty    = 500 * time.Millisecond
	// addressesPerFreezeCost is the unit of intake.LargeFreezes. The freeze of a smaller policy needs no turn.
	addressesPerFreezeCost = 512
)

// isPacedChange reports whether request may wait for the penalty of its business's previous change.
func isPacedChange(request *logformat.Request) bool {
	switch request.Kind {
	case logformat.PutBusiness, logformat.PutWalletPolicy, logformat.CreateWallets, logformat.PutWithdrawal, logformat.CloseWallet, logformat.RotateAgent,
		logformat.ReconcileBusiness, logformat.SendWalletBatch:
		return true
	}
	return false
}

// submitPaced passes request to the backend. A costly admin change first waits for its business's turn.
func (s *Server) submitPaced(ctx context.Context, c *call, request *logformat.Request) (ledger.Outcome, error) {
	if request.Kind == logformat.FreezeBusiness || request.Kind == logformat.FreezeWallet {
		return s.submitFreeze(ctx, c, request)
	}
	if !isPacedChange(request) {
		return s.runCommand(ctx, c, request)
	}
	result, err := s.readLedger(ctx, c, ledger.ChangeCostQuery{Change: request, MaxCost: intake.Rotations.GetShare()}, false)
	switch change, _ := result.(ledger.ChangeCost); {
	case err != nil:
		return ledger.Outcome{}, err
	case !change.IsAllowed: // It gets the ledger's rejection without using the business's turn.
	case len(request.Wallets) > 0:
		batchCount := max((len(request.Wallets)+dkg.MaxKeys-1)/dkg.MaxKeys, change.Cost*intake.KeyBatches.GetShare()/intake.Rotations.GetShare())
		turn, isAcquired := s.acquire(c, intake.Claim{Resource: intake.KeyBatches, Cost: batchCount}, c.getPacingDeadline())
		if !isAcquired {
			return ledger.Outcome{}, newPacingProblem(c, "wallet creations")
		}
		defer turn.release()
	case change.Cost > 0:
		claim := intake.Claim{Resource: intake.Rotations, Cost: change.Cost}
		if request.Rotation != nil && request.Rotation.NewKey == nil {
			claim.Order = -1 // A revocation precedes its sender's other changes.
		}
		turn, isAcquired := s.acquire(c, claim, c.getPacingDeadline())
		if !isAcquired {
			return ledger.Outcome{}, newPacingProblem(c, "agent rotations, batches or votes")
		}
		start := time.Now()
		defer func() {
			workTime := time.Since(start) - s.config.Backend.GetQuorumRoundTrip()
			turn.releaseWithPenalty(min(rotationPenaltyFactor*workTime, maxRotationPenalty))
		}()
	}
	return s.runCommand(ctx, c, request)
}

// submitFreeze bounds the policies that a business's freezes put ahead of other commands in the log. Keys take turns, so
// one admin cannot delay another's freeze.
func (s *Server) submitFreeze(ctx context.Context, c *call, request *logformat.Request) (ledger.Outcome, error) {
	result, _ := s.readLedger(ctx, c, ledger.FreezeSizeQuery(c.getTarget()), false) // An error must not stop a freeze.
	if size, _ := result.(int); size >= addressesPerFreezeCost {
		claim := intake.Claim{Resource: intake.LargeFreezes, Cost: size / addressesPerFreezeCost}
		if request.Kind == logformat.FreezeBusiness {
			claim.Order = -1 // It precedes its sender's freezes of wallets.
		}
		turn, isAcquired := s.acquire(c, claim, c.getPacingDeadline())
		if !isAcquired {
			return ledger.Outcome{}, newPacingProblem(c, "freezes of large policies")
		}
		defer turn.release()
	}
	return s.runCommand(ctx, c, request)
}

func newPacingProblem(c *call, description string) *api.Problem {
	return api.NewProblem(api.ProblemOverloaded, "business %q has too many %s in progress: retry later", c.business, description)
}

// isChangeSender reports whether the caller's key may send admin changes to the business, and sets c.bodyOwner.
func (s *Server) isChangeSender(ctx context.Context, c *call, needsBarrier bool) (bool, error) {
	owner, err := s.readLedger(ctx, c, ledger.ChangeSenderQuery(c.getTarget()), needsBarrier)
	c.bodyOwner, _ = owner.(string)
	return err == nil && c.bodyOwner != "", err
}
