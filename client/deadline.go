package client

import (
	"context"
	"maps"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
)

// clusterClock estimates the cluster's time. It is the local clock until a node reports a missed deadline.
type clusterClock struct{ sample atomic.Pointer[clockSample] }

type clockSample struct{ clusterTime, receivedAt time.Time }

func (c *clusterClock) recordTime(unixMilliseconds int64) {
	c.sample.Store(&clockSample{time.UnixMilli(unixMilliseconds), time.Now()})
}

// addDeadline returns a copy of header with the time at which an attempt that starts now is abandoned.
func (c *clusterClock) addDeadline(ctx context.Context, header http.Header) http.Header {
	deadline := time.Now().Add(attemptTimeout)
	if limit, hasLimit := ctx.Deadline(); hasLimit && limit.Before(deadline) {
		deadline = limit
	}
	if sample := c.sample.Load(); sample != nil {
		deadline = sample.clusterTime.Add(deadline.Sub(sample.receivedAt))
	}
	header = maps.Clone(header)
	header.Set(api.HeaderDeadline, strconv.FormatInt(deadline.UnixMilli(), 10))
	return header
}
