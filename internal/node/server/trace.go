package server

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// slowCallDuration is the time at the node that has received a command from which it is logged.
	slowCallDuration = 400 * time.Millisecond
	// maxSlowCallLines are logged in one second, and as many more for calls with a traceparent.
	maxSlowCallLines = 10
	// traceparentSize is that of a result of api.FindTraceparent.
	traceparentSize = 55
)

// timing says where a call has spent its time. Each field is zero if it is unknown.
type timing struct {
	// total is that at the node that has received the call, and leader that of a payment's answered copy at its leader.
	total, leader time.Duration
	// queue is the part of leader before the payment's start.
	queue time.Duration
}

// formatHeader returns the value of api.HeaderServerTiming.
func (t *timing) formatHeader() string {
	text := appendMilliseconds(append(make([]byte, 0, 64), "total;dur="...), t.total)
	if t.leader > 0 {
		text = appendMilliseconds(append(text, ", leader;dur="...), t.leader)
		text = appendMilliseconds(append(text, ", queue;dur="...), t.queue)
	}
	return string(text)
}

func appendMilliseconds(text []byte, duration time.Duration) []byte {
	tenths := int64(duration / (time.Millisecond / 10))
	return append(strconv.AppendInt(text, tenths/10, 10), '.', '0'+byte(tenths%10))
}

// slowCallLog counts the lines of the latest second, without and with a traceparent.
type slowCallLog struct{ untracedCount, tracedCount atomic.Int32 }

// logIfSlow does not block. A read may be a long poll, and some commands have more time, so neither is logged.
func (s *Server) logIfSlow(c *call, answer *response) {
	if answer.timing.total < slowCallDuration || c.routeIndex == unknownRoute || c.isRead || c.getRoute().serve != nil || c.getTimeout() > callTimeout {
		return
	}
	traceparent, lineCount := api.FindTraceparent(c.traceparent), &s.slowCalls.untracedCount
	if traceparent != "" {
		lineCount = &s.slowCalls.tracedCount
	}
	if lineCount.Add(1) > maxSlowCallLines {
		lineCount.Add(-1)
		return
	}
	attributes := []any{
		"method", c.method, "path", c.target[:min(len(c.target), logformat.MaxTargetSize)], "status", answer.status,
		"leader", answer.leader, "timing", answer.timing.formatHeader(), "traceparent", traceparent,
	}
	go func() {
		s.config.Logger.Info("slow call", attributes...)
		time.AfterFunc(time.Second, func() { lineCount.Add(-1) })
	}()
}
