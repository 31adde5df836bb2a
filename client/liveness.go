package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// maxProbeLatency bounds the time that a node gains by answering its probes slowly.
const maxProbeLatency = 2 * time.Second

// probeNode reports whether n, which holds a call, is alive: it has not left a probe unanswered for timeout
// beyond the measured latency. All calls that n holds share one probe at a time.
func (c *Client) probeNode(n *node, timeout time.Duration) bool {
	r := c.router
	timeout += r.getLatency(n)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	age := time.Since(n.probedAt)
	if isUnanswered := n.probedAt.After(n.aliveAt) && n.probedAt.After(n.answeredAt); isUnanswered && age < timeout+attemptTimeout {
		return age < timeout
	}
	if min(age, time.Since(n.answeredAt)) > c.getCheckInterval()/2 {
		n.probedAt = time.Now()
		go func() {
			startedAt := time.Now()
			if _, err := c.send(context.Background(), n.url, &call{method: http.MethodGet, target: "/healthz", isPublic: true}, nil); err == nil {
				r.recordProbeAnswer(n, time.Since(startedAt))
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

func (r *router) recordProbeAnswer(n *node, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probeLatency = min(latency, maxProbeLatency)
	n.aliveAt, n.probeLatency = time.Now(), r.probeLatency
}

func (r *router) getLatency(n *node) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(n.probeLatency, r.probeLatency)
}
