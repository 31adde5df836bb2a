package work

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// MinSpareFraction is what background work keeps in any overload, so that a returning node still catches up.
	MinSpareFraction = 1.0 / 16
	// At 50 updates a second, the fraction falls from 1 to MinSpareFraction in 0.2 s, and rises back in 2 s.
	spareDecrease, spareIncrease = 0.75, 0.01
)

// SpareCapacity is a node's one signal to the work that no payment waits for, such as catch-up, refills and scrubbing.
// Its zero value is that of an idle node. It is safe for concurrent use, except that calls of Update must not overlap.
type SpareCapacity struct {
	// deficit holds the bits of 1 - GetFraction.
	deficit atomic.Uint64
}

// GetFraction returns the part of its full rate at which background work may run, from MinSpareFraction to 1.
func (s *SpareCapacity) GetFraction() float64 { return 1 - math.Float64frombits(s.deficit.Load()) }

// ComputePause returns how long a loop must pause after a step that took stepDuration, to run at GetFraction.
func (s *SpareCapacity) ComputePause(stepDuration time.Duration) time.Duration {
	return time.Duration(float64(stepDuration) * (1/s.GetFraction() - 1))
}

// Update runs once in each tick. isCongested says that payments queue for the node's capacity.
func (s *SpareCapacity) Update(isCongested bool) {
	fraction := min(s.GetFraction()+spareIncrease, 1)
	if isCongested {
		fraction = max(s.GetFraction()*spareDecrease, MinSpareFraction)
	}
	s.deficit.Store(math.Float64bits(1 - fraction))
}
