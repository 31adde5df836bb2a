package server

import (
	"cmp"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/internal/core/intake"
)

// A ticket is a claim that has started. The zero value holds nothing.
type ticket struct {
	queue *intake.Intake
	claim *intake.Claim
}

// acquire makes claim for c, and waits for its turn at most until deadline.
func (s *Server) acquire(c *call, claim intake.Claim, deadline time.Time) (_ ticket, isAcquired bool) {
	queue, turn := s.config.Backend.GetIntake(), make(chan bool, 1)
	claim.Key, claim.Business, claim.Cost, claim.Timeout = c.key, cmp.Or(claim.Business, c.business), max(claim.Cost, 1), time.Until(deadline)
	claim.HandleTurn = func(hasStarted bool) { turn <- hasStarted }
	queue.Acquire(&claim)
	return ticket{queue, &claim}, <-turn
}

func (t *ticket) release() { t.releaseWithPenalty(0) }

func (t *ticket) releaseWithPenalty(penalty time.Duration) {
	if t.claim != nil {
		t.queue.Release(t.claim, penalty)
		t.claim = nil
	}
}

// admitRead runs an authentic read in its turn.
func (s *Server) admitRead(c *call) response {
	claim := intake.Claim{Resource: intake.Reads, Source: c.source}
	if c.hold > 0 || c.getRoute().isFeed {
		claim.Resource = intake.Polls
	} else if c.getRoute().isList {
		claim.Resource = intake.Lists
	}
	var isAcquired bool
	if c.ticket, isAcquired = s.acquire(c, claim, c.deadline); !isAcquired {
		return overloadedResponse
	}
	defer c.ticket.release()
	answer := s.read(c)
	if isCompleted(answer.status) || answer.status == http.StatusForbidden {
		c.ticket.queue.RecordRole(c.key, c.business, isCompleted(answer.status))
	}
	return answer
}
