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

// clusterClock estimates the cluster's time from the latest one that a node has reported. That has no proof, so the
// estimate stays within api.MaxClockSkew of the local clock.
type clusterClock struct{ sample atomic.Pointer[clockSample] }

type clockSample struct{ clusterTime, receivedAt time.Time }

// recordTime ignores zero, which means that the answer had no time.
func (c *clusterClock) recordTime(unixMilliseconds int64) {
	if unixMilliseconds != 0 {
		c.sample.Store(&clockSample{time.UnixMilli(unixMilliseconds), time.Now()})
	}
}

func (c *clusterClock) estimateTime() time.Time {
	now, sample := time.Now(), c.sample.Load()
	if sample == nil {
		return now
	}
	offset := sample.clusterTime.Add(now.Sub(sample.receivedAt)).Sub(now)
	return now.Add(min(max(offset, -api.MaxClockSkew), api.MaxClockSkew))
}

// addDeadline returns a copy of header with the time at which an attempt that starts now is abandoned.
func (c *clusterClock) addDeadline(ctx context.Context, header http.Header) http.Header {
	timeout := attemptTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	header = maps.Clone(header)
	header.Set(api.HeaderDeadline, strconv.FormatInt(c.estimateTime().Add(timeout).UnixMilli(), 10))
	return header
}
