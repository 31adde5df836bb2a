package client

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// These bound the time between two reads of the list of nodes.
const (
	minDiscoveryInterval = 500 * time.Millisecond
	maxDiscoveryInterval = time.Minute
)

// discoverOperators reads the list of nodes again until it has one of each operator, or ctx ends. A node lists
// only the peers that it has heard from since its start, and it may stop before the client's next call.
func (c *Client) discoverOperators(ctx context.Context) {
	for start := time.Now(); !c.router.knowsAllOperators(); {
		if ctxtime.Sleep(ctx, min(max(time.Since(start)/4, minDiscoveryInterval), maxDiscoveryInterval)) != nil {
			return
		}
		_, _ = c.GetCluster(ctx) // The next iteration repeats a failed read.
	}
}

// refreshCluster reads the list of nodes, and then several nodes' chains of manifests.
func (c *Client) refreshCluster(ctx context.Context) error {
	startedAt := time.Now()
	if _, err := c.GetCluster(ctx); err != nil {
		return err
	}
	elapsed := time.Since(startedAt)
	timeout := min(elapsed+c.hedgeDelay, c.timeout-elapsed)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2) // The caller's next calls may have the same deadline.
	}
	return c.compareChains(ctx, timeout)
}

// refreshNodes periodically calls refreshCluster in the background, because operators add and move nodes, and change keys.
func (c *Client) refreshNodes() {
	if last := c.refreshedAt.Load(); time.Since(*last) > maxDiscoveryInterval && c.refreshedAt.CompareAndSwap(last, new(time.Now())) {
		go func() { _ = c.refreshCluster(c.background) }()
	}
}
