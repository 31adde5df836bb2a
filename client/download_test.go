package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFastestDownloadContinues(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, test := range map[string]struct {
		rates         [maxConcurrentAttempts]int
		expectedIndex int
	}{
		"shared link":         {[...]int{100, 105, 95}, 0},
		"one congested node":  {[...]int{100, 300, 280}, 1},
		"two congested nodes": {[...]int{100, 100, 300}, 2},
	} {
		var downloads downloadSet
		var nodes [maxConcurrentAttempts]node
		var isCanceled [maxConcurrentAttempts]bool
		now := time.Now()
		for stepCount := range 20 {
			now = now.Add(step)
			for i, rate := range test.rates {
				if size := (stepCount - 4*i) * rate; size > 0 && !isCanceled[i] && downloads.recordProgress(&nodes[i], size, now) != nil {
					isCanceled[i] = true
					downloads.recordEnd(&nodes[i])
				}
			}
		}
		for i := range nodes {
			if _, isSelected := downloads.getState(&nodes[i], now); isSelected != (i == test.expectedIndex) || isSelected == isCanceled[i] {
				t.Errorf("%s: download %d has isSelected=%t and isCanceled=%t, expected only %d to continue", name, i, isSelected, isCanceled[i], test.expectedIndex)
			}
		}
	}
}

func TestProbeTimeoutFollowsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const margin, latency = 600 * time.Millisecond, 900 * time.Millisecond
		c, measured := &Client{session: &session{router: new(router)}}, new(node)
		c.router.recordProbeAnswer(measured, latency)
		for _, n := range []*node{new(node), measured} {
			n.probedAt = time.Now()
			if time.Sleep(latency); !c.probeNode(n, margin) {
				t.Errorf("probeNode = false after the usual latency of %s", latency)
			}
			if time.Sleep(margin); c.probeNode(n, margin) {
				t.Errorf("probeNode = true after %s", latency+margin)
			}
		}
	})
}
