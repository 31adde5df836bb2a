package server

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
)

const (
	// statusNotLeader marks a response that is no answer: the call must be routed again.
	statusNotLeader   = 0
	statusUnavailable = http.StatusServiceUnavailable
)

type response struct {
	status int
	body   []byte
	// receipt is the value of api.HeaderReceipt, or nil.
	receipt []byte
	// wait is the caller's wait parameter if this answers a long poll whose condition is not met yet.
	wait time.Duration
	// retryAfter is the time until a quota has room again, or zero.
	retryAfter time.Duration
	// leader is the node that produced the answer, and via the node that this one had it from.
	leader, via cluster.NodeID
	// isUndelivered says, with statusNotLeader, that no leader started this copy of the call.
	isUndelivered bool
	timing        timing
}

// The responses of a node under stress are encoded once.
var (
	overloadedResponse  = newProblemResponse(api.NewProblem(api.ProblemOverloaded, "the shard's leader is overloaded: retry with the same request ID"))
	unavailableResponse = newProblemResponse(api.NewProblem(api.ProblemUnavailable,
		"no quorum of operators answered in time, and the outcome is unknown: retry with the same request ID"))
	undeliveredResponse = response{status: statusNotLeader, isUndelivered: true}
	refusingResponse    = newProblemResponse(api.NewProblem(api.ProblemUnavailable,
		"this node reaches no quorum of operators or lacks CPU, and the outcome is unknown: retry at another node with the same request ID"))
)

var largeHeaderResponse = newProblemResponse(api.NewProblem(api.ProblemHeadersTooLarge,
	"the request line and headers exceed the maximum of %d bytes", maxHeaderSize))

// visitHeaders calls set for each header of the response, apart from the framing.
func (s *Server) visitHeaders(r *response, set func(name, value string)) {
	if leaderURL := s.findLeaderURL(r); leaderURL != "" {
		set(api.HeaderLeader, leaderURL)
	}
	if r.timing.total > 0 {
		set(api.HeaderServerTiming, r.timing.formatHeader())
	}
	if r.status < http.StatusBadRequest || r.status == http.StatusUnprocessableEntity {
		set("Content-Type", "application/json")
		if r.receipt != nil {
			set(api.HeaderReceipt, string(r.receipt))
		}
		return
	}
	set("Content-Type", "application/problem+json")
	if r.status == http.StatusUnauthorized {
		set("WWW-Authenticate", "Cuvane")
	} else if seconds := r.getRetryAfterSeconds(); seconds > 0 {
		set("Retry-After", strconv.Itoa(seconds))
	}
}

func (r *response) getRetryAfterSeconds() int {
	if r.status != http.StatusTooManyRequests && r.status != statusUnavailable {
		return 0
	}
	return max(1, int(math.Ceil(r.retryAfter.Seconds())))
}

// rejectsOneCopy reports whether the response is a rejection that does not hold for the other copies of its request.
func (r *response) rejectsOneCopy() bool {
	if isCompleted(r.status) || r.status >= http.StatusInternalServerError {
		return false
	}
	var problem api.Problem
	return json.Unmarshal(r.body, &problem) == nil && (problem.IsExecuted || problem.Code == api.ProblemQuotaExceeded)
}

func newInvalidRequest(err error) *api.Problem {
	return api.NewProblem(api.ProblemInvalidRequest, "%v", err)
}

// newProblemResponse replaces invalid UTF-8 with U+FFFD. Nothing else in a problem can fail to encode.
func newProblemResponse(problem *api.Problem) response {
	body, _ := json.Marshal(problem, jsontext.AllowInvalidUTF8(true))
	return response{status: problem.Status, retryAfter: problem.RetryAfter, body: body}
}

func (s *Server) newJSONResponse(status int, value any) response {
	body, err := api.Encode(value)
	if err != nil {
		s.config.Logger.Error("cannot encode a response", "error", err)
		return unavailableResponse
	}
	return response{status: status, body: body}
}

func (s *Server) newErrorResponse(c *call, err error) response {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return newProblemResponse(problem)
	}
	switch {
	case errors.Is(err, coordinator.ErrNotLeader):
		return response{status: statusNotLeader}
	case errors.Is(err, intake.ErrBadSignature) && len(c.passkeyProof) > 0:
		return newProblemResponse(s.explainPasskeyProof(c))
	case errors.Is(err, intake.ErrBadSignature):
		return newProblemResponse(api.NewProblem(api.ProblemUnauthenticated,
			"header %s is not the signature by key %s of %s %.200q for cluster %s", api.HeaderSignature, c.key, c.method, c.target, s.clusterID))
	case errors.Is(err, intake.ErrOverloaded):
		return overloadedResponse
	case errors.Is(err, intake.ErrTimeout):
		if problem := s.checkClientDeadline(c); problem != nil {
			return newProblemResponse(problem)
		}
	case !errors.Is(err, context.DeadlineExceeded):
		s.config.Logger.Warn("call failed", "method", c.method, "route", c.getRoute().path, "shard", c.shard, "error", err)
	}
	return unavailableResponse
}

// appendSignedPayment appends what api.Encode returns for a sealed payment that has no transaction,
// reason, withdrawal, approvals or expiry, which is nearly every response. It returns false for any other.
func appendSignedPayment(body []byte, p *api.Payment) ([]byte, bool) {
	isSealed := p.Signature != nil && p.Day != "" && len(p.Signers) > 0 && p.ApprovalDigest != api.Hash{} && !p.DecidedAt.IsZero()
	if !isSealed || p.Withdrawal != nil || p.PayeeWallet != "" || p.IsPayeeUnlisted || p.Transaction != nil || p.IsTransactionExpired || p.RejectedBy != (api.Key{}) || p.ExpectedRefusal != nil || len(p.AwaitedApprovers) > 0 ||
		p.Reason != nil || p.ApprovalsRequired != 0 || len(p.ApprovedBy)+len(p.LostTransactionIDs)+len(p.DecisionIDs) > 0 ||
		p.MayHaveOtherSignature || p.IsBeforeRecovery || p.LatestTimestamp != 0 || !p.ExpiresAt.IsZero() {
		return body, false
	}
	body = appendString(body, `{"request_id":`, p.RequestID)
	body = appendString(body, `,"wallet":`, p.Wallet)
	body = appendString(body, `,"status":`, string(p.Status))
	body = appendString(body, `,"intent":{"asset":`, p.Intent.Asset)
	body, _ = p.Intent.Payee.AppendText(append(body, `,"payee":"`...))
	body, _ = p.Intent.Amount.AppendText(append(body, `","amount":"`...))
	body = append(body, '"')
	if p.Intent.Description != "" {
		body = appendString(body, `,"description":`, p.Intent.Description)
	}
	body = hex.AppendEncode(append(body, `},"agent":"`...), p.Agent[:])
	body = strconv.AppendUint(append(body, `","policy_version":{"business":`...), p.PolicyVersion.Business, 10)
	body = strconv.AppendUint(append(body, `,"wallet":`...), p.PolicyVersion.Wallet, 10)
	body = base64.StdEncoding.AppendEncode(append(body, `},"signature":"`...), p.Signature)
	body = append(appendString(body, `","day":`, p.Day), `,"signers":[`...)
	for _, signer := range p.Signers {
		body = append(strconv.AppendInt(body, int64(signer), 10), ',')
	}
	body = hex.AppendEncode(append(body[:len(body)-1], `],"approval_digest":"`...), p.ApprovalDigest[:])
	body = p.CreatedAt.AppendFormat(append(body, `","created_at":"`...), time.RFC3339Nano)
	body = p.DecidedAt.AppendFormat(append(body, `","decided_at":"`...), time.RFC3339Nano)
	return append(body, `"}`...), true
}

// appendString appends prefix and value as a JSON string. Invalid UTF-8 becomes U+FFFD.
func appendString(body []byte, prefix, value string) []byte {
	body, _ = jsontext.AppendQuote(append(body, prefix...), value)
	return body
}
