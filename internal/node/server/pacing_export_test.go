package server

import (
	"time"

	"github.com/cuvane/cuvane/api"
)

// WatchPayment starts the watch of a poll by key. isWoken reports whether its wait ends before the timeout.
func (s *Server) WatchPayment(key api.Key, business, wallet, requestID string) (isWoken func() bool) {
	watch := s.watchTopics(&call{key: key, business: business, wallet: wallet, requestID: requestID})
	return func() bool {
		holdEnd := time.Now().Add(3 * time.Second)
		s.awaitChange(watch, holdEnd)
		return time.Now().Before(holdEnd)
	}
}

const RotationShare = rotationShare

func (s *Server) FillRotations() (release func()) { return fillQueue(s.queues.rotations) }

func (s *Server) GetWaitingRotationCost() int { return s.queues.rotations.GetStatus().WaitingCost }
