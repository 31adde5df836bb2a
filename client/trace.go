package client

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Trace follows the calls that are made with a context of [WithTrace].
type Trace struct {
	// Traceparent is a W3C traceparent header; any other text is ignored. A node logs it with a slow call. A payment that has one is sent as a
	// call of its own and not on a stream, which costs more CPU, so set it only for sampled traces.
	Traceparent string
	// OnAttempt, if set, is called when an attempt ends, which for a hedge can be after its call has returned. It may
	// be called from several goroutines at once, and must not block.
	OnAttempt func(Attempt)
}

// Attempt describes one copy of a call at one node.
type Attempt struct {
	NodeURL, Method string
	// Target is the path and query.
	Target    string
	StartedAt time.Time
	Duration  time.Duration
	// Status is that of the HTTP response, which is not verified yet. Without a response it is zero, and Err says why.
	Status int
	Err    error
	// ServerTiming is the header api.HeaderServerTiming. An answer on a payment stream has none.
	ServerTiming string
}

type traceKey struct{}

// WithTrace returns a context whose calls report to trace.
func WithTrace(ctx context.Context, trace Trace) context.Context {
	trace.Traceparent = api.FindTraceparent(trace.Traceparent)
	return context.WithValue(ctx, traceKey{}, trace)
}

func (a *attempt) reportToTrace() {
	if onAttempt := a.execution.trace.OnAttempt; onAttempt != nil {
		report := Attempt{
			NodeURL: a.response.node.url, Method: a.request.method, Target: a.request.target,
			StartedAt: a.startedAt, Duration: time.Since(a.startedAt), Err: a.err,
		}
		if a.err == nil {
			report.Status, report.ServerTiming = a.response.status, a.response.serverTiming
		}
		onAttempt(report)
	}
}
