package server

import (
	"errors"
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// minChangeTime is the time that a paced change has left when its turn comes. One that timed out after its turn
// would take effect, and its retry would wait for its own penalty.
const minChangeTime = callTimeout / 3

// executeAsLeader admits and runs a call for a shard that this node leads.
func (s *Server) executeAsLeader(c *call) response {
	if err := s.admit(c); errors.Is(err, errOverloaded) {
		return s.newShedResponse(c.retryAfter)
	} else if err != nil {
		return s.markAsOwn(s.newErrorResponse(c, err))
	}
	defer c.ticket.Release()
	if c.getRoute().prepareRead != nil {
		return s.markAsOwn(s.read(c))
	}
	return s.markAsOwn(s.submit(c))
}

// isCompleted reports whether the ledger has accepted the caller's key and has answered the call.
func (r *response) isCompleted() bool {
	return r.status == http.StatusOK || r.status == http.StatusAccepted || r.status == http.StatusUnprocessableEntity
}

// markAsOwn names this node as the origin of an answer.
func (s *Server) markAsOwn(answer response) response {
	answer.leader, answer.via = s.config.Self, s.config.Self
	return answer
}

// parseCommand checks the signature and the role first, wherever the parsing could cost more than they do.
// A payment is cheap to parse, and the backend verifies its signature in a batch.
func (s *Server) parseCommand(c *call) (*logformat.Request, error) {
	if c.routeIndex != paymentRoute && !s.isAuthentic(c) {
		return nil, ErrBadSignature
	}
	if c.hasLargeBody() {
		caller, business := c.key, c.business
		checkRole := func(l *ledger.Ledger, _ int64) (bool, error) {
			return l.CheckChangeSender(caller, business) == nil, nil
		}
		hasRole, err := readLedger(s.deadlines.getContext(c.deadline), s, c, checkRole, func(bool) {})
		if err != nil {
			return nil, err
		}
		if !hasRole { // The ledger gives the answer, as it does to a small body.
			return logformat.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body)
		}
		c.ticket.Release()
		penalty := computeEditPenalty(len(c.body))
		ticket, isAdmitted := s.editOrder.Admit(s.queues.edits, newAdmissionRequest(c, 1), penalty, c.getPacingDeadline())
		if !isAdmitted {
			return nil, api.NewProblem(api.ProblemOverloaded, "business %q has sent a large change, and its next one waits for up to %v: retry later", c.business, maxEditPenalty)
		}
		defer ticket.ReleaseWithPenalty(penalty)
	}
	return logformat.ParseRequest(c.method, c.target, c.key, c.timestamp, c.signature, c.body)
}

// checkClientDeadline returns a problem if the caller has abandoned c. Its transaction may have expired since, and
// would take the request ID from a fresh one.
func (s *Server) checkClientDeadline(c *call) *api.Problem {
	if c.clientDeadline == 0 {
		return nil
	}
	now, _ := s.config.Backend.GetClusterTime()
	if now < c.clientDeadline {
		return nil
	}
	problem := api.NewProblem(api.ProblemIncompleteRequest, "header %s %d is not after the cluster's time %d", api.HeaderDeadline, c.clientDeadline, now)
	problem.ClusterTime = now
	return problem
}

func (s *Server) submit(c *call) response {
	if problem := s.checkClientDeadline(c); problem != nil {
		return newProblemResponse(problem)
	}
	request, err := s.parseCommand(c)
	if err != nil {
		return s.rejectUnverified(c, err)
	}
	if !request.IsCanonical() {
		c.bodyBuffer = nil // The request retains the body.
	}
	outcome, err := s.submitPaced(c, request)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	describe := func() response { return s.describeOutcome(c, &outcome) }
	// A small request, such as a freeze, can draw a large policy, for which queues.edits has not charged.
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
		return s.describeSubmittedPayment(c, *s.verifyPayment(c, outcome))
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
	case outcome.Reconciliation != nil:
		return s.newJSONResponse(http.StatusOK, outcome.Reconciliation)
	case outcome.Wallets != nil && !outcome.AwaitsKeys:
		return s.newJSONResponse(http.StatusOK, api.CreateWalletsResponse{Wallets: outcome.Wallets})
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
func (s *Server) describeSubmittedPayment(c *call, payment api.Payment) response {
	payment.Transaction = nil
	switch payment.Status {
	case api.StatusSigned:
		if body, ok := appendSignedPayment(c.responseBuffer[:0], &payment); ok {
			c.responseBuffer = body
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
