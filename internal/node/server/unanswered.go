package server

import (
	"net/http"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

// getFirstOfferTime returns when a search that starts at now first shows its call to the shard's watchdog. A read, or a
// command that a working leader may hold for longer, is never shown. A relayed copy has waited at its origin.
func (l *leaderSearch) getFirstOfferTime(now time.Time) time.Time {
	switch c := l.call; {
	case c.method == http.MethodGet || c.getTimeout() > callTimeout:
		return c.deadline
	case c.source.Node != l.server.config.Self:
		return now
	}
	return now.Add(watchdog.OfferInterval)
}

// offerCall lets the shard depose a leader that ignores the call.
func (l *leaderSearch) offerCall(now time.Time) {
	s, c := l.server, l.call
	if l.offerAt = now.Add(watchdog.OfferInterval); c.deadline.Sub(now) < watchdog.MinCallTimeout || l.rejection != nil {
		return
	}
	if l.offered == nil {
		request, err := c.parseRequest()
		if err != nil {
			return
		}
		l.offered = &watchdog.Call{Request: request}
		if isPacedChange(request) {
			l.offered.PacingDelay = maxRotationPenalty
		}
		if c.source.Node == s.config.Self {
			l.offered.Relay = func(followers []cluster.NodeID) { go l.relayToAll(followers) }
		}
	}
	s.config.Backend.OfferCall(c.shard, l.offered)
}

func (l *leaderSearch) relayToAll(followers []cluster.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, peer := range followers {
		if !l.isFinished && l.rejection == nil {
			l.sendCopy(peer, true)
		}
	}
}
