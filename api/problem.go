package api

import (
	"fmt"
	"time"
)

// ProblemCode classifies an error response.
type ProblemCode string

// The codes of error responses.
const (
	ProblemInvalidRequest    ProblemCode = "invalid_request"
	ProblemUnauthenticated   ProblemCode = "unauthenticated"
	ProblemForbidden         ProblemCode = "forbidden"
	ProblemNotFound          ProblemCode = "not_found"
	ProblemRequestIDConflict ProblemCode = "request_id_conflict"
	ProblemVersionConflict   ProblemCode = "version_conflict"
	ProblemTooLarge          ProblemCode = "too_large"
	ProblemOverloaded        ProblemCode = "overloaded"
	ProblemUnavailable       ProblemCode = "unavailable"
	// ProblemReconciliationRequired follows a loss of data: the request ID may have been signed before it.
	ProblemReconciliationRequired ProblemCode = "reconciliation_required"
	// ProblemTransactionRejected means that a request with ValidUntilParameter needs other bytes. No copy of it
	// can be signed, and its request ID stays unused, or its payment approved.
	ProblemTransactionRejected ProblemCode = "transaction_rejected"
	// ProblemQuotaExceeded means that a quota stopped this copy of the request, and lasts longer than a call
	// should wait. Nothing was recorded, so the request is not refused for good.
	ProblemQuotaExceeded ProblemCode = "quota_exceeded"
	// ProblemIncompleteRequest and ProblemHeadersTooLarge mean that this copy of the request did not arrive
	// in time and as its sender signed it. Nothing was recorded, so another copy can take effect.
	ProblemIncompleteRequest ProblemCode = "incomplete_request"
	ProblemHeadersTooLarge   ProblemCode = "headers_too_large"
)

var problemStatuses = map[ProblemCode]int{
	ProblemInvalidRequest:         400,
	ProblemTransactionRejected:    400,
	ProblemUnauthenticated:        401,
	ProblemForbidden:              403,
	ProblemNotFound:               404,
	ProblemIncompleteRequest:      408,
	ProblemRequestIDConflict:      409,
	ProblemVersionConflict:        409,
	ProblemReconciliationRequired: 409,
	ProblemTooLarge:               413,
	ProblemOverloaded:             429,
	ProblemQuotaExceeded:          429,
	ProblemHeadersTooLarge:        431,
	ProblemUnavailable:            503,
}

// Problem is an RFC 9457 problem document.
type Problem struct {
	Status int         `json:"status"`
	Code   ProblemCode `json:"code"`
	Detail string      `json:"detail"`
	// ClusterTime, in Unix milliseconds, accompanies ProblemIncompleteRequest if HeaderDeadline has passed, and
	// ProblemUnauthenticated if HeaderTimestamp has expired.
	ClusterTime int64 `json:"cluster_time,omitzero"`
	// IsExecuted says that an earlier copy of the signed request was executed, so the problem does not deny its effect.
	IsExecuted bool `json:"executed,omitzero"`
	// IsUnexecuted accompanies an expired timestamp if no copy of the signed request was executed, and none can be.
	IsUnexecuted bool `json:"unexecuted,omitzero"`
	// Reason and Limits accompany ProblemTransactionRejected, as ClusterTime does, unless the request fails
	// only because it was rejected before.
	Reason *Reason            `json:"reason,omitzero"`
	Limits *TransactionLimits `json:"limits,omitzero"`
	// Recovery accompanies ProblemUnavailable if the shard has a later recovery than HeaderRecoveryTime.
	Recovery *RecoveryProof `json:"recovery,omitzero"`
	// RetryAfter accompanies ProblemQuotaExceeded, and travels in the header Retry-After.
	RetryAfter time.Duration `json:"-"`
}

// NewProblem returns the problem with the given code and its HTTP status.
func NewProblem(code ProblemCode, format string, arguments ...any) *Problem {
	return &Problem{Status: problemStatuses[code], Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (p *Problem) Error() string { return string(p.Code) + ": " + p.Detail }
