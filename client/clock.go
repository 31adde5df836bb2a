package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/retry"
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

// computeDeadline returns the cluster's time, in Unix milliseconds, at which an attempt that starts now is abandoned.
func (c *clusterClock) computeDeadline(ctx context.Context) int64 {
	timeout := retry.AttemptTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	return c.estimateTime().Add(timeout).UnixMilli()
}
