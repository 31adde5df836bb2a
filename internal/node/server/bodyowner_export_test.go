package server

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/intake"
)

// HoldLargeBodyTurns takes all of business's share of intake.LargeBodies.
func (s *Server) HoldLargeBodyTurns(business string) (release func()) {
	held, _ := s.acquire(&call{business: business}, intake.Claim{Resource: intake.LargeBodies, Cost: intake.LargeBodies.GetShare()}, time.Now().Add(time.Minute))
	return held.release
}
