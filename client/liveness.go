package client

import (
	"context"
	"net/http"
	"time"
)

// probeNode reports whether n, which holds a call, is alive: it has not left a probe unanswered for timeout.
// All calls that n holds share one probe at a time.
func (c *Client) probeNode(n *node, timeout time.Duration) bool {
	r := c.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	age := time.Since(n.probedAt)
	if isUnanswered := n.probedAt.After(n.aliveAt) && n.probedAt.After(n.answeredAt); isUnanswered && age < timeout+attemptTimeout {
		return age < timeout
	}
	if min(age, time.Since(n.answeredAt)) > c.getCheckInterval()/2 {
		n.probedAt = time.Now()
		go func() {
			if _, err := c.send(context.Background(), n.url, &call{method: http.MethodGet, target: "/healthz", isPublic: true}, nil); err == nil {
				r.recordLiveness(n)
			}
		}()
	}
	return true
}

// getCheckInterval returns the time between two checks of an attempt that is held or is transferring data.
func (c *Client) getCheckInterval() time.Duration { return max(c.hedgeDelay, defaultHedgeDelay) }

func (r *router) recordLiveness(n *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	n.aliveAt = time.Now()
}
