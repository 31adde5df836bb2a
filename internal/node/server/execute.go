package server

import (
	"context"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// minChangeTime is the time that a paced change has left when its turn comes. One that timed out after its turn
// would take effect, and its retry would wait for its own penalty.
const minChangeTime = callTimeout / 3

// startAsLeader starts a call for a shard that this node leads, and has r called later. It does not block or change c.
// A rejection replaces that call of r.
func (s *Server) startAsLeader(c *call, r responder) (rejection *response) {
	if c.routeIndex != paymentRoute || s.hasExpiredTimestamp(c) {
		s.startOtherCall(new(*c), r)
	} else if s.hasOtherRecoveryTime(c) {
		go func() { r.respond(s.markAsOwn(s.rejectRecoveryTime(c))) }()
	} else if err := s.submitCommand(c, c.payment, &leaderPayment{server: s, call: c, responder: r, arrivedAt: time.Now()}); err != nil {
		return new(s.newErrorResponse(c, err))
	}
	return nil
}

// startOtherCall is executeAsLeader without a goroutine until c is verified.
func (s *Server) startOtherCall(c *call, r responder) {
	s.startVerification(c, func() error { return s.checkRunnable(c) }, func(err error) {
		if c.isVerified = err == nil; c.isVerified {
			go func() { r.respond(s.executeAsLeader(c)) }()
		} else {
			r.respond(s.markAsOwn(s.newErrorResponse(c, err)))
		}
	})
}

// checkRunnable returns an error if c has expired, or this node has lost its shard.
func (s *Server) checkRunnable(c *call) error {
	switch {
	case s.config.Backend.LocateLeader(c.shard) != s.config.Self && !c.readsOwnReplica || c.isHoldCanceled():
		return coordinator.ErrNotLeader
	case !time.Now().Before(c.deadline):
		return intake.ErrTimeout
	}
	return nil
}

// executeAsLeader runs a call that is not a valid payment, for a shard that this node leads.
func (s *Server) executeAsLeader(c *call) response {
	switch err := s.verifyCall(c, func() error { return s.checkRunnable(c) }); {
	case err != nil:
		return s.markAsOwn(s.newErrorResponse(c, err))
	case s.hasOtherRecoveryTime(c):
		return s.markAsOwn(s.rejectRecoveryTime(c))
	case c.getRoute().prepareRead != nil:
		return s.markAsOwn(s.admitRead(c))
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	if c.routeIndex == paymentRoute || s.hasExpiredTimestamp(c) { // startAsLeader passes only an expired payment.
		return s.markAsOwn(s.rejectExpiredCommand(ctx, c))
	}
	return s.markAsOwn(s.submit(ctx, c))
}

// submitCommand passes request to the backend, which must start it before both of c's deadlines.
func (s *Server) submitCommand(c *call, request *logformat.Request, receiver coordinator.Receiver) error {
	timeout := time.Until(c.deadline)
	age := max(0, callTimeout-timeout)
	if c.clientDeadline != 0 {
		now, _ := s.config.Backend.GetClusterTime()
		if now >= c.clientDeadline {
			return intake.ErrTimeout
		}
		timeout = time.Duration(min(timeout.Milliseconds(), c.clientDeadline-now)) * time.Millisecond
	}
	return s.config.Backend.Submit(intake.Command{Request: request, Shard: c.shard, Source: c.source, Timeout: timeout, Age: age, Receiver: receiver})
}

// runCommand is submitCommand for a goroutine that waits.
func (s *Server) runCommand(ctx context.Context, c *call, request *logformat.Request) (ledger.Outcome, error) {
	var outcome ledger.Outcome
	results := make(chan error, 1)
	err := s.submitCommand(c, request, coordinator.ReceiverFunc(func(result ledger.Outcome, err error) {
		outcome = result
		results <- err
	}))
	if err != nil {
		return ledger.Outcome{}, err
	}
	select {
	case err := <-results:
		return outcome, err
	case <-ctx.Done():
		return ledger.Outcome{}, ctx.Err()
	}
}

// isCompleted reports whether the ledger has accepted the caller's key and has answered the call.
func isCompleted(status int) bool {
	return status == http.StatusOK || status == http.StatusAccepted || status == http.StatusUnprocessableEntity
}

// markAsOwn names this node as the origin of an answer.
func (s *Server) markAsOwn(answer response) response {
	answer.leader, answer.via = s.config.Self, s.config.Self
	return answer
}

// parseCommand checks the role first, wherever the parsing could cost more than that.
func (s *Server) parseCommand(ctx context.Context, c *call) (*logformat.Request, error) {
	if c.hasLargeBody() {
		hasRole, err := s.isChangeSender(ctx, c, true)
		if err != nil {
			return nil, err
		}
		if !hasRole { // The ledger gives the answer, as it does to a small body.
			return c.addAssertion(logformat.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body))
		}
		ticket, isAdmitted := s.acquire(c, intake.Claim{Resource: intake.LargeBodies, Business: c.bodyOwner}, c.getPacingDeadline())
		if !isAdmitted {
			return nil, newPacingProblem(c, "large changes")
		}
		defer ticket.releaseWithPenalty(c.computeBodyPenalty())
	}
	return c.parseRequest()
}

// newClockQuorumProblem replaces a rejection that would rest on this node's clock alone.
func newClockQuorumProblem() *api.Problem {
	return api.NewProblem(api.ProblemUnavailable, "this node does not hear three clocks that agree: retry at another node")
}

// checkClientDeadline returns a problem if the caller has abandoned c. Its transaction may have expired since, and
// would take the request ID from a fresh one.
func (s *Server) checkClientDeadline(c *call) *api.Problem {
	if c.clientDeadline == 0 {
		return nil
	}
	now, hasClockQuorum := s.config.Backend.GetClusterTime()
	if now < c.clientDeadline {
		return nil
	}
	if !hasClockQuorum { // The caller would adopt this node's own clock as the cluster's.
		return newClockQuorumProblem()
	}
	problem := api.NewProblem(api.ProblemIncompleteRequest, "header %s %d is not after the cluster's time %d", api.HeaderDeadline, c.clientDeadline, now)
	problem.ClusterTime = now
	return problem
}

func (s *Server) submit(ctx context.Context, c *call) response {
	if problem := s.checkClientDeadline(c); problem != nil {
		return newProblemResponse(problem)
	}
	request, err := s.parseCommand(ctx, c)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	if problem := checkListedTransactions(request); problem != nil {
		return newProblemResponse(problem)
	}
	outcome, err := s.submitPaced(ctx, c, request)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	describe := func() response { return s.describeOutcome(c, &outcome) }
	// A small request, such as a freeze, can draw a large policy, for which intake.LargeBodies has not charged.
	// So can a repeated creation of any size.
	if !c.hasLargeBody() && (isLargeResult(outcome.BusinessPolicy) || isLargeResult(outcome.WalletPolicy)) || isLargeResult(outcome.Wallets) {
		return s.attachReceipt(c, &outcome, s.buildLargeResponse(c, describe))
	}
	return s.attachReceipt(c, &outcome, describe())
}

func (s *Server) describeOutcome(c *call, outcome *ledger.Outcome) response {
	switch {
	case outcome.Problem != nil:
		return s.describeProblem(c, outcome.Problem)
	case outcome.Payment != nil && (c.routeIndex == paymentRoute || c.getRoute().path == withdrawalTransactionPath):
		return s.describeSubmittedPayment(*s.verifyPayment(c, outcome))
	case outcome.Payment != nil:
		return s.newJSONResponse(http.StatusOK, s.verifyPayment(c, outcome))
	case outcome.Pending != nil:
		return s.newJSONResponse(http.StatusAccepted, outcome.Pending)
	case outcome.BusinessPolicy != nil:
		return s.newJSONResponse(http.StatusOK, outcome.BusinessPolicy)
	case outcome.Freeze != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Freeze)
	case outcome.WalletPolicy != nil:
		return s.newJSONResponse(http.StatusOK, outcome.WalletPolicy)
	case outcome.Withdrawal != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Withdrawal)
	case outcome.Rotation != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Rotation)
	case outcome.Batch != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Batch)
	case outcome.Reconciliation != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Reconciliation)
	case outcome.Suspension != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Suspension)
	case outcome.DeniedPayees != nil:
		return s.newJSONResponse(http.StatusOK, outcome.DeniedPayees)
	case outcome.Wallets != nil && !outcome.AwaitsKeys:
		if wallets, isComplete := s.renewAddressProofs(c, outcome.Wallets); isComplete {
			return s.newJSONResponse(http.StatusOK, api.CreateWalletsResponse{Wallets: wallets})
		}
	}
	return unavailableResponse
}

// verifyPayment returns the outcome's payment, marked if its transaction has expired, and never with an invalid signature.
func (s *Server) verifyPayment(c *call, outcome *ledger.Outcome) *api.Payment {
	if outcome.Verifier == nil {
		return s.markIfExpired(outcome.Payment)
	}
	payment, isValid := outcome.Verifier.Verify(outcome.Payment)
	if !isValid {
		s.config.Logger.Error("the log records an invalid signature", "business", c.business, "wallet", c.wallet, "request_id", c.requestID)
	}
	return s.markIfExpired(payment)
}

// describeSubmittedPayment omits the transaction, which the caller has just sent.
func (s *Server) describeSubmittedPayment(payment api.Payment) response {
	payment.Transaction = nil
	switch payment.Status {
	case api.StatusSigned:
		if body, ok := appendSignedPayment(make([]byte, 0, 640), &payment); ok {
			return response{status: http.StatusOK, body: body}
		}
		return s.newJSONResponse(http.StatusOK, payment)
	case api.StatusPendingApproval, api.StatusApproved:
		return s.newJSONResponse(http.StatusAccepted, payment)
	case api.StatusRefused, api.StatusFailed:
		return s.newJSONResponse(http.StatusUnprocessableEntity, payment)
	}
	return unavailableResponse
}
